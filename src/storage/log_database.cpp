#include "storage/log_database.h"

#include <sqlite3.h>

#include <algorithm>
#include <chrono>
#include <variant>

namespace parareal {
namespace {

// `size_bytes` includes an allowance for a row and its indexes.
constexpr const char* kSchema = R"(
PRAGMA auto_vacuum = FULL; PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 1048576;
CREATE TABLE IF NOT EXISTS chunks (
  sequence_number INTEGER PRIMARY KEY, run_id BLOB, slice_index INTEGER, started_at_ms INTEGER,
  stream_id INTEGER, end_offset_bytes INTEGER, size_bytes INTEGER, chunk BLOB,
  UNIQUE (run_id, slice_index, started_at_ms, stream_id, end_offset_bytes));
CREATE INDEX IF NOT EXISTS chunks_by_run ON chunks (run_id);
CREATE TABLE IF NOT EXISTS slices (
  run_id BLOB, slice_index INTEGER, size_bytes INTEGER, PRIMARY KEY (run_id, slice_index))
  WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS slices_by_size ON slices (run_id, size_bytes);
)";
constexpr int64_t kRowSizeBytes = 100;
// A smaller text is evicted whole, and a larger one by halves.
constexpr size_t kMinHalvedSizeBytes = 1024;

using Parameter = std::variant<int64_t, std::string_view>;
// Returns whether to continue with the next row.
using RowHandler = std::function<bool(sqlite3_stmt* row)>;

Result<void> run_sql(SqliteConnection& connection, const std::string& sql,
                     const std::vector<Parameter>& parameters, const RowHandler& handle_row = {}) {
  const auto statement = connection.prepare_statement(sql);
  RETURN_IF_ERROR(statement);
  for (int index = 1; const Parameter& parameter : parameters) {
    const auto* bytes = std::get_if<std::string_view>(&parameter);
    const int status =
        bytes ? sqlite3_bind_blob64(statement->get(), index, bytes->data(), bytes->size(),
                                    SQLITE_STATIC)
              : sqlite3_bind_int64(statement->get(), index, std::get<int64_t>(parameter));
    if (status != SQLITE_OK) return connection.get_error();
    ++index;
  }
  int status = SQLITE_OK;
  while ((status = sqlite3_step(statement->get())) == SQLITE_ROW) {
    if (!handle_row(statement->get())) return {};
  }
  if (status != SQLITE_DONE) return connection.get_error();
  return {};
}

std::string get_bytes(sqlite3_stmt* row, int column_index) {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(row, column_index));
  return data ? std::string(data, sqlite3_column_bytes(row, column_index)) : std::string();
}

RowHandler store_integer(int64_t& target) {
  return [&target](sqlite3_stmt* row) {
    target = sqlite3_column_int64(row, 0);
    return true;
  };
}

Result<void> add_slice_size(SqliteConnection& connection, const std::string& run_id,
                            int64_t slice_index, int64_t size_bytes) {
  return run_sql(connection,
                 "INSERT INTO slices VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET size_bytes = "
                 "size_bytes + ?3",
                 {run_id, slice_index, size_bytes});
}

// Returns the bytes that it has added.
Result<int64_t> insert_chunk(SqliteConnection& connection, const std::string& run_id,
                             int64_t sequence_number, const pb::LogChunk& chunk) {
  const std::string bytes = chunk.SerializeAsString();
  int64_t size_bytes = 0;
  RETURN_IF_ERROR(
      run_sql(connection,
              "INSERT OR IGNORE INTO chunks VALUES (?, ?, ?, ?, ?, ?, ?, ?) RETURNING size_bytes",
              {sequence_number, run_id, int64_t{chunk.slice_index()}, chunk.started_at_ms(),
               static_cast<int64_t>(chunk.stream_id()), chunk.end_offset_bytes(),
               std::ssize(bytes) + kRowSizeBytes, bytes},
              store_integer(size_bytes)));
  RETURN_IF_ERROR(add_slice_size(connection, run_id, chunk.slice_index(), size_bytes));
  return size_bytes;
}

// Shortens or removes the oldest chunk of the run's largest slice. Returns the bytes that it freed.
Result<int64_t> evict_chunk(SqliteConnection& connection, const std::string& run_id) {
  int64_t sequence_number = 0;
  int64_t size_bytes = 0;
  pb::LogChunk chunk;
  RETURN_IF_ERROR(run_sql(
      connection,
      "DELETE FROM chunks WHERE sequence_number = (SELECT sequence_number FROM chunks WHERE run_id "
      "= ?1 AND slice_index = (SELECT slice_index FROM slices WHERE run_id = ?1 ORDER BY "
      "size_bytes "
      "DESC LIMIT 1) ORDER BY started_at_ms, stream_id, end_offset_bytes LIMIT 1) RETURNING "
      "sequence_number, size_bytes, chunk",
      {run_id}, [&](sqlite3_stmt* row) {
        sequence_number = sqlite3_column_int64(row, 0);
        if (chunk.ParseFromString(get_bytes(row, 2))) size_bytes = sqlite3_column_int64(row, 1);
        return true;
      }));
  if (size_bytes <= 0)
    return make_error(ErrorCode::kDataLoss, "the log of run_id={} is damaged", run_id);
  RETURN_IF_ERROR(add_slice_size(connection, run_id, chunk.slice_index(), -size_bytes));
  std::string& text = *chunk.mutable_text();
  if (text.size() < kMinHalvedSizeBytes) return size_bytes;
  const size_t line_end = text.find('\n', text.size() / 2);
  text.erase(0, line_end < text.size() - 1 ? line_end + 1 : text.size() / 2);
  const Result<int64_t> kept_size_bytes = insert_chunk(connection, run_id, sequence_number, chunk);
  RETURN_IF_ERROR(kept_size_bytes);
  return size_bytes - *kept_size_bytes;
}

}  // namespace

Result<void> LogDatabase::append_chunks(const std::string& run_id, const pb::LogPage& page) {
  return run_transaction(/*creates_file=*/true, [&]() -> Result<void> {
    for (const pb::LogChunk& chunk : page.chunks())
      RETURN_IF_ERROR(insert_chunk(*connection_, run_id, ++last_sequence_number_, chunk));
    return evict_chunks(run_id);
  });
}

Result<void> LogDatabase::evict_chunks(const std::string& run_id) {
  int64_t size_bytes = 0;
  RETURN_IF_ERROR(run_sql(*connection_, "SELECT sum(size_bytes) FROM slices WHERE run_id = ?",
                          {run_id}, store_integer(size_bytes)));
  while (size_bytes > max_log_size_bytes_) {
    const Result<int64_t> freed_size_bytes = evict_chunk(*connection_, run_id);
    RETURN_IF_ERROR(freed_size_bytes);
    size_bytes -= *freed_size_bytes;
  }
  return {};
}

Result<pb::LogPage> LogDatabase::read_page(const std::string& run_id, const pb::LogQuery& query) {
  pb::LogPage page;
  page.set_last_sequence_number(query.after_sequence_number());
  size_t size_bytes = 0;
  const RowHandler add_chunk = [&](sqlite3_stmt* row) {
    page.set_has_more(size_bytes >= kLogPageSizeBytes);
    if (page.has_more()) return false;
    page.set_last_sequence_number(sqlite3_column_int64(row, 0));
    const std::string bytes = get_bytes(row, 1);
    size_bytes += bytes.size();
    if (!page.add_chunks()->ParseFromString(bytes)) page.mutable_chunks()->RemoveLast();
    return true;
  };
  RETURN_IF_ERROR(run_transaction(/*creates_file=*/false, [&] {
    return run_sql(
        *connection_,
        "SELECT sequence_number, chunk FROM chunks WHERE run_id = ?1 AND sequence_number "
        "> ?2 AND (?3 < 0 OR slice_index = ?3) ORDER BY sequence_number",
        {run_id, query.after_sequence_number(),
         int64_t{query.has_slice_index() ? query.slice_index() : -1}},
        add_chunk);
  }));
  return page;
}

Result<std::vector<std::string>> LogDatabase::list_run_ids() {
  std::vector<std::string> run_ids;
  RETURN_IF_ERROR(run_transaction(/*creates_file=*/false, [&] {
    return run_sql(*connection_, "SELECT DISTINCT run_id FROM slices", {}, [&](sqlite3_stmt* row) {
      run_ids.push_back(get_bytes(row, 0));
      return true;
    });
  }));
  return run_ids;
}

Result<void> LogDatabase::remove_log(const std::string& run_id) {
  return run_transaction(/*creates_file=*/false, [&]() -> Result<void> {
    RETURN_IF_ERROR(run_sql(*connection_, "DELETE FROM chunks WHERE run_id = ?", {run_id}));
    return run_sql(*connection_, "DELETE FROM slices WHERE run_id = ?", {run_id});
  });
}

Result<void> LogDatabase::run_transaction(bool creates_file,
                                          const std::function<Result<void>()>& operation) {
  std::error_code ignored_error;
  if (!connection_ && !creates_file && !std::filesystem::exists(path_, ignored_error)) return {};
  Result<void> outcome = connection_ ? Result<void>() : open_file();
  if (outcome) outcome = connection_->execute_sql("BEGIN");
  if (outcome) outcome = operation();
  if (outcome) outcome = connection_->execute_sql("COMMIT");
  if (outcome) return {};
  connection_.reset();  // Rolls the transaction back.
  if (outcome.error().code == ErrorCode::kDataLoss) {
    for (const char* suffix : {"-wal", ""})
      std::filesystem::remove(path_.string() + suffix, ignored_error);
  }
  return outcome;
}

Result<void> LogDatabase::open_file() {
  Result<SqliteConnection> connection = SqliteConnection::open(path_);
  RETURN_IF_ERROR(connection);
  connection_.emplace(*std::move(connection));
  RETURN_IF_ERROR(connection_->execute_sql(kSchema));
  int64_t stored_number = 0;
  RETURN_IF_ERROR(run_sql(*connection_, "SELECT max(sequence_number) FROM chunks", {},
                          store_integer(stored_number)));
  // The time keeps a reader's cursor valid if the file was replaced or has lost its last rows.
  const int64_t time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  last_sequence_number_ = std::max({last_sequence_number_, stored_number, time_us});
  return {};
}

}  // namespace parareal
