// A node's file with the logs of runs. docs/internals/run-logs.md describes it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/log_store.h"
#include "storage/sqlite_connection.h"

namespace parareal {

inline constexpr const char* kLogFileName = "logs.sqlite";

// The first chunk creates the file. A damaged file is removed, since other nodes have copies.
//
// Every function blocks, and is as in LogStore. Use it from one thread at a time.
class LogDatabase {
 public:
  explicit LogDatabase(std::filesystem::path path, int64_t max_log_size_bytes = kMaxRunLogSizeBytes)
      : path_(std::move(path)), max_log_size_bytes_(max_log_size_bytes) {}

  Result<void> append_chunks(const std::string& run_id, const pb::LogPage& page);
  Result<pb::LogPage> read_page(const std::string& run_id, const pb::LogQuery& query);
  Result<std::vector<std::string>> list_run_ids();
  Result<void> remove_log(const std::string& run_id);

 private:
  // Unless it `creates_file`, this succeeds without calling `operation` if there is no file.
  Result<void> run_transaction(bool creates_file, const std::function<Result<void>()>& operation);
  Result<void> open_file();
  Result<void> evict_chunks(const std::string& run_id);

  const std::filesystem::path path_;
  const int64_t max_log_size_bytes_;
  std::optional<SqliteConnection> connection_;
  int64_t last_sequence_number_ = 0;
};

}  // namespace parareal
