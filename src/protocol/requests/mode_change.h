// Drains, resumes and removes nodes. A change is acknowledged once a majority has fsynced it.
#pragma once

#include <deque>

#include "protocol/requests/request_router.h"

namespace parareal {

class ModeChanger {
 public:
  explicit ModeChanger(NodeContext& context) : context_(context) {}

  // After kUnavailable, the change may still take effect, but never after a later one.
  void change_modes(const pb::ClientRequest::SetNodeMode& request, ResponseHandler handler);

 private:
  struct Change {
    pb::ClientRequest::SetNodeMode request;
    ResponseHandler handler;
  };

  void start_removal(const pb::ClientRequest::SetNodeMode& request, ResponseHandler handler);
  void start_first_change();
  void write_first_change(const Result<uint64_t>& version);
  void end_first_change(pb::ClientResponse response);

  NodeContext& context_;
  // Drains and resumes. They run in order of arrival, since they could preempt each other.
  std::deque<Change> changes_;
};

}  // namespace parareal
