#include "protocol/queue/index_entry.h"

#include <algorithm>

#include "common/glob.h"
#include "protocol/membership/catalog.h"
#include "protocol/membership/run_control.h"
#include "scheme/certificate/disproof.h"

namespace parareal {
namespace {

// The order of magnitude of one explicit step.
constexpr double kStepTimeUsPerStateByte = 1e-3;

// Keeps what has_resources and find_version_failure read.
pb::Problem extract_requirements(const pb::Problem& problem) {
  pb::Problem requirements;
  pb::ModelSpecification& model = *requirements.mutable_model() = problem.model();
  model.clear_parameters();
  model.clear_inputs();
  model.clear_optional_keys();
  if (model.has_bundle()) model.mutable_bundle()->clear_blobs();
  requirements.mutable_scheme()->set_version(problem.scheme().version());
  requirements.set_cpu_class(problem.cpu_class());
  requirements.set_slots_per_solve(problem.slots_per_solve());
  requirements.set_model_memory_bytes(problem.model_memory_bytes());
  requirements.set_state_size_bytes(problem.state_size_bytes());
  return requirements;
}

double compute_sampled_work(const pb::Job& job, double sampled_step_s) {
  const pb::Problem& problem = job.problem();
  if (sampled_step_s > 0) return 1e6 * sampled_step_s * static_cast<double>(problem.step_count());
  return static_cast<double>(problem.step_count()) *
         std::max(job.step_cost_us(),
                  kStepTimeUsPerStateByte * static_cast<double>(problem.state_size_bytes()));
}

}  // namespace

double compute_nominal_work(const pb::Job& job) {
  return compute_sampled_work(job, job.sampled_step_s());
}

const pb::EnsembleMember* find_ensemble_member(const pb::RunDefinition& definition) {
  if (definition.has_ensemble()) return &definition.ensemble();
  return definition.job().has_ensemble() ? &definition.job().ensemble() : nullptr;
}

pb::RunIndexEntry make_index_entry(const pb::RunDefinition& definition) {
  const pb::Job& job = definition.job();
  pb::RunIndexEntry entry;
  entry.set_name(job.name());
  entry.set_owner(job.owner());
  entry.set_priority(job.priority());
  entry.set_deadline_at_ms(job.deadline_at_ms());
  entry.set_is_deadline_infeasible(job.is_deadline_infeasible());
  entry.set_submitted_at_ms(definition.submitted_at_ms());
  if (const pb::EnsembleMember* member = find_ensemble_member(definition)) {
    *entry.mutable_ensemble() = *member;
    entry.mutable_ensemble()->clear_settings_json();
  }
  if (job.has_retry_source()) *entry.mutable_retry_source() = job.retry_source();
  entry.set_predecessor_run_id(job.predecessor_run_id());
  entry.set_awaits_predecessor(job.awaits_predecessor());
  *entry.mutable_data_set_ids() = job.data_set_ids();
  return entry;
}

// A retry repeats the computation that has failed, so only its completion clears the doubt.
std::string get_disproving_failure_code(const pb::Register& value) {
  if (disproves_bound(value.failure().code(), /*error_bound=*/1)) return value.failure().code();
  if (value.summary().state() == pb::RUN_STATE_COMPLETE) return "";
  return value.definition().job().retry_source().disproving_failure_code();
}

void update_index_entry(pb::Register& value) {
  pb::RunSummary& summary = *value.mutable_summary();
  if (summary.is_deleted() || summary.is_data_set()) return summary.clear_index_entry();
  pb::RunIndexEntry& entry = *summary.mutable_index_entry() = make_index_entry(value.definition());
  if (summary.state() == pb::RUN_STATE_FAILED)
    entry.set_disproving_failure_code(get_disproving_failure_code(value));
  if (!is_active(summary)) return entry.clear_awaits_predecessor();
  const pb::Job& job = value.definition().job();
  entry.set_requirements(extract_requirements(job.problem()).SerializeAsString());
  entry.set_queue_offset_ms(value.definition().queue_offset_ms());
  entry.set_nominal_work(
      static_cast<float>(compute_sampled_work(job, get_sampled_step_s(summary, job))));
}

bool has_incomplete_index_entry(const pb::Register& value) {
  const pb::RunIndexEntry& entry = value.summary().index_entry();
  const pb::Job& job = value.definition().job();
  if (entry.requirements().empty() || job.problem().model_memory_bytes() == 0) return false;
  pb::Problem requirements;
  return requirements.ParseFromString(entry.requirements()) &&
         requirements.model_memory_bytes() == 0;
}

bool lacks_failure_code(const pb::RunSummary& summary) {
  return summary.state() == pb::RUN_STATE_FAILED && summary.has_index_entry() &&
         !summary.index_entry().has_disproving_failure_code();
}

std::string_view get_state_name(const pb::RunSummary& summary, const pb::RunIndexEntry& entry) {
  if (is_held(summary)) return "held";
  if (is_active(summary) &&
      ((awaits_queue(summary) && !awaits_other_node(summary)) || entry.awaits_predecessor()))
    return "queued";
  return kRunStateNames[pb::RunState_IsValid(summary.state()) ? summary.state()
                                                              : pb::RUN_STATE_FAILED];
}

bool matches_filter(const pb::RunFilter& filter, const std::string& run_id,
                    const pb::RunIndexEntry& entry) {
  return run_id.starts_with(filter.run_id_prefix()) &&
         (!filter.has_owner() || filter.owner() == entry.owner()) &&
         (filter.ensemble().empty() || filter.ensemble() == entry.ensemble().ensemble_id() ||
          filter.ensemble() == entry.ensemble().ensemble_name()) &&
         (filter.predecessor_run_id().empty() ||
          filter.predecessor_run_id() == entry.predecessor_run_id()) &&
         // A run whose record is unavailable may have an empty entry.
         (filter.data_set_id().empty() || entry.ByteSizeLong() == 0 ||
          std::ranges::count(entry.data_set_ids(), filter.data_set_id()) > 0) &&
         (filter.name_glob().empty() || matches_glob(filter.name_glob(), entry.name()));
}

bool matches_state(const pb::RunFilter& filter, std::string_view state_name) {
  return filter.states().empty() || std::ranges::count(filter.states(), state_name) > 0 ||
         (state_name == "held" && matches_state(filter, "queued"));
}

}  // namespace parareal
