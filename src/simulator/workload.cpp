#include "simulator/workload.h"

#include "common/run_id.h"
#include "simulator/client_requests.h"
#include "simulator/convergence.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::array kPriorities{pb::PRIORITY_LOW, pb::PRIORITY_NORMAL, pb::PRIORITY_NORMAL,
                                 pb::PRIORITY_URGENT};
constexpr double kDayS = 86400;

}  // namespace

void Workload::start(Duration duration, Duration max_serial_time) {
  max_serial_time_ = max_serial_time;
  end_time_ = loop_.get_time() + duration;
  for (int64_t count = random_.draw_integer(1, 3); count > 0; --count) {
    schedule_run(duration, draw_job());
  }
  // A read starts a record's catch-up and repair, which must also happen without one.
  if (random_.draw_boolean(0.8)) schedule_read(random_.draw_skewed_duration(2s, 4));
}

void Workload::build_history(int64_t run_count) {
  const pb::Problem& problem = *std::ranges::min(catalog_.problems, {}, &pb::Problem::slice_count);
  for (int64_t index = 0; index < run_count; ++index) {
    cluster_.execute_request(
        make_submit_request(fmt::format("history-{}", index), make_job(problem, 1ms)));
  }
  wait_for_outcomes(cluster_, /*timeout_scale=*/1);
}

pb::Job Workload::draw_job(const pb::Problem& problem) {
  pb::Job job =
      make_job(problem, random_.draw_skewed_duration(max_serial_time_, 6) / problem.slice_count());
  job.set_priority(random_.draw_element(kPriorities));
  job.set_owner(fmt::format("analyst-{}", random_.draw_integer(0, 1)));
  if (random_.draw_boolean(0.3)) job.set_retention_days(kLongRetentionDays);
  if (random_.draw_boolean(0.05)) job.set_retention_days(10 * random_.draw_fraction() / kDayS);
  if (random_.draw_boolean(0.3))
    job.set_keep_every_slices(static_cast<int>(random_.draw_integer(1, 6)));
  return job;
}

void Workload::schedule_mutation(Duration delay, const pb::ClientRequest& request,
                                 ResponseHandler on_answered) {
  ++pending_count_;
  loop_.schedule(delay, [this, request, on_answered = std::move(on_answered)] {
    cluster_.retry_request(request, [this, on_answered](const pb::ClientResponse& response) {
      --pending_count_;
      if (on_answered) on_answered(response);
    });
  });
}

void Workload::schedule_run(Duration duration, const pb::Job& job) {
  const std::string request_id = fmt::format("request-{}", submission_count_++);
  const pb::ClientRequest submission = make_submit_request(request_id, job);
  const Duration submission_delay = random_.draw_skewed_duration(duration * 3 / 4, 5);
  schedule_mutation(submission_delay, submission, [=, this](const pb::ClientResponse& response) {
    const std::string run_id = compute_run_id(request_id);
    const auto draw_delay = [&] { return random_.draw_skewed_duration(duration / 2, 5); };
    schedule_changes(duration, run_id);
    if (random_.draw_boolean(0.2)) schedule_mutation(draw_delay(), submission, nullptr);
    if (random_.draw_boolean(0.25)) schedule_continuation(duration / 2, response.run());
  });
  // A second client races for the request ID, with the same job or another.
  if (random_.draw_boolean(0.2)) {
    schedule_mutation(
        submission_delay + random_.draw_skewed_duration(1s, 12),
        random_.draw_boolean(0.5) ? submission : make_submit_request(request_id, draw_job()),
        nullptr);
  }
}

void Workload::schedule_changes(Duration duration, const std::string& run_id) {
  constexpr int kMaxRetryAttemptCount = 10;
  const auto draw_delay = [this, duration] {
    return random_.draw_skewed_duration(duration / 2, 5);
  };
  const auto retry_run = [=, this](const pb::ClientResponse&) {
    schedule_retry(duration / 2, run_id, kMaxRetryAttemptCount);
  };
  if (random_.draw_boolean(0.15)) {
    schedule_mutation(draw_delay(), make_cancel_request(run_id),
                      random_.draw_boolean(0.7) ? retry_run : ResponseHandler());
  } else if (random_.draw_boolean(0.1)) {
    schedule_mutation(draw_delay(), make_get_request(run_id), retry_run);
  }
  if (random_.draw_boolean(0.1)) {
    schedule_mutation(draw_delay(), make_delete_request(run_id), nullptr);
  }
  while (random_.draw_boolean(0.2)) schedule_update(draw_delay(), run_id, draw_change(), [] {});
  if (!random_.draw_boolean(0.15)) return;
  pb::RunControl change;
  change.set_is_held(true);
  schedule_update(draw_delay(), run_id, change, [=, this] {
    pb::RunControl release;
    release.set_is_held(false);
    schedule_update(draw_delay(), run_id, release, [] {});
  });
}

pb::RunControl Workload::draw_change() {
  pb::RunControl change;
  change.set_priority(random_.draw_element(kPriorities));
  if (random_.draw_boolean(0.3)) change.set_deadline_at_ms(random_.draw_integer(0, 1) << 42);
  if (random_.draw_boolean(0.6)) {
    change.set_retention_days(random_.draw_boolean(0.3) ? 10 * random_.draw_fraction() / kDayS
                                                        : kLongRetentionDays);
  }
  return change;
}

void Workload::schedule_update(Duration delay, const std::string& run_id,
                               const pb::RunControl& change, const Action& on_answered) {
  schedule_mutation(delay, make_get_request(run_id), [=, this](const pb::ClientResponse& read) {
    if (!read.run().has_control()) return;  // The run is deleted or lost.
    pb::ClientRequest request = make_update_request(run_id, change);
    request.mutable_update_run()->mutable_control()->set_version(read.run().control().version());
    schedule_mutation(Duration(0), request, [=, this](const pb::ClientResponse& response) {
      if (has_error(response, ErrorCode::kConflict))
        return schedule_update(Duration(0), run_id, change, on_answered);
      // A node executes an earlier attempt late.
      if (random_.draw_boolean(0.5))
        schedule_mutation(random_.draw_skewed_duration(10s, 5), request, nullptr);
      on_answered();
    });
  });
}

void Workload::schedule_retry(Duration duration, const std::string& run_id, int attempt_count) {
  ++pending_count_;
  const auto handle_response = [=, this](const pb::ClientResponse& response) {
    --pending_count_;
    if (is_retryable(response) && attempt_count > 1)
      schedule_retry(duration, run_id, attempt_count - 1);
    if (!response.has_run()) return;
    schedule_changes(duration, response.run().run_id());
    if (random_.draw_boolean(0.4))
      schedule_mutation(random_.draw_skewed_duration(4s, 10), make_delete_request(run_id), nullptr);
  };
  loop_.schedule(random_.draw_skewed_duration(4s, 5), [=, this] {
    cluster_.send_request(random_.draw_element(cluster_.get_nodes()), make_retry_request(run_id),
                          handle_response);
  });
}

void Workload::schedule_continuation(Duration duration, const pb::RunStatus& predecessor) {
  const auto problem = catalog_.continuations.find(predecessor.problem_digest());
  if (problem == catalog_.continuations.end()) return;  // The submission was refused.
  pb::Job job = draw_job(*problem->second);
  job.set_predecessor_run_id(predecessor.run_id());
  job.set_awaits_predecessor(true);
  job.set_inherited_error_bound(0);
  schedule_run(duration, job);
}

void Workload::schedule_read(Duration max_gap) {
  loop_.schedule(random_.draw_duration(Duration(0), max_gap), [this, max_gap] {
    if (loop_.get_time() >= end_time_) return;
    cluster_.send_request(random_.draw_element(cluster_.get_nodes()), draw_read_request(),
                          [](const pb::ClientResponse& /*response*/) {});
    schedule_read(max_gap);
  });
}

pb::ClientRequest Workload::draw_read_request() {
  const auto& runs = cluster_.get_checker().get_runs();
  if (runs.empty() || random_.draw_boolean(0.15)) return make_list_request();
  const auto& [run_id, run] = random_.draw_element(runs);
  const int accepted_count = run.knowledge.accepted_count;
  if (accepted_count > 0 && random_.draw_boolean(0.15)) {
    const pb::Certificate& certificate =
        run.reference->get_certificates()[random_.draw_integer(0, accepted_count - 1)];
    const pb::Blob& blob =
        random_.draw_boolean(0.7) ? certificate.output() : certificate.start_state();
    return make_fetch_request(run_id, blob.digest());
  }
  pb::ClientRequest request =
      make_get_request(run_id, static_cast<int>(random_.draw_integer(0, accepted_count)));
  request.mutable_get_run()->set_include_activity(random_.draw_boolean(0.1));
  return request;
}

}  // namespace parareal::simulator
