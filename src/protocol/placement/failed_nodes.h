// Whether a failure belongs to the run or only to the nodes that have met it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/core/runtime.h"
#include "protocol/core/timing.h"
#include "protocol/membership/membership.h"

namespace parareal {

// How long the failures of a single node, or of a few that ran out of memory, leave a run stalled
// while compute nodes may join.
inline constexpr Intervals kSoleFailureTimeout{600};

// Each decline stands for two worker deaths. A return to the queue drops the run's unsaved work.
inline constexpr uint32_t kMinRequeueDeclineCount = 2;

// A storage node without slots declares that compute nodes will join, whose properties are unknown.
bool expects_compute_nodes(const Membership& membership);

// Whether the workers have died on every node that can solve the run, when it was last started.
// The queue demotes such a run.
bool has_only_failed_nodes(const Membership& membership, const pb::RunSummary& summary);

// Whether this node's declines would have the run demoted if other runs were queued.
bool is_due_for_demotion(const Membership& membership, const std::string& run_id,
                         const pb::Problem& problem);

// Returns `reporter` and the nodes whose decline of the slice has `has_worker_died`, if they are
// enough to fail the run in this view. Otherwise another node should try.
std::optional<std::vector<std::string>> confirm_slice_failure(const Membership& membership,
                                                              const pb::Member& reporter,
                                                              const std::string& run_id,
                                                              const pb::Problem& problem,
                                                              int slice_index);

// As confirm_slice_failure for this node, but subject to kSoleFailureTimeout. It updates
// `decline.sole_failure_at_ms`, which the caller must publish if the result is absent. `message`
// describes this node's latest failure.
std::optional<std::vector<std::string>> confirm_own_failure(const Runtime& runtime,
                                                            const Membership& membership,
                                                            const pb::Problem& problem,
                                                            pb::DeclinedSlice& decline,
                                                            std::string_view message = {});

}  // namespace parareal
