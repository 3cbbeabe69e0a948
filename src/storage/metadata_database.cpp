#include "storage/metadata_database.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <tuple>

#include "common/file.h"
#include "protocol/core/metadata_writer.h"
#include "storage/row_migrations.h"
#include "storage/version_1_rows.h"

namespace parareal {
namespace {

// Exclusive locking, set before the first access, keeps the WAL index in memory: no shared-memory
// file is needed, so the database also opens on a full disk. In WAL mode only synchronous = FULL
// fsyncs every commit.
constexpr const char* kPragmas = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA cell_size_check = ON;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = OFF;
  PRAGMA temp_store = MEMORY;
  PRAGMA cache_size = -512;
  PRAGMA wal_autocheckpoint = 256;
)";
// With writable_schema, SQLite also reads a truncated file, and skips a malformed table.
constexpr const char* kSalvagePragmas = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA cell_size_check = ON;
  PRAGMA writable_schema = ON;
)";

Result<SqliteConnection> open_connection(const std::filesystem::path& path, const char* pragmas) {
  Result<SqliteConnection> connection = SqliteConnection::open(path);
  RETURN_IF_ERROR(connection);
  RETURN_IF_ERROR(connection->execute_sql(pragmas));
  return connection;
}

// Checksums depend on the format version, so an intact row shows that only the header is damaged.
Result<MetadataValues> salvage_file(const std::filesystem::path& path) {
  Result<SqliteConnection> connection = open_connection(path, kSalvagePragmas);
  RETURN_IF_ERROR(connection);
  Result<SalvagedRows> rows = salvage_rows(*connection);
  RETURN_IF_ERROR(rows);
  migrate_rows(rows->values, rows->format_version);
  if (!rows->values.empty()) return std::move(rows->values);
  const Result<int> version = read_format_version(*connection);
  if (version && *version > kDiskFormatVersion && check_structure(*connection)) {
    return make_error(ErrorCode::kConflict, "{} has format_version={}; expected at most {}",
                      path.string(), *version, kDiskFormatVersion);
  }
  return MetadataValues();
}

Result<void> write_file(const std::filesystem::path& path, const MetadataValues& values) {
  unlink(path.c_str());
  Result<SqliteConnection> connection = open_connection(path, "PRAGMA journal_mode = OFF");
  RETURN_IF_ERROR(connection);
  RETURN_IF_ERROR(create_metadata_table(*connection, values));
  return sync_path(path);
}

// A crash leaves the old file, possibly without its log, or the new file without any log.
Result<void> replace_damaged_file(const std::filesystem::path& path,
                                  const std::filesystem::path& new_path) {
  const std::string log_path = path.string() + "-wal";
  const std::string damaged_path = path.string() + ".damaged";
  const std::string damaged_log_path = damaged_path + "-wal";
  unlink(damaged_path.c_str());
  unlink(damaged_log_path.c_str());
  // Only a diagnosis needs the damaged file, and some file systems have no hard links.
  std::ignore = link(path.c_str(), damaged_path.c_str());
  if (std::rename(log_path.c_str(), damaged_log_path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("rename", log_path);
  }
  RETURN_IF_ERROR(sync_path(path.parent_path()));
  if (std::rename(new_path.c_str(), path.c_str()) != 0) return make_errno_error("rename", new_path);
  return sync_path(path.parent_path());
}

}  // namespace

Result<std::unique_ptr<MetadataDatabase>> MetadataDatabase::open(const std::filesystem::path& path,
                                                                 const RowFilter& omits_row) {
  // A process that died between its write and its fsync left a commit in the page cache only.
  if (const auto outcome = sync_path(path.string() + "-wal");
      !outcome && outcome.error().code != ErrorCode::kNotFound) {
    return outcome.error();
  }
  std::unique_ptr<MetadataDatabase> database(new MetadataDatabase(path));
  Result<MetadataValues> values = database->load_values(omits_row);
  if (!values && values.error().code == ErrorCode::kDataLoss) {
    values = database->rebuild_file(database->initial_damage_.emplace(values.error()));
  }
  RETURN_IF_ERROR(values);
  database->initial_values_ = *std::move(values);
  return database;
}

Result<void> MetadataDatabase::commit(const MetadataChanges& changes) {
  const Result<void> outcome = apply_changes(changes);
  has_failed_commit_ = !outcome;
  if (outcome) return {};
  Error error = outcome.error();
  if (error.code == ErrorCode::kDataLoss) {
    RETURN_IF_ERROR(rebuild_file(error));
  } else if (connection_) {
    RETURN_IF_ERROR(connection_->roll_back());
  }
  return error;
}

Result<MetadataValues> MetadataDatabase::read_rows(const std::vector<std::string>& key_prefixes) {
  const Result<SqliteConnection*> connection = get_connection();
  RETURN_IF_ERROR(connection);
  MetadataValues values;
  for (const std::string& key_prefix : key_prefixes) {
    const Result<void> outcome = read_prefixed_rows(**connection, key_prefix, values);
    if (outcome) continue;
    Error error = outcome.error();
    if (error.code == ErrorCode::kDataLoss) RETURN_IF_ERROR(rebuild_file(error));
    return error;
  }
  return values;
}

Result<SqliteConnection*> MetadataDatabase::get_connection() {
  if (connection_) return connection_.get();
  Result<SqliteConnection> connection = open_connection(path_, kPragmas);
  RETURN_IF_ERROR(connection);
  // This read creates the log. SQLite ignores the failure of its own directory fsync.
  RETURN_IF_ERROR(connection->query_text("PRAGMA user_version"));
  RETURN_IF_ERROR(sync_path(path_.parent_path()));
  if (connection->is_read_only() && access(path_.c_str(), W_OK) == 0) {
    return Error{ErrorCode::kDataLoss, "the file's header has an unknown write version"};
  }
  connection_ = std::make_unique<SqliteConnection>(*std::move(connection));
  return connection_.get();
}

Result<MetadataValues> MetadataDatabase::load_values(const RowFilter& omits_row) {
  const Result<SqliteConnection*> connection = get_connection();
  RETURN_IF_ERROR(connection);
  const auto table_name = (*connection)->query_text("SELECT name FROM sqlite_schema");
  RETURN_IF_ERROR(table_name);
  const bool is_new = table_name->empty();
  Result<MetadataValues> values = MetadataValues();
  Result<int> version = is_new ? kDiskFormatVersion : 1;
  if (is_new || has_version_1_schema(**connection)) {
    RETURN_IF_ERROR(check_structure(**connection));
    if (!is_new) values = read_version_1_rows(**connection);
    RETURN_IF_ERROR(values);
    if (const int run_count = erase_inconsistent_runs(*values); run_count > 0) {
      values->erase(kJoinKey);
      initial_damage_ =
          make_error(ErrorCode::kDataLoss,
                     "dropped the inconsistent rows of run_count={} from the damaged file {}",
                     run_count, path_.string());
    }
  } else {
    version = read_format_version(**connection);
    RETURN_IF_ERROR(version);
    if (*version == kDiskFormatVersion)
      return read_verified_rows(**connection, *version, omits_row);
    values = read_verified_rows(**connection, *version);
  }
  RETURN_IF_ERROR(values);
  migrate_rows(*values, *version);
  RETURN_IF_ERROR(create_metadata_table(**connection, *values));
  return values;
}

Result<MetadataValues> MetadataDatabase::rebuild_file(Error& damage) {
  connection_.reset();
  Result<MetadataValues> values = salvage_file(path_);
  RETURN_IF_ERROR(values);
  values->erase(kJoinKey);
  const std::filesystem::path new_path = path_.string() + ".new";
  RETURN_IF_ERROR(write_file(new_path, *values));
  RETURN_IF_ERROR(replace_damaged_file(path_, new_path));
  damage.message = fmt::format("rebuilt the damaged file {} from intact_row_count={}; cause: {}",
                               path_.string(), values->size(), damage.message);
  return values;
}

Result<void> MetadataDatabase::apply_changes(const MetadataChanges& changes) {
  const Result<SqliteConnection*> connection = get_connection();
  RETURN_IF_ERROR(connection);
  RETURN_IF_ERROR((*connection)->execute_statement("BEGIN"));
  // A commit whose fsync failed is still in the WAL file, where recovery would find it. Writing a
  // page overwrites it even if `changes` change nothing.
  if (has_failed_commit_) RETURN_IF_ERROR(write_format_version(**connection));
  RETURN_IF_ERROR(update_metadata_table(**connection, changes));
  return (*connection)->execute_statement("COMMIT");
}

}  // namespace parareal
