#include "protocol/placement/failed_nodes.h"

#include <algorithm>
#include <chrono>

#include "protocol/membership/node_health.h"
#include "protocol/placement/placement.h"
#include "protocol/placement/state_space.h"

namespace parareal {
namespace {

// A run fails once its workers have died on this many nodes, or on all that are left.
constexpr size_t kMaxFailedNodeCount = 4;
// With fewer nodes, some of which are faulty, each other one must have declined the slice this
// often.
constexpr uint32_t kMinHealthyDeclineCount = 3;

// Whether the node keeps failing to start the slice's solve. A merely long solve gives no fault.
bool keeps_failing_locally(const pb::Member& member, const pb::DeclinedSlice* decline,
                           const pb::Problem& problem) {
  return decline && decline->decline_count() > 1 &&
         std::ranges::count(member.process().model_faults(), get_model_id(problem),
                            &pb::ModelFault::model_id) > 0;
}

// The kernel's SIGKILL, as the node or a shell reports it, or a runtime's failed allocation. A
// false match only delays the run's failure.
bool may_be_out_of_memory(std::string_view message) {
  constexpr std::string_view kPatterns[] = {
      "signal 9 ", "code 137",        "out of memory", "MemoryError",
      "bad_alloc", "allocate memory", "memory limit",  "nsufficient virtual memory"};
  return std::ranges::any_of(kPatterns, [&](std::string_view pattern) {
    return message.find(pattern) != std::string_view::npos;
  });
}

bool has_live_majority_of(const Membership& membership, const Members& members) {
  const auto is_alive = [&](const pb::Member* member) { return membership.is_alive(*member); };
  return 2 * std::ranges::count_if(members, is_alive) > std::ssize(members);
}

// Whether the run's workers have died, but those slices have since been accepted.
bool has_recovered(const Membership& membership, const std::string& run_id) {
  bool has_former_failure = false;
  for (const pb::Member* member : membership.get_nodes()) {
    for (const pb::DeclinedSlice& decline : member->process().declined_slices()) {
      if (decline.run_id() != run_id || !decline.has_worker_died()) continue;
      if (decline.has_sole_failure_at_ms()) return false;
      has_former_failure = true;
    }
  }
  return has_former_failure;
}

}  // namespace

bool expects_compute_nodes(const Membership& membership) {
  return std::ranges::any_of(membership.get_roster(), [](const pb::Member* member) {
    return member->process().solve_slot_count() == 0;
  });
}

bool has_only_failed_nodes(const Membership& membership, const pb::RunSummary& summary) {
  pb::Problem problem;
  if (summary.failed_disk_ids().empty() ||
      !problem.ParseFromString(summary.index_entry().requirements())) {
    return false;
  }
  const auto is_untried = [&](const pb::Member* member) {
    return std::ranges::count(summary.failed_disk_ids(), member->process().disk_id()) == 0;
  };
  return std::ranges::none_of(list_capable_nodes(membership, problem), is_untried) &&
         !has_recovered(membership, summary.run_id());
}

bool is_due_for_demotion(const Membership& membership, const std::string& run_id,
                         const pb::Problem& problem) {
  const pb::Member& self = membership.get_self();
  return std::ranges::any_of(self.process().declined_slices(), [&](const auto& decline) {
    return decline.run_id() == run_id && decline.has_sole_failure_at_ms() &&
           decline.decline_count() >= kMinRequeueDeclineCount &&
           confirm_slice_failure(membership, self, run_id, problem, decline.slice_index());
  });
}

std::optional<std::vector<std::string>> confirm_slice_failure(const Membership& membership,
                                                              const pb::Member& reporter,
                                                              const std::string& run_id,
                                                              const pb::Problem& problem,
                                                              int slice_index) {
  std::vector<std::string> failed_names;
  bool has_untried_node = false;
  bool has_live_untried_node = false;
  bool has_absent_node = false;
  // Of the nodes whose workers have died.
  bool has_faulty_node = false;
  bool has_healthy_node = false;
  bool must_retry_healthy_node = false;
  const Members roster = membership.get_nodes();
  const bool has_live_majority = has_live_majority_of(membership, roster);
  for (const pb::Member* member : roster) {
    const pb::DeclinedSlice* other = find_declined_slice(*member, run_id, slice_index);
    if (member == &reporter || (other && other->has_worker_died())) {
      failed_names.push_back(member->name());
      if (!membership.is_eligible(member->name()) || !has_state_space(*member, problem)) {
        has_absent_node = true;
      } else if (!membership.can_compute(member->name(), get_model_id(problem))) {
        has_faulty_node = true;
      } else {
        must_retry_healthy_node |= !other || other->decline_count() < kMinHealthyDeclineCount;
        has_healthy_node = true;
      }
    } else if (is_equipped(*member, problem)) {
      has_untried_node = true;
      if (keeps_failing_locally(*member, other, problem)) continue;
      const bool is_available =
          membership.is_eligible(member->name()) && has_resources(*member, problem);
      has_absent_node |= !is_available;
      // Within a minority, and just after it, the nodes beyond the partition only seem dead.
      has_live_untried_node |=
          is_available || !has_live_majority || membership.is_expected_to_return(member->name());
    }
  }
  // Workers die on a node with a model fault whatever the run.
  if (has_faulty_node &&
      (has_healthy_node ? must_retry_healthy_node && failed_names.size() < kMaxFailedNodeCount
                        : has_absent_node && !has_live_untried_node)) {
    return std::nullopt;
  }
  // A faulty node that is cut off from the others must not fail the run alone.
  if (failed_names.size() < kMaxFailedNodeCount &&
      (failed_names.size() == 1 ? has_untried_node : has_live_untried_node)) {
    return std::nullopt;
  }
  // Without the storage nodes, this node may have forgotten the compute nodes that could try.
  if (failed_names.size() < kMaxFailedNodeCount &&
      !has_live_majority_of(membership, membership.get_roster())) {
    return std::nullopt;
  }
  return failed_names;
}

std::optional<std::vector<std::string>> confirm_own_failure(const Runtime& runtime,
                                                            const Membership& membership,
                                                            const pb::Problem& problem,
                                                            pb::DeclinedSlice& decline,
                                                            std::string_view message) {
  auto failed_names = confirm_slice_failure(membership, membership.get_self(), decline.run_id(),
                                            problem, decline.slice_index());
  const size_t conclusive_count = may_be_out_of_memory(message) ? kMaxFailedNodeCount : 2;
  if (!failed_names || failed_names->size() >= conclusive_count ||
      !(runtime.is_compute_node() || expects_compute_nodes(membership))) {
    decline.clear_sole_failure_at_ms();
    return failed_names;
  }
  using std::chrono::milliseconds;
  if (!decline.has_sole_failure_at_ms()) {
    decline.set_sole_failure_at_ms(std::chrono::floor<milliseconds>(runtime.get_time()).count());
  }
  const Instant failed_at(milliseconds(decline.sole_failure_at_ms()));
  return runtime.has_elapsed(failed_at, kSoleFailureTimeout) ? failed_names : std::nullopt;
}

}  // namespace parareal
