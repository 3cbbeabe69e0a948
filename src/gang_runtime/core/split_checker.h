// Compares a short probe on each layout and solver with the same probe solved unsplit; see
// journal/gang-driver.md.
#pragma once

#include <map>
#include <optional>

#include "gang_runtime/core/tile_balancer.h"

namespace parareal {

// The second step uses a halo that the first has changed.
inline constexpr int64_t kProbeStepCount = 2;

// In the order in which the solves of one task run.
enum class SolvePurpose {
  kUnsplitProbe,  // Two layouts could agree with each other and differ from the unsplit solve.
  kSplitProbe,
  kReference,  // The whole task on another layout.
  kOutput,
};

inline bool is_probe(SolvePurpose purpose) { return purpose <= SolvePurpose::kSplitProbe; }

// An unsplit probe idles the gang, so its input, the probe state, and its result serve later
// layouts too.
class SplitChecker {
 public:
  explicit SplitChecker(const pb::Problem& problem);

  // Returns the next solve that `task` needs on `layout`.
  SolvePurpose choose_purpose(const pb::Task& task, const LayoutPointer& layout,
                              bool must_check_split) const;
  // If so, the unsplit probe for `task` calls `replace_probe_state`, with that task's input.
  bool needs_new_probe_state(const pb::Task& task) const;
  void replace_probe_state(const pb::Task& task);
  // Forgets a probe state without a result, whose blob may have been unreadable.
  void abandon_probes();
  // The probe of `task`'s solver from the probe state.
  pb::Task get_probe_task(const pb::Task& task) const;

  void record_duration(SolvePurpose purpose, double duration_s);
  // `layout` is null for an unsplit probe. Returns false if a split one differs from it.
  bool accept_probe(const pb::Task& task, const LayoutPointer& layout,
                    const pb::TaskResult& result);

 private:
  using SolverKey = std::pair<pb::TaskKind, int>;
  struct UnsplitProbe {
    pb::Task task;
    std::string serialized_result;
  };
  struct ProbeState {
    int slice_index = 0;
    std::map<SolverKey, UnsplitProbe> unsplit_probes{};
    // Both are totals since it was replaced.
    double unsplit_time_s = 0;
    double output_time_s = 0;
  };

  static SolverKey get_solver_key(const pb::Task& task) {
    return {task.kind(), task.solver_index()};
  }
  bool is_past_initial_probe_state(const pb::Task& task) const;

  const bool is_split_proved_;
  std::optional<ProbeState> probe_state_;
  std::map<SolverKey, LayoutPointer> checked_layouts_;
};

}  // namespace parareal
