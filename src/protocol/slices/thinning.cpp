#include "protocol/slices/thinning.h"

#include <algorithm>

#include "protocol/blobs/job_blobs.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

constexpr std::string_view kReleaseDescription = " was released by keep_every_slices=";

}  // namespace

bool is_thinned_early(const pb::Job& job) {
  const pb::OutputRequest& output = job.problem().output_request();
  return requests_thinning(job) && get_method(job.problem()) == Method::kSequential &&
         (job.deliver_to().empty() || output.has_means() || output.has_snapshots() ||
          job.problem().model().has_command());
}

bool is_output_released(const pb::Job& job, int thinned_slice_count, int slice_index) {
  return requests_thinning(job) && slice_index < thinned_slice_count &&
         (slice_index + 1) % job.keep_every_slices() != 0 &&
         slice_index + 1 != job.problem().slice_count();
}

bool is_start_state_released(const pb::Job& job, int thinned_slice_count,
                             const pb::Certificate& certificate) {
  return certificate.slice_index() > 0 &&
         is_output_released(job, thinned_slice_count, certificate.slice_index() - 1) &&
         certificate.start_state().digest() == certificate.predecessor_output_digest();
}

bool mark_released_states(const pb::Register& value, pb::SavedSlice& slice) {
  return mark_released_states(value.definition().job(), value.summary().thinned_slice_count(),
                              slice);
}

bool mark_released_states(const pb::Job& job, int thinned_slice_count, pb::SavedSlice& slice) {
  if (!slice.has_certificate()) return false;
  const pb::Certificate& certificate = slice.certificate();
  const bool releases_output =
      is_output_released(job, thinned_slice_count, certificate.slice_index());
  const bool releases_start_state = is_start_state_released(job, thinned_slice_count, certificate);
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
  if (!run.has_job() ||
      run.slices_size() <= std::min(run.thinned_slice_count(), run.slice_count() - 1))
    return {};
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

pb::CopyRequest make_regeneration_fields(std::span<const pb::SavedSlice> slices, int slice_index,
                                         BlobRole role) {
  const pb::Certificate& certificate = slices[slice_index].certificate();
  if (role == BlobRole::kStartState &&
      certificate.start_state().digest() == certificate.predecessor_output_digest()) {
    --slice_index;
  } else if (!is_solve_output(role)) {
    return {};
  }
  int first_index = slice_index;
  while (first_index > 0 && slices[first_index].is_start_state_released()) --first_index;
  if (first_index == slice_index || !slices[first_index].has_certificate()) return {};
  pb::CopyRequest fields;
  fields.set_slice_index(slice_index);
  fields.set_preceding_solve_count(slice_index - first_index);
  *fields.mutable_start_state() = slices[first_index].certificate().start_state();
  for (const pb::NodeReference& copy : slices[first_index].start_state_copies())
    fields.add_start_state_source_names(copy.name());
  return fields;
}

void apply_regeneration_fields(const pb::CopyRequest& fields, pb::CopyRequest& request) {
  if (!fields.has_start_state()) return;
  request.clear_start_state_source_names();
  request.MergeFrom(fields);
  request.set_slice_index(fields.slice_index());
}

Error make_released_state_error(const pb::RunStatus& run, int slice_index) {
  const int interval = run.keep_every_slices();
  const int previous_index = slice_index / interval * interval - 1;
  const int next_index =
      std::min({previous_index + interval, run.thinned_slice_count(), run.slice_count() - 1});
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
