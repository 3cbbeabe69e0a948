// A member's member list and queued commands during one attempt.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "gang_runtime/mesh/link_table.h"
#include "scheme/tiling/gang_channel.h"

namespace parareal {

struct MemberCommand {
  FrameTag tag;
  pb::GangControl::Command description;
  std::vector<double> input{};
};

// Shared by the member's network thread and its solver thread.
class MemberAttempt {
 public:
  // `links` outlives it.
  MemberAttempt(uint64_t attempt_id, pb::GangControl::MemberList member_list, PeerId member_id,
                PeerId driver_id, LinkTable& links);

  uint64_t get_id() const { return attempt_id_; }
  PeerId get_driver_id() const { return driver_id_; }
  // -1 if the member list lacks this member.
  int get_member_index() const { return member_index_; }
  int get_member_count() const { return member_list_.members_size(); }
  // Those whose nodes have the host name of this member's node.
  int count_members_on_host() const;
  // Does not block.
  Result<void> send_to_driver(const GangFrame& frame);
  Result<void> send_to_driver(const FrameTag& tag, const pb::GangControl& control);
  // Has no effect after a link's failure, which is then the cause, or after the attempt's end.
  void report_solve_failure(const Error& error);

  // For the network thread.
  Result<void> add_driver_frame(const GangFrame& frame);
  void report_link_failure(PeerId peer_id, const Error& error);
  // Makes every function of the solver thread fail.
  void end_attempt();

  // For the solver thread.
  Result<MemberCommand> wait_for_command();
  Result<void> sleep_for(double duration_s);
  // Does not block.
  Result<void> send_message(int member_index, MessageStream stream, const FrameTag& tag,
                            std::span<const std::byte> data);
  Result<ReceivedFrame> receive_message(int member_index, MessageStream stream, const FrameTag& tag,
                                        bool should_spin);
  // Of the collective stream.
  Result<bool> has_message(int member_index, const FrameTag& tag);

 private:
  PeerId get_member_id(int member_index) const {
    return member_list_.members(member_index).member_id();
  }
  int find_member_index(PeerId member_id) const;
  // Drops the buffered frames of an earlier solve.
  std::deque<ReceivedFrame>& get_buffered_frames(int member_index, FrameKind kind,
                                                 const FrameTag& tag);
  // Waits for the member's next frame of either stream.
  Result<void> buffer_frame(int member_index, const FrameTag& tag, bool should_spin);
  // Tells the driver of the first failure.
  void report_failure(pb::GangFailureReport::Cause cause, int member_index, const Error& error);

  const uint64_t attempt_id_;
  const pb::GangControl::MemberList member_list_;
  const int member_index_;
  const PeerId driver_id_;
  LinkTable& links_;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> has_failed_ = false;

  // The solver thread's own. By sender and kind; all have `buffered_tag_`.
  std::map<std::pair<int, FrameKind>, std::deque<ReceivedFrame>> buffered_frames_;
  FrameTag buffered_tag_;
  size_t buffered_size_bytes_ = 0;

  std::mutex mutex_;  // Guards `commands_`.
  std::condition_variable state_changed_;
  std::deque<MemberCommand> commands_;
};

}  // namespace parareal
