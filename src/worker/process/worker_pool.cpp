#include "worker/process/worker_pool.h"

#include <algorithm>

#include "common/input_parts.h"
#include "common/limits.h"
#include "scheme/problem/problem.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

// The problem's digest omits an attached bundle, of which a node may have tried several, and
// the checks of a model's arrays.
Digest compute_reuse_key(const pb::Problem& problem) {
  return compute_digest(compute_problem_digest(problem) + problem.model().bundle().digest() +
                        fmt::format("{} {}", problem.scheme().checks_model_arrays(),
                                    problem.scheme().first_checked_step_index()));
}

}  // namespace

Result<std::vector<BlobHandle>> find_problem_inputs(const BlobStore& store,
                                                    const pb::Problem& problem) {
  std::vector<BlobHandle> blobs;
  for (const pb::ModelInput& input : problem.model().inputs()) {
    if (is_later_part(input.name())) continue;
    const auto blob = store.find_expected(input.blob().digest());
    RETURN_IF_ERROR(blob);
    blobs.push_back(*blob);
  }
  return blobs;
}

WorkerPool::WorkerPool(const boost::asio::any_io_executor& executor, const BlobStore& store,
                       WorkerPoolOptions options)
    : store_(store), options_(std::move(options)), idle_timer_(executor) {}

void WorkerPool::prepare_worker(const pb::Job& job) {
  // The first task repeats a failure and reports it.
  if (const auto worker = acquire_worker(job)) release_worker(*worker);
}

Result<std::shared_ptr<WorkerProcess>> WorkerPool::acquire_worker(
    const pb::Job& job, const pb::WorkerRequest* first_request, bool needs_new_worker) {
  const pb::Problem& problem = job.problem();
  // A peer may know only this node's roster entry from before it restarted on another CPU.
  if (!problem.cpu_class().empty() && problem.cpu_class() != options_.cpu_class) {
    return make_error(ErrorCode::kUnavailable, "this node has cpu_class={}; expected {}",
                      options_.cpu_class, problem.cpu_class());
  }
  const auto send_first_request = [first_request](WorkerProcess& worker) {
    if (first_request != nullptr) worker.send_request(*first_request, [](auto&&) {});
  };
  const bool is_member = first_request != nullptr && first_request->has_start_member();
  const Digest digest = compute_reuse_key(problem);
  for (Entry& entry : entries_) {
    if (!needs_new_worker && entry.idle_since_time && entry.reuse_key == digest &&
        entry.is_member == is_member && entry.worker->is_running()) {
      entry.idle_since_time.reset();
      send_first_request(*entry.worker);
      return entry.worker;
    }
  }
  const auto inputs = find_problem_inputs(store_, problem);
  RETURN_IF_ERROR(inputs);
  auto worker = WorkerProcess::start(idle_timer_.get_executor(), options_.command);
  RETURN_IF_ERROR(worker);
  ++statistics_.started_process_total;
  entries_.push_back({digest, *worker, is_member});
  serve_inputs(*worker, problem);
  send_first_request(**worker);
  (*worker)->send_creation_request(
      make_creation_request(store_, problem, *inputs),
      Seconds(job.create_timeout_s() > 0 ? job.create_timeout_s() : kDefaultCreateTimeoutS),
      [this, pinned_inputs = *inputs](auto&&) { evict_workers(); });
  evict_workers();
  return worker;
}

void WorkerPool::release_worker(const std::shared_ptr<WorkerProcess>& worker) {
  const auto entry = std::ranges::find(entries_, worker, &Entry::worker);
  if (entry == entries_.end()) return;
  worker->resume();
  entry->idle_since_time = Clock::now();
  entries_.splice(entries_.end(), entries_, entry);
  evict_workers();
}

void WorkerPool::end_idle_workers(const pb::Problem& problem) {
  const Digest digest = compute_reuse_key(problem);
  for (const Entry& entry : entries_) {
    if (entry.idle_since_time && entry.reuse_key == digest) entry.worker->terminate();
  }
}

void WorkerPool::serve_inputs(const std::shared_ptr<WorkerProcess>& worker,
                              const pb::Problem& problem) {
  std::erase_if(served_workers_, [](const auto& served_worker) { return served_worker.expired(); });
  served_workers_.push_back(worker);
  worker->set_input_requester(
      std::bind_front(&WorkerPool::request_input, this, compute_problem_digest(problem)));
}

void WorkerPool::request_input(const Digest& problem_digest, const pb::InputDemand& demand) {
  if (const BlobHandle blob = store_.find(demand.awaited_part().blob().digest()))
    provide_input(blob);
  fetch_input_(problem_digest, demand);
}

void WorkerPool::cancel_preparations(const pb::Problem& problem) {
  for (const Entry& entry : entries_) {
    if (entry.idle_since_time && entry.worker->is_creating_model() &&
        entry.reuse_key == compute_reuse_key(problem))
      entry.worker->terminate();
  }
}

void WorkerPool::provide_input(const BlobHandle& blob) {
  for (const auto& served_worker : served_workers_) {
    if (const auto worker = served_worker.lock()) worker->provide_input(store_, blob);
  }
}

void WorkerPool::evict_workers() {
  entries_.remove_if([](const Entry& entry) { return !entry.worker->is_running(); });
  size_t idle_count = 0;
  int64_t largest_size_bytes = 0;
  for (const Entry& entry : entries_) {
    idle_count += entry.idle_since_time ? 1 : 0;
    largest_size_bytes = std::max(largest_size_bytes, entry.worker->get_resident_size_bytes());
  }
  // A worker that is still creating its model is assumed to become as large as the largest.
  const auto estimate_size_bytes = [&](const Entry& entry) {
    const int64_t size_bytes = entry.worker->get_resident_size_bytes();
    return size_bytes > 0 ? size_bytes : largest_size_bytes;
  };
  int64_t total_size_bytes = 0;
  int64_t measured_size_bytes = 0;
  for (const Entry& entry : entries_) {
    total_size_bytes += estimate_size_bytes(entry);
    measured_size_bytes += entry.worker->get_resident_size_bytes();
  }
  statistics_.peak_resident_size_bytes =
      std::max(statistics_.peak_resident_size_bytes, measured_size_bytes);

  for (const Entry& entry : entries_) {
    if (!entry.idle_since_time) continue;
    const auto expiry_time = *entry.idle_since_time + options_.idle_timeout;
    if (expiry_time > Clock::now() && idle_count <= options_.max_idle_count &&
        (total_size_bytes <= options_.max_resident_size_bytes || idle_count == 1)) {
      idle_timer_.expires_at(expiry_time);
      idle_timer_.async_wait([this](boost::system::error_code error) {
        if (!error) evict_workers();
      });
      return;
    }
    entry.worker->terminate();
    --idle_count;
    total_size_bytes -= estimate_size_bytes(entry);
  }
}

WorkerPoolStatistics WorkerPool::get_statistics() const {
  WorkerPoolStatistics statistics = statistics_;
  statistics.process_count = std::ranges::count_if(
      entries_, [](const Entry& entry) { return entry.worker->is_running(); });
  return statistics;
}

}  // namespace parareal
