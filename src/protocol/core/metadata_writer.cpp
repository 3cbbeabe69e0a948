#include "protocol/core/metadata_writer.h"

#include <algorithm>

#include "common/check.h"

namespace parareal {

MetadataWriter::MetadataWriter(Runtime& runtime)
    : runtime_(runtime), flush_call_(runtime, [this] { flush(); }) {
  if (runtime.is_compute_node()) last_batch_id_ = durable_batch_id_ = 1;
}

void MetadataWriter::put(std::string key, const google::protobuf::MessageLite& value) {
  if (runtime_.is_compute_node()) return;
  writes_.push_back({std::move(key), value.SerializeAsString()});
  flush_call_.request();
}

void MetadataWriter::erase(std::string key) {
  if (runtime_.is_compute_node()) return;
  writes_.push_back({std::move(key), std::nullopt});
  flush_call_.request();
}

void MetadataWriter::run_when_durable(uint64_t position, Callback callback) {
  CHECK(position <= get_position(), "position={} would never be durable; expected at most {}",
        position, get_position());
  if (is_durable(position)) {
    runtime_.defer(std::move(callback));
  } else {
    callbacks_by_batch_id_.emplace(position, std::move(callback));
  }
}

void MetadataWriter::handle_written(uint64_t batch_id) {
  CHECK(batch_id <= last_batch_id_,
        "batch_id={} is durable before it was written; last_batch_id={}", batch_id, last_batch_id_);
  durable_batch_id_ = std::max(durable_batch_id_, batch_id);
  const auto end = callbacks_by_batch_id_.upper_bound(durable_batch_id_);
  for (auto entry = callbacks_by_batch_id_.begin(); entry != end; ++entry) {
    runtime_.defer(std::move(entry->second));
  }
  callbacks_by_batch_id_.erase(callbacks_by_batch_id_.begin(), end);
}

void MetadataWriter::flush() {
  CHECK(!runtime_.is_compute_node(), "compute node {} would write metadata", runtime_.get_name());
  runtime_.get_environment().write_metadata(++last_batch_id_, std::exchange(writes_, {}));
}

}  // namespace parareal
