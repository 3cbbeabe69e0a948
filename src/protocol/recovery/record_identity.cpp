#include "protocol/recovery/record_identity.h"

#include <algorithm>
#include <optional>

#include "common/run_id.h"
#include "protocol/placement/cpu_classes.h"
#include "protocol/record/job_identity.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

enum class JobRelation { kDifferent, kSame, kSameIfPredecessorsAre };

// The other fields of a job, such as its deadline, do not affect its states.
bool has_same_problem(const pb::Job& first, const pb::Job& second) {
  return compute_problem_digest(first.problem()) == compute_problem_digest(second.problem());
}

bool is_same_link(const std::string& first_id, const std::string& second_id) {
  return first_id == second_id || first_id == compute_replacement_id(second_id) ||
         second_id == compute_replacement_id(first_id);
}

// A job of release 0.5.0 lists none, and a recovery may have replaced the IDs in either list.
bool has_same_ancestors(const pb::RunDefinition& first, const pb::RunDefinition& second) {
  return !first.job().lists_ancestors() || !second.job().lists_ancestors() ||
         first.submitted_at_ms() == second.submitted_at_ms() ||
         std::ranges::equal(first.job().unfinished_ancestors(), second.job().unfinished_ancestors(),
                            is_same_link, &pb::UnfinishedAncestor::run_id,
                            &pb::UnfinishedAncestor::run_id);
}

// Neither job is provisional. Ignores the links that an earlier recovery may have replaced.
bool is_same_started_job(pb::Job first, pb::Job second) {
  for (pb::Job* job : {&first, &second}) {
    job->mutable_retry_source()->clear_run_id();
    job->mutable_retry_source()->clear_definition_hash();
    job->mutable_retry_source()->clear_reused_slice_count();
  }
  return has_same_problem(first, second) && has_same_submitted_fields(first, second) &&
         first.inherited_error_bound() == second.inherited_error_bound() &&
         is_same_link(first.predecessor_run_id(), second.predecessor_run_id());
}

// Whether a cluster with `stored_job` would take `provisional_job` for a repeated submission.
bool is_repeated_submission(const pb::Job& provisional_job, const pb::Job& stored_job) {
  pb::ClientRequest::Submit submission;
  *submission.mutable_job() = provisional_job;
  submission.set_has_default_cpu_class(needs_cpu_class(provisional_job.problem()));
  const auto& given_parameters = provisional_job.given_keys().model().parameters();
  for (const pb::ModelParameter& parameter : provisional_job.problem().model().parameters()) {
    if (provisional_job.has_given_keys() && stored_job.has_given_keys() &&
        std::ranges::count(given_parameters, parameter.key(), &pb::ModelParameter::key) == 0) {
      submission.add_defaulted_parameter_keys(parameter.key());
    }
  }
  return is_same_job(submission, stored_job);
}

// At least one of the definitions is provisional.
JobRelation compare_provisional_jobs(const pb::RunDefinition& first,
                                     const pb::RunDefinition& second) {
  if (first.submitted_at_ms() == second.submitted_at_ms()) return JobRelation::kSame;
  const bool is_first_provisional = first.job().awaits_predecessor() ||
                                    (is_provisional(first) && !second.job().awaits_predecessor());
  const pb::Job& job = (is_first_provisional ? first : second).job();
  const pb::Job& other_job = (is_first_provisional ? second : first).job();
  if (job.SerializeAsString() != other_job.SerializeAsString() &&
      !is_repeated_submission(job, other_job)) {
    return JobRelation::kDifferent;
  }
  if (!job.awaits_predecessor()) return JobRelation::kSame;
  return job.predecessor_run_id() == other_job.predecessor_run_id()
             ? JobRelation::kSameIfPredecessorsAre
             : JobRelation::kDifferent;
}

}  // namespace

// The prefix is invalid UTF-8, so no client's request ID has it.
std::string compute_replacement_id(const std::string& id) {
  return compute_run_id("\xff/replaced/" + id);
}

std::optional<pb::Register> find_register(const std::string& run_id, int source_rank,
                                          const EvidenceById& all_evidence) {
  const auto evidence = all_evidence.find(run_id);
  if (evidence == all_evidence.end() || !evidence->second.contains(source_rank))
    return std::nullopt;
  return merge_cluster_view(evidence->second.at(source_rank)).value;
}

bool is_same_record(const SourceDefinition& first, const SourceDefinition& second,
                    const EvidenceById& all_evidence) {
  const pb::RunDefinition& definition = *first.definition;
  const pb::RunDefinition& other = *second.definition;
  if (definition.has_data_set() || other.has_data_set())
    return is_same_data_set(definition.data_set(), other.data_set());
  if (!is_provisional(definition) && !is_provisional(other))
    return is_same_started_job(definition.job(), other.job()) &&
           has_same_ancestors(definition, other);
  const JobRelation relation = compare_provisional_jobs(definition, other);
  if (relation != JobRelation::kSameIfPredecessorsAre) return relation == JobRelation::kSame;
  return has_same_states(definition.job().predecessor_run_id(), first.source_rank,
                         second.source_rank, all_evidence);
}

bool is_same_data_set(const pb::DataSet& first, const pb::DataSet& second) {
  return first.access_token().secret_digest() == second.access_token().secret_digest() &&
         (!first.has_content() || !second.has_content() ||
          first.content().SerializeAsString() == second.content().SerializeAsString());
}

bool has_same_states(std::string run_id, int first_rank, int second_rank,
                     const EvidenceById& all_evidence) {
  if (first_rank == second_rank) return true;
  // The links of a cluster that release 0.5.0 has merged may form a cycle.
  for (size_t link_count = 0; link_count < all_evidence.size(); ++link_count) {
    const std::optional<pb::Register> first = find_register(run_id, first_rank, all_evidence);
    const std::optional<pb::Register> second = find_register(run_id, second_rank, all_evidence);
    if (!first || !second) return false;
    if (!first->has_definition() || !second->has_definition()) {
      const int64_t time_ms = get_submission_time_ms(*first);
      return time_ms != 0 && time_ms == get_submission_time_ms(*second);
    }
    if (!is_provisional(first->definition()) && !is_provisional(second->definition()))
      return has_same_problem(first->definition().job(), second->definition().job());
    const JobRelation relation =
        compare_provisional_jobs(first->definition(), second->definition());
    if (relation != JobRelation::kSameIfPredecessorsAre) return relation == JobRelation::kSame;
    run_id = first->definition().job().predecessor_run_id();
  }
  return false;
}

}  // namespace parareal
