// Random clients. They submit, continue, poll, list, fetch, update, hold, release, retry, cancel
// and delete, on any node at any time.
#pragma once

#include "simulator/simulated_cluster.h"
#include "simulator/test_jobs.h"

namespace parareal::simulator {

class Workload {
 public:
  Workload(SimulatedCluster& cluster, const ProblemCatalog& catalog)
      : cluster_(cluster),
        loop_(cluster.get_loop()),
        random_(loop_.get_random()),
        catalog_(catalog) {}

  // Schedules a few runs, and requests about them and earlier ones, over the next `duration`.
  // No job takes longer than `max_serial_time` on one slot.
  void start(Duration duration, Duration max_serial_time);
  // Submits `run_count` short runs, and returns once they have ended.
  void build_history(int64_t run_count);
  // The submissions and changes that are still being retried.
  int get_pending_count() const { return pending_count_; }

 private:
  pb::Job draw_job() { return draw_job(*random_.draw_element(catalog_.problems)); }
  pb::Job draw_job(const pb::Problem& problem);
  // Retries `request` from `delay` on, and then calls `on_answered` if it is set.
  void schedule_mutation(Duration delay, const pb::ClientRequest& request,
                         ResponseHandler on_answered);
  void schedule_run(Duration duration, const pb::Job& job);
  void schedule_changes(Duration duration, const std::string& run_id);
  pb::RunControl draw_change();
  // Reads the run's control version, and applies `change` to it. After a conflict, it starts again.
  void schedule_update(Duration delay, const std::string& run_id, const pb::RunControl& change,
                       const Action& on_answered);
  // Unlike a submission, it has no inputs to offer, so it may never succeed if they are lost.
  void schedule_retry(Duration duration, const std::string& run_id, int attempt_count);
  void schedule_continuation(Duration duration, const pb::RunStatus& predecessor);
  void schedule_read(Duration max_gap);
  pb::ClientRequest draw_read_request();

  SimulatedCluster& cluster_;
  EventLoop& loop_;
  Random& random_;
  const ProblemCatalog& catalog_;
  Duration max_serial_time_{0};
  Instant end_time_{0};
  int submission_count_ = 0;
  int pending_count_ = 0;
};

}  // namespace parareal::simulator
