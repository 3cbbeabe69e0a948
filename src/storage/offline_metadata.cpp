#include "storage/offline_metadata.h"

#include <cstdlib>

#include "common/file_copy.h"
#include "storage/data_directory.h"
#include "storage/metadata_database.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

Result<MetadataSnapshot> read_copy(const fs::path& directory, const fs::path& copy_directory) {
  RETURN_IF_ERROR(copy_metadata_files(directory, copy_directory));
  const auto database = MetadataDatabase::open(copy_directory / kMetadataFileName);
  RETURN_IF_ERROR(database);
  return MetadataSnapshot{(*database)->take_initial_values(),
                          (*database)->get_initial_damage().has_value()};
}

}  // namespace

Result<MetadataSnapshot> read_metadata_snapshot(const fs::path& directory) {
  std::error_code error;
  if (!fs::exists(directory / kMetadataFileName, error) && !error) return MetadataSnapshot();
  std::string copy_directory = fs::temp_directory_path() / "parareal-metadata-XXXXXX";
  if (mkdtemp(copy_directory.data()) == nullptr) return make_errno_error("create", copy_directory);
  Result<MetadataSnapshot> snapshot = read_copy(directory, copy_directory);
  fs::remove_all(copy_directory, error);
  if (snapshot) return snapshot;
  return make_error(snapshot.error().code, "cannot read the metadata of {}: {}", directory.string(),
                    snapshot.error().message);
}

Result<void> replace_metadata(const fs::path& directory, const MetadataValues& values) {
  const auto database = MetadataDatabase::open(directory / kMetadataFileName);
  RETURN_IF_ERROR(database);
  MetadataChanges changes(values.begin(), values.end());
  for (const auto& [key, value] : (*database)->take_initial_values()) {
    if (changes[key] == value) changes.erase(key);
  }
  return (*database)->commit(changes);
}

Result<void> copy_metadata_files(const fs::path& directory, const fs::path& target_directory) try {
  for (const char* suffix : {"", "-wal"}) {
    const std::string name = std::string(kMetadataFileName) + suffix;
    if (!fs::exists(directory / name)) break;
    RETURN_IF_ERROR(create_directories_durably(target_directory));
    RETURN_IF_ERROR(copy_whole_file(directory / name, target_directory / name));
    fs::permissions(target_directory / name, fs::perms::owner_write, fs::perm_options::add);
    RETURN_IF_ERROR(sync_path(target_directory / name));
    RETURN_IF_ERROR(sync_path(target_directory));
  }
  return {};
} catch (const fs::filesystem_error& exception) {
  return Error{ErrorCode::kIo, exception.what()};
}

}  // namespace parareal
