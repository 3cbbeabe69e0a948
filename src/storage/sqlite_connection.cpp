#include "storage/sqlite_connection.h"

#include <sqlite3.h>

#include <cerrno>
#include <cstring>

namespace parareal {
namespace {

// Returns the errno of the last failed system call on the write-ahead log, or 0.
int get_log_error_number(sqlite3* handle) {
  sqlite3_file* log = nullptr;
  int error_number = 0;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_JOURNAL_POINTER, static_cast<void*>(&log));
  if (log != nullptr && log->pMethods != nullptr) {
    log->pMethods->xFileControl(log, SQLITE_FCNTL_LAST_ERRNO, &error_number);
  }
  return error_number;
}

ErrorCode classify_error(sqlite3* handle) {
  switch (sqlite3_errcode(handle)) {
    case SQLITE_FULL:
      return ErrorCode::kResourceExhausted;
    case SQLITE_IOERR: {
      // SQLITE_FULL covers only ENOSPC from a write. An exceeded quota, and ENOSPC from the fsync
      // of a file system that allocates late, are SQLITE_IOERR.
      const int error_number = get_log_error_number(handle);
      return error_number == ENOSPC || error_number == EDQUOT ? ErrorCode::kResourceExhausted
                                                              : ErrorCode::kIo;
    }
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
    // Our statements are valid, so these mean that the stored schema or a stored size has changed.
    case SQLITE_ERROR:
    case SQLITE_CONSTRAINT:
    case SQLITE_TOOBIG:
      return ErrorCode::kDataLoss;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

Result<SqliteConnection> SqliteConnection::open(const std::filesystem::path& path) {
  sqlite3* handle = nullptr;
  const int status =
      sqlite3_open_v2(path.c_str(), &handle,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  SqliteConnection connection(path, handle);
  if (status != SQLITE_OK) return connection.get_error();
  return connection;
}

SqliteConnection::SqliteConnection(std::filesystem::path path, sqlite3* handle)
    : path_(std::move(path)), handle_(handle, sqlite3_close) {}

bool SqliteConnection::is_read_only() const {
  return sqlite3_db_readonly(handle_.get(), "main") == 1;
}

Result<void> SqliteConnection::execute_sql(const std::string& sql) {
  if (sqlite3_exec(handle_.get(), sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK) return {};
  return get_error();
}

Result<SqliteConnection::Statement> SqliteConnection::prepare_statement(const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v2(handle_.get(), sql.c_str(), -1, &statement, nullptr) != SQLITE_OK) {
    return get_error();
  }
  return Statement(statement, sqlite3_finalize);
}

Result<SqliteConnection::Statement> SqliteConnection::reuse_statement(const std::string& sql) {
  auto entry = statements_by_sql_.find(sql);
  if (entry == statements_by_sql_.end()) {
    Result<Statement> statement = prepare_statement(sql);
    RETURN_IF_ERROR(statement);
    entry = statements_by_sql_.emplace(sql, *std::move(statement)).first;
  }
  return Statement(entry->second.get(), sqlite3_reset);
}

Result<void> SqliteConnection::execute_statement(const std::string& sql) {
  const Result<Statement> statement = reuse_statement(sql);
  RETURN_IF_ERROR(statement);
  if (sqlite3_step(statement->get()) == SQLITE_DONE) return {};
  return get_error();
}

Result<std::string> SqliteConnection::query_text(const std::string& sql) {
  const Result<Statement> query = prepare_statement(sql);
  RETURN_IF_ERROR(query);
  const int status = sqlite3_step(query->get());
  if (status != SQLITE_ROW && status != SQLITE_DONE) return get_error();
  const unsigned char* text = status == SQLITE_ROW ? sqlite3_column_text(query->get(), 0) : nullptr;
  return std::string(text == nullptr ? "" : reinterpret_cast<const char*>(text));
}

Result<void> SqliteConnection::roll_back() {
  if (sqlite3_get_autocommit(handle_.get()) != 0) return {};
  return execute_sql("ROLLBACK");
}

Error SqliteConnection::get_error() const {
  Error error = make_error(classify_error(handle_.get()), "{}: {}", path_.string(),
                           sqlite3_errmsg(handle_.get()));
  if (sqlite3_errcode(handle_.get()) == SQLITE_IOERR) {
    if (const int error_number = get_log_error_number(handle_.get()))
      error.message += fmt::format(" ({})", std::strerror(error_number));
  }
  return error;
}

}  // namespace parareal
