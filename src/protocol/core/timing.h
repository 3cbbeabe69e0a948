// Protocol timeouts, in heartbeat intervals. None of them affects a result.
#pragma once

#include "protocol/core/environment.h"

namespace parareal {

// A duration in units of NodeConfig::heartbeat_interval.
struct Intervals {
  double count;
};

inline constexpr Intervals kTickPeriod{0.25};
// Between heartbeats, and between repeats of anything that was not acknowledged.
inline constexpr Intervals kRetryPeriod{1};
inline constexpr Intervals kCallTimeout{3};
// A silent neighbour is suspected, and counts as dead unless it refutes the suspicion in time.
inline constexpr Intervals kSuspicionTimeout{3.5};
inline constexpr Intervals kRefutationTimeout{2.5};
inline constexpr Intervals kFailureTimeout{kSuspicionTimeout.count + kRefutationTimeout.count};
// Copies and record holders on a dead node are replaced after this, so that a restart moves
// nothing.
inline constexpr Intervals kRepairDelay{10};
// A suspected compute node is forgotten after this.
inline constexpr Intervals kComputeNodeExpiry{60};
// A request for a blob or a slice is abandoned this long after its last repetition.
inline constexpr Intervals kRequestLifetime{10};
// How long a worker may hold its slot while it waits for a part of an input.
inline constexpr Intervals kInputWaitTimeout{30};
// How long a record holder tries to reach a majority for one request.
inline constexpr Intervals kQuorumTimeout{5};

// A compute node's notice is set by its provider, and does not scale with the heartbeat interval.
// From its start, the node computes for at most the first duration, and exits after the second.
inline constexpr Duration kHandoverWorkTime = std::chrono::seconds(18);
inline constexpr Duration kHandoverTimeout = std::chrono::seconds(23);

// Earlier than any reading of the clock, with room for arithmetic.
inline constexpr Instant kDistantPast = Instant::min() / 4;

}  // namespace parareal
