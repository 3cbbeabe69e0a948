// A worker's side of the requests that make it a member or a driver.
#pragma once

#include <memory>

#include "gang_runtime/gang_member.h"

namespace parareal {

class GangRoles {
 public:
  // A failure is returned by the `serve_member` that follows.
  void start_member(const pb::GangMemberSettings& settings) { member_ = create_member(settings); }
  // Both return when the daemon ends the session.
  Result<void> serve_member(const Result<std::unique_ptr<ModelInstance>>& model,
                            const pb::Problem& problem);
  Result<void> serve_driver(const pb::GangDriverSettings& settings);
  // Calls `wait_for_part`, whose duration does not count against a member.
  void wait_for_input(const std::function<void()>& wait_for_part) {
    member_ && *member_ ? (*member_)->wait_for_input(wait_for_part) : wait_for_part();
  }
  // Calls `hash_files`, whose duration is no part of a member's task.
  void exclude_duration(const std::function<void()>& hash_files) {
    member_ && *member_ ? (*member_)->exclude_duration(hash_files) : hash_files();
  }

 private:
  Result<std::unique_ptr<GangMember>> create_member(const pb::GangMemberSettings& settings);
  Result<GangLinkOptions> load_link_options(const pb::GangLinkSettings& settings);

  std::unique_ptr<TlsContext> tls_context_;
  Result<std::unique_ptr<GangMember>> member_ = {nullptr};
};

}  // namespace parareal
