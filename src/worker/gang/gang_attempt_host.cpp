#include "worker/gang/gang_attempt_host.h"

#include <unistd.h>

#include <boost/asio/post.hpp>
#include <cmath>

#include "gang_runtime/core/driver.h"
#include "scheme/output/output_plan.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

GangTiming make_timing(const pb::GangSessionMessage::Output& output, size_t member_count) {
  GangTiming timing{std::chrono::microseconds(output.solve_time_us()), {}};
  for (int index = 0; index < output.cost_shares_size(); ++index) {
    timing.members.push_back(
        {output.cost_shares(index), std::chrono::microseconds(output.busy_times_us(index))});
  }
  timing.members.resize(member_count);
  return timing;
}

GangActivity make_activity(const pb::GangSessionMessage::Activity& report) {
  GangActivity activity{{}, report.exchange_count(), report.is_solving_unsplit()};
  std::ranges::transform(report.busy_times_s(), std::back_inserter(activity.busy_times),
                         convert_to_microseconds);
  return activity;
}

GangFailure make_failure(const pb::GangFailureReport& report,
                         const std::vector<GangMemberAddress>& members) {
  GangFailure failure{.message = report.message()};
  if (pb::GangFailureReport::Cause_IsValid(report.cause())) {
    failure.cause = static_cast<GangFailure::Cause>(report.cause());
  }
  if (const int index = report.member_index(); index >= 0 && index < std::ssize(members)) {
    failure.member_index = index;
    failure.message = fmt::format("member_index={} on {}: {}", index, members[index].node_address,
                                  report.message());
  }
  return failure;
}

// Consumes every file, also after a failure. Blocks.
Result<std::vector<BlobHandle>> commit_files(BlobStore& store, const std::vector<BlobFile>& files) {
  std::vector<BlobHandle> blobs;
  Result<void> status;
  for (const BlobFile& file : files) {
    if (const Result<BlobHandle> blob = store.commit(file)) {
      blobs.push_back(*blob);
    } else {
      status = blob.error();
    }
  }
  RETURN_IF_ERROR(status);
  return blobs;
}

}  // namespace

GangAttemptHost::~GangAttemptHost() {
  while (!drivers_.empty()) stop_driver(drivers_.begin()->first);
}

void GangAttemptHost::start_attempt(GangId gang_id, GangAttemptId attempt_id, const pb::Job& job,
                                    const std::vector<GangMemberAddress>& members) {
  CHECK(!find_attempt(gang_id) && !attempts_.contains(attempt_id) && !members.empty(),
        "attempt_id={} has no members, or is not the only one of gang_id={}", attempt_id, gang_id);
  attempts_.emplace(attempt_id, Attempt{gang_id, members});
  if (const Result<void> status = start_driver(gang_id, job.problem()); !status) {
    return fail_locally(attempt_id, status.error());
  }
  SessionPacket packet;
  packet.message.set_attempt_id(attempt_id);
  pb::GangSessionMessage::AttemptStart& start = *packet.message.mutable_attempt_start();
  for (const GangMemberAddress& member : members) {
    pb::GangPeer& peer = *start.add_members();
    peer.set_node_address(member.node_address);
    peer.set_member_id(member.member_id);
    start.add_member_speeds(member.speed);
  }
  drivers_.at(gang_id).session->queue_packet(std::move(packet));
}

Result<void> GangAttemptHost::start_driver(GangId gang_id, const pb::Problem& problem) {
  if (drivers_.contains(gang_id)) return {};
  pb::WorkerRequest request;
  *request.mutable_drive_gang()->mutable_links() = services_.link_settings;
  *request.mutable_drive_gang()->mutable_problem() = problem;
  // A driver has no model, so those of all jobs share their workers.
  const auto worker = services_.pool.acquire_worker(pb::Job());
  RETURN_IF_ERROR(worker);
  const auto session =
      GangSession::start(services_.event_loop, services_.pool, *worker, request,
                         {std::bind_front(&GangAttemptHost::handle_message, this, gang_id),
                          std::bind_front(&GangAttemptHost::handle_driver_failure, this, gang_id)});
  RETURN_IF_ERROR(session);
  drivers_.emplace(gang_id, DriverProcess{problem, *session});
  return {};
}

void GangAttemptHost::stop_driver(GangId gang_id) {
  auto entry = drivers_.extract(gang_id);
  if (!entry) return;
  // Until the driver has stopped, it may still write an output.
  entry.mapped().session->end_session(
      [executor = services_.file_executor, queues = std::move(entry.mapped().tasks)] {
        for (const auto& [attempt_id, tasks] : queues) remove_outputs(executor, tasks);
      });
}

void GangAttemptHost::handle_driver_failure(GangId gang_id, const Error& error) {
  const std::optional<GangAttemptId> attempt_id = find_attempt(gang_id);
  if (attempt_id && attempts_.at(*attempt_id).is_running) fail_locally(*attempt_id, error);
  stop_driver(gang_id);
}

std::optional<GangAttemptId> GangAttemptHost::find_attempt(GangId gang_id) const {
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (attempt.gang_id == gang_id) return attempt_id;
  }
  return std::nullopt;
}

void GangAttemptHost::submit_task(GangAttemptId attempt_id, const pb::Task& task,
                                  bool must_check_split) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || !entry->second.is_running) return;
  if (const Result<void> status = send_task(attempt_id, task, must_check_split); !status) {
    fail_locally(attempt_id, status.error());
  }
}

Result<void> GangAttemptHost::send_task(GangAttemptId attempt_id, const pb::Task& task,
                                        bool must_check_split) {
  DriverProcess& driver = drivers_.at(attempts_.at(attempt_id).gang_id);
  BlobStore& store = services_.store;
  const int64_t diagnostics_size_bytes =
      count_diagnostic_values(driver.problem, task) * int64_t{sizeof(double)};
  RETURN_IF_ERROR(
      store.check_free_space(driver.problem.state_size_bytes() + diagnostics_size_bytes));
  SubmittedTask submitted_task{nullptr, {store.make_temporary_path()}};
  if (diagnostics_size_bytes > 0)
    submitted_task.output_paths.push_back(store.make_temporary_path());
  SessionPacket packet;
  packet.message.set_attempt_id(attempt_id);
  pb::GangSessionMessage::Submission& submission = *packet.message.mutable_submission();
  if (!task.inputs().empty()) {
    const auto input = store.find_expected(task.inputs(0).digest());
    RETURN_IF_ERROR(input);
    submitted_task.input = *input;
    const BlobFile file = store.get_file(*input);
    submission.set_input_path(file.path);
    submission.set_input_checksum(file.checksum);
  }
  *submission.mutable_task() = task;
  for (const auto& path : submitted_task.output_paths) submission.add_output_paths(path);
  submission.set_must_check_split(must_check_split);
  driver.tasks[attempt_id].push_back(std::move(submitted_task));
  driver.session->queue_packet(std::move(packet));
  return {};
}

void GangAttemptHost::handle_message(GangId gang_id, const pb::GangSessionMessage& message) {
  DriverProcess& driver = drivers_.at(gang_id);
  const GangAttemptId attempt_id = message.attempt_id();
  if (message.has_connection_request()) {
    return member_host_.connect_session(driver.session, message.connection_request());
  }
  if (message.has_attempt_end()) {
    if (auto entry = driver.tasks.extract(attempt_id))
      remove_outputs(services_.file_executor, std::move(entry.mapped()));
  }
  const auto attempt = attempts_.find(attempt_id);
  if (attempt == attempts_.end() || !attempt->second.is_running) return;
  if (message.has_output()) {
    commit_output(attempt_id, message.output());
  } else if (message.has_activity()) {
    handlers_.handle_activity(attempt_id, make_activity(message.activity()));
  } else if (message.has_failure()) {
    fail_attempt(attempt_id, make_failure(message.failure(), attempt->second.members));
  }
}

void GangAttemptHost::commit_output(GangAttemptId attempt_id,
                                    const pb::GangSessionMessage::Output& output) {
  TaskQueue& tasks = drivers_.at(attempts_.at(attempt_id).gang_id).tasks.at(attempt_id);
  std::vector<BlobFile> files;
  for (const pb::Blob& blob : output.result().outputs()) {
    if (blob.digest().size() != kDigestSizeBytes || !std::isfinite(output.result().work())) {
      return fail_attempt(attempt_id, {.cause = GangFailure::Cause::kSolve,
                                       .message = "the model corrupted its member's report"});
    }
    const int index = static_cast<int>(files.size());
    files.push_back({tasks.at(0).output_paths.at(index), blob.digest(), blob.size_bytes(),
                     output.checksums().at(index)});
  }
  tasks.pop_front();
  asio::post(services_.file_executor, [this, attempt_id, output, files] {
    asio::post(services_.event_loop,
               [this, attempt_id, output, blobs = commit_files(services_.store, files)] {
                 publish_output(attempt_id, output, blobs);
               });
  });
}

void GangAttemptHost::publish_output(GangAttemptId attempt_id,
                                     const pb::GangSessionMessage::Output& output,
                                     const Result<std::vector<BlobHandle>>& blobs) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end()) return;
  if (!blobs || !services_.store.publish(*blobs)) {
    return report_failure(attempt_id, {.cause = GangFailure::Cause::kLeader,
                                       .message = blobs ? "an output was lost from the store"
                                                        : blobs.error().message});
  }
  handlers_.handle_task_finished(attempt_id, output.result(),
                                 make_timing(output, entry->second.members.size()));
}

void GangAttemptHost::fail_locally(GangAttemptId attempt_id, const Error& error) {
  fail_attempt(attempt_id, {.cause = GangFailure::Cause::kLeader, .message = error.message});
}

void GangAttemptHost::fail_attempt(GangAttemptId attempt_id, const GangFailure& failure) {
  asio::post(services_.file_executor,
             [this, attempt_id, failure, tasks = stop_attempt(attempt_id)] {
               for (const SubmittedTask& task : tasks) {
                 // The store discards a damaged input, which would fail every later attempt too.
                 if (task.input && failure.cause == GangFailure::Cause::kLeader) {
                   std::ignore = services_.store.verify(task.input);
                 }
               }
               asio::post(services_.event_loop, [=, this] { report_failure(attempt_id, failure); });
             });
}

void GangAttemptHost::report_failure(GangAttemptId attempt_id, const GangFailure& failure) {
  if (!attempts_.contains(attempt_id)) return;
  end_attempt(attempt_id);
  handlers_.handle_failed(attempt_id, failure);
}

void GangAttemptHost::end_attempt(GangAttemptId attempt_id) {
  if (attempts_.contains(attempt_id)) stop_attempt(attempt_id);
  attempts_.erase(attempt_id);
}

void GangAttemptHost::end_gang(GangId gang_id) {
  if (const std::optional<GangAttemptId> attempt_id = find_attempt(gang_id))
    end_attempt(*attempt_id);
  stop_driver(gang_id);
}

GangAttemptHost::TaskQueue GangAttemptHost::stop_attempt(GangAttemptId attempt_id) {
  Attempt& attempt = attempts_.at(attempt_id);
  const auto driver = drivers_.find(attempt.gang_id);
  if (!std::exchange(attempt.is_running, false) || driver == drivers_.end()) return {};
  SessionPacket packet;
  packet.message.set_attempt_id(attempt_id);
  packet.message.mutable_attempt_end();
  driver->second.session->queue_packet(std::move(packet));
  return driver->second.tasks[attempt_id];
}

void GangAttemptHost::remove_outputs(const asio::any_io_executor& file_executor, TaskQueue tasks) {
  asio::post(file_executor, [tasks = std::move(tasks)] {
    for (const SubmittedTask& task : tasks) {
      for (const auto& path : task.output_paths) unlink(path.c_str());
    }
  });
}

}  // namespace parareal
