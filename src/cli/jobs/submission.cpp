#include "cli/jobs/submission.h"

#include <atomic>
#include <map>
#include <mutex>
#include <numeric>
#include <random>
#include <set>
#include <tuple>

#include "bundle/packing/bundle_builder.h"
#include "cli/jobs/blob_upload.h"
#include "cli/jobs/temporary_data_sets.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "common/input_parts.h"
#include "common/limits.h"
#include "common/run_id.h"
#include "job/ensemble_json.h"
#include "job/initial_error.h"
#include "job/job_json.h"
#include "protocol/placement/delivering_node.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr int kSubmissionThreadCount = 8;
constexpr size_t kMaxSingleNodeBatchSize = 256;
constexpr int kMaxSampledNodeCount = 16;
constexpr int64_t kMaxSampleUploadBytes = int64_t{256} << 20;
constexpr int kMaxRequestIdDrawCount = 8;
// In a smaller cluster, probing a request ID would need more answers than a submission.
constexpr int kMinProbedNodeCount = 6;

std::string generate_request_id() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

// Whether the nodes that are down can block some request IDs but not others (docs/guarantees.md).
Result<bool> may_block_request_ids(ClusterClient& client) {
  const Result<json> cluster = client.call("GET", "/v1/cluster");
  RETURN_IF_ERROR(cluster);
  int member_count = 0;
  int dead_count = 0;
  for (const json& node : cluster->value("nodes", json::array())) {
    if (node.value("mode", "") == "removed") continue;
    ++member_count;
    dead_count += !node.value("alive", true);
  }
  return member_count >= kMinProbedNodeCount && dead_count >= 2;
}

// Returns `unused_id`, or a random ID if too few of its voters answer and those of the
// random one do. Nothing has been submitted with either, so the choice cannot duplicate a run.
std::string choose_available_request_id(ClusterClient& client, const std::string& unused_id) {
  std::string id = unused_id;
  int draw_count = 0;
  const Result<void> outcome = client.retry_on_nodes([&](const std::string& url) -> Result<void> {
    if (draw_count == kMaxRequestIdDrawCount) return {};
    const Result<json> status = client.call_node(url, "GET", "/v1/runs/" + compute_run_id(id));
    if (status || status.error().code == ErrorCode::kNotFound) return {};
    if (status.error().code == ErrorCode::kUnavailable) {
      id = generate_request_id();
      ++draw_count;
    }
    return status.error();
  });
  return outcome && draw_count < kMaxRequestIdDrawCount ? id : unused_id;
}

void print_retry_notes(std::span<const LoadedJob> jobs, const std::string& batch_id,
                       const std::vector<std::string>& ids, const std::vector<json>& statuses) {
  bool has_replaced_id = false;
  for (size_t index = 0; index < jobs.size(); ++index) {
    has_replaced_id |= ids[index] != format_request_id(batch_id, index);
  }
  constexpr std::string_view kPrefix = "note: to retry without duplicate runs, submit";
  if (!has_replaced_id) {
    return print_note(fmt::format("{} the same files with --request-id {}", kPrefix, batch_id));
  }
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (!statuses[index].is_null()) continue;
    print_note(
        fmt::format("{} {} alone with --request-id {}", kPrefix, jobs[index].source, ids[index]));
  }
}

// The largest job of each set that requires the same of the nodes. Omits a batch whose jobs every
// node runs alike, since the submissions then accept all or none of them.
std::set<size_t> select_distinct_requirements(std::span<const LoadedJob> jobs,
                                              const std::vector<size_t>& indexes) {
  using Requirements = std::tuple<Digest, int, std::string, std::string, int64_t>;
  std::map<Requirements, size_t> largest_indexes;
  std::set<std::optional<double>> memory_sizes_bytes;
  for (const size_t index : indexes) {
    const LoadedJob& job = jobs[index];
    if (job.submitted_status) continue;
    const pb::Problem& problem = job.get_problem();
    const Requirements requirements{problem.model().bundle().digest(), job.slots_per_solve,
                                    get_store_name(job.job), problem.cpu_class(),
                                    problem.model_memory_bytes()};
    size_t& largest_index = largest_indexes.try_emplace(requirements, index).first->second;
    if (job.model_memory_bytes > jobs[largest_index].model_memory_bytes) largest_index = index;
    memory_sizes_bytes.insert(job.model_memory_bytes);
  }
  const bool is_uniform = largest_indexes.size() == 1 && memory_sizes_bytes.size() == 1;
  std::set<size_t> selected_indexes;
  for (const auto& [requirements, index] : largest_indexes) {
    if (!is_uniform || !has_proved_model(jobs[index].get_problem()) ||
        jobs[index].slots_per_solve > 1) {
      selected_indexes.insert(index);
    }
  }
  return selected_indexes;
}

// Returns the storage that the runs of the jobs at `indexes` need. Of the jobs that read_job_files
// has validated, a node validates only those of select_distinct_requirements.
Result<int64_t> validate_on_nodes(ClusterClient& client, std::span<const LoadedJob> jobs,
                                  const std::vector<size_t>& indexes) {
  std::atomic<int64_t> storage_bytes = 0;
  const auto validate_job = [&](size_t index) -> Result<void> {
    const json body{{"jobs", json::array({format_job(jobs[index].job)})}};
    const Result<json> plan = post_with_blobs(
        client, "/v1/plan?sample=0", body, jobs.subspan(index, 1), index % kSubmissionThreadCount);
    if (!plan) return jobs[index].attribute_error(plan.error());
    storage_bytes += plan->value(json::json_pointer("/jobs/0/storage_bytes"), int64_t{0});
    return {};
  };
  const std::set<size_t> first_indexes = select_distinct_requirements(jobs, indexes);
  std::vector<size_t> remaining_indexes;
  for (const size_t index : indexes) {
    const LoadedJob& job = jobs[index];
    if (job.submitted_status) continue;
    if (const Result<void> checked = require_inherited_error_bound(job.job);
        !checked && !job.job.awaits_predecessor()) {
      return job.attribute_error(checked.error());
    }
    // The first job of a bundle uploads it, and the other nodes then copy it from that one.
    if (first_indexes.contains(index)) {
      RETURN_IF_ERROR(validate_job(index));
    } else if (can_validate_locally(job)) {
      storage_bytes += job.storage_bytes;
    } else {
      remaining_indexes.push_back(index);
    }
  }
  RETURN_IF_ERROR(
      run_in_parallel(static_cast<int>(remaining_indexes.size()), kSubmissionThreadCount,
                      [&](int offset) { return validate_job(remaining_indexes[offset]); }));
  return storage_bytes.load();
}

// Applies the nodes' checks to the jobs at `indexes`.
Result<void> validate_jobs(ClusterClient& client, std::span<const LoadedJob> jobs,
                           const std::vector<size_t>& indexes) {
  const Result<int64_t> needed_bytes = validate_on_nodes(client, jobs, indexes);
  RETURN_IF_ERROR(needed_bytes);
  const int64_t storage_bytes = *needed_bytes;
  const Result<json> cluster = client.call("GET", "/v1/cluster");
  RETURN_IF_ERROR(cluster);
  const int active_limit = cluster->value("active_run_limit", kMaxUnfinishedRunCount);
  if (const int64_t active_count = cluster->value("active_run_count", int64_t{0});
      !indexes.empty() && active_count + std::ssize(indexes) > active_limit) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "the cluster has {} started or queued runs, and the batch has {} new ones; the limit is "
        "max_active_runs={}",
        active_count, indexes.size(), active_limit);
  }
  const int64_t reserved_bytes = cluster->value("reserved_disk_bytes", int64_t{0});
  int64_t free_bytes = 0;
  for (const json& node : cluster->value("nodes", json::array())) {
    if (node.value("mode", "") == "active") free_bytes += node.value("free_disk_bytes", int64_t{0});
  }
  if (storage_bytes <= std::max<int64_t>(free_bytes - reserved_bytes, 0)) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the {} new runs need storage_bytes={}, but the cluster has "
                    "free_disk_bytes={}, of which active runs reserve {}; delete runs, add nodes "
                    "or use fewer slices",
                    indexes.size(), storage_bytes, free_bytes, reserved_bytes);
}

// A job whose request ID has a run needs no check, but looking up each run is slow.
Result<void> validate_batch(ClusterClient& client, std::span<const LoadedJob> jobs,
                            const std::string& batch_id) {
  std::vector<size_t> indexes(jobs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  Result<void> checked = validate_jobs(client, jobs, indexes);
  if (checked || batch_id.empty() || checked.error().code == ErrorCode::kUnavailable)
    return checked;
  std::vector<size_t> new_indexes;
  for (const size_t index : indexes) {
    const Result<json> status =
        client.call("GET", "/v1/runs/" + compute_run_id(format_request_id(batch_id, index)));
    if (!status && status.error().code != ErrorCode::kNotFound) return status.error();
    if (!status) new_indexes.push_back(index);
  }
  return new_indexes == indexes ? checked : validate_jobs(client, jobs, new_indexes);
}

// The jobs whose request IDs are known to have runs. Confirming that an ID has none may need more
// nodes than a submission, so the search ends with the first ID that cannot be looked up.
Result<std::set<int>> find_submitted_indexes(ClusterClient& client,
                                             const std::vector<std::string>& request_ids) {
  std::mutex mutex;
  std::set<int> indexes;
  std::atomic<bool> has_unavailable_id = false;
  const auto look_up_id = [&](int index) {
    return client.retry_on_nodes([&](const std::string& url) -> Result<void> {
      if (has_unavailable_id) return {};
      const Result<json> status =
          client.call_node(url, "GET", "/v1/runs/" + compute_run_id(request_ids[index]));
      if (status || status.error().message.ends_with("was deleted")) {
        const std::lock_guard lock(mutex);
        indexes.insert(index);
      } else if (status.error().message.starts_with(url)) {  // See send_http_request.
        return status.error();
      } else if (status.error().code != ErrorCode::kNotFound) {
        has_unavailable_id = true;
      }
      return {};
    });
  };
  RETURN_IF_ERROR(
      run_in_parallel(static_cast<int>(request_ids.size()), kSubmissionThreadCount, look_up_id));
  return indexes;
}

// The request ID of a remaining retry of the member, if it has the default one.
Result<std::optional<std::string>> find_member_retry(ClusterClient& client, const json& member) {
  const Result<json> ensemble =
      client.call("GET", "/v1/ensembles/" + member.at("ensemble_id").get<std::string>());
  if (!ensemble && ensemble.error().code != ErrorCode::kNotFound) return ensemble.error();
  for (const json& run : ensemble ? ensemble->at("members") : json::array()) {
    const std::string request_id = format_retry_request_id(run.value("retried_run_id", ""));
    if (run.at("ensemble").at("member_index") == member.at("member_index") &&
        run.at("run_id") == compute_run_id(request_id)) {
      return std::optional(request_id);
    }
  }
  return std::optional<std::string>();
}

// The serial duration of `job` on some of the nodes. A node that fails is left out.
std::vector<double> sample_on_peers(ClusterClient& client, const LoadedJob& job) {
  const Result<json> cluster = client.call("GET", "/v1/cluster");
  std::vector<std::string> urls;
  for (const json& node : cluster ? cluster->value("nodes", json::array()) : json::array()) {
    if (node.value("alive", false) && node.value("mode", "") == "active" &&
        node.value("solve_slots", 1) > 0)
      urls.push_back(node.value("api_url", ""));
  }
  int64_t input_size_bytes = 1;
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    input_size_bytes += input.blob().size_bytes();
    if (!input.is_series() || !job.job.data_set_ids().empty()) continue;
    for (const auto& [digest, size_bytes] : job.series.at(input.blob().digest())->part_sizes_bytes)
      input_size_bytes += size_bytes;
  }
  if (job.packed_bundle) {
    for (const SizedDigest& blob : job.packed_bundle->get_bundle().blobs)
      input_size_bytes += blob.size_bytes;
  }
  std::ranges::shuffle(urls, std::random_device());
  urls.resize(std::min<int64_t>(
      {std::ssize(urls), kMaxSampledNodeCount, kMaxSampleUploadBytes / input_size_bytes}));

  const json body{{"jobs", json::array({format_job(job.job)})}};
  std::vector<double> durations_s(urls.size());
  const auto sample_on_node = [&](int index) -> Result<void> {
    const Result<json> plan = post_to_node(client, urls[index], "/v1/plan", body, {&job, 1});
    if (plan)
      durations_s[index] = plan->value(json::json_pointer("/jobs/0/serial_duration_s"), 0.0);
    return {};
  };
  std::ignore =
      run_in_parallel(static_cast<int>(urls.size()), kSubmissionThreadCount, sample_on_node);
  std::erase(durations_s, 0.0);
  return durations_s;
}

// For each job, the index of the first job with the same later parts, or its own if it has none.
std::vector<int> find_uploading_jobs(std::span<const LoadedJob> jobs) {
  std::map<std::set<Digest>, int> first_indexes;
  std::vector<int> indexes;
  for (int index = 0; index < std::ssize(jobs); ++index) {
    std::set<Digest> digests;
    for (const pb::ModelInput& input : jobs[index].get_problem().model().inputs()) {
      if (is_later_part(input.name()) ||
          (input.is_series() && jobs[index].job.data_set_ids().empty()))
        digests.insert(input.blob().digest());
    }
    indexes.push_back(digests.empty() ? index
                                      : first_indexes.try_emplace(digests, index).first->second);
  }
  return indexes;
}

// One node has answered `body` with `plan`. A job that its submission would send to other nodes,
// which have another CPU class, gets its problem from one of those.
Result<void> replace_problems_of_other_nodes(ClusterClient& client, std::span<const LoadedJob> jobs,
                                             json body, json& plan) {
  const std::vector<std::string> urls = choose_validating_urls(client, jobs, /*node_index=*/0);
  body.erase("jobs");
  body.erase("deadline_at_ms");
  std::mutex mutex;
  const auto replace_problem = [&](int index) -> Result<void> {
    const LoadedJob& job = jobs[index];
    if (job.validating_urls.empty() || job.validating_urls == urls) return {};
    json own_body = body;
    own_body["jobs"].push_back(format_job(job.job));
    const Result<json> own_plan = post_with_blobs(client, "/v1/plan?sample=0", own_body, {&job, 1});
    if (!own_plan) return job.attribute_error(own_plan.error());
    const std::lock_guard lock(mutex);
    for (const char* key : {"problem_sha256", "scheme"})
      plan.at("jobs").at(index)[key] = own_plan->at("jobs").at(0).at(key);
    return {};
  };
  return run_in_parallel(static_cast<int>(jobs.size()), kSubmissionThreadCount, replace_problem);
}

}  // namespace

std::string format_request_id(const std::string& batch_id, size_t job_index) {
  return job_index == 0 ? batch_id : fmt::format("{}/{}", batch_id, job_index);
}

Result<json> plan_jobs(ClusterClient& client, std::span<const LoadedJob> jobs, json body) {
  for (const LoadedJob& job : jobs) body["jobs"].push_back(format_job(job.job));
  // The peers then copy the bundle from one node.
  if (jobs.front().packed_bundle) RETURN_IF_ERROR(validate_on_nodes(client, jobs, {0}));
  const auto job = std::ranges::find_if(jobs, needs_temporary_data_set);
  if (job != jobs.end()) {
    print_warnings(job->source, {"the solvers are not timed, because `plan` stores no data set; "
                                 "use `parareal input import` first"});
  } else {
    body["peer_serial_durations_s"] = sample_on_peers(client, jobs.front());
  }
  Result<json> plan =
      post_with_blobs(client, job != jobs.end() ? "/v1/plan?sample=0" : "/v1/plan", body, jobs);
  RETURN_IF_ERROR(plan);
  RETURN_IF_ERROR(replace_problems_of_other_nodes(client, jobs, std::move(body), *plan));
  return plan;
}

void print_job_warnings(std::span<const LoadedJob> jobs, std::span<const json> answers) {
  std::vector<std::pair<size_t, std::string>> first_occurrences;
  std::map<std::pair<size_t, std::string>, int> job_counts;
  const auto make_key = [&](size_t index, const std::string& warning) {
    const auto& member = jobs[index].ensemble_member;
    return std::pair(member ? index - member->member_index() : index, warning);
  };
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (answers[index].is_null()) continue;
    for (const std::string warning : answers[index].value("warnings", json::array())) {
      if (++job_counts[make_key(index, warning)] == 1)
        first_occurrences.emplace_back(index, warning);
    }
  }
  for (const auto& [index, warning] : first_occurrences) {
    const int other_count = job_counts[make_key(index, warning)] - 1;
    const std::string& source = jobs[index].source;
    print_warnings(other_count == 0 ? source : fmt::format("{} and {} more", source, other_count),
                   {warning});
  }
}

Result<void> submit_jobs(ClusterClient& client, std::span<const LoadedJob> given_jobs,
                         std::string request_id,
                         const std::function<void(size_t, const json&)>& on_submitted,
                         const std::function<void()>& on_acknowledged) {
  std::vector<LoadedJob> stored_jobs(given_jobs.begin(), given_jobs.end());
  const std::span<const LoadedJob> jobs = stored_jobs;
  if (jobs.size() > 1) RETURN_IF_ERROR(validate_batch(client, jobs, request_id));
  const Result<std::vector<std::string>> data_set_ids =
      import_temporary_data_sets(client, stored_jobs);
  RETURN_IF_ERROR(data_set_ids);
  const Result<bool> may_replace_ids = request_id.empty() ? may_block_request_ids(client) : false;
  RETURN_IF_ERROR(may_replace_ids);
  const bool may_have_runs = !request_id.empty() && jobs.size() > 1;
  if (request_id.empty()) request_id = generate_request_id();

  std::vector<std::string> ids(jobs.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    ids[index] = format_request_id(request_id, index);
  }
  const Result<std::set<int>> submitted_indexes =
      may_have_runs ? find_submitted_indexes(client, ids) : std::set<int>();
  RETURN_IF_ERROR(submitted_indexes);
  std::vector<json> statuses(jobs.size());
  const std::vector<int> uploading_indexes = find_uploading_jobs(jobs);
  const auto submit_job = [&](int index) -> Result<void> {
    std::string& id = ids[index];
    if (*may_replace_ids) id = choose_available_request_id(client, id);
    json body{{"request_id", id}, {"job", format_job(jobs[index].job)}};
    if (!jobs[index].overrides_digest.empty())
      body["overrides_sha256"] = format_hex(jobs[index].overrides_digest);
    if (const auto& report = jobs[index].job.input_report(); !report.empty())
      body["input_report"] = report;
    if (std::optional<pb::EnsembleMember> member = jobs[index].ensemble_member) {
      member->set_ensemble_id(compute_run_id(
          "ensemble/" + format_request_id(request_id, index - member->member_index())));
      body["ensemble"] = format_ensemble_member(*member);
    }
    const std::optional<json>& submitted_status = jobs[index].submitted_status;
    // A node creates each job's model to validate it, so concurrent jobs go to different nodes.
    // However, a node checks a deadline against the other nodes' runs only a second after them.
    const bool has_fixed_node =
        jobs[index].job.deadline_at_ms() > 0 && jobs.size() <= kMaxSingleNodeBatchSize;
    const auto post_job = [&] {
      return post_with_blobs(
          client, "/v1/runs", body, jobs.subspan(index, 1),
          has_fixed_node ? 0 : uploading_indexes[index] % kSubmissionThreadCount);
    };
    Result<json> status = submitted_status ? Result<json>(*submitted_status) : post_job();
    // A member's retry takes its place once its first run is deleted.
    if (!status && status.error().code == ErrorCode::kNotFound && body.contains("ensemble")) {
      const auto retry_id = find_member_retry(client, body["ensemble"]);
      RETURN_IF_ERROR(retry_id);
      if (const std::optional<std::string>& value = *retry_id) {
        body["request_id"] = *value;
        status = post_job();
      }
    }
    if (!status) return jobs[index].attribute_error(status.error());
    statuses[index] = *std::move(status);
    statuses[index]["request_id"] = id;
    if (on_acknowledged) on_acknowledged();
    return {};
  };
  const auto submit_phase = [&](const auto& is_selected) {
    return run_in_parallel(static_cast<int>(jobs.size()), kSubmissionThreadCount, [&](int index) {
      return statuses[index].is_null() && is_selected(index) ? submit_job(index) : Result<void>();
    });
  };
  // A request ID that belongs to another job refuses the batch before any run is created.
  Result<void> result = submit_phase([&](int index) {
    return submitted_indexes->contains(index) && uploading_indexes[index] == index;
  });
  if (result) result = submit_phase([&](int index) { return submitted_indexes->contains(index); });
  if (result) result = submit_phase([&](int index) { return uploading_indexes[index] == index; });
  if (result) result = submit_phase([](int) { return true; });

  print_job_warnings(jobs, statuses);
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (!statuses[index].is_null()) on_submitted(index, statuses[index]);
  }
  if (result) delete_unused_data_sets(client, *data_set_ids);
  if (result) result = check_standard_output();
  const bool has_runs = !std::ranges::all_of(statuses, &json::is_null);
  if (!result &&
      (has_runs || result.error().code == ErrorCode::kUnavailable || !check_interrupt())) {
    print_retry_notes(jobs, request_id, ids, statuses);
  }
  return result;
}

}  // namespace parareal::cli
