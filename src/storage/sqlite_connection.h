// A connection to one SQLite file, with failures as values.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "common/result.h"

struct sqlite3;
struct sqlite3_stmt;

namespace parareal {

// A full disk gives kResourceExhausted, and a file with a damaged structure or schema kDataLoss.
class SqliteConnection {
 public:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  // Creates the file if it is missing. Does not check its content.
  static Result<SqliteConnection> open(const std::filesystem::path& path);

  SqliteConnection(SqliteConnection&&) = default;
  // It would close the handle before its statements are finalized.
  SqliteConnection& operator=(SqliteConnection&&) = delete;

  bool is_read_only() const;
  Result<void> execute_sql(const std::string& sql);
  Result<Statement> prepare_statement(const std::string& sql);
  // As prepare_statement, but compiles `sql` only once. The statement is reset when the result is
  // destroyed, which must precede the next call with the same `sql`.
  Result<Statement> reuse_statement(const std::string& sql);
  // As execute_sql, for one statement without results that is executed often.
  Result<void> execute_statement(const std::string& sql);
  // Returns the first column of the first row, or an empty string if there is none.
  Result<std::string> query_text(const std::string& sql);
  // Does nothing if no transaction is open.
  Result<void> roll_back();
  // Describes the latest failure.
  Error get_error() const;

 private:
  SqliteConnection(std::filesystem::path path, sqlite3* handle);

  std::filesystem::path path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
  std::map<std::string, Statement> statements_by_sql_;  // Finalized before `handle_` is closed.
};

}  // namespace parareal
