// Sends the output of this node's workers to the holders of each run's record.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class LogShipper {
 public:
  explicit LogShipper(NodeContext& context) : context_(context) {}

  void add_chunk(const std::string& run_id, const pb::LogChunk& chunk);
  void handle_tick();
  // Whether two holders, or the only one, have every chunk that is still queued.
  bool has_shipped_all() const;

 private:
  // Each holder has its own position, so that a slow one delays no other.
  struct Recipient {
    int64_t confirmed_count = 0;
    bool is_calling = false;
    size_t tick_size_bytes = 0;  // Sent since the last tick.
  };
  struct Queue {
    std::deque<pb::LogChunk> chunks;
    int64_t removed_count = 0;
    int64_t thinned_count = 0;  // Some of the chunks before this index have lost their text.
    size_t size_bytes = 0;
    Instant updated_at{};
    std::map<std::string, Recipient> recipients_by_name;

    int64_t get_end_index() const { return removed_count + std::ssize(chunks); }
    void remove_chunks_before(int64_t end_index);
    // Keeps the end of each stream for as long as possible.
    void limit_size();
    // The number of chunks that two recipients, or the only one, have.
    int64_t count_replicated_chunks() const;
  };

  void update_recipients(const std::string& run_id, Queue& queue) const;
  void send_pages(const std::string& run_id);
  void send_page(const std::string& run_id, const std::string& name);

  NodeContext& context_;
  std::map<std::string, Queue> queues_by_run_id_;
};

}  // namespace parareal
