#include "cli/jobs/command_state.h"

#include <algorithm>

#include "command/archive.h"
#include "command/launch.h"
#include "common/limits.h"
#include "host/scratch_directory.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "result/command_result.h"
#include "scheme/certificate/disproof.h"
#include "scheme/model/state_description.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr size_t kMaxDescriptionSizeBytes = size_t{16} << 20;

// A slice that was delivered before its run failed has the failure only in the run's description.
std::string find_disproving_failure(const fs::path& directory, const json& description) {
  const auto get_code = [](const json& document) {
    const auto entry = document.find("bounds_disproved_by");
    return entry != document.end() && entry->is_string() ? entry->get<std::string>() : "";
  };
  if (std::string code = get_code(description); !code.empty()) return code;
  const Result<std::string> text =
      read_file(directory / ".." / kRunDescriptionName, kMaxDescriptionSizeBytes);
  const Result<json> run = text ? parse_json(*text) : text.error();
  if (!run || !run->contains("slices")) return "";
  const bool has_slice = std::ranges::any_of(run->at("slices"), [&](const json& slice) {
    return slice.contains("sha256") && slice.at("sha256") == description.at("sha256");
  });
  return has_slice ? get_code(*run) : "";
}

Result<Continuation> read_slice_directory(const ContinuationSource& source) {
  const Result<std::string> text =
      read_file(source.path / kSliceDescriptionName, kMaxDescriptionSizeBytes);
  if (!text) {
    return make_error(ErrorCode::kInvalidArgument, "{}; expected a directory such as RESULT/{}",
                      text.error().message, format_slice_directory_name(0));
  }
  const Result<json> description = parse_json(*text);
  RETURN_IF_ERROR(description);
  JsonReader reader(*description, kSliceDescriptionName);
  Continuation start;
  start.step_index = reader.get_integer("step", 1, kMaxStepCount);
  const Digest digest = reader.get_digest("sha256");
  pb::StateDescription state_description;
  if (!parse_hex_message(reader.get_text("state_description", kMaxDescriptionSizeBytes),
                         state_description)) {
    reader.refuse_value("state_description", "the value that parareal has written");
  }
  const bool lists_carried_files =
      fs::exists(source.path / kStateDirectoryName / restart::kCarriedFileListName);
  const std::string version =
      reader.get_text("model_version", kMaxDescriptionSizeBytes,
                      lists_carried_files ? kSecondCommandModelVersion : kFirstCommandModelVersion);
  reader.get_object("job");  // Checks its type.
  RETURN_IF_ERROR(reader.get_result());
  if (description->contains("model_version") || description->contains(kDescriptionDigestKey)) {
    const Digest expected_digest = reader.get_digest(kDescriptionDigestKey);
    RETURN_IF_ERROR(reader.get_result());
    if (compute_description_digest(*description) != expected_digest && !source.starts_new_chain) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{} does not match its {}, so it is edited or damaged. To start from it as it "
          "is, set new_chain = true in continue_from",
          kSliceDescriptionName, kDescriptionDigestKey);
    }
  }
  if (const std::string code = find_disproving_failure(source.path, *description);
      disproves_bound(code, /*error_bound=*/0) && !source.starts_new_chain) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the failure {} disproves the bound of this slice; to take it as the exact "
                      "initial state of a new chain, set new_chain = true in continue_from",
                      code);
  }
  json document = description->value("job", json::object());
  document.update({{"steps", start.step_index}, {"slices", 1}});
  Result<pb::Job> job = parse_job(document);
  RETURN_IF_ERROR(job);
  *job->mutable_state_description() = state_description;

  const Result<TemporaryBlob> state =
      create_temporary_blob(std::bind_front(pack_directory, source.path / kStateDirectoryName));
  RETURN_IF_ERROR(state);
  if ((*state)->digest != digest && !source.starts_new_chain) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the files in {}/ have sha256={}; expected {}. To start from modified "
                      "files, set new_chain = true in continue_from",
                      kStateDirectoryName, format_hex((*state)->digest), format_hex(digest));
  }
  start.archive = describe_blob_file(**state);
  start.earlier_job = LoadedJob{source.path.string(), *std::move(job), {}, {}};
  start.archive_file = *state;
  start.may_lack_files =
      may_lack_restart_files(start.earlier_job->get_problem(), version, start.step_index);
  return start;
}

}  // namespace

Result<BlobFile> pack_directory(const fs::path& directory, const fs::path& archive_path) {
  if (!fs::is_directory(directory)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is missing; expected a slice whose state was kept", directory.string());
  }
  std::vector<ArchiveSource> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file())
      files.push_back({entry.path().lexically_relative(directory), fs::canonical(entry)});
  }
  return write_archive(std::move(files), archive_path);
}

Result<TemporaryBlob> create_temporary_blob(
    const std::function<Result<BlobFile>(const fs::path&)>& write_file) {
  const Result<fs::path> directory = create_scratch_directory();
  RETURN_IF_ERROR(directory);
  const std::shared_ptr<BlobFile> blob(new BlobFile, [directory = *directory](BlobFile* file) {
    remove_scratch_directory(directory);
    delete file;
  });
  const Result<BlobFile> file = write_file(*directory / "blob");
  RETURN_IF_ERROR(file);
  *blob = *file;
  return TemporaryBlob(blob);
}

Result<TemporaryBlob> download_temporary_blob(const RemoteRun& run, const pb::Blob& blob,
                                              const std::vector<std::string>& holder_urls) {
  return create_temporary_blob([&](const fs::path& path) -> Result<BlobFile> {
    RETURN_IF_ERROR(run.download_blob_to_file(blob, path, holder_urls));
    return BlobFile{path, blob.digest(), blob.size_bytes()};
  });
}

Result<TemporaryBlob> load_initial_archive(const LoadedJob& job) {
  const pb::Blob* blob = find_initial_state(job.get_problem());
  if (blob == nullptr)
    return create_temporary_blob([](const fs::path& path) { return write_archive({}, path); });
  if (job.initial_archive) return job.initial_archive;
  return download_temporary_blob(*job.part_source, *blob);
}

Result<Continuation> load_slice_directory(const ContinuationSource& source) {
  Result<Continuation> start = read_slice_directory(source);
  if (start) return start;
  return make_error(start.error().code, "continue_from.path={}: {}", source.path.string(),
                    start.error().message);
}

pb::Blob describe_blob_file(const BlobFile& file) {
  pb::Blob blob;
  blob.set_digest(file.digest);
  blob.set_size_bytes(file.size_bytes);
  return blob;
}

}  // namespace parareal::cli
