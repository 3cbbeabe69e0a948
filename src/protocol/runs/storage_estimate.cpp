#include "protocol/runs/storage_estimate.h"

#include <algorithm>

#include "scheme/problem/segments.h"

namespace parareal {
namespace {

// Two copies each of the output and of the start state. Inside a segment, the start state is the
// predecessor's output, and a single sweep's forwarded coarse state takes its space.
constexpr int64_t kSavedStateCountPerSlice = 4;
// Two copies of a checkpoint, which grows with the sweeps: see journal/checkpoints.md.
constexpr int64_t kLatencyCheckpointStateCount = 64;
constexpr int64_t kIteratedCheckpointStateCount = 8;
constexpr int64_t kDiagnosticsCopyCount = 2;
// Both ends of a link inside a segment keep two iterates: a fine output, its diagnostics and a
// coarse output each. The last fine output is the saved one.
constexpr int64_t kIteratedSegmentStateCountPerSlice = 6;

}  // namespace

int64_t count_iterated_slices(const pb::Problem& problem) {
  if (problem.tolerance() == 0 || problem.scheme().coarse_solver_index() < 0) return 0;
  const int64_t count = std::ranges::count_if(problem.error_bounds().budgets(),
                                              [](double budget) { return budget > 0; });
  return count > 1 ? count : 0;
}

int64_t estimate_storage_bytes(const pb::Problem& problem) {
  int64_t state_count = kSavedStateCountPerSlice * problem.slice_count();
  if (problem.scheme().has_latency()) {
    state_count += kLatencyCheckpointStateCount * count_iterated_slices(problem);
  } else if (!problem.scheme().has_single_sweep() &&
             get_segment_count(problem) == problem.slice_count()) {
    state_count += kIteratedCheckpointStateCount * count_iterated_slices(problem);
  }
  int64_t diagnostics_count = kDiagnosticsCopyCount;
  if (!problem.scheme().has_single_sweep() && get_segment_count(problem) < problem.slice_count()) {
    state_count += kIteratedSegmentStateCountPerSlice * count_iterated_slices(problem);
    diagnostics_count += kDiagnosticsCopyCount;
  }
  return state_count * problem.state_size_bytes() +
         diagnostics_count * problem.output_plan().size_bytes();
}

int64_t count_bundle_bytes(const pb::Problem& problem) {
  const pb::ManifestBlobs& blobs = problem.model().bundle().blobs();
  int64_t size_bytes = blobs.root().size_bytes();
  for (const pb::Blob& blob : blobs.descendants()) size_bytes += blob.size_bytes();
  return size_bytes;
}

}  // namespace parareal
