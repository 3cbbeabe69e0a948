#include "simulator/simulated_disk.h"

#include <algorithm>
#include <ranges>

#include "protocol/blobs/blob_table.h"
#include "protocol/slices/slice.h"

namespace parareal::simulator {
namespace {

// Whether `image` lacks the pin of `key`, or has one that expires before `pin`.
bool expires_earlier(const DiskImage& image, const std::string& key, const pb::StoredPin& pin) {
  pb::StoredPin restored;
  if (!image.metadata.contains(key) || !restored.ParseFromString(image.metadata.at(key)))
    return true;
  return restored.expiry_saved_count() != 0 &&
         (pin.expiry_saved_count() == 0 ||
          restored.expiry_saved_count() < pin.expiry_saved_count());
}

}  // namespace

StoredState SimulatedDisk::get_stored_state() const {
  StoredState state{.metadata = image_.metadata, .blob_digests = {}};
  for (const auto& [digest, blob] : image_.blobs) state.blob_digests.push_back(digest);
  return state;
}

const StoredBlob* SimulatedDisk::find_blob(const Digest& digest) const {
  const auto entry = image_.blobs.find(digest);
  return entry == image_.blobs.end() ? nullptr : &entry->second;
}

bool SimulatedDisk::has_durable_blob(const Digest& digest) const {
  const StoredBlob* blob = find_blob(digest);
  return blob != nullptr && blob->is_synced && !blob->is_corrupt;
}

bool SimulatedDisk::is_pinned(const Digest& digest) const {
  return std::ranges::any_of(image_.metadata, [suffix = format_hex(digest)](const auto& row) {
    return row.first.starts_with(kPinKeyPrefix) && row.first.ends_with(suffix);
  });
}

bool SimulatedDisk::has_metadata_key(const std::string& key) const {
  bool has_key = image_.metadata.contains(key);
  for (const MetadataWrite& write : std::views::join(queued_batches_)) {
    if (write.key == key) has_key = write.value.has_value();
  }
  return has_key;
}

int SimulatedDisk::get_destroyed_copy_count(const Digest& digest) const {
  const auto entry = destroyed_copy_counts_.find(digest);
  return entry == destroyed_copy_counts_.end() ? 0 : entry->second;
}

int64_t SimulatedDisk::get_free_bytes() const {
  if (is_full_) return 0;
  if (capacity_bytes_ == 0) return free_bytes_;
  int64_t unused_bytes = capacity_bytes_;
  for (const auto& [digest, blob] : image_.blobs) unused_bytes -= blob.size_bytes;
  return std::clamp<int64_t>(unused_bytes, 0, free_bytes_);
}

bool SimulatedDisk::write_blob(const pb::Blob& blob) {
  const StoredBlob* existing = find_blob(blob.digest());
  if (existing != nullptr && !existing->is_corrupt) return true;
  if (is_full_ || blob.size_bytes() > get_free_bytes()) return false;
  image_.blobs[blob.digest()] = {.size_bytes = blob.size_bytes(), .file_id = next_file_id_++};
  return true;
}

void SimulatedDisk::mark_blob_synced(const Digest& digest) {
  image_.blobs.at(digest).is_synced = true;
  // The fsync of the directory covers earlier removals too.
  unsynced_removals_.clear();
}

void SimulatedDisk::remove_blob(const Digest& digest) {
  auto entry = image_.blobs.extract(digest);
  if (entry && entry.mapped().is_synced) unsynced_removals_.insert(std::move(entry));
}

void SimulatedDisk::queue_metadata(std::vector<MetadataWrite> writes) {
  queued_batches_.push_back(std::move(writes));
}

void SimulatedDisk::commit_metadata() {
  for (MetadataWrite& write : queued_batches_.front()) {
    if (write.value) {
      image_.metadata[write.key] = std::move(*write.value);
    } else {
      image_.metadata.erase(write.key);
    }
  }
  queued_batches_.pop_front();
}

void SimulatedDisk::corrupt_blob(const Digest& digest) {
  if (has_durable_blob(digest)) ++destroyed_copy_counts_[digest];
  image_.blobs.at(digest).is_corrupt = true;
}

void SimulatedDisk::corrupt_metadata(const std::function<bool(const std::string&)>& is_damaged) {
  DiskImage image = image_;
  std::erase_if(image.metadata,
                [&](const auto& row) { return row.first == kJoinKey || is_damaged(row.first); });
  restore_image(std::move(image));
}

void SimulatedDisk::erase_unsaved_work() {
  std::erase_if(image_.metadata,
                [](const auto& row) { return row.first.starts_with(kSliceKeyPrefix); });
  std::erase_if(image_.blobs, [&](const auto& entry) { return !is_pinned(entry.first); });
}

void SimulatedDisk::interrupt_writes(Random& random) {
  while (!queued_batches_.empty() && !is_full_ && random.draw_boolean(0.4)) commit_metadata();
  queued_batches_.clear();
}

void SimulatedDisk::lose_page_cache(Random& random) {
  for (auto entry = image_.blobs.begin(); entry != image_.blobs.end();) {
    StoredBlob& blob = entry->second;
    if (!blob.is_synced && random.draw_boolean(0.6)) {
      entry = image_.blobs.erase(entry);
      continue;
    }
    if (!blob.is_synced && random.draw_boolean(0.5)) blob.is_corrupt = true;
    ++entry;
  }
  for (const auto& entry : unsynced_removals_) {
    if (random.draw_boolean(0.5)) image_.blobs.insert(entry);
  }
  unsynced_removals_.clear();
}

void SimulatedDisk::restore_image(DiskImage image) {
  std::vector<Digest> durable_digests;
  for (const auto& [digest, blob] : image_.blobs) {
    if (has_durable_blob(digest)) durable_digests.push_back(digest);
  }
  // A copy whose pin is lost, or expires again, is garbage to its node, even if the file survives.
  for (const auto& [key, value] : image_.metadata) {
    pb::StoredPin pin;
    if (key.starts_with(kPinKeyPrefix) && pin.ParseFromString(value) &&
        has_durable_blob(pin.digest()) && expires_earlier(image, key, pin)) {
      ++destroyed_copy_counts_[pin.digest()];
    }
  }
  image_ = std::move(image);
  for (const Digest& digest : durable_digests) {
    if (!has_durable_blob(digest)) ++destroyed_copy_counts_[digest];
  }
  queued_batches_.clear();
  unsynced_removals_.clear();
}

}  // namespace parareal::simulator
