#include "delivery/command_delivery.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "command/archive.h"
#include "result/command_result.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

// Thinning releases none of these states.
bool is_state_delivered(const pb::RunStatus& run, int slice_index) {
  const bool is_last = run.state() != pb::RUN_STATE_RUNNING && slice_index + 1 == run.slices_size();
  return is_last || (slice_index + 1) % std::max(run.job().keep_every_slices(), 1) == 0;
}

}  // namespace

Result<int64_t> CommandDelivery::publish_slices(const pb::RunStatus& run,
                                                const BlobOpener& open_blob) {
  const bool has_ended = run.state() != pb::RUN_STATE_RUNNING;
  std::vector<pb::Certificate> certificates;
  int64_t total_size_bytes = 0;
  for (int index = 0; index < run.slices_size(); ++index) {
    certificates.push_back(run.slices(index).certificate());
    const bool has_state = is_state_delivered(run, index);
    Result<bool> is_stored = slices_.contains(index) && slices_.at(index).has_state == has_state;
    if (*is_stored && has_ended) is_stored = has_all_objects(slices_.at(index).objects);
    RETURN_IF_ERROR(is_stored);
    if (!*is_stored) {
      Result<StoredSlice> slice =
          publish_slice(run.job(), certificates.back(), has_state, open_blob);
      RETURN_IF_ERROR(slice);
      slices_.insert_or_assign(index, *std::move(slice));
    }
    for (const int64_t size_bytes : std::views::values(slices_.at(index).objects))
      total_size_bytes += size_bytes;
  }
  if (!has_ended) return total_size_bytes;
  const nlohmann::json description = format_run_description(
      run.job(), run.run_id(), certificates, /*is_partial=*/run.state() != pb::RUN_STATE_COMPLETE);
  RETURN_IF_ERROR(store_->write_object(fmt::format("{}/{}", key_, kRunDescriptionName),
                                       format_description_file(description)));
  return total_size_bytes;
}

Result<bool> CommandDelivery::has_object(const std::string& key, int64_t size_bytes) const {
  const Result<std::optional<int64_t>> stored_size_bytes = store_->read_size_bytes(key);
  RETURN_IF_ERROR(stored_size_bytes);
  return *stored_size_bytes == size_bytes;
}

Result<bool> CommandDelivery::has_all_objects(const ObjectSizes& objects) const {
  for (const auto& [key, size_bytes] : objects) {
    Result<bool> is_stored = has_object(key, size_bytes);
    if (!is_stored || !*is_stored) return is_stored;
  }
  return true;
}

Result<CommandDelivery::StoredSlice> CommandDelivery::publish_slice(
    const pb::Job& job, const pb::Certificate& certificate, bool has_state,
    const BlobOpener& open_blob) const {
  const int slice_index = certificate.slice_index();
  const std::string prefix = fmt::format("{}/{}/", key_, format_slice_directory_name(slice_index));
  const std::string description = format_description_file(
      format_slice_description(job, get_end_step_index(job.problem(), slice_index), certificate));
  const std::string description_key = prefix + kSliceDescriptionName;
  // Without it, a file may be from an archive whose end showed that it was damaged.
  const Result<bool> is_described = has_object(description_key, std::ssize(description));
  RETURN_IF_ERROR(is_described);
  StoredSlice slice{has_state, {{description_key, std::ssize(description)}}};
  if (certificate.has_diagnostics()) {
    RETURN_IF_ERROR(publish_archive(certificate.diagnostics(), prefix + kOutputsDirectoryName,
                                    *is_described, open_blob, slice.objects));
  }
  if (has_state) {
    // A state that thinning would release is added after the description, once it is the last.
    const bool is_added_later = (slice_index + 1) % std::max(job.keep_every_slices(), 1) != 0;
    RETURN_IF_ERROR(publish_archive(certificate.output(), prefix + kStateDirectoryName,
                                    *is_described && !is_added_later, open_blob, slice.objects));
  }
  if (!*is_described) RETURN_IF_ERROR(store_->write_object(description_key, description));
  return slice;
}

Result<void> CommandDelivery::publish_archive(const pb::Blob& archive,
                                              const std::string& directory_key, bool keeps_objects,
                                              const BlobOpener& open_blob,
                                              ObjectSizes& objects) const {
  const Result<StreamReader> read_bytes = open_blob(archive);
  RETURN_IF_ERROR(read_bytes);
  ArchiveReader reader(archive.size_bytes(), *read_bytes);
  while (true) {
    const Result<std::optional<ArchiveEntry>> next_entry = reader.read_entry();
    RETURN_IF_ERROR(next_entry);
    const std::optional<ArchiveEntry>& entry = *next_entry;
    if (!entry) return {};
    const std::string key = fmt::format("{}/{}", directory_key, entry->name);
    objects[key] = entry->size_bytes;
    const Result<bool> is_stored = keeps_objects ? has_object(key, entry->size_bytes) : false;
    RETURN_IF_ERROR(is_stored);
    if (*is_stored) continue;
    RETURN_IF_ERROR(store_->write_stream(key, entry->size_bytes,
                                         std::bind_front(&ArchiveReader::read_content, &reader)));
  }
}

}  // namespace parareal
