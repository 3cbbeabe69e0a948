#include "scheme/oracles/idle_cluster_replay.h"

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "common/cost_model.h"
#include "scheme/machines/slice_machine.h"

namespace parareal {
namespace {

struct ActiveTask {
  pb::Task task;
  double request_time_s;
  double remaining_s;
};

struct Node {
  std::unique_ptr<SliceMachine> machine;
  std::unordered_map<std::string, double> blob_arrival_times_s;  // By digest.
  std::unordered_map<std::string, bool> is_task_finished;        // By serialized task.
  std::list<ActiveTask> ready_tasks;                             // The first one is running.
  double resume_time_s = 0;
  int schedule_version = 0;  // Invalidates the completion event of a preempted task.
  size_t sent_message_count = 0;
  size_t sent_state_count = 0;
  double link_free_time_s = 0;
};

class Replayer final : private TaskSource {
 public:
  Replayer(const pb::Problem& problem, const InProcessRun& run, const ClusterTiming& timing)
      : problem_(problem), run_(run), timing_(timing), nodes_(problem.slice_count()) {
    for (int index = 0; index < problem.slice_count(); ++index) {
      nodes_[index].machine = create_slice_machine(problem, index);
    }
  }

  Replay run() && {
    advance_slice(0);
    while (!events_.empty()) {
      const auto event = events_.extract(events_.begin());
      time_s_ = event.key();
      event.mapped()();
    }
    CHECK(replay_.acceptance_times_s.size() == nodes_.size(),
          "the replay stalled at slice_index={}", replay_.acceptance_times_s.size());
    return std::move(replay_);
  }

 private:
  double count_states(const pb::Blob& blob) const {
    return static_cast<double>(blob.size_bytes()) /
           static_cast<double>(problem_.state_size_bytes());
  }

  double compute_duration(const pb::Task& task, const pb::TaskResult& result,
                          double speedup) const {
    double duration_s = timing_.task_overhead_s + result.work() * timing_.step_s / speedup;
    for (const pb::Blob& blob : task.inputs()) {
      duration_s += count_states(blob) * timing_.read_s_per_state;
    }
    for (const pb::Blob& blob : result.outputs()) {
      duration_s += count_states(blob) * timing_.write_s_per_state;
    }
    return duration_s;
  }

  const pb::TaskResult* request_task(const pb::Task& task) override { return start_task(task, 1); }

  const pb::TaskResult* request_sweep_task(const pb::Task& task, int /*sweep_end_index*/) override {
    return start_task(task, task.kind() == pb::TASK_KIND_FINE ? timing_.fine_sweep_speedup
                                                              : timing_.coarse_sweep_speedup);
  }

  const pb::TaskResult* start_task(const pb::Task& task, double speedup) {
    Node& node = nodes_[task.slice_index()];
    const std::string key = task.SerializeAsString();
    const pb::TaskResult& result = run_.task_results.at(key);
    const auto [entry, is_new] = node.is_task_finished.try_emplace(key, false);
    if (!is_new) return entry->second ? &result : nullptr;
    double ready_time_s = time_s_;
    for (const pb::Blob& input : task.inputs()) {
      ready_time_s = std::max(ready_time_s, node.blob_arrival_times_s.at(input.digest()));
    }
    const ActiveTask active{task, time_s_, compute_duration(task, result, speedup)};
    events_.emplace(ready_time_s, [this, active] { enqueue_task(active); });
    return nullptr;
  }

  void enqueue_task(const ActiveTask& active) {
    Node& node = nodes_[active.task.slice_index()];
    if (!node.ready_tasks.empty()) {
      node.ready_tasks.front().remaining_s -= time_s_ - node.resume_time_s;
    }
    const auto is_preempted = [&](const ActiveTask& other) {
      return active.task.is_chain() && !other.task.is_chain();
    };
    node.ready_tasks.insert(std::ranges::find_if(node.ready_tasks, is_preempted), active);
    resume_first_task(node);
  }

  void resume_first_task(Node& node) {
    node.resume_time_s = time_s_;
    const int version = ++node.schedule_version;
    if (node.ready_tasks.empty()) return;
    events_.emplace(time_s_ + std::max(node.ready_tasks.front().remaining_s, 0.0),
                    [this, &node, version] {
                      if (version == node.schedule_version) finish_first_task(node);
                    });
  }

  void finish_first_task(Node& node) {
    const ActiveTask active = std::move(node.ready_tasks.front());
    node.ready_tasks.pop_front();
    resume_first_task(node);
    const std::string key = active.task.SerializeAsString();
    node.is_task_finished[key] = true;
    for (const pb::Blob& output : run_.task_results.at(key).outputs()) {
      node.blob_arrival_times_s[output.digest()] = time_s_;
    }
    replay_.tasks.push_back({active.task, active.request_time_s, time_s_});
    advance_slice(active.task.slice_index());
  }

  void advance_slice(size_t index) {
    Node& node = nodes_[index];
    node.machine->advance(*this);
    const SliceOutput& output = node.machine->get_output();
    if (output.certificate && index == replay_.acceptance_times_s.size()) {
      replay_.acceptance_times_s.push_back(time_s_);
    }
    while (node.sent_message_count < output.messages.size()) {
      send_message(index, output.messages[node.sent_message_count++], &SliceMachine::add_input);
    }
    while (node.sent_state_count < output.segment_states.size()) {
      send_message(index, output.segment_states[node.sent_state_count++],
                   &SliceMachine::add_segment_state);
    }
    replay_.max_link_message_count =
        std::max(replay_.max_link_message_count, static_cast<int>(node.sent_message_count));
  }

  void send_message(size_t sender_index, const pb::SliceMessage& message,
                    void (SliceMachine::*add_message)(const pb::SliceMessage&)) {
    Node& sender = nodes_[sender_index];
    Node& receiver = nodes_[sender_index + 1];
    const double delivery_time_s = time_s_ + timing_.message_delay_s;
    for (const pb::Blob& blob : message.blobs()) {
      if (receiver.blob_arrival_times_s.contains(blob.digest())) continue;
      const double start_time_s = std::max({delivery_time_s, sender.link_free_time_s,
                                            sender.blob_arrival_times_s.at(blob.digest())});
      sender.link_free_time_s = start_time_s + count_states(blob) * timing_.transfer_s_per_state;
      receiver.blob_arrival_times_s[blob.digest()] = sender.link_free_time_s;
      replay_.mean_link_state_count += count_states(blob) / (problem_.slice_count() - 1);
    }
    events_.emplace(delivery_time_s, [this, sender_index, message, add_message] {
      std::invoke(add_message, nodes_[sender_index + 1].machine, message);
      advance_slice(sender_index + 1);
    });
  }

  const pb::Problem& problem_;
  const InProcessRun& run_;
  const ClusterTiming& timing_;
  std::vector<Node> nodes_;
  std::multimap<double, std::function<void()>> events_;  // Equal times keep their order.
  double time_s_ = 0;
  Replay replay_;
};

}  // namespace

ClusterTiming make_cluster_timing(int64_t state_size_bytes, double step_s) {
  const double latency_s = estimate_transfer_time_s(0);
  return {.step_s = step_s,
          .task_overhead_s = kTaskOverheadS,
          .read_s_per_state = static_cast<double>(state_size_bytes) / kTaskInputBytesPerS,
          .write_s_per_state = static_cast<double>(state_size_bytes) / kTaskOutputBytesPerS,
          .message_delay_s = latency_s,
          .transfer_s_per_state = estimate_transfer_time_s(state_size_bytes) - latency_s};
}

Replay replay_on_idle_cluster(const pb::Problem& problem, const InProcessRun& run,
                              const ClusterTiming& timing) {
  return Replayer(problem, run, timing).run();
}

}  // namespace parareal
