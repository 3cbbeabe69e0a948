#include "scheme/machines/bound_probes.h"

#include <utility>

#include "scheme/certificate/certificate.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

constexpr int kShortProbeCount = 4;
// From here on, the two fine solves of a long probe add at most 1/16 to the work ratio.
constexpr int kMinLongProbeSliceCount = 32;

}  // namespace

std::vector<pb::Task> make_probe_tasks(const pb::Problem& problem, int slice_index,
                                       const pb::Blob& state) {
  const int slice_count = problem.slice_count();
  const int interval = (slice_count + kShortProbeCount - 1) / kShortProbeCount;
  if (!problem.scheme().probes_growth_bound() || slice_index % interval != 0) return {};
  pb::Task task = make_chain_task(pb::TASK_KIND_PROBE, slice_index, {state});
  task.mutable_probe()->set_slice_index(slice_index);
  if (slice_index > 0) return {task};

  // No slice is reported before slice 0, so it probes later slices too. Their bounds hold for every
  // state in the model's range, which includes the initial one.
  std::vector<pb::Task> tasks;
  for (const auto& [probed_index, perturbation] :
       {std::pair(0, pb::PERTURBATION_EVOLVED),
        std::pair(slice_count / 2, pb::PERTURBATION_UNIFORM),
        std::pair(slice_count - 1, pb::PERTURBATION_RANDOM)}) {
    if (!tasks.empty() && tasks.back().probe().slice_index() == probed_index) continue;
    pb::Task& probe_task = tasks.emplace_back(task);
    probe_task.mutable_probe()->set_slice_index(probed_index);
    // Growth in any step contradicts L = 1, whereas a larger L needs the whole slice.
    const bool is_long = get_growth_bound(problem, probed_index).lipschitz_bound > 1 ||
                         (probed_index == 0 && slice_count >= kMinLongProbeSliceCount);
    if (!is_long) continue;
    probe_task.mutable_probe()->set_long_perturbation(perturbation);
    probe_task.set_is_chain(false);
  }
  return tasks;
}

std::optional<pb::Task> make_screening_task(const pb::Problem& problem, int slice_index,
                                            const pb::Blob& state) {
  // An exact start state has no error that could grow.
  if (!problem.scheme().probes_growth_bound() || !problem.scheme().screens_growth_bound() ||
      slice_index == 0 || get_budget(problem, slice_index) == 0) {
    return std::nullopt;
  }
  pb::Task task = make_chain_task(pb::TASK_KIND_PROBE, slice_index, {state});
  task.mutable_probe()->set_slice_index(slice_index);
  task.mutable_probe()->set_uses_coarse_solver(true);
  return task;
}

std::vector<pb::Task> make_confirmation_tasks(int slice_index, const pb::Blob& state) {
  std::vector<pb::Task> tasks;
  for (const pb::Perturbation perturbation : {pb::PERTURBATION_UNIFORM, pb::PERTURBATION_RANDOM}) {
    pb::Task& task = tasks.emplace_back(make_chain_task(pb::TASK_KIND_PROBE, slice_index, {state}));
    task.mutable_probe()->set_slice_index(slice_index);
    task.mutable_probe()->set_long_perturbation(perturbation);
    task.set_is_chain(false);
  }
  return tasks;
}

}  // namespace parareal
