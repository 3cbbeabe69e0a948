// A gang of child processes, since a process holds at most one instance of a model.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "scheme/oracles/thread_gang.h"
#include "worker/loader/model_process.h"

namespace parareal::model_check {

// Each child keeps one instance for all solves. A thread of this process relays its messages.
class ProcessGang {
 public:
  ProcessGang() = default;
  ~ProcessGang();
  ProcessGang(const ProcessGang&) = delete;
  ProcessGang& operator=(const ProcessGang&) = delete;

  // Forks, so call it before the model has had the chance to start threads. The other arguments are
  // as for ModelInstance::create, which a child calls at its first solve.
  Result<void> start_members(int member_count, const PararealModel& model,
                             const pb::Problem& problem,
                             std::span<const std::span<const double>> inputs);

  // As execute_task_on_threads, with at most one tile per member. An error leaves it unusable.
  Result<ThreadGangOutput> execute_task(const PararealTiling& tiling, const pb::Task& task,
                                        std::span<const double> state,
                                        const std::vector<PararealTile>& tiles,
                                        const GangHints& hints);

 private:
  std::vector<std::unique_ptr<ModelProcess>> members_;
};

}  // namespace parareal::model_check
