#include "protocol/gangs/gang_client.h"

#include "protocol/core/task_properties.h"

namespace parareal {
namespace {

// A leader that has ignored this many requests has restarted, is paused or is unreachable.
constexpr int kMaxUnansweredCount = 4;

}  // namespace

GangClient::GangClient(NodeContext& context, BlobExchange& exchange, LeaderTable& leaders)
    : context_(context), exchange_(exchange), leaders_(leaders) {
  context.messenger.set_run_handler(pb::Envelope::kSweepReply,
                                    std::bind_front(&GangClient::handle_reply, this));
}

GangAnswer GangClient::request_task(const std::shared_ptr<Run>& run,
                                    const pb::SweepRequest& request, DeferredCall& call) {
  const int slice_index = request.task().slice_index();
  const std::pair key(run->get_id(), get_task_key(request.task()));
  Request& entry = requests_[key];
  entry.notify = call.make_requester();
  entry.needed_at = context_.runtime.get_time();
  bool lacks_space_for_output = false;
  if (entry.answer.result) {
    FetchState state = FetchState::kPresent;
    for (const pb::Blob& output : entry.answer.result->outputs()) {
      const FetchState output_state = exchange_.fetch(output.digest(), {entry.leader_name}, call);
      if (state == FetchState::kPresent) state = output_state;
      lacks_space_for_output |= run->lacks_space_for_blob(output);
    }
    if (state == FetchState::kPresent) return requests_.extract(key).mapped().answer;
    if (state == FetchState::kExhausted) entry.answer = {};
  }

  const bool is_silent = entry.unanswered_count > kMaxUnansweredCount;
  // A leader that has resigned since its result still supplies the outputs.
  const bool awaits_outputs = entry.answer.result && !is_silent;
  const std::string leader_name =
      awaits_outputs ? entry.leader_name
                     : leaders_.find_leader(run, GangKey(run->get_id(), request.role()),
                                            slice_index, is_silent ? entry.leader_name : "");
  if (std::exchange(entry.leader_name, leader_name) != leader_name) {
    entry.answer = {};
    entry.unanswered_count = 0;
    entry.sent_at = kDistantPast;
  }
  if (std::exchange(entry.has_input, request.has_input()) != request.has_input())
    entry.sent_at = kDistantPast;
  // A request that arrived after the next slice's would make the gang solve the task again.
  if (context_.runtime.restart_if_elapsed(entry.sent_at,
                                          entry.answer.result ? kFailureTimeout : kRetryPeriod)) {
    ++entry.unanswered_count;
    pb::Envelope message = run->make_envelope(slice_index);
    *message.mutable_sweep_request() = request;
    context_.messenger.send(leader_name, std::move(message));
  }
  return {std::nullopt, entry.answer.state, entry.answer.gang_size,
          entry.answer.has_recent_progress, lacks_space_for_output};
}

void GangClient::remove_abandoned_requests() {
  std::erase_if(requests_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second.needed_at, kCallTimeout);
  });
}

void GangClient::handle_reply(const pb::Envelope& message) {
  const pb::SweepReply& reply = message.sweep_reply();
  const auto entry = requests_.find({message.run_id(), get_task_key(reply.task())});
  if (entry == requests_.end() || entry->second.leader_name != message.sender().name()) return;
  Request& request = entry->second;
  request.unanswered_count = 0;
  if (!reply.result().outputs().empty()) {
    request.answer = {reply.result(), std::nullopt, reply.gang_size()};
  } else if (!request.answer.result) {
    request.answer = {std::nullopt, reply.state(), reply.gang_size(), reply.has_recent_progress()};
  }
  request.notify();
}

}  // namespace parareal
