#include "daemon/delivery_service.h"

#include <unistd.h>

#include <ranges>
#include <thread>

#include "common/large_blob.h"
#include "delivery/run_delivery.h"
#include "protocol/placement/delivering_node.h"
#include "protocol/requests/pending_blob.h"
#include "worker/process/nice_values.h"

namespace parareal {
namespace {

// Of each store, so that an outage of one does not delay the others.
constexpr int kMaxAttemptCount = 2;
// With this many attempts, each of which holds up to 32 MiB, a store gets only one.
constexpr int kMaxTotalAttemptCount = 4;
// These three are in heartbeat intervals. The end of a run starts an attempt at once.
constexpr int kAttemptPeriod = 3;
constexpr int kInactivityTimeout = 20;
constexpr int kCopyExpiryTimeout = 20;  // Twice kUnusedBlobLifetime.
constexpr int kPollsPerInterval = 4;
constexpr int64_t kMaxPartialMeanBytes = int64_t{32} << 20;
constexpr int kMaxDataSetCount = 2;
constexpr std::chrono::seconds kStopTimeout{2};

}  // namespace

DeliveryService::DeliveryService(boost::asio::io_context& event_loop, api::Backend& backend,
                                 Logger& logger, const NodeConfig& config)
    : timer_(event_loop),
      backend_(backend),
      logger_(logger),
      node_name_(config.name),
      is_storage_node_(config.role == pb::NODE_ROLE_STORAGE),
      heartbeat_interval_(config.heartbeat_interval),
      blocking_backend_(std::make_shared<BlockingBackend>(event_loop, backend)) {}

DeliveryService::~DeliveryService() {
  *stop_flag_ = true;
  blocking_backend_->disconnect();
  const Clock::time_point deadline = Clock::now() + kStopTimeout;
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.thread_end.valid()) entry.thread_end.wait_until(deadline);
  }
}

Result<void> DeliveryService::start(const StoreConfigs& configs) {
  for (const auto& [name, config] : configs) {
    Result<std::shared_ptr<ObjectStore>> store = config.directory.empty()
                                                     ? open_bucket_store(config, stop_flag_)
                                                     : open_directory_store(config.directory);
    RETURN_IF_ERROR(store);
    stores_[name] = *std::move(store);
  }
  if (is_storage_node_) schedule_poll();
  return {};
}

std::vector<api::Metric> DeliveryService::get_metrics() const {
  double failing_count = unassigned_run_count_;
  for (const Entry& entry : std::views::values(entries_))
    failing_count += !entry.progress.error().empty();
  return {
      {"delivery_pending_runs", "Runs that this node is delivering.",
       static_cast<double>(entries_.size())},
      {"delivery_failing_runs",
       "Those whose latest attempt failed, and those of its records whose store no live node has.",
       failing_count},
      {"delivery_failures_total", "Failed attempts to deliver.",
       static_cast<double>(failure_count_)},
      {"delivered_runs_total", "Runs that a store has confirmed to this node.",
       static_cast<double>(confirmed_run_count_)},
      {"delivered_bytes_total", "The size of those runs in their stores.",
       static_cast<double>(confirmed_size_bytes_)}};
}

void DeliveryService::schedule_poll() {
  timer_.expires_after(heartbeat_interval_ / kPollsPerInterval);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    schedule_poll();
    pb::ClientRequest request;
    request.mutable_list_deliveries();
    backend_.send_request(request, [this](const pb::ClientResponse& assignments) {
      update_entries(assignments);
      report_blocked_attempts();
      start_due_attempts();
    });
  });
}

void DeliveryService::update_entries(const pb::ClientResponse& assignments) {
  for (Entry& entry : std::views::values(entries_)) entry.is_assigned = false;
  unassigned_run_count_ = 0;
  for (const pb::RunStatus& run : assignments.runs()) {
    if (run.delivery().node_name().empty()) {
      ++unassigned_run_count_;
      continue;
    }
    Entry& entry = entries_[run.run_id()];
    entry.is_assigned = true;
    entry.store_name = run.deliver_to();
    if (run.state() != pb::RUN_STATE_RUNNING && !entry.is_busy &&
        !std::exchange(entry.has_ended, true))
      entry.due_time = {};
  }
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.attempt) entry.attempt->is_cancelled = !entry.is_assigned;
  }
  std::erase_if(entries_,
                [](const auto& item) { return !item.second.is_assigned && !item.second.is_busy; });
}

void DeliveryService::start_due_attempts() {
  std::map<std::string, int> attempt_counts;
  int total_count = 0;
  std::multimap<Clock::time_point, std::string> due_run_ids;
  for (const auto& [run_id, entry] : entries_) {
    attempt_counts[entry.store_name] += entry.is_busy;
    total_count += entry.is_busy;
    if (entry.is_assigned && !entry.is_busy && entry.due_time <= Clock::now())
      due_run_ids.emplace(entry.due_time, run_id);
  }
  for (const std::string& run_id : std::views::values(due_run_ids)) {
    Entry& entry = entries_.at(run_id);
    const int limit = total_count < kMaxTotalAttemptCount ? kMaxAttemptCount : 1;
    if (attempt_counts[entry.store_name]++ >= limit) continue;
    ++total_count;
    entry.is_busy = true;
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(run_id);
    request.mutable_get_run()->set_include_job(true);
    request.mutable_get_run()->set_include_slices(true);
    backend_.send_request(request, std::bind_front(&DeliveryService::handle_run, this, run_id));
  }
}

void DeliveryService::handle_run(const std::string& run_id, const pb::ClientResponse& response) {
  Entry& entry = entries_.at(run_id);
  const pb::RunStatus& run = response.run();
  if (!stores_.contains(get_store_name(run.job())) || run.is_queued() ||
      run.delivery().confirmed_at_ms() != 0)
    return release_entry(entry);
  if (!entry.delivery || !entry.delivery->has_definition(run)) create_delivery(entry, run);
  // The holder that has the last report may have been lost.
  if (run.state() == pb::RUN_STATE_RUNNING &&
      count_deliverable_slices(run) <= entry.progress.slice_count() &&
      (run.delivery().reported_slice_count() != entry.progress.slice_count() ||
       run.delivery().slice_count() < entry.progress.slice_count() ||
       run.delivery().error() != entry.progress.error()))
    backend_.send_request(make_report(run_id, entry), [](const pb::ClientResponse&) {});
  // A busy entry is not erased.
  ancestors_.add_ancestor_failure(run, [this, run_id, &entry](const Result<pb::RunStatus>& result) {
    if (!result) {
      set_error(run_id, entry,
                "the error bounds depend on an earlier run, whose status is unavailable: " +
                    result.error().message);
      backend_.send_request(make_report(run_id, entry), [](const pb::ClientResponse&) {});
      return release_entry(entry);
    }
    // Only a successful attempt clears an error.
    const bool is_outdated = result->state() != pb::RUN_STATE_RUNNING ||
                             count_deliverable_slices(*result) > entry.progress.slice_count() ||
                             result->disproving_failure_code() != entry.disproving_failure_code ||
                             !entry.progress.error().empty();
    is_outdated ? start_thread(entry, *result) : release_entry(entry);
  });
}

void DeliveryService::release_entry(Entry& entry) {
  entry.is_busy = false;
  entry.due_time = Clock::now() + kAttemptPeriod * heartbeat_interval_;
  blocking_backend_->post_handler([this] { start_due_attempts(); });
}

void DeliveryService::create_delivery(Entry& entry, const pb::RunStatus& run) {
  const pb::Problem& problem = run.job().problem();
  entry.reserved_bytes = problem.output_request().has_means() ? problem.state_size_bytes() : 0;
  int64_t total_bytes = 0;
  for (const Entry& other : std::views::values(entries_)) total_bytes += other.reserved_bytes;
  if (total_bytes > kMaxPartialMeanBytes) entry.reserved_bytes = 0;
  entry.delivery = std::make_shared<RunDelivery>(stores_.at(get_store_name(run.job())), run,
                                                 /*keeps_partial_mean=*/entry.reserved_bytes > 0);
  entry.submitted_at_ms = run.submitted_at_ms();
  entry.progress.Clear();
}

void DeliveryService::start_thread(Entry& entry, const pb::RunStatus& run) {
  entry.attempt = std::make_shared<Attempt>();
  std::promise<void> thread_end;
  entry.thread_end = thread_end.get_future();
  // The thread uses `this` only on the event loop.
  std::thread([this, run, backend = blocking_backend_, delivery = entry.delivery,
               attempt = entry.attempt,
               copy_expiry_timeout = kCopyExpiryTimeout * heartbeat_interval_,
               thread_end = std::move(thread_end)]() mutable {
    thread_end.set_value_at_thread_exit();
    std::ignore = nice(kBulkNiceIncrement);
    const auto record_activity = [&]() -> Result<void> {
      if (attempt->is_cancelled) return Error{ErrorCode::kUnavailable, "the attempt was cancelled"};
      attempt->activity_time = Clock::now();
      return {};
    };
    // The transfer of a large blob may outlast a request. Any other blob may need the space of the
    // attempt's earlier copies, which another attempt would only renew.
    const auto repeat_read = [&](const pb::Blob& blob, const auto& read) -> decltype(read()) {
      while (true) {
        RETURN_IF_ERROR(record_activity());
        auto result = read();
        if (result) {
          attempt->opened_size_bytes += blob.size_bytes();
          attempt->open_time = Clock::now();
          return result;
        }
        const bool is_oversized = result.error().message.ends_with(kOversizedBlobDescription);
        const bool is_pending = result.error().message.ends_with(kPendingBlobDescription);
        if (is_pending && is_large_blob(blob.size_bytes())) continue;
        if ((is_pending || is_oversized) && attempt->opened_size_bytes >= blob.size_bytes() &&
            Clock::now() - attempt->open_time.load() < copy_expiry_timeout)
          continue;
        if (is_oversized) attempt->oversized_blob_size_bytes = blob.size_bytes();
        return result;
      }
    };
    const auto read_array = [&](const pb::Blob& blob) {
      return repeat_read(blob, [&] { return backend->read_array(run.run_id(), blob); });
    };
    const auto open_content = [&](const pb::Blob& blob) {
      return repeat_read(blob, [&] { return backend->open_blob(run.run_id(), blob); });
    };
    const auto check_read = [&](bool is_read, const Digest& digest) -> Result<void> {
      if (is_read) return record_activity();
      return make_error(ErrorCode::kDataLoss, "cannot read the blob sha256={}", format_hex(digest));
    };
    const auto open_blob = [&](const pb::Blob& blob) -> Result<StreamReader> {
      const Result<api::BlobContent> content = open_content(blob);
      RETURN_IF_ERROR(content);
      return StreamReader([&, content, digest = blob.digest()](std::span<std::byte> bytes) {
        return check_read(content->read_next(bytes), digest);
      });
    };
    const auto open_array = [&](const pb::Blob& blob) -> Result<ValueReader> {
      const Result<api::BlobContent> content = open_content(blob);
      RETURN_IF_ERROR(content);
      return ValueReader(
          [&, content, digest = blob.digest()](int64_t first_index, std::span<double> values) {
            const size_t offset_bytes = first_index * sizeof(double);
            return check_read(offset_bytes + values.size_bytes() <= content->size_bytes &&
                                  content->read_range(offset_bytes, std::as_writable_bytes(values)),
                              digest);
          });
    };
    backend->post_handler(
        std::bind_front(&DeliveryService::finish_attempt, this, run,
                        delivery->publish_slices(run, read_array, open_blob, open_array)));
  }).detach();
}

void DeliveryService::finish_attempt(const pb::RunStatus& run, const Result<void>& outcome) {
  Entry& entry = entries_.at(run.run_id());
  const int64_t oversized_blob_size_bytes = entry.attempt->oversized_blob_size_bytes;
  entry.attempt.reset();
  release_entry(entry);
  if (!entry.is_assigned && !outcome) return;
  // A node that takes over learns the versions of the metadata from one conflict for each data set.
  entry.conflict_count =
      !outcome && outcome.error().code == ErrorCode::kConflict ? entry.conflict_count + 1 : 0;
  if (entry.conflict_count > 0 && entry.conflict_count <= kMaxDataSetCount) {
    entry.due_time = {};
    return;
  }
  if (outcome) {
    entry.progress = entry.delivery->get_progress();
    entry.disproving_failure_code = run.disproving_failure_code();
  } else {
    ++failure_count_;
    set_error(run.run_id(), entry, outcome.error().message);
  }
  pb::ClientRequest report = make_report(run.run_id(), entry);
  const bool is_confirmed = outcome && run.state() != pb::RUN_STATE_RUNNING;
  report.mutable_report_delivery()->set_is_confirmed(is_confirmed);
  report.mutable_report_delivery()->set_oversized_blob_size_bytes(oversized_blob_size_bytes);
  backend_.send_request(report, [this, is_confirmed](const pb::ClientResponse& response) {
    const pb::DeliveryProgress& delivery = response.run().delivery();
    if (!is_confirmed || delivery.confirmed_at_ms() == 0) return;
    ++confirmed_run_count_;
    confirmed_size_bytes_ += delivery.size_bytes();
    logger_.write_log(LogLevel::kInfo,
                      fmt::format("run_id={} is delivered: slice_count={} url={:?}",
                                  response.run().run_id(), delivery.slice_count(), delivery.url()));
  });
}

// A call to a file system has no timeout.
void DeliveryService::report_blocked_attempts() {
  const Clock::time_point now = Clock::now();
  std::set<std::string> blocked_store_names;
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.attempt &&
        now - entry.attempt->activity_time.load() > kInactivityTimeout * heartbeat_interval_)
      blocked_store_names.insert(entry.store_name);
  }
  for (auto& [run_id, entry] : entries_) {
    if (!blocked_store_names.contains(entry.store_name) ||
        now - std::max(entry.due_time, entry.blockage_report_time) <
            kAttemptPeriod * heartbeat_interval_) {
      continue;
    }
    entry.blockage_report_time = now;
    set_error(run_id, entry,
              fmt::format("the store {} is slow or does not answer", entry.store_name));
    backend_.send_request(make_report(run_id, entry), [](const pb::ClientResponse&) {});
  }
}

void DeliveryService::set_error(const std::string& run_id, Entry& entry,
                                const std::string& message) {
  if (entry.progress.error().empty())
    logger_.write_log(LogLevel::kWarning,
                      fmt::format("run_id={}: retrying its delivery: {}", run_id, message));
  entry.progress.set_error(message);
}

pb::ClientRequest DeliveryService::make_report(const std::string& run_id,
                                               const Entry& entry) const {
  pb::ClientRequest request;
  pb::ClientRequest::ReportDelivery& report = *request.mutable_report_delivery();
  report.set_run_id(run_id);
  report.set_submitted_at_ms(entry.submitted_at_ms);
  *report.mutable_progress() = entry.progress;
  report.mutable_progress()->set_node_name(node_name_);
  return request;
}

}  // namespace parareal
