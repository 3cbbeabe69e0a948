// Batches metadata writes and tells when they are durable.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/core/runtime.h"

namespace parareal {

// Present once the node has joined a cluster. The repair of damaged metadata erases it, since the
// roster and the catalog may then lack entries until they are merged with those of a member.
inline constexpr const char* kJoinKey = "join";
inline constexpr const char* kClusterKey = "cluster";

// Whether no node has started on the disk. `cluster create` writes only these two rows.
inline bool is_unused_disk(const StoredState& state) {
  return state.metadata.empty() ||
         (state.metadata.size() == 2 && state.metadata.contains(kJoinKey) &&
          state.metadata.contains(kClusterKey));
}

// A compute node stores nothing: its writes are discarded, and count as durable at once.
class MetadataWriter {
 public:
  explicit MetadataWriter(Runtime& runtime);

  // The writes of one event commit together.
  void put(std::string key, const google::protobuf::MessageLite& value);
  void erase(std::string key);
  // Runs `callback` once every write so far is fsynced.
  void run_when_durable(Callback callback) {
    run_when_durable(get_position(), std::move(callback));
  }
  // Runs `callback` once the writes up to `position` are fsynced.
  void run_when_durable(uint64_t position, Callback callback);

  // Identifies the writes so far, for is_durable.
  uint64_t get_position() const { return last_batch_id_ + (writes_.empty() ? 0 : 1); }
  bool is_durable(uint64_t position) const { return position <= durable_batch_id_; }

  void handle_written(uint64_t batch_id);

 private:
  void flush();

  Runtime& runtime_;
  std::vector<MetadataWrite> writes_;
  uint64_t last_batch_id_ = 0;
  uint64_t durable_batch_id_ = 0;
  std::multimap<uint64_t, Callback> callbacks_by_batch_id_;
  DeferredCall flush_call_;
};

// Calls `visit(Message&&)` for each stored value whose key starts with `prefix`, skipping any that
// does not parse.
template <typename Message>
void visit_messages(const StoredState& state, const std::string& prefix, const auto& visit) {
  for (auto entry = state.metadata.lower_bound(prefix);
       entry != state.metadata.end() && entry->first.starts_with(prefix); ++entry) {
    if (Message message; message.ParseFromString(entry->second)) visit(std::move(message));
  }
}

template <typename Message>
std::vector<Message> load_messages(const StoredState& state, const std::string& prefix) {
  std::vector<Message> messages;
  visit_messages<Message>(state, prefix,
                          [&](Message message) { messages.push_back(std::move(message)); });
  return messages;
}

}  // namespace parareal
