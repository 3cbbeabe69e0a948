#include "worker/gang_attempt_host.h"

#include <unistd.h>

#include <boost/asio/post.hpp>
#include <cmath>

#include "scheme/output/output_plan.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

std::chrono::microseconds convert_to_microseconds(double duration_s) {
  return std::chrono::round<std::chrono::microseconds>(
      std::chrono::duration<double>(std::max(0.0, duration_s)));
}

GangTiming make_timing(const pb::GangSessionMessage::Output& output, size_t member_count) {
  GangTiming timing{convert_to_microseconds(output.solve_time_s()), {}};
  for (int index = 0; index < output.cost_shares_size(); ++index) {
    timing.members.push_back(
        {output.cost_shares(index), convert_to_microseconds(output.busy_times_s(index))});
  }
  timing.members.resize(member_count);
  return timing;
}

GangActivity make_activity(const pb::GangSessionMessage::Activity& report) {
  GangActivity activity{{}, report.exchange_count()};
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
  while (!attempts_.empty()) end_attempt(attempts_.begin()->first);
}

void GangAttemptHost::start_attempt(GangId gang_id, GangAttemptId attempt_id, const pb::Job& job,
                                    const std::vector<GangMemberAddress>& members) {
  const auto [entry, is_new] =
      attempts_.try_emplace(attempt_id, Attempt{gang_id, members, job.problem()});
  CHECK(is_new && !members.empty(), "attempt_id={} was started twice or has no members",
        attempt_id);
  if (const Result<void> status = start_session(attempt_id, job, entry->second); !status) {
    fail_locally(attempt_id, status.error());
  }
}

Result<void> GangAttemptHost::start_session(GangAttemptId attempt_id, const pb::Job& job,
                                            Attempt& attempt) {
  pb::WorkerRequest request;
  pb::GangCollectorSettings& settings = *request.mutable_collect_attempt();
  *settings.mutable_links() = services_.link_settings;
  settings.set_attempt_id(attempt_id);
  *settings.mutable_problem() = job.problem();
  for (const GangMemberAddress& member : attempt.members) {
    pb::GangPeer& peer = *settings.add_members();
    peer.set_node_address(member.node_address);
    peer.set_member_id(member.member_id);
    settings.add_member_speeds(member.speed);
  }
  // A collector has no model, so those of all jobs share their workers.
  const auto worker = services_.pool.acquire_worker(pb::Problem());
  RETURN_IF_ERROR(worker);
  const auto session =
      GangSession::start(services_.event_loop, services_.pool, *worker, request,
                         {std::bind_front(&GangAttemptHost::handle_message, this, attempt_id),
                          std::bind_front(&GangAttemptHost::fail_locally, this, attempt_id)});
  RETURN_IF_ERROR(session);
  attempt.session = *session;
  return {};
}

void GangAttemptHost::submit_task(GangAttemptId attempt_id, const pb::Task& task,
                                  bool must_check_split) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || !entry->second.session) return;
  if (const Result<void> status = send_task(entry->second, task, must_check_split); !status) {
    fail_locally(attempt_id, status.error());
  }
}

Result<void> GangAttemptHost::send_task(Attempt& attempt, const pb::Task& task,
                                        bool must_check_split) const {
  BlobStore& store = services_.store;
  const int64_t diagnostics_size_bytes =
      count_diagnostic_values(attempt.problem, task) * int64_t{sizeof(double)};
  RETURN_IF_ERROR(
      store.check_free_space(attempt.problem.state_size_bytes() + diagnostics_size_bytes));
  SubmittedTask submitted_task{nullptr, {store.make_temporary_path()}};
  if (diagnostics_size_bytes > 0)
    submitted_task.output_paths.push_back(store.make_temporary_path());
  SessionPacket packet;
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
  attempt.tasks.push_back(std::move(submitted_task));
  attempt.session->queue_packet(std::move(packet));
  return {};
}

void GangAttemptHost::handle_message(GangAttemptId attempt_id,
                                     const pb::GangSessionMessage& message) {
  const Attempt& attempt = attempts_.at(attempt_id);
  if (message.has_connection_request()) {
    member_host_.connect_session(attempt.session, message.connection_request());
  } else if (message.has_output()) {
    commit_output(attempt_id, message.output());
  } else if (message.has_activity()) {
    handlers_.handle_activity(attempt_id, make_activity(message.activity()));
  } else if (message.has_failure()) {
    fail_attempt(attempt_id, make_failure(message.failure(), attempt.members));
  }
}

void GangAttemptHost::commit_output(GangAttemptId attempt_id,
                                    const pb::GangSessionMessage::Output& output) {
  std::deque<SubmittedTask>& tasks = attempts_.at(attempt_id).tasks;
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
  Attempt& attempt = attempts_.at(attempt_id);
  asio::post(services_.file_executor, [this, attempt_id, failure, tasks = attempt.tasks] {
    for (const SubmittedTask& task : tasks) {
      // The store discards a damaged input, which would fail every later attempt too.
      if (task.input && failure.cause == GangFailure::Cause::kLeader) {
        std::ignore = services_.store.verify(task.input);
      }
    }
    asio::post(services_.event_loop, [=, this] { report_failure(attempt_id, failure); });
  });
  end_session(attempt);
}

void GangAttemptHost::report_failure(GangAttemptId attempt_id, const GangFailure& failure) {
  if (!attempts_.contains(attempt_id)) return;
  end_attempt(attempt_id);
  handlers_.handle_failed(attempt_id, failure);
}

void GangAttemptHost::end_attempt(GangAttemptId attempt_id) {
  if (auto entry = attempts_.extract(attempt_id)) end_session(entry.mapped());
}

void GangAttemptHost::end_gang(GangId gang_id) {
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (attempt.gang_id == gang_id) return end_attempt(attempt_id);
  }
}

void GangAttemptHost::end_session(Attempt& attempt) const {
  if (!attempt.session) return;
  // Until the collector has stopped, it may still write an output.
  std::exchange(attempt.session, nullptr)
      ->end_session([executor = services_.file_executor, tasks = std::exchange(attempt.tasks, {})] {
        asio::post(executor, [tasks] {
          for (const SubmittedTask& task : tasks) {
            for (const auto& path : task.output_paths) unlink(path.c_str());
          }
        });
      });
}

}  // namespace parareal
