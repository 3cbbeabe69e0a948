#include "protocol/slices/thinning.h"

#include <algorithm>

#include "protocol/blobs/job_blobs.h"
#include "protocol/slices/saved_blobs.h"

namespace parareal {
namespace {

constexpr std::string_view kReleaseDescription = " was released by keep_every_slices=";

}  // namespace

bool keeps_output(const pb::Job& job, int slice_index) {
  return !requests_thinning(job) || (slice_index + 1) % job.keep_every_slices() == 0 ||
         slice_index + 1 == job.problem().slice_count();
}

bool keeps_start_state(const pb::Job& job, const pb::Certificate& certificate) {
  return certificate.slice_index() == 0 || keeps_output(job, certificate.slice_index() - 1) ||
         certificate.start_state().digest() != certificate.predecessor_output_digest();
}

bool mark_released_states(const pb::Register& value, pb::SavedSlice& slice) {
  const pb::Job& job = value.definition().job();
  const bool is_thinned = value.summary().is_thinned() && slice.has_certificate();
  const bool releases_output = is_thinned && !keeps_output(job, slice.certificate().slice_index());
  const bool releases_start_state = is_thinned && !keeps_start_state(job, slice.certificate());
  if (slice.is_output_released() == releases_output &&
      slice.is_start_state_released() == releases_start_state) {
    return false;
  }
  slice.set_is_output_released(releases_output);
  slice.set_is_start_state_released(releases_start_state);
  if (releases_output) slice.clear_output_copies();
  if (releases_start_state) slice.clear_start_state_copies();
  return true;
}

std::set<Digest> list_released_digests(const pb::RunStatus& run) {
  if (!run.is_thinned() || !run.has_job() || run.slices_size() != run.slice_count()) return {};
  std::set<Digest> digests;
  for (const pb::SavedSlice& slice : run.slices()) {
    if (slice.is_output_released()) digests.insert(slice.certificate().output().digest());
  }
  for (const pb::SavedSlice& slice : run.slices()) {
    for (const BlobRole role : list_blob_roles(slice))
      digests.erase(get_blob(slice, role).digest());
  }
  for (const JobBlob& input : list_job_blobs(run.job())) digests.erase(input.blob.digest());
  return digests;
}

Error make_released_state_error(const pb::RunStatus& run, int slice_index) {
  const int interval = run.keep_every_slices();
  const int previous_index = slice_index / interval * interval - 1;
  const int next_index = std::min(previous_index + interval, run.slice_count() - 1);
  return make_error(ErrorCode::kConflict,
                    "the state of slice_index={0} of run {1}{2}{3}; expected a kept slice, such as "
                    "{4}{5}. `parareal fetch {1} --slice {0} --restart FILE.nc` regenerates it",
                    slice_index, run.run_id(), kReleaseDescription, interval,
                    previous_index < 0 ? "" : fmt::format("{} or ", previous_index), next_index);
}

bool is_released_state_error(const Error& error) {
  return error.code == ErrorCode::kConflict &&
         error.message.find(kReleaseDescription) != std::string::npos;
}

}  // namespace parareal
