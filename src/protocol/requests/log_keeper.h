// Stores and serves the logs of the runs whose records this node holds, copies them to new
// holders, and removes those of deleted runs.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/requests/request_router.h"

namespace parareal {

class LogKeeper {
 public:
  explicit LogKeeper(NodeContext& context);

 private:
  struct Copy {
    std::string run_id;
    pb::NodeReference recipient;
    int64_t sequence_number = 0;  // Of the last chunk that the recipient has confirmed.
    int failure_count = 0;
  };

  void handle_page(const pb::Envelope& message);
  void handle_query(const pb::Envelope& message);
  void track_log(const std::string& run_id);
  void handle_summary(const pb::RunSummary& summary);
  void start_next_copy();
  void send_copied_page(Copy copy, const pb::LogPage& page);

  NodeContext& context_;
  LogStore* const store_;
  // For each run with a log here, the disk IDs of the holders that need no copy of it.
  std::map<std::string, std::vector<uint64_t>> holder_disk_ids_by_run_id_;
  std::deque<Copy> copies_;
  bool is_copying_ = false;
};

// `handler` runs once.
void read_log(NodeContext& context, const pb::ClientRequest::ReadLog& request,
              const ResponseHandler& handler);

}  // namespace parareal
