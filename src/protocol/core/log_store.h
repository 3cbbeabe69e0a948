// The effects with which a storage node keeps the logs of runs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "protocol/run_log.pb.h"

namespace parareal {

// Above this, a run's log loses the oldest bytes of its largest slices.
inline constexpr int64_t kMaxRunLogSizeBytes = int64_t{8} << 20;
// Chunks are added to one message until they have this size.
inline constexpr size_t kLogPageSizeBytes = size_t{256} << 10;

// No function blocks, and they take effect in order. Each handler runs later, as an event of its
// own, and not at all if the operation has failed.
class LogStore {
 public:
  virtual ~LogStore() = default;

  // Ignores the chunks that it has. They outlive the process, but not necessarily a power loss.
  virtual void append_chunks(const std::string& run_id, pb::LogPage page,
                             std::function<void()> handler) = 0;
  virtual void read_page(const std::string& run_id, pb::LogQuery query,
                         std::function<void(pb::LogPage)> handler) = 0;
  virtual void list_run_ids(std::function<void(std::vector<std::string>)> handler) = 0;
  virtual void remove_log(const std::string& run_id) = 0;
};

}  // namespace parareal
