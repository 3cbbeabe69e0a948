#include "protocol/runs/storage_estimate.h"

#include <algorithm>

#include "scheme/problem/segments.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

// Two copies each of the output and of the start state. Inside a segment, the start state is the
// predecessor's output, and a single sweep's forwarded coarse state takes its space.
constexpr int64_t kSavedStateCountPerSlice = 4;
// Two copies of a checkpoint, which grows with the sweeps: see journal/checkpoints.md.
constexpr int64_t kLatencyCheckpointStateCount = 64;
constexpr int64_t kIteratedCheckpointStateCount = 8;
// What the maps of two or three sweeps add to them: see journal/secant-method.md.
constexpr int64_t kSecantMapStateCount = 18;
constexpr int64_t kDiagnosticsCopyCount = 2;
constexpr int64_t kKeptCopyCount = 2;
// What a run that is thinned early has not released yet: its latest slices, and what short slices
// save in the 15 s that a release takes.
constexpr int64_t kUnthinnedSliceCount = 4;
constexpr int64_t kUnthinnedSizeBytes = int64_t{8} << 30;
// Both ends of a link inside a segment keep two iterates: a fine output, its diagnostics and a
// coarse output each. The last fine output is the saved one.
constexpr int64_t kIteratedSegmentStateCountPerSlice = 6;

// For the last `slice_count` slices, whose diagnostics have `diagnostics_bytes`.
int64_t estimate_suffix_bytes(const pb::Problem& problem, int64_t slice_count,
                              int64_t diagnostics_bytes) {
  const int64_t iterated_count = std::min(count_iterated_slices(problem), slice_count);
  int64_t state_count = kSavedStateCountPerSlice * slice_count;
  if (problem.scheme().has_latency()) {
    state_count += kLatencyCheckpointStateCount * iterated_count;
  } else if (!problem.scheme().has_single_sweep() &&
             get_segment_count(problem) == problem.slice_count()) {
    state_count += kIteratedCheckpointStateCount * iterated_count;
  }
  if (problem.scheme().has_secant()) state_count += kSecantMapStateCount * iterated_count;
  int64_t diagnostics_count = kDiagnosticsCopyCount;
  if (!problem.scheme().has_single_sweep() && get_segment_count(problem) < problem.slice_count()) {
    state_count += kIteratedSegmentStateCountPerSlice * iterated_count;
    diagnostics_count += kDiagnosticsCopyCount;
  }
  return state_count * problem.state_size_bytes() + diagnostics_count * diagnostics_bytes;
}

}  // namespace

int64_t count_iterated_slices(const pb::Problem& problem) {
  if (problem.tolerance() == 0 || problem.scheme().coarse_solver_index() < 0) return 0;
  const int64_t count = std::ranges::count_if(problem.error_bounds().budgets(),
                                              [](double budget) { return budget > 0; });
  return count > 1 ? count : 0;
}

int64_t estimate_storage_bytes(const pb::Problem& problem) {
  return estimate_suffix_bytes(problem, problem.slice_count(), problem.output_plan().size_bytes());
}

int64_t estimate_storage_bytes(const pb::Job& job) {
  return estimate_remaining_bytes(job, /*saved_count=*/0, /*saved_diagnostics_bytes=*/0);
}

int64_t estimate_remaining_bytes(const pb::Job& job, int saved_count,
                                 int64_t saved_diagnostics_bytes) {
  const pb::Problem& problem = job.problem();
  const int64_t unsaved_count = problem.slice_count() - saved_count;
  const int64_t diagnostics_bytes =
      std::max<int64_t>(problem.output_plan().size_bytes() - saved_diagnostics_bytes, 0);
  const int64_t size_bytes = estimate_suffix_bytes(problem, unsaved_count, diagnostics_bytes);
  // An outage of the store suspends the thinning, and must not stop the run.
  if (job.keep_every_slices() <= 1 || !job.deliver_to().empty() ||
      get_method(problem) != Method::kSequential) {
    return size_bytes;
  }
  const int64_t slice_count = unsaved_count / job.keep_every_slices() + kUnthinnedSliceCount;
  return std::min(size_bytes, kSavedStateCountPerSlice * slice_count * problem.state_size_bytes() +
                                  kDiagnosticsCopyCount * diagnostics_bytes + kUnthinnedSizeBytes);
}

int64_t estimate_kept_bytes(const pb::Problem& problem, int keep_every_slices) {
  const int interval = std::max(keep_every_slices, 1);
  const int64_t output_count = (problem.slice_count() + interval - 1) / interval;
  // The initial state, and the start state of each later segment that may have a jump.
  const int64_t start_state_count =
      std::min<int64_t>(get_segment_count(problem), 1 + count_iterated_slices(problem));
  return kKeptCopyCount * ((output_count + start_state_count) * problem.state_size_bytes() +
                           problem.output_plan().size_bytes());
}

int64_t count_bundle_bytes(const pb::Problem& problem) {
  const pb::ManifestBlobs& blobs = problem.model().bundle().blobs();
  int64_t size_bytes = blobs.root().size_bytes();
  for (const pb::Blob& blob : blobs.descendants()) size_bytes += blob.size_bytes();
  return size_bytes;
}

}  // namespace parareal
