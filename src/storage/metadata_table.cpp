#include "storage/metadata_table.h"

#include <sqlite3.h>

#include <functional>

#include "protocol/core/hashing.h"

namespace parareal {
namespace {

constexpr const char* kSchema =
    "CREATE TABLE metadata (key BLOB PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL) "
    "WITHOUT ROWID;"
    "CREATE TABLE total (checksum INTEGER NOT NULL)";
constexpr const char* kVersion1Schema =
    "CREATE TABLE metadata (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID";
constexpr const char* kSchemaQuery =
    "SELECT group_concat(sql, ';') FROM (SELECT sql FROM sqlite_schema ORDER BY name)";
constexpr const char* kRowQuery = "SELECT key, value, checksum FROM metadata ORDER BY key";

struct Row {
  std::string key;
  std::string value;
  // Absent if the query has no such column, or if a column has the wrong type. One bit separates
  // BLOB from TEXT, and a lookup does not find a key of type TEXT.
  std::optional<uint64_t> checksum;
};

uint64_t compute_row_checksum(const std::string& key, const std::string& value,
                              int format_version = kDiskFormatVersion) {
  return compute_hash(value, compute_hash(key, format_version));
}

std::string get_column(sqlite3_stmt* statement, int column_index) {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement, column_index));
  if (data == nullptr) return {};
  return {data, static_cast<size_t>(sqlite3_column_bytes(statement, column_index))};
}

Row get_row(sqlite3_stmt* statement) {
  const bool has_checksum = sqlite3_column_count(statement) == 3 &&
                            sqlite3_column_type(statement, 0) == SQLITE_BLOB &&
                            sqlite3_column_type(statement, 1) == SQLITE_BLOB;
  Row row{get_column(statement, 0), get_column(statement, 1), std::nullopt};
  if (has_checksum) row.checksum = sqlite3_column_int64(statement, 2);
  return row;
}

bool bind_parameter(sqlite3_stmt* statement, int parameter_index, const std::string& bytes) {
  return sqlite3_bind_blob64(statement, parameter_index, bytes.data(), bytes.size(),
                             SQLITE_STATIC) == SQLITE_OK;
}

Result<void> scan_rows(SqliteConnection& connection, const std::string& sql,
                       const std::function<void(Row)>& handle_row) {
  const auto query = connection.prepare_statement(sql);
  RETURN_IF_ERROR(query);
  int status = SQLITE_OK;
  while ((status = sqlite3_step(query->get())) == SQLITE_ROW) handle_row(get_row(query->get()));
  if (status != SQLITE_DONE) return connection.get_error();
  return {};
}

// Runs and resets `statement`. Returns the sum of its first column, modulo 2^64.
Result<uint64_t> run_statement(SqliteConnection& connection, sqlite3_stmt* statement) {
  uint64_t sum = 0;
  int status = SQLITE_OK;
  while ((status = sqlite3_step(statement)) == SQLITE_ROW) {
    sum += sqlite3_column_int64(statement, 0);
  }
  if (status != SQLITE_DONE) return connection.get_error();
  sqlite3_reset(statement);
  return sum;
}

Result<uint64_t> read_total_checksum(SqliteConnection& connection) {
  const auto query = connection.reuse_statement("SELECT checksum FROM total");
  RETURN_IF_ERROR(query);
  return run_statement(connection, query->get());
}

Result<void> check_query_result(SqliteConnection& connection, const std::string& sql,
                                const std::string& expected) {
  const Result<std::string> text = connection.query_text(sql);
  RETURN_IF_ERROR(text);
  if (*text == expected) return {};
  return make_error(ErrorCode::kDataLoss, "{:?} returned {:?}; expected {:?}", sql, *text,
                    expected);
}

}  // namespace

Result<void> check_structure(SqliteConnection& connection) {
  return check_query_result(connection, "PRAGMA integrity_check(1)", "ok");
}

Result<void> create_metadata_table(SqliteConnection& connection, const MetadataValues& values) {
  RETURN_IF_ERROR(connection.execute_sql(fmt::format(
      "BEGIN; DROP TABLE IF EXISTS metadata; DROP TABLE IF EXISTS total; {}", kSchema)));
  RETURN_IF_ERROR(write_format_version(connection));
  RETURN_IF_ERROR(update_metadata_table(connection, {values.begin(), values.end()}));
  return connection.execute_sql("COMMIT");
}

Result<void> update_metadata_table(SqliteConnection& connection, const MetadataChanges& changes) {
  const auto lookup = connection.reuse_statement("SELECT checksum FROM metadata WHERE key = ?");
  RETURN_IF_ERROR(lookup);
  const auto insertion = connection.reuse_statement("REPLACE INTO metadata VALUES (?, ?, ?)");
  RETURN_IF_ERROR(insertion);
  const auto deletion = connection.reuse_statement("DELETE FROM metadata WHERE key = ?");
  RETURN_IF_ERROR(deletion);
  Result<uint64_t> total_checksum = read_total_checksum(connection);
  RETURN_IF_ERROR(total_checksum);
  for (const auto& [key, value] : changes) {
    const uint64_t checksum = value ? compute_row_checksum(key, *value) : 0;
    sqlite3_stmt* change = value ? insertion->get() : deletion->get();
    if (!bind_parameter(lookup->get(), 1, key) || !bind_parameter(change, 1, key) ||
        (value && (sqlite3_bind_int64(change, 2, static_cast<int64_t>(checksum)) != SQLITE_OK ||
                   !bind_parameter(change, 3, *value)))) {
      return connection.get_error();
    }
    const Result<uint64_t> old_checksum = run_statement(connection, lookup->get());
    RETURN_IF_ERROR(old_checksum);
    RETURN_IF_ERROR(run_statement(connection, change));
    *total_checksum += checksum - *old_checksum;
  }
  const auto update =
      connection.reuse_statement("REPLACE INTO total (rowid, checksum) VALUES (1, ?)");
  RETURN_IF_ERROR(update);
  if (sqlite3_bind_int64(update->get(), 1, static_cast<int64_t>(*total_checksum)) != SQLITE_OK)
    return connection.get_error();
  RETURN_IF_ERROR(run_statement(connection, update->get()));
  return {};
}

Result<int> read_format_version(SqliteConnection& connection) {
  const Result<std::string> text = connection.query_text("PRAGMA user_version");
  RETURN_IF_ERROR(text);
  return std::stoi(*text);
}

Result<void> write_format_version(SqliteConnection& connection) {
  return connection.execute_sql(fmt::format("PRAGMA user_version = {}", kDiskFormatVersion));
}

Result<MetadataValues> read_verified_rows(SqliteConnection& connection, int format_version,
                                          const RowFilter& omits_row) {
  if (format_version < kMinChecksummedFormatVersion || format_version > kDiskFormatVersion) {
    return make_error(ErrorCode::kDataLoss, "format_version={}; expected {} to {}", format_version,
                      kMinChecksummedFormatVersion, kDiskFormatVersion);
  }
  RETURN_IF_ERROR(check_query_result(connection, kSchemaQuery, kSchema));
  RETURN_IF_ERROR(check_structure(connection));
  MetadataValues values;
  uint64_t checksum_sum = 0;
  int altered_row_count = 0;
  RETURN_IF_ERROR(scan_rows(connection, kRowQuery, [&](Row row) {
    const uint64_t checksum = compute_row_checksum(row.key, row.value, format_version);
    altered_row_count += row.checksum != checksum;
    checksum_sum += checksum;
    if (omits_row && omits_row(row.key, row.value, values)) return;
    values.emplace_hint(values.end(), std::move(row.key), std::move(row.value));
  }));
  const Result<uint64_t> total_checksum = read_total_checksum(connection);
  RETURN_IF_ERROR(total_checksum);
  if (altered_row_count == 0 && checksum_sum == *total_checksum) return values;
  return make_error(ErrorCode::kDataLoss,
                    "altered_row_count={} and total_checksum={:016x}; expected 0 and {:016x}",
                    altered_row_count, checksum_sum, *total_checksum);
}

Result<void> read_prefixed_rows(SqliteConnection& connection, const std::string& key_prefix,
                                MetadataValues& values) {
  std::string end_key = key_prefix;
  ++end_key.back();
  const auto query = connection.reuse_statement(
      "SELECT key, value, checksum FROM metadata WHERE key >= ? AND key < ?");
  RETURN_IF_ERROR(query);
  if (!bind_parameter(query->get(), 1, key_prefix) || !bind_parameter(query->get(), 2, end_key))
    return connection.get_error();
  int status = SQLITE_OK;
  while ((status = sqlite3_step(query->get())) == SQLITE_ROW) {
    Row row = get_row(query->get());
    if (row.checksum != compute_row_checksum(row.key, row.value))
      return make_error(ErrorCode::kDataLoss, "the row with key={:?} is altered", row.key);
    values.emplace(std::move(row.key), std::move(row.value));
  }
  if (status != SQLITE_DONE) return connection.get_error();
  return {};
}

Result<SalvagedRows> salvage_rows(SqliteConnection& connection) {
  SalvagedRows rows;
  const auto keep_intact_row = [&](Row row) {
    for (int version = kDiskFormatVersion; version >= kMinChecksummedFormatVersion; --version) {
      if (row.checksum != compute_row_checksum(row.key, row.value, version)) continue;
      rows.values.emplace(std::move(row.key), std::move(row.value));
      rows.format_version = version;
      return;
    }
  };
  // A scan ends at the first damaged page.
  for (const char* direction : {"ASC", "DESC"}) {
    const Result<void> outcome =
        scan_rows(connection, fmt::format("{} {}", kRowQuery, direction), keep_intact_row);
    if (!outcome && outcome.error().code != ErrorCode::kDataLoss) return outcome.error();
  }
  return rows;
}

bool has_version_1_schema(SqliteConnection& connection) {
  return static_cast<bool>(check_query_result(connection, kSchemaQuery, kVersion1Schema));
}

Result<MetadataValues> read_version_1_rows(SqliteConnection& connection) {
  MetadataValues values;
  RETURN_IF_ERROR(scan_rows(connection, "SELECT key, value FROM metadata", [&](Row row) {
    values.emplace_hint(values.end(), std::move(row.key), std::move(row.value));
  }));
  return values;
}

}  // namespace parareal
