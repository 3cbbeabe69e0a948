#include "delivery/command_delivery.h"

#include <nlohmann/json.hpp>
#include <set>

#include "command/archive.h"
#include "delivery/result_prefix.h"
#include "result/command_result.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

using nlohmann::json;
using EntryVisitor = std::function<Result<void>(const ArchiveEntry&, const StreamReader&)>;

// Thinning releases none of these states before their delivery. A hold may last for any time.
bool is_state_delivered(const pb::RunStatus& run, int slice_index) {
  const int slice_count = run.state() == pb::RUN_STATE_RUNNING && !run.control().is_held()
                              ? run.job().problem().slice_count()
                              : run.slices_size();
  return slice_index + 1 == slice_count ||
         (slice_index + 1) % std::max(run.job().keep_every_slices(), 1) == 0;
}

// Succeeds only if the whole archive was intact.
Result<void> visit_entries(const pb::Blob& archive, const BlobOpener& open_blob,
                           const EntryVisitor& visit_entry) {
  const Result<StreamReader> read_bytes = open_blob(archive);
  RETURN_IF_ERROR(read_bytes);
  ArchiveReader reader(archive.size_bytes(), *read_bytes);
  while (true) {
    const Result<std::optional<ArchiveEntry>> next_entry = reader.read_entry();
    RETURN_IF_ERROR(next_entry);
    const std::optional<ArchiveEntry>& entry = *next_entry;
    if (!entry) return {};
    RETURN_IF_ERROR(visit_entry(*entry, std::bind_front(&ArchiveReader::read_content, &reader)));
  }
}

// Null if `object` is absent or damaged.
json parse_description(const std::optional<StoredObject>& object) {
  if (!object) return {};
  json description = json::parse(object->content, nullptr, /*allow_exceptions=*/false);
  return description.is_object() ? description : json();
}

}  // namespace

int count_deliverable_slices(const pb::RunStatus& run) {
  const int count = run.slices_size();
  return count > 0 && has_command_model(run.job().problem()) && !is_state_delivered(run, count - 1)
             ? count - 1
             : count;
}

Result<int64_t> CommandDelivery::publish_slices(const pb::RunStatus& run,
                                                const BlobOpener& open_blob) {
  for (int index = 0; index < count_deliverable_slices(run); ++index) {
    const bool has_state = is_state_delivered(run, index);
    const auto published = has_state_by_slice_index_.find(index);
    if (published != has_state_by_slice_index_.end() && (published->second || !has_state)) continue;
    RETURN_IF_ERROR(
        publish_slice(run.job(), run.slices(index).certificate(), has_state, open_blob));
    RETURN_IF_ERROR(objects_.pack_objects());
    has_state_by_slice_index_[index] = has_state;
  }
  if (run.state() == pb::RUN_STATE_RUNNING) return objects_.get_size_bytes();
  const Result<void> outcome = objects_.confirm_objects();
  if (!outcome && outcome.error().code == ErrorCode::kNotFound) forget_objects();
  RETURN_IF_ERROR(outcome);
  RETURN_IF_ERROR(publish_run_description(run));
  return objects_.get_size_bytes();
}

void CommandDelivery::forget_objects() {
  objects_.clear();
  has_state_by_slice_index_.clear();
}

Result<void> CommandDelivery::publish_slice(const pb::Job& job, const pb::Certificate& certificate,
                                            bool has_state, const BlobOpener& open_blob) {
  const int slice_index = certificate.slice_index();
  const std::string prefix = fmt::format("{}/{}/", key_, format_slice_directory_name(slice_index));
  const json description =
      format_slice_description(job, get_end_step_index(job.problem(), slice_index), certificate);
  const std::string description_key = prefix + kSliceDescriptionName;
  const Result<bool> is_described = check_slice_description(description_key, description);
  RETURN_IF_ERROR(is_described);
  const bool may_exist = *is_described || slice_index <= max_attempted_slice_index_;
  max_attempted_slice_index_ = std::max(max_attempted_slice_index_, slice_index);
  if (certificate.has_diagnostics()) {
    RETURN_IF_ERROR(publish_archive(certificate.diagnostics(), prefix + kOutputsDirectoryName,
                                    may_exist, open_blob));
  }
  if (has_state) {
    RETURN_IF_ERROR(
        publish_archive(certificate.output(), prefix + kStateDirectoryName, may_exist, open_blob));
  }
  return objects_.write_object(description_key, format_description_file(description), may_exist);
}

Result<bool> CommandDelivery::check_slice_description(const std::string& key,
                                                      const json& description) {
  const Result<std::optional<StoredObject>> object = store_->read_object(key);
  RETURN_IF_ERROR(object);
  const json stored = parse_description(*object);
  if (stored.is_null()) return object->has_value();
  for (const char* name : {"sha256", "outputs_sha256"}) {
    if (stored.value(name, json()) == description.value(name, json())) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has another {} than the run's slice; move {}", store_->get_url(key), name,
                      store_->get_url(key_));
  }
  return true;
}

Result<void> CommandDelivery::publish_archive(const pb::Blob& archive,
                                              const std::string& directory_key, bool may_exist,
                                              const BlobOpener& open_blob) {
  std::set<std::string> missing_names;
  const auto adopt_file = [&](const ArchiveEntry& entry,
                              const StreamReader& read_bytes) -> Result<void> {
    const Result<bool> is_stored =
        objects_.adopt_stream(directory_key + "/" + entry.name, entry.size_bytes, read_bytes);
    RETURN_IF_ERROR(is_stored);
    if (!*is_stored) missing_names.insert(entry.name);
    return {};
  };
  const auto write_file = [&](const ArchiveEntry& entry,
                              const StreamReader& read_bytes) -> Result<void> {
    if (may_exist && !missing_names.contains(entry.name)) return {};
    return objects_.write_stream(directory_key + "/" + entry.name, entry.size_bytes, read_bytes);
  };
  if (may_exist) RETURN_IF_ERROR(visit_entries(archive, open_blob, adopt_file));
  if (may_exist && missing_names.empty()) return {};
  return visit_entries(archive, open_blob, write_file);
}

Result<void> CommandDelivery::publish_run_description(const pb::RunStatus& run) {
  const std::string key = fmt::format("{}/{}", key_, kRunDescriptionName);
  const Result<std::optional<StoredObject>> object = store_->read_object(key);
  RETURN_IF_ERROR(object);
  const std::optional<StoredObject>& stored_object = *object;
  json stored = parse_description(stored_object);
  const ResultPrefix stored_prefix{std::ssize(stored["slices"]), stored["partial"] == false};
  const ResultPrefix prefix = get_result_prefix(run);
  if (stored_prefix > prefix) return {};

  std::vector<pb::Certificate> certificates(run.slices_size());
  std::ranges::transform(run.slices(), certificates.begin(), &pb::SavedSlice::certificate);
  const Result<std::string> version = store_->replace_object(
      key,
      format_description_file(format_run_description(run.job(), run.run_id(), certificates,
                                                     /*is_partial=*/!prefix.is_complete,
                                                     run.disproving_failure_code())),
      stored_object ? stored_object->version : "");
  RETURN_IF_ERROR(version);
  const Result<std::string> stored_version = store_->read_version(key);
  RETURN_IF_ERROR(stored_version);
  return *stored_version == *version ? Result<void>() : describe_lost_object(*store_, key);
}

}  // namespace parareal
