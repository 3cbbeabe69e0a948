#include "cli/jobs/job_file.h"

#include <algorithm>
#include <map>
#include <set>

#include "cli/jobs/command_job.h"
#include "cli/jobs/continuation.h"
#include "cli/jobs/ensemble.h"
#include "cli/jobs/job_description.h"
#include "cli/jobs/job_resolver.h"
#include "cli/jobs/resubmission.h"
#include "cli/jobs/submission.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/toml_file.h"
#include "common/memory_limit.h"
#include "job/job_json.h"
#include "protocol/runs/storage_estimate.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kMaxValidationThreadCount = 8;

// The state that the jobs of one command share.
struct Batch {
  JobResolver resolver;
  std::set<std::string> printed_warnings{};  // Of the current file, whose members repeat them.
  std::string request_id{};                  // Of the batch; may be empty.
  size_t job_count = 0;                      // Of the earlier files.
  // Receives the missing keys of an inspected job, which they alone do not make invalid.
  std::vector<netcdf::InputError>* missing_keys = nullptr;
  Connection* validating_cluster = nullptr;

  std::string get_request_id(size_t member_offset) const {
    return request_id.empty() ? "" : format_request_id(request_id, job_count + member_offset);
  }
};

// Returns the keys of the [model] table whose values all variants share.
std::vector<std::string> list_shared_keys(const Ensemble& ensemble) {
  std::vector<std::string> keys;
  const json table = ensemble.variants.front().value("model", json());
  if (!table.is_object()) return keys;
  for (const auto& entry : table.get_ref<const json::object_t&>()) {
    const json::json_pointer pointer = json::json_pointer("/model") / entry.first;
    const auto has_same_value = [&](const json& variant) {
      return variant.contains(pointer) && variant[pointer] == entry.second;
    };
    if (std::ranges::all_of(ensemble.variants, has_same_value)) keys.push_back(entry.first);
  }
  return keys;
}

// Returns the entries of the [model] table of `variant` that another variant does not share.
json select_varied_keys(const json& variant, const std::vector<std::string>& shared_keys) {
  json table = variant.value("model", json());
  if (!table.is_object()) return json::object();
  for (const std::string& key : shared_keys) table.erase(key);
  return table;
}

Result<void> load_document(json document, const fs::path& path, Batch& batch, size_t member_offset,
                           LoadedJob& job, const json& varied_keys = json::object()) {
  job.validating_cluster = batch.validating_cluster;
  const Result<std::vector<std::string>> warnings = batch.resolver.resolve_job(
      std::move(document), path, batch.get_request_id(member_offset), varied_keys, job);
  if (!job.missing_keys.empty()) {
    if (batch.missing_keys != nullptr) *batch.missing_keys = job.missing_keys;
    if (warnings && batch.missing_keys != nullptr) return {};
    return netcdf::refuse_missing_keys(job.missing_keys,
                                       warnings ? Result<void>() : warnings.error());
  }
  RETURN_IF_ERROR(warnings);
  for (const std::string& warning : *warnings) {
    if (batch.printed_warnings.insert(warning).second) print_warnings(job.source, {warning});
  }
  return {};
}

// The number of threads that may create the models of `jobs` concurrently.
int choose_thread_count(const std::vector<LoadedJob>& jobs) {
  double model_bytes = 0;
  for (const LoadedJob& job : jobs) {
    if (!job.model_memory_bytes) return 1;
    model_bytes = std::max(model_bytes, *job.model_memory_bytes);
  }
  return static_cast<int>(
      std::clamp<double>(static_cast<double>(get_memory_limit_bytes()) / model_bytes, 1,
                         std::min(get_core_count(), kMaxValidationThreadCount)));
}

// Loads the members with the indexes in [first_index, end_index), and each variant only once.
Result<std::vector<LoadedJob>> load_members(const Ensemble& ensemble, int first_index,
                                            int end_index, const fs::path& path, Batch& batch) {
  const size_t variant_count = ensemble.variants.size();
  const std::vector<std::string> shared_keys = list_shared_keys(ensemble);
  std::map<size_t, LoadedJob> variant_jobs;
  std::vector<LoadedJob> members;
  for (int index = first_index; index < end_index; ++index) {
    RETURN_IF_ERROR(check_interrupt());
    const auto [entry, is_new] = variant_jobs.try_emplace(index % variant_count);
    auto& [variant_index, job] = *entry;
    job.source = fmt::format("{} --member {}", path.string(), index);
    if (is_new) {
      const Result<void> loaded =
          load_document(ensemble.variants[variant_index], path, batch, members.size(), job,
                        select_varied_keys(ensemble.variants[variant_index], shared_keys));
      if (!loaded) return job.attribute_error(loaded.error());
    }
    members.emplace_back(job).job.set_name(fmt::format("{}-{:03}", job.job.name(), index));
    if (end_index - first_index == ensemble.get_member_count()) {
      pb::EnsembleMember& member = members.back().ensemble_member.emplace();
      member.set_ensemble_name(variant_jobs.begin()->second.job.name());
      member.set_member_index(index);
      member.set_member_count(ensemble.get_member_count());
      member.set_settings_json(format_json(ensemble.describe_settings(index)));
    }
    if (!ensemble.perturbations.empty() && !job.overrides_digest.empty()) {
      members.back().overrides_digest = add_perturbation_digest(
          job.overrides_digest, ensemble.perturbations[index / variant_count]);
    }
    if (job.predecessor_error) continue;
    // The suffix may take the name past its size limit.
    const Result<pb::Job> parsed_job = parse_job(format_job(members.back().job));
    if (!parsed_job) return job.attribute_error(parsed_job.error());
  }
  if (ensemble.perturbations.empty()) return members;
  for (const LoadedJob& member : members) {
    if (has_command_model(member.get_problem())) {
      return member.attribute_error({ErrorCode::kInvalidArgument,
                                     "[ensemble.perturbation] cannot change the files of a command "
                                     "model; vary a seed in model.variables"});
    }
    if (member.get_problem().model().has_command())
      RETURN_IF_ERROR(require_initial_state(member, "[ensemble.perturbation]"));
  }
  StatePerturber perturber;
  const auto perturb_member = [&](int offset) -> Result<void> {
    if (members[offset].predecessor_error) return {};
    const Perturbation& perturbation =
        ensemble.perturbations[(first_index + offset) / variant_count];
    if (members[offset].job.awaits_predecessor())
      return StatePerturber::defer_perturbation(perturbation, /*checks_variables=*/offset == 0,
                                                members[offset]);
    return perturber.perturb_initial_state(perturbation, members[offset]);
  };
  RETURN_IF_ERROR(
      run_in_parallel(end_index - first_index, choose_thread_count(members), perturb_member));
  return members;
}

Result<void> check_selection(const MemberSelection& selection, bool is_ensemble, int member_count) {
  if (selection.index && !is_ensemble) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--member {} is invalid, because the job has no [ensemble]",
                      *selection.index);
  }
  if (selection.index && *selection.index >= member_count) {
    return make_error(ErrorCode::kInvalidArgument, "--member {} is invalid; expected 0 to {}",
                      *selection.index, member_count - 1);
  }
  if (!selection.index && is_ensemble && selection.is_single_job_required) {
    return make_error(ErrorCode::kInvalidArgument,
                      "[ensemble] defines {} members; expected a single job. Select one with "
                      "--member 0 to {}, or use Client.submit_ensemble in Python",
                      member_count, member_count - 1);
  }
  return {};
}

Result<std::vector<LoadedJob>> load_job_file(const fs::path& path, const MemberSelection& selection,
                                             Batch& batch) {
  Result<json> document = read_toml_file(path);
  RETURN_IF_ERROR(document);
  batch.printed_warnings.clear();
  LoadedJob job{path, {}, {}, {}};
  const Result<Ensemble> ensemble = parse_ensemble(*document);
  if (!ensemble) return job.attribute_error(ensemble.error());
  const bool is_ensemble = document->contains("ensemble");
  const Result<void> checked =
      check_selection(selection, is_ensemble, ensemble->get_member_count());
  if (!checked) return job.attribute_error(checked.error());
  if (is_ensemble) {
    const int first_index = selection.index.value_or(0);
    const int end_index = selection.index ? first_index + 1 : ensemble->get_member_count();
    return load_members(*ensemble, first_index, end_index, path, batch);
  }
  const Result<void> loaded =
      load_document(*std::move(document), path, batch, /*member_offset=*/0, job);
  if (!loaded) return job.attribute_error(loaded.error());
  return std::vector{std::move(job)};
}

Result<void> validate_jobs_locally(std::vector<LoadedJob>& jobs) {
  const auto validate_job = [&](int index) -> Result<void> {
    if (jobs[index].submitted_status) return {};
    // The cluster completes the original with its own version of the model.
    LoadedJob copy = jobs[index];
    if (can_validate_locally(copy) && has_command_model(copy.get_problem())) {
      RETURN_IF_ERROR(complete_command_job(copy));
    } else if (can_validate_locally(copy)) {
      RETURN_IF_ERROR(describe_model(copy));
    }
    jobs[index].storage_bytes = estimate_storage_bytes(copy.job);
    jobs[index].slots_per_solve = std::max(copy.get_problem().slots_per_solve(), 1);
    return {};
  };
  return run_in_parallel(static_cast<int>(jobs.size()), choose_thread_count(jobs), validate_job);
}

}  // namespace

void MemberSelection::add_options(Command& command) {
  command.add_number("--member", index, 0, kMaxMemberCount - 1,
                     "Only the member of the job's [ensemble] with this index");
}

Result<LoadedJob> read_job_file(const fs::path& path, Connection& connection,
                                MemberSelection selection) {
  selection.is_single_job_required = true;
  Batch batch{JobResolver(connection)};
  Result<std::vector<LoadedJob>> jobs = load_job_file(path, selection, batch);
  RETURN_IF_ERROR(jobs);
  RETURN_IF_ERROR(require_initial_state(jobs->front(), "a local solve"));
  RETURN_IF_ERROR(jobs->front().load_all_inputs());
  return std::move(jobs->front());
}

Result<LoadedJob> inspect_job_file(const fs::path& path, Connection& connection,
                                   MemberSelection selection,
                                   std::vector<netcdf::InputError>& missing_keys) {
  const Result<json> document = read_toml_file(path);
  RETURN_IF_ERROR(document);
  if (document->contains("ensemble")) selection.index = selection.index.value_or(0);
  Batch batch{.resolver = JobResolver(connection, std::make_shared<PartStore>()),
              .missing_keys = &missing_keys};
  Result<std::vector<LoadedJob>> jobs = load_job_file(path, selection, batch);
  RETURN_IF_ERROR(jobs);
  return std::move(jobs->front());
}

Result<std::vector<LoadedJob>> read_job_files(const std::vector<std::string>& paths,
                                              Connection& connection,
                                              const MemberSelection& selection,
                                              const std::string& request_id, bool is_local) {
  std::vector<LoadedJob> jobs;
  Batch batch{JobResolver(connection)};
  batch.request_id = request_id;
  if (!is_local && connection.is_configured()) batch.validating_cluster = &connection;
  for (const std::string& path : paths) {
    RETURN_IF_ERROR(check_interrupt());
    Result<std::vector<LoadedJob>> members = load_job_file(path, selection, batch);
    RETURN_IF_ERROR(members);
    for (LoadedJob& job : *members) {
      RETURN_IF_ERROR(match_submitted_run(connection, batch.get_request_id(0), job));
      jobs.push_back(std::move(job));
      ++batch.job_count;
    }
  }
  RETURN_IF_ERROR(validate_jobs_locally(jobs));
  return jobs;
}

}  // namespace parareal::cli
