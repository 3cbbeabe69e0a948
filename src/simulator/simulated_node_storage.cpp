// The blob and metadata operations of a SimulatedNode.
#include "protocol/blobs/blob_table.h"
#include "protocol/record/record_state.h"
#include "simulator/simulated_node.h"

namespace parareal::simulator {

int64_t SimulatedNode::get_free_disk_bytes() const { return disk_.get_free_bytes(); }

Duration SimulatedNode::draw_sync_duration() {
  Random& random = loop_.get_random();
  return random.draw_duration(properties_.sync_duration / 2, properties_.sync_duration) +
         random.draw_skewed_duration(faults_.sync_stall, 5);
}

void SimulatedNode::write_metadata(uint64_t batch_id, std::vector<MetadataWrite> writes) {
  loop_.require(!is_compute_node(), "roles: compute node {} writes metadata", get_name());
  std::map<std::string, pb::StoredPin> erased_pins;
  for (const MetadataWrite& write : writes) {
    if (const auto& rows = disk_.get_image().metadata;
        !write.value && write.key.starts_with(kPinKeyPrefix) && rows.contains(write.key)) {
      erased_pins[write.key].ParseFromString(rows.at(write.key));
    }
    if (pb::Member member; write.value && write.key.starts_with(kMemberKeyPrefix) &&
                           member.ParseFromString(*write.value) &&
                           member.mode() == pb::NODE_MODE_REMOVED) {
      context_.checker.check_removal(member);
    }
    if (pb::StoredRecord record; write.value && write.key.starts_with(kRecordKeyPrefix) &&
                                 record.ParseFromString(*write.value) &&
                                 record.acceptor().accepted_value().summary().version() == 1) {
      context_.checker.record_creation(record.acceptor().accepted_value().summary());
    }
    // A record has a decided and an accepted register.
    const size_t max_size_bytes =
        kMaxMessageSizeBytes * (write.key.starts_with(kRecordKeyPrefix) ? 2 : 1);
    loop_.require(!write.value || write.value->size() <= max_size_bytes,
                  "environment: metadata value exceeds {} bytes", max_size_bytes);
  }
  loop_.log("{} writes metadata batch {} with {} keys", get_name(), batch_id, writes.size());
  disk_.queue_metadata(std::move(writes));
  for (const auto& [key, pin] : erased_pins) {
    if (disk_.has_durable_blob(pin.digest())) context_.checker.check_pin_release(key, pin);
  }
  queued_batch_ids_.push_back(batch_id);
  if (queued_batch_ids_.size() == 1) schedule_metadata_commit();
}

void SimulatedNode::read_metadata(std::vector<std::string> key_prefixes,
                                  std::function<void(std::optional<MetadataRows>)> handler) {
  post(std::chrono::microseconds(200),
       [this, key_prefixes = std::move(key_prefixes), handler = std::move(handler)] {
         if (loop_.get_random().draw_boolean(faults_.sync_failure_probability))
           return handler(std::nullopt);
         const MetadataRows& stored_rows = disk_.get_image().metadata;
         MetadataRows rows;
         for (const std::string& prefix : key_prefixes) {
           for (auto row = stored_rows.lower_bound(prefix);
                row != stored_rows.end() && row->first.starts_with(prefix); ++row)
             rows.insert(*row);
         }
         handler(std::move(rows));
       });
}

// One fsync commits all batches that were queued when it began.
void SimulatedNode::schedule_metadata_commit() {
  post(draw_sync_duration(), [this, batch_count = queued_batch_ids_.size()] {
    if (disk_.is_full() || loop_.get_random().draw_boolean(faults_.sync_failure_probability)) {
      return post(config_.heartbeat_interval / 2, [this] { schedule_metadata_commit(); });
    }
    for (size_t index = 0; index < batch_count; ++index) {
      disk_.commit_metadata();
      const uint64_t batch_id = queued_batch_ids_.front();
      queued_batch_ids_.pop_front();
      loop_.log("{} has fsynced metadata batch {}", get_name(), batch_id);
      post(Duration(0), [this, batch_id] { node_->handle_metadata_written(batch_id); });
    }
    if (!queued_batch_ids_.empty()) schedule_metadata_commit();
  });
}

void SimulatedNode::sync_blob(const Digest& digest, uint64_t sync_id, bool was_saved) {
  const StoredBlob* blob = read_blob(digest);
  if (blob == nullptr) return;
  post(draw_sync_duration(), [this, digest, sync_id, was_saved, file_id = blob->file_id] {
    // If the Node has removed the file meanwhile, the fsync preceded that removal and succeeded.
    const StoredBlob* current = disk_.find_blob(digest);
    if (current != nullptr && current->file_id == file_id) {
      if (loop_.get_random().draw_boolean(faults_.sync_failure_probability)) {
        if (was_saved && current->is_synced) {
          return post(config_.heartbeat_interval,
                      [this, digest, sync_id] { sync_blob(digest, sync_id, /*was_saved=*/true); });
        }
        disk_.corrupt_blob(digest);
        return discard_blob(digest);
      }
      if (current->is_corrupt) return discard_blob(digest);
      disk_.mark_blob_synced(digest);
    }
    loop_.log("{} has fsynced blob {}", get_name(), ShortDigest{digest});
    node_->handle_blob_synced(digest, sync_id);
  });
}

void SimulatedNode::remove_blob(const Digest& digest) {
  loop_.log("{} removes blob {}", get_name(), ShortDigest{digest});
  const bool was_durable = disk_.has_durable_blob(digest);
  disk_.remove_blob(digest);
  if (was_durable) context_.checker.check_blob_removal(digest);
}

const StoredBlob* SimulatedNode::read_blob(const Digest& digest) {
  const StoredBlob* blob = disk_.find_blob(digest);
  if (blob != nullptr && !blob->is_corrupt) return blob;
  discard_blob(digest);
  return nullptr;
}

void SimulatedNode::discard_blob(const Digest& digest) {
  loop_.log("{} finds blob {} missing or corrupt", get_name(), ShortDigest{digest});
  disk_.remove_blob(digest);
  post(Duration(0), [this, digest] { node_->handle_blob_lost(digest); });
}

void SimulatedNode::scrub_blobs() {
  dispatch([this] {
    for (const Digest& digest : disk_.get_stored_state().blob_digests) read_blob(digest);
  });
}

void SimulatedNode::send_blob(const std::string& address, const Digest& digest) {
  if (active_transfers_.contains({address, digest})) return;
  const StoredBlob* stored = read_blob(digest);
  if (stored == nullptr) return;
  pb::Blob blob;
  blob.set_digest(digest);
  blob.set_size_bytes(stored->size_bytes);
  processor_.add_overhead(blob.size_bytes() * properties_.blob_byte_cost_s);
  active_transfers_.insert({address, digest});
  sent_blob_bytes_ += blob.size_bytes();
  const Duration duration = context_.network.send_blob(
      index_, address, blob,
      [this, crash_count = crash_count_] { return crash_count == crash_count_; });
  post(duration, [this, address, digest] { active_transfers_.erase({address, digest}); });
}

void SimulatedNode::receive_blob(const pb::Blob& blob) {
  dispatch([this, blob] {
    processor_.add_overhead(blob.size_bytes() * properties_.blob_byte_cost_s);
    if (!disk_.write_blob(blob)) return;
    post(draw_notification_delay(), [this, blob] { node_->handle_blob_added(blob.digest()); });
  });
}

bool SimulatedNode::upload_blob(const pb::Blob& blob) {
  if (!disk_.write_blob(blob)) return false;
  node_->handle_blob_uploaded(blob.digest(), /*is_guaranteed=*/false);
  return true;
}

bool SimulatedNode::upload_inputs(const pb::Job& job) {
  for (const pb::ModelInput& input : job.problem().model().inputs()) {
    if (!upload_blob(input.blob())) return false;
  }
  return true;
}

}  // namespace parareal::simulator
