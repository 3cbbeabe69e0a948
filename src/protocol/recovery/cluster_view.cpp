#include "protocol/recovery/cluster_view.h"

#include <algorithm>
#include <tuple>

#include "protocol/placement/cpu_classes.h"
#include "protocol/record/record_state.h"
#include "protocol/record/register_changes.h"

namespace parareal {
namespace {

struct Candidate {
  const pb::Register* value;
  const pb::Ballot* ballot;  // Null if the value is known to be decided.
};

bool is_superseded(const Candidate& first, const Candidate& second) {
  const auto get_order = [](const Candidate& candidate) {
    const pb::Register& value = *candidate.value;
    return std::tuple(value.summary().is_deleted(), has_outcome(value),
                      !value.definition().job().awaits_predecessor(),
                      !needs_cpu_class(value.definition().job().problem()),
                      value.summary().version(), candidate.ballot == nullptr);
  };
  if (get_order(first) != get_order(second)) return get_order(first) < get_order(second);
  return first.ballot && second.ballot && is_lower_ballot(*first.ballot, *second.ballot);
}

// An accepted value may have been decided by absent disks and acknowledged, so it counts unless a
// disk proves that its version has another value.
std::vector<Candidate> list_candidates(const ClusterEvidence& evidence,
                                       const pb::RunSummary& published) {
  std::vector<Candidate> candidates;
  uint64_t decided_version = 0;
  for (const auto* record : evidence.records) {
    const pb::Register& decided = record->stored().decided();
    if (!is_created(decided.summary())) continue;
    candidates.push_back({&decided, nullptr});
    decided_version = std::max(decided_version, decided.summary().version());
  }
  for (const auto* record : evidence.records) {
    const pb::AcceptorState& acceptor = record->stored().acceptor();
    const pb::RunSummary& accepted = acceptor.accepted_value().summary();
    const bool is_refuted =
        published.version() >= accepted.version() && accepted.state() != pb::RUN_STATE_RUNNING &&
        (accepted.state() != published.state() || accepted.is_deleted() != published.is_deleted());
    if (accepted.version() > decided_version && !is_refuted)
      candidates.push_back({&acceptor.accepted_value(), &acceptor.accepted()});
  }
  return candidates;
}

}  // namespace

bool has_outcome(const pb::Register& value) {
  return value.summary().state() != pb::RUN_STATE_RUNNING &&
         value.failure().code() != "record_lost";
}

bool is_provisional(const pb::RunDefinition& definition) {
  if (definition.has_data_set()) return !definition.data_set().has_content();
  return definition.job().awaits_predecessor() || needs_cpu_class(definition.job().problem());
}

int64_t get_submission_time_ms(const pb::Register& value) {
  if (value.has_definition()) return value.definition().submitted_at_ms();
  return value.summary().is_deleted() ? value.summary().deleted_submitted_at_ms()
                                      : value.summary().index_entry().submitted_at_ms();
}

void adopt_control(const pb::RunControl& control, pb::Register& value) {
  pb::RunControl change = control;
  change.set_version(value.summary().control().version());
  update_control(value, change);
  value.mutable_summary()->mutable_control()->set_version(control.version());
}

ClusterView merge_cluster_view(const ClusterEvidence& evidence) {
  ClusterView view{evidence.cluster};
  for (const pb::RunSummary* summary : evidence.summaries) {
    if (is_newer_summary(*summary, view.published)) view.published = *summary;
  }
  const std::vector<Candidate> candidates = list_candidates(evidence, view.published);
  if (candidates.empty()) {
    *view.value.mutable_summary() = view.published;
  } else {
    view.value = *std::ranges::max_element(candidates, is_superseded)->value;
  }
  pb::RunSummary& summary = *view.value.mutable_summary();
  if (view.published.is_deleted() || summary.is_deleted()) {
    view.tombstone = view.published.is_deleted() ? view.published : summary;
    view.tombstone->set_deleted_submitted_at_ms(get_submission_time_ms(view.value));
  }
  // Nodes release states once the catalog shows the thinning.
  summary.set_thinned_slice_count(
      std::max(summary.thinned_slice_count(), view.published.thinned_slice_count()));
  if (view.published.control().version() > summary.control().version())
    adopt_control(view.published.control(), view.value);
  return view;
}

}  // namespace parareal
