// How a node's threads share a core, as increments of the daemon's nice value.
//
// A gang member keeps the daemon's value, because its whole gang waits whenever it does. See
// journal/gang-data-plane.md. So does a worker that validates or samples a job: at the value of a
// solve, it would get 2% of a member's core while its client waits.
#pragma once

namespace parareal {

// Blob transfers and drivers run in a member's waits, and get 17% of the core while it
// computes.
inline constexpr int kBulkNiceIncrement = 7;
// Other solves get 10% of the core beside bulk work.
inline constexpr int kSolveNiceIncrement = kBulkNiceIncrement + 10;

}  // namespace parareal
