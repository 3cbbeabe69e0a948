#include "daemon/gang_host.h"

#include <algorithm>

#include "daemon/model_output.h"

namespace parareal {

GangHost::GangHost(const GangServices& services, TaskTrace& trace, std::function<Node*()> get_node)
    : event_loop_(services.event_loop),
      trace_(trace),
      get_node_(std::move(get_node)),
      member_host_(services, {std::bind_front(&GangHost::handle_member_failed, this),
                              std::bind_front(&GangHost::handle_tile_started, this),
                              std::bind_front(&GangHost::handle_tile_ended, this),
                              [this](GangMemberId member_id) {
                                if (Node* node = get_node_())
                                  node->handle_gang_member_ready(member_id);
                              }}),
      attempt_host_(services, member_host_,
                    {std::bind_front(&GangHost::handle_task_finished, this),
                     std::bind_front(&GangHost::handle_attempt_failed, this),
                     [this](GangAttemptId attempt_id, const GangActivity& activity) {
                       if (Node* node = get_node_())
                         node->handle_gang_activity(attempt_id, activity);
                     }}) {}

void GangHost::start_member(GangMemberId member_id, const std::string& run_id,
                            const std::shared_ptr<const pb::Job>& job) {
  members_.emplace(member_id, TracedMember{next_trace_id_--, run_id});
  member_host_.start_member(member_id, *job);
  member_host_.capture_output(
      member_id,
      [this, run_id, is_tile = job->problem().max_tile_count() > 0](const pb::Task& task) {
        return make_output_sink(event_loop_, get_node_, run_id, task, is_tile);
      });
}

void GangHost::stop_member(GangMemberId member_id) {
  if (const auto entry = members_.extract(member_id)) {
    trace_.record_end(entry.mapped().trace_id, "cancelled");
    member_host_.stop_member(member_id);
  }
}

void GangHost::handle_member_failed(GangMemberId member_id, const std::string& message) {
  trace_.record_end(members_.extract(member_id).mapped().trace_id, "failed");
  if (Node* node = get_node_()) node->handle_gang_member_failed(member_id, message);
}

void GangHost::handle_tile_started(GangMemberId member_id, const pb::Task& task) {
  const TracedMember& member = members_.at(member_id);
  pb::Task tile_task = task;
  tile_task.clear_inputs();  // The collector's span has the digests and the work.
  trace_.record_start(member.trace_id, member.run_id, tile_task, api::SpanRole::kMember);
}

void GangHost::handle_tile_ended(GangMemberId member_id,
                                 const pb::GangSessionMessage::TileEnd& end) {
  trace_.record_end(members_.at(member_id).trace_id, end.is_finished() ? "finished" : "cancelled");
}

void GangHost::start_attempt(GangId gang_id, GangAttemptId attempt_id, const std::string& run_id,
                             const std::shared_ptr<const pb::Job>& job,
                             const std::vector<GangMemberAddress>& members) {
  attempts_.emplace(attempt_id, TracedAttempt{gang_id, next_trace_id_--, run_id});
  attempt_host_.start_attempt(gang_id, attempt_id, *job, members);
}

void GangHost::submit_task(GangAttemptId attempt_id, const pb::Task& task, bool must_check_split) {
  if (const auto entry = attempts_.find(attempt_id); entry != attempts_.end()) {
    entry->second.tasks.push_back(task);
    if (entry->second.tasks.size() == 1) start_collector_span(entry->second);
    attempt_host_.submit_task(attempt_id, task, must_check_split);
  }
}

void GangHost::start_collector_span(const TracedAttempt& attempt) {
  trace_.record_start(attempt.trace_id, attempt.run_id, attempt.tasks.front(),
                      api::SpanRole::kCollector);
}

void GangHost::end_attempt(GangAttemptId attempt_id) {
  if (const auto entry = attempts_.extract(attempt_id)) {
    trace_.record_end(entry.mapped().trace_id, "cancelled");
    attempt_host_.end_attempt(attempt_id);
  }
}

void GangHost::end_gang(GangId gang_id) {
  const auto attempt =
      std::ranges::find(attempts_, gang_id, [](const auto& entry) { return entry.second.gang_id; });
  if (attempt != attempts_.end()) end_attempt(attempt->first);
  attempt_host_.end_gang(gang_id);
}

void GangHost::handle_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                                    const GangTiming& timing) {
  TracedAttempt& attempt = attempts_.at(attempt_id);
  trace_.record_end(attempt.trace_id, "finished", result);
  attempt.tasks.pop_front();
  if (!attempt.tasks.empty()) {
    pb::Task& next_task = attempt.tasks.front();
    if (next_task.inputs().empty()) *next_task.add_inputs() = result.outputs(0);
    start_collector_span(attempt);
  }
  if (Node* node = get_node_()) node->handle_gang_task_finished(attempt_id, result, timing);
}

void GangHost::handle_attempt_failed(GangAttemptId attempt_id, const GangFailure& failure) {
  trace_.record_end(attempts_.extract(attempt_id).mapped().trace_id, "failed");
  if (Node* node = get_node_()) node->handle_gang_failed(attempt_id, failure);
}

}  // namespace parareal
