#include "cli/trace/critical_path.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace parareal::cli {
namespace {

using SpanList = std::vector<const TaskSpan*>;

// A finished task: its spans in time order.
struct Task {
  SpanList spans;

  const TaskSpan& get_last_span() const { return *spans.back(); }
  int64_t get_start_us() const { return spans.front()->start_us; }
  int64_t get_end_us() const { return spans.back()->end_us; }
};

// In the order in which they finished.
std::vector<Task> assemble_tasks(SpanList spans) {
  std::ranges::stable_sort(spans, {}, &TaskSpan::end_us);
  using Key = std::tuple<int, int, std::string, std::vector<std::string>>;
  std::map<Key, SpanList> open_tasks;
  std::vector<Task> tasks;
  for (const TaskSpan* span : spans) {
    SpanList& task_spans =
        open_tasks[{span->node_index, span->slice_index, span->kind, span->inputs}];
    task_spans.push_back(span);
    if (span->outcome == "finished") tasks.push_back({task_spans});
    if (span->outcome != "suspended") task_spans.clear();
  }
  return tasks;
}

class PathFinder {
 public:
  PathFinder(std::span<const TaskSpan> spans, std::string_view run_id) {
    SpanList run_spans;
    for (const TaskSpan& span : spans) {
      spans_by_node_[span.node_index].push_back(&span);
      if (span.run_id == run_id) run_spans.push_back(&span);
    }
    tasks_ = assemble_tasks(std::move(run_spans));
    // A member's tile names no blob, so it has no predecessor, and it can end after its task.
    std::erase_if(tasks_, [](const Task& task) {
      return task.get_last_span().inputs.empty() && task.get_last_span().outputs.empty();
    });
    for (const Task& task : tasks_) {
      tasks_by_slice_[task.get_last_span().slice_index].push_back(&task);
      for (const std::string& output : task.get_last_span().outputs) {
        producers_.try_emplace(output, &task);
      }
    }
  }

  std::vector<PathSegment> find_path() {
    if (tasks_.empty()) return {};
    cursor_us_ = tasks_.back().get_end_us();
    for (const Task* task = &tasks_.back(); task != nullptr;) {
      const PathCategory category =
          task->get_last_span().is_chain ? PathCategory::kChain : PathCategory::kSolve;
      for (auto span = task->spans.rbegin(); span != task->spans.rend(); ++span) {
        prepend_segment(PathCategory::kQueueing, **span, (*span)->end_us);
        prepend_segment(category, **span, (*span)->start_us);
      }
      const Task* predecessor = find_predecessor(*task);
      if (predecessor != nullptr) prepend_wait(*task->spans.front(), predecessor->get_last_span());
      task = predecessor;
    }
    return {reversed_path_.rbegin(), reversed_path_.rend()};
  }

 private:
  // Digests give the data dependencies. A slice also waits for decisions, which the trace does not
  // record: a solve starts after the slice has examined its input, and a chain task starts promptly
  // after whatever finished last in its slice or the previous one.
  const Task* find_predecessor(const Task& task) {
    const TaskSpan& span = task.get_last_span();
    const Task* latest = nullptr;
    const auto consider = [&](const Task* other) {
      if (latest == nullptr || other->get_end_us() > latest->get_end_us()) latest = other;
    };
    for (const std::string& input : span.inputs) {
      const auto producer = producers_.find(input);
      // Comparing start times tolerates a small clock offset between hosts, and ends the walk.
      if (producer != producers_.end() && producer->second->get_start_us() < task.get_start_us()) {
        consider(producer->second);
      }
    }
    for (const int slice_index : {span.slice_index - 1, span.slice_index}) {
      for (const Task* other : tasks_by_slice_[slice_index]) {
        if (other->get_end_us() >= task.get_start_us()) break;
        if (span.is_chain || examines_input_of(other->get_last_span(), span)) consider(other);
      }
    }
    return latest;
  }

  static bool examines_input_of(const TaskSpan& other, const TaskSpan& solve) {
    return other.is_chain && other.slice_index == solve.slice_index &&
           std::ranges::find_first_of(other.inputs, solve.inputs) != other.inputs.end();
  }

  // A stolen solve may have waited on either node.
  void prepend_wait(const TaskSpan& span, const TaskSpan& predecessor) {
    int64_t queueing_us = compute_blocked_us(span, span.node_index, predecessor.end_us);
    if (!span.is_chain && predecessor.slice_index == span.slice_index) {
      queueing_us = std::max(queueing_us,
                             compute_blocked_us(span, predecessor.node_index, predecessor.end_us));
    }
    prepend_segment(PathCategory::kQueueing, span,
                    std::max(cursor_us_ - queueing_us, predecessor.end_us));
    prepend_segment(PathCategory::kTransfer, span, predecessor.end_us);
  }

  // How long the node ran tasks that `span` cannot preempt, from `ready_us` to its start.
  int64_t compute_blocked_us(const TaskSpan& span, int node_index, int64_t ready_us) {
    int64_t blocked_us = 0;
    for (const TaskSpan* other : spans_by_node_[node_index]) {
      if (span.is_chain && !other->is_chain) continue;
      blocked_us += std::max<int64_t>(
          0, std::min(other->end_us, span.start_us) - std::max(other->start_us, ready_us));
    }
    return blocked_us;
  }

  void prepend_segment(PathCategory category, const TaskSpan& span, int64_t start_us) {
    if (start_us >= cursor_us_) return;
    reversed_path_.push_back({category, &span, start_us, cursor_us_});
    cursor_us_ = start_us;
  }

  std::vector<Task> tasks_;
  std::map<int, SpanList> spans_by_node_;
  std::map<int, std::vector<const Task*>> tasks_by_slice_;
  std::map<std::string, const Task*> producers_;  // The first to finish, by output digest.
  std::vector<PathSegment> reversed_path_;
  int64_t cursor_us_ = 0;
};

}  // namespace

std::vector<PathSegment> find_critical_path(std::span<const TaskSpan> spans,
                                            std::string_view run_id) {
  return PathFinder(spans, run_id).find_path();
}

}  // namespace parareal::cli
