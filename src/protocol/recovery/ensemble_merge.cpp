#include "protocol/recovery/ensemble_merge.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/queue/index_entry.h"
#include "protocol/record/ensemble_membership.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

// One cluster's version of a member's run, or of one of its retries.
struct MemberVersion {
  RecoveredRun* run;
  SourceDefinition source;
};

using MemberVersions = std::map<int, std::vector<MemberVersion>>;  // By member index.

// Empty if that is unknown: a provisional job is comparable only with the versions of its own run.
std::optional<bool> is_same_member(const std::vector<MemberVersion>& first_versions,
                                   const std::vector<MemberVersion>& second_versions,
                                   const EvidenceById& all_evidence) {
  std::optional<bool> is_same;
  for (const MemberVersion& first : first_versions) {
    for (const MemberVersion& second : second_versions) {
      const pb::RunDefinition& definition = *first.source.definition;
      const pb::RunDefinition& other = *second.source.definition;
      if (!is_provisional(definition) && !is_provisional(other)) {
        is_same = compute_problem_digest(definition.job().problem()) ==
                  compute_problem_digest(other.job().problem());
      } else if (first.run == second.run) {
        is_same = has_same_states(first.run->value.summary().run_id(), first.source.source_rank,
                                  second.source.source_rank, all_evidence) ||
                  is_same_record(first.source, second.source, all_evidence);
      }
      if (is_same == false) return false;
    }
  }
  return is_same;
}

// Whether that cluster has had the very run of one of the versions, which it may have deleted
// since.
bool has_common_submission(const std::vector<MemberVersion>& versions, int rank) {
  return std::ranges::any_of(versions, [&](const MemberVersion& version) {
    const std::vector<OtherVersion>& others = version.run->other_versions;
    const auto other = std::ranges::find(others, rank, &OtherVersion::source_rank);
    return other != others.end() &&
           get_submission_time_ms(other->value) == version.source.definition->submitted_at_ms();
  });
}

// Has an entry for each of `members`, which is empty without evidence.
std::map<int, std::optional<bool>> compare_members(const MemberVersions& members, int rank,
                                                   const MemberVersions& versions_by_index,
                                                   const EvidenceById& all_evidence) {
  std::map<int, std::optional<bool>> equality_by_index;
  for (const auto& [index, versions] : members) {
    std::optional<bool>& is_same = equality_by_index[index];
    if (versions_by_index.contains(index))
      is_same = is_same_member(versions, versions_by_index.at(index), all_evidence);
    if (!is_same.has_value() && has_common_submission(versions, rank)) is_same = true;
  }
  return equality_by_index;
}

void assign_ensemble(const MemberVersion& version, const std::string& ensemble_id, bool is_member) {
  RecoveredRun& run = *version.run;
  const std::string replacement_id = compute_replacement_id(ensemble_id);
  pb::RunDefinition& definition = *run.value.mutable_definition();
  const pb::EnsembleMember* stored = find_ensemble_member(definition);
  const bool should_leave = !is_member && version.source.source_rank == run.source_rank;
  const bool should_return =
      is_member && !run.has_other_job && stored && stored->ensemble_id() == replacement_id;
  if (!should_leave && !should_return) return;
  pb::EnsembleMember member = *stored;
  member.set_ensemble_id(should_leave ? replacement_id : ensemble_id);
  *definition.mutable_ensemble() = std::move(member);
  run.has_other_ensemble = should_leave;
}

// A repeated submission to another cluster may have added the run's membership, or settings.
void complete_membership(const MemberVersion& version) {
  RecoveredRun& run = *version.run;
  if (version.source.source_rank == run.source_rank || run.has_other_job) return;
  pb::RunDefinition& definition = *run.value.mutable_definition();
  if (const auto member =
          merge_memberships(definition, *find_ensemble_member(*version.source.definition))) {
    *definition.mutable_ensemble() = *member;
  }
}

void separate_ensemble(const std::string& ensemble_id,
                       const std::map<int, MemberVersions>& versions_by_rank,
                       const EvidenceById& all_evidence) {
  MemberVersions members;
  for (const auto& [rank, versions_by_index] : versions_by_rank) {
    const auto equality_by_index = compare_members(members, rank, versions_by_index, all_evidence);
    const auto has_equality = [&](bool is_same) {
      return std::ranges::any_of(equality_by_index,
                                 [&](const auto& entry) { return entry.second == is_same; });
    };
    const bool is_same_ensemble = members.empty() || (has_equality(true) && !has_equality(false));
    for (const auto& [index, versions] : versions_by_index) {
      const bool is_member = equality_by_index.contains(index)
                                 ? equality_by_index.at(index).value_or(false)
                                 : is_same_ensemble;
      for (const MemberVersion& version : versions) {
        assign_ensemble(version, ensemble_id, is_member);
        if (!is_member) continue;
        complete_membership(version);
        members[index].push_back(version);
      }
    }
  }
}

}  // namespace

void separate_ensembles(const EvidenceById& all_evidence, RecoveredRuns& runs) {
  // By ensemble ID and owner, and then by rank.
  std::map<std::pair<std::string, std::string>, std::map<int, MemberVersions>> ensembles;
  const auto add_version = [&](RecoveredRun& run, int rank, const pb::RunDefinition& definition) {
    const pb::EnsembleMember* member = find_ensemble_member(definition);
    if (!member) return;
    ensembles[{member->ensemble_id(), definition.job().owner()}][rank][member->member_index()]
        .push_back({&run, {rank, &definition}});
  };
  for (auto& [run_id, run] : runs) {
    if (!run.value.has_definition()) continue;
    add_version(run, run.source_rank, run.value.definition());
    for (const OtherVersion& version : run.other_versions) {
      if (!version.is_deleted) add_version(run, version.source_rank, version.value.definition());
    }
  }
  for (const auto& [key, versions_by_rank] : ensembles)
    separate_ensemble(key.first, versions_by_rank, all_evidence);
}

}  // namespace parareal
