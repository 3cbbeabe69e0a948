#include "protocol/requests/data_set_maintainer.h"

#include <algorithm>

#include "protocol/core/hashing.h"
#include "protocol/membership/storage_view.h"
#include "protocol/record/data_set_record.h"
#include "protocol/requests/data_set_references.h"

namespace parareal {
namespace {

constexpr Intervals kRetryDelay{30};
constexpr double kMillisecondsPerDay = 86'400'000;

}  // namespace

DataSetMaintainer::DataSetMaintainer(NodeContext& context, const RecordService& records,
                                     RunLister& lister)
    : context_(context), records_(records), lister_(lister) {
  const auto track_data_set = [this](const pb::RunSummary& summary) {
    if (summary.is_data_set() && !summary.is_deleted()) entries_by_id_[summary.run_id()];
  };
  for (const auto& [id, summary] : context.catalog.get_table().get_entries())
    track_data_set(summary);
  context.catalog.add_listener(track_data_set);
}

void DataSetMaintainer::handle_tick() {
  if (entries_by_id_.empty() || is_working_ || !context_.is_ready ||
      !context_.runtime.restart_if_elapsed(scanned_at_, kRetryPeriod)) {
    return;
  }
  std::erase_if(entries_by_id_,
                [&](const auto& entry) { return context_.catalog.is_deleted(entry.first); });
  const uint64_t view_hash = hash_storage_view(context_.membership);
  for (auto& [data_set_id, entry] : entries_by_id_) {
    const pb::Register* value = records_.find_register(data_set_id);
    if (value == nullptr ||
        get_live_holder_names(context_.membership, value->summary().holders(), /*max_count=*/1) !=
            std::vector{context_.runtime.get_name()}) {
      entry = {};
    } else if (maintain_data_set(*value, view_hash, entry)) {
      return;
    }
  }
}

bool DataSetMaintainer::maintain_data_set(const pb::Register& value, uint64_t view_hash,
                                          Entry& entry) {
  const Runtime& runtime = context_.runtime;
  const std::string& data_set_id = value.summary().run_id();
  const pb::DataSet& data_set = value.definition().data_set();
  if (!data_set.has_content()) return false;
  const bool should_delete = data_set.is_temporary() && is_unreferenced(value);
  const uint64_t hash = compute_hash(
      fmt::format("{} {}", get_copy_count(context_.membership, data_set), should_delete),
      view_hash);
  // The delay lets a node restart without any copy being made.
  if (hash != entry.checked_hash && !entry.check_time) {
    entry.check_time =
        runtime.get_time() + runtime.get_duration(should_delete ? Intervals{0} : kRepairDelay);
  }
  if (!entry.check_time || runtime.get_time() < *entry.check_time) return false;
  if (!should_delete &&
      std::ranges::any_of(context_.membership.get_roster(), [&](const pb::Member* member) {
        return context_.membership.is_expected_to_return(member->name());
      })) {
    return false;
  }
  entry = {hash, std::nullopt};
  is_working_ = true;
  if (should_delete) {
    delete_data_set(context_, lister_, data_set_id, data_set,
                    [=, this](const pb::ClientResponse& response) {
                      end_work(data_set_id, /*should_retry=*/response.error_code() != 0);
                    });
  } else {
    check_copies(data_set_id, data_set);
  }
  return true;
}

// Only a reason to try: delete_data_set looks up each run.
bool DataSetMaintainer::is_unreferenced(const pb::Register& value) const {
  const bool have_submissions_ended =
      static_cast<double>(context_.run_ages.get_age_ms(value.summary().run_id())) >
      kTemporaryRetentionDays * kMillisecondsPerDay;
  const auto& references = value.definition().data_set().references();
  const auto is_stale = [&](const pb::DataSetReference& reference) {
    const pb::RunSummary* run = context_.catalog.find(reference.run_id());
    return run != nullptr ? run->is_deleted() : have_submissions_ended;
  };
  if (references.empty() || !std::ranges::all_of(references, is_stale)) return false;
  // The register has only the newest references.
  pb::DataSet other_runs;
  other_runs.set_has_unreferenced_runs(value.definition().data_set().has_unreferenced_runs());
  add_unreferenced_runs(context_.catalog, value.summary().run_id(), other_runs);
  return std::ranges::all_of(other_runs.references(), is_stale);
}

void DataSetMaintainer::check_copies(const std::string& data_set_id, const pb::DataSet& data_set) {
  locate_blobs(context_, data_set_id, {}, [=, this](BlobLocations pins) {
    const int copy_count = get_copy_count(context_.membership, data_set);
    std::vector<PartCopy> parts;
    for (const pb::Blob& blob : data_set.content().blobs()) {
      const std::vector<std::string>& names = pins.get_names(blob.digest());
      if (count_missing_copies(context_.membership, blob.digest(), copy_count, names) > 0) {
        parts.push_back({blob, {}, {}, /*confirmed_names=*/names});
      }
    }
    // The blobs with the fewest copies are the closest to a loss.
    std::ranges::stable_sort(parts, {},
                             [](const PartCopy& part) { return part.confirmed_names.size(); });
    release_foreign_pins(data_set_id, data_set, std::move(pins));
    repair_copies(data_set_id, copy_count, std::move(parts));
  });
}

// An interrupted import of other files has stored them. The content never changes.
void DataSetMaintainer::release_foreign_pins(const std::string& data_set_id,
                                             const pb::DataSet& data_set, BlobLocations pins) {
  for (const pb::Blob& blob : data_set.content().blobs()) pins.names_by_digest.erase(blob.digest());
  if (pins.names_by_digest.empty()) return;
  std::set<Digest> digests;
  for (const auto& [digest, names] : pins.names_by_digest) digests.insert(digest);
  pb::BlobInventory query;
  query.mutable_released_digests()->Assign(digests.begin(), digests.end());
  locate_blobs(context_, data_set_id, query, [](const BlobLocations&) {});
}

void DataSetMaintainer::repair_copies(const std::string& data_set_id, int copy_count,
                                      std::vector<PartCopy> parts) {
  if (parts.empty()) return end_work(data_set_id, /*should_retry=*/false);
  const auto handle_copies = [=, this](const std::vector<PartCopy>& copies) {
    end_work(data_set_id, std::ranges::any_of(copies, [&](const PartCopy& copy) {
               return count_missing_copies(context_.membership, copy.blob.digest(), copy_count,
                                           copy.confirmed_names) > 0;
             }));
  };
  // A node may have a file for another data set, or have lost only its pin.
  pb::BlobInventory query;
  for (const PartCopy& part : parts) query.add_digests(part.blob.digest());
  auto handle_files = [=, this, parts = std::move(parts)](const BlobLocations& files) mutable {
    for (PartCopy& part : parts)
      part.source_names = part.present_names = files.get_names(part.blob.digest());
    if (std::erase_if(parts, [](const PartCopy& part) { return part.source_names.empty(); }) > 0)
      schedule_retry(data_set_id);
    copier_.copy_parts(data_set_id, copy_count, std::move(parts), handle_copies);
  };
  locate_blobs(context_, data_set_id, query, std::move(handle_files));
}

void DataSetMaintainer::schedule_retry(const std::string& data_set_id) {
  entries_by_id_.at(data_set_id).check_time =
      context_.runtime.get_time() + context_.runtime.get_duration(kRetryDelay);
}

void DataSetMaintainer::end_work(const std::string& data_set_id, bool should_retry) {
  is_working_ = false;
  scanned_at_ = kDistantPast;
  if (should_retry) schedule_retry(data_set_id);
}

}  // namespace parareal
