#include "protocol/record/unloaded_records.h"

#include "protocol/core/hashing.h"

namespace parareal {
namespace {

// Each row has a checksum, so this detects only those that are missing or stale.
uint64_t compute_content_hash(const RecordState& state) {
  uint64_t hash =
      compute_hash(state.get_acceptor().SerializeAsString(), state.get_summary().version());
  for (const pb::SavedSlice& slice : state.get_slices())
    hash = compute_hash(std::to_string(slice.revision()), hash);
  return hash | 1;
}

template <typename Message>
std::optional<Message> parse_row(const MetadataRows& rows, const std::string& key) {
  const auto row = rows.find(key);
  Message message;
  if (row == rows.end() || !message.ParseFromString(row->second)) return std::nullopt;
  return message;
}

}  // namespace

bool can_unload_record(const pb::StoredRecord& stored, const pb::RunSummary* published) {
  const pb::RunSummary& summary = stored.decided().summary();
  if (published == nullptr || is_newer_summary(summary, *published) ||
      is_newer_summary(*published, summary)) {
    return false;
  }
  // Other components read a data set's register, and a delivery's report is in memory only.
  if (stored.is_unverified() || summary.is_data_set() || summary.is_deleted()) return false;
  return is_active(summary) ? summary.awaits_start() : !summary.awaits_delivery();
}

bool DeferredRowFilter::operator()(const std::string& key, const std::string& value,
                                   MetadataRows& earlier_rows) {
  static_assert(std::string_view(kRecordKeyPrefix) < kSavedSliceKeyPrefix &&
                std::string_view(kRunKeyPrefix) < kSavedSliceKeyPrefix);
  if (key.starts_with(kPinKeyPrefix)) return pack_pin(value, earlier_rows);
  if (!key.starts_with(kSavedSliceKeyPrefix)) return false;
  const size_t prefix_size = std::string_view(kSavedSliceKeyPrefix).size();
  const std::string run_id = key.substr(prefix_size, key.rfind('/') - prefix_size);
  if (std::exchange(run_id_, run_id) == run_id) return is_deferred_;
  const auto stored = parse_row<pb::StoredRecord>(earlier_rows, kRecordKeyPrefix + run_id);
  const auto published = parse_row<pb::RunSummary>(earlier_rows, kRunKeyPrefix + run_id);
  return is_deferred_ = stored && published && can_unload_record(*stored, &*published);
}

const UnloadedRecords::Entry* UnloadedRecords::find(const std::string& run_id) const {
  const auto entry = entries_.find(run_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void UnloadedRecords::add_replica(const RecordReplica& replica) {
  entries_[replica.get_state().get_run_id()] = {
      .is_caught_up = replica.is_caught_up(),
      .confirmed_count = replica.get_confirmed_count(),
      .content_hash = compute_content_hash(replica.get_state())};
}

bool UnloadedRecords::mark_outdated(const std::string& run_id) {
  const auto entry = entries_.find(run_id);
  if (entry != entries_.end()) entry->second.is_outdated = true;
  return entry != entries_.end();
}

void UnloadedRecords::run_when_loaded(const std::string& run_id, Callback callback) {
  if (!entries_.contains(run_id)) return callback();
  std::vector<Callback>& waiters = waiters_by_run_id_[run_id];
  waiters.push_back(std::move(callback));
  if (waiters.size() > 1) return;
  context_.runtime.get_environment().read_metadata(
      {kRecordKeyPrefix + run_id, get_saved_slice_key_prefix(run_id)},
      [this, run_id](std::optional<MetadataRows> rows) {
        context_.runtime.process_event([&] { handle_rows(run_id, std::move(rows)); });
      });
}

void UnloadedRecords::handle_rows(const std::string& run_id, std::optional<MetadataRows> rows) {
  const std::vector<Callback> waiters = std::move(waiters_by_run_id_.extract(run_id).mapped());
  if (!rows) return;
  const Entry entry = entries_.extract(run_id).mapped();
  const StoredState stored_state{.metadata = *std::move(rows), .blob_digests = {}};
  auto stored = parse_row<pb::StoredRecord>(stored_state.metadata, kRecordKeyPrefix + run_id);
  if (stored && is_valid_register(stored->decided(), run_id) && !stored->is_unverified()) {
    RecordState state(context_.metadata, *std::move(stored), stored_state);
    const bool is_intact =
        entry.content_hash == 0 || entry.content_hash == compute_content_hash(state);
    handler_(run_id, entry, std::move(state), is_intact);
  } else {
    for (const auto& [key, value] : stored_state.metadata) context_.metadata.erase(key);
    handler_(run_id, entry, std::nullopt, /*is_intact=*/false);
  }
  for (const Callback& waiter : waiters) waiter();
}

}  // namespace parareal
