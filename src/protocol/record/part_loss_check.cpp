#include "protocol/record/part_loss_check.h"

#include <algorithm>

#include "protocol/blobs/blob_inventory.h"
#include "protocol/core/failure.h"
#include "protocol/record/input_replicator.h"

namespace parareal {

void PartLossCheck::handle_report(const std::string& run_id, const pb::RecordReport& report) {
  const Runtime& runtime = context_.runtime;
  const Digest& digest = report.awaited_part_digest();
  std::erase_if(denials_, [&](const auto& entry) {
    return runtime.has_elapsed(entry.second.last_time, kInputLossTimeout);
  });
  const auto known = denials_.find(digest);
  if (digest.empty() ||
      (known != denials_.end() && !runtime.has_elapsed(known->second.last_time, kRetryPeriod)) ||
      !searched_digests_.insert(digest).second) {
    return;
  }
  const Denials denial{report.awaited_input_name(), runtime.get_time(), runtime.get_time()};
  const auto handle_locations = [this, digest, denial](const BlobLocations& locations) {
    searched_digests_.erase(digest);
    if (locations.is_exhaustive && locations.get_names(digest).empty()) {
      denials_.try_emplace(digest, denial).first->second.last_time = denial.last_time;
    } else {
      denials_.erase(digest);
    }
  };
  pb::BlobInventory query;
  query.add_digests(digest);
  locate_blobs(context_, run_id, query, guard_.wrap(handle_locations));
}

bool PartLossCheck::is_waiting() const {
  return std::ranges::any_of(denials_, [&](const auto& entry) {
    return !context_.runtime.has_elapsed(entry.second.last_time, kRequestLifetime);
  });
}

std::string PartLossCheck::describe_wait() const {
  for (const auto& [digest, denials] : denials_) {
    if (context_.runtime.has_elapsed(denials.last_time, kQuorumTimeout)) continue;
    return fmt::format("no node has the part sha256={} of {}; repeat the import of its data set",
                       format_hex(digest), denials.input_name);
  }
  return "";
}

std::optional<pb::Failure> PartLossCheck::find_loss() const {
  const Runtime& runtime = context_.runtime;
  for (const auto& [digest, denials] : denials_) {
    if (denials.last_time - denials.first_time < runtime.get_config().import_timeout ||
        runtime.has_elapsed(denials.last_time, kQuorumTimeout)) {
      continue;
    }
    return make_failure("input_lost",
                        fmt::format("every copy of the part sha256={} of {} is lost; repeat the "
                                    "import of its data set, if it has one, and retry the run",
                                    format_hex(digest), denials.input_name));
  }
  return std::nullopt;
}

}  // namespace parareal
