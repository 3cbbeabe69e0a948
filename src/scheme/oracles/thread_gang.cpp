#include "scheme/oracles/thread_gang.h"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "scheme/tiling/tile.h"
#include "scheme/tiling/tile_task_execution.h"

namespace parareal {
namespace {

struct Message {
  std::vector<std::byte> data;
  double arrival_time_s;
};

struct Member {
  std::map<int, std::map<MessageStream, std::deque<Message>>> messages_by_sender;
  std::condition_variable changed;
  int awaited_index = -1;  // The member from which this one needs a message that is not sent yet.
  MessageStream awaited_stream = MessageStream::kCollective;
  bool has_ended = false;
};

struct SharedState {
  std::mutex mutex;
  std::vector<Member> members;
  int64_t queued_message_count = 0;
  Result<void> status;
};

class ThreadChannel final : public GangChannel {
 public:
  ThreadChannel(SharedState& shared, int member_index, const GangHints& hints)
      : shared_(shared), member_index_(member_index), hints_(hints) {}

  Result<void> send(int member_index, MessageStream stream,
                    std::span<const std::byte> data) override {
    ++counters_.sent_message_count;
    counters_.sent_size_bytes += std::ssize(data);
    link_idle_time_s_ = std::max(link_idle_time_s_, counters_.modeled_time_s) +
                        hints_.byte_time_s * static_cast<double>(data.size());
    Message message{{data.begin(), data.end()}, link_idle_time_s_ + hints_.exchange_latency_s};
    const std::scoped_lock lock(shared_.mutex);
    Member& receiver = shared_.members[member_index];
    receiver.messages_by_sender[member_index_][stream].push_back(std::move(message));
    if (receiver.awaited_index == member_index_ && receiver.awaited_stream == stream)
      receiver.awaited_index = -1;
    ++shared_.queued_message_count;
    receiver.changed.notify_one();
    return {};
  }

  // In modeled time, so that the answer does not depend on the threads' speeds.
  Result<bool> has_message(int member_index) override {
    std::unique_lock lock(shared_.mutex);
    RETURN_IF_ERROR(wait_for_message(member_index, MessageStream::kCollective, lock));
    const std::deque<Message>& messages = get_messages(member_index, MessageStream::kCollective);
    return messages.empty() || messages.front().arrival_time_s <= counters_.modeled_time_s;
  }

  Result<void> receive(int member_index, MessageStream stream, std::span<std::byte> data) override {
    std::unique_lock lock(shared_.mutex);
    RETURN_IF_ERROR(wait_for_message(member_index, stream, lock));
    std::deque<Message>& messages = get_messages(member_index, stream);
    if (messages.empty() || messages.front().data.size() != data.size()) {
      return make_error(ErrorCode::kModelFailure,
                        "member {} expected a message of {} bytes from member {}", member_index_,
                        data.size(), member_index);
    }
    std::ranges::copy(messages.front().data, data.begin());
    counters_.modeled_time_s = std::max(counters_.modeled_time_s, messages.front().arrival_time_s);
    messages.pop_front();
    --shared_.queued_message_count;
    return {};
  }

  Result<void> report_work(double work) override {
    counters_.reported_work += work;
    counters_.modeled_time_s += work * hints_.step_time_s;
    return {};
  }

  ThreadGangCounters end_member(const Result<void>& status) {
    const std::scoped_lock lock(shared_.mutex);
    if (shared_.status) shared_.status = status;
    shared_.members[member_index_].has_ended = true;
    for (Member& member : shared_.members) {
      if (member.messages_by_sender.contains(member_index_)) member.changed.notify_one();
    }
    return counters_;
  }

 private:
  std::deque<Message>& get_messages(int sender_index, MessageStream stream) {
    return shared_.members[member_index_].messages_by_sender[sender_index][stream];
  }

  // Also returns once that member has ended.
  Result<void> wait_for_message(int member_index, MessageStream stream,
                                std::unique_lock<std::mutex>& lock) {
    Member& receiver = shared_.members[member_index_];
    std::deque<Message>& messages = get_messages(member_index, stream);
    if (messages.empty()) {
      for (int index = member_index; index >= 0; index = shared_.members[index].awaited_index) {
        if (index != member_index_) continue;
        return make_error(ErrorCode::kModelFailure,
                          "deadlock: members {} and {} wait for each other", member_index_,
                          member_index);
      }
      receiver.awaited_index = member_index;
      receiver.awaited_stream = stream;
    }
    receiver.changed.wait(
        lock, [&] { return !messages.empty() || shared_.members[member_index].has_ended; });
    return {};
  }

  SharedState& shared_;
  int member_index_;
  GangHints hints_;
  ThreadGangCounters counters_;
  double link_idle_time_s_ = 0;
};

}  // namespace

Result<std::vector<ThreadGangCounters>> run_thread_gang(
    const std::vector<PararealTile>& tiles,
    const std::function<Result<void>(TileGang&)>& run_member, const GangHints& hints) {
  SharedState shared;
  shared.members = std::vector<Member>(tiles.size());
  std::vector<ThreadGangCounters> counters(tiles.size());
  std::vector<std::thread> threads;
  threads.reserve(tiles.size());
  for (int member_index = 0; member_index < std::ssize(tiles); ++member_index) {
    threads.emplace_back([&, member_index] {
      ThreadChannel channel(shared, member_index, hints);
      TileGang gang(channel, tiles, member_index);
      gang.set_hints(hints);
      const Result<void> status = run_member(gang);
      counters[member_index] = channel.end_member(status ? gang.get_status() : status);
    });
  }
  for (std::thread& thread : threads) thread.join();
  RETURN_IF_ERROR(shared.status);
  if (shared.queued_message_count > 0) {
    return make_error(ErrorCode::kModelFailure, "{} messages were sent and never received",
                      shared.queued_message_count);
  }
  return counters;
}

Result<ThreadGangOutput> solve_tiles_on_threads(const PararealTiling& tiling,
                                                std::span<const double> state,
                                                const std::vector<PararealTile>& tiles,
                                                const TileSolver& solve_tile,
                                                const GangHints& hints) {
  TaskOutput output;
  std::vector<double>& end_state = output.arrays.emplace_back(state.size());
  std::vector<double> works(tiles.size());
  const auto run_member = [&](TileGang& gang) -> Result<void> {
    std::vector<double> tile_state = extract_tile(tiling, gang.get_tile(), state);
    const Result<double> work = solve_tile(gang, tile_state);
    RETURN_IF_ERROR(work);
    works[gang.get_interface().member_index] = *work;
    insert_tile(tiling, gang.get_tile(), tile_state, end_state);
    return {};
  };
  auto counters = run_thread_gang(tiles, run_member, hints);
  RETURN_IF_ERROR(counters);
  if (const auto [minimum, maximum] = std::ranges::minmax(works); minimum != maximum) {
    return make_error(ErrorCode::kModelFailure,
                      "the members gave work={} to {}; expected equal values", minimum, maximum);
  }
  output.result.set_work(works.front());
  *output.result.add_outputs() = describe_blob(end_state);
  return ThreadGangOutput{std::move(output), *std::move(counters)};
}

Result<ThreadGangOutput> execute_task_on_threads(
    const PararealModel& model, const pb::Problem& problem, const InputValues& model_inputs,
    const pb::Task& task, std::span<const double> state, const std::vector<PararealTile>& tiles,
    const GangHints& hints) {
  const auto first_instance = ModelInstance::create(model, problem, model_inputs);
  RETURN_IF_ERROR(first_instance);
  const auto solve_tile = [&](TileGang& gang, std::span<double> tile_state) -> Result<double> {
    if (gang.get_interface().member_index == 0) {
      return execute_tile_task(**first_instance, problem, task, gang, tile_state);
    }
    const auto instance = ModelInstance::create(model, problem, model_inputs);
    RETURN_IF_ERROR(instance);
    return execute_tile_task(**instance, problem, task, gang, tile_state);
  };
  return solve_tiles_on_threads((*first_instance)->get_info().tiling, state, tiles, solve_tile,
                                hints);
}

}  // namespace parareal
