#include "protocol/blobs/part_fetcher.h"

#include <algorithm>

#include "protocol/placement/part_placement.h"

namespace parareal {

PartFetcher::PartFetcher(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                         CopyLocator locate_copies)
    : context_(context),
      blobs_(blobs),
      exchange_(exchange),
      locate_copies_(std::move(locate_copies)),
      cache_(context, blobs),
      tracker_(context),
      advance_call_(context.runtime, [this] { advance_fetches(); }) {}

void PartFetcher::handle_demand(const Digest& problem_digest, const pb::InputDemand& demand) {
  const pb::InputDemand::Part& awaited_part = demand.awaited_part();
  if (demand.has_awaited_part()) {
    if (Fetch* fetch = demand_part(problem_digest, awaited_part.blob(), /*is_required=*/true)) {
      const AwaitedPart wait{awaited_part, context_.runtime.get_time()};
      wait_total_ += fetch->awaited_parts.try_emplace(problem_digest, wait).second;
    }
  }
  // Beyond a slot's share of the cache, the workers' upcoming parts would evict each other.
  const NodeConfig& config = context_.runtime.get_config();
  int64_t share_bytes = config.input_cache_size_bytes / std::max(config.solve_slot_count, 1) -
                        awaited_part.blob().size_bytes();
  for (const pb::InputDemand::Part& part : demand.upcoming_parts()) {
    if (part.blob().size_bytes() > share_bytes) continue;
    share_bytes -= part.blob().size_bytes();
    demand_part(problem_digest, part.blob(), /*is_required=*/false);
  }
}

PartFetcher::Fetch* PartFetcher::demand_part(const Digest& problem_digest, const pb::Blob& blob,
                                             bool is_required) {
  const Digest& digest = blob.digest();
  const bool is_missing = !blobs_.contains(digest);
  if (is_missing && !fetches_.contains(digest)) {
    if (!cache_.start_transfer(blob, is_required)) return nullptr;
    fetches_[digest].size_bytes = blob.size_bytes();
    query_peers(digest);
  }
  cache_.record_use(digest, problem_digest);
  if (!is_missing) return nullptr;
  Fetch& fetch = fetches_.at(digest);
  fetch.problem_digest = problem_digest;
  fetch.demanded_at = context_.runtime.get_time();
  return &fetch;
}

void PartFetcher::query_peers(const Digest& digest) {
  const auto handle_reply = [this, digest](const pb::Envelope* reply) {
    const auto entry = fetches_.find(digest);
    if (entry == fetches_.end()) return;
    entry->second.sources = reply ? reply->part_sources() : pb::PartSources();
    advance_call_.request();
  };
  const std::vector<std::string> names = rank_part_nodes(context_.membership, digest);
  if (names.empty()) return handle_reply(nullptr);
  exchange_.set_part_sequence_number(digest, std::nullopt);
  pb::Envelope query;
  query.mutable_part_query()->set_digest(digest);
  context_.messenger.call(names.front(), std::move(query), guard_.wrap(handle_reply), kRetryPeriod);
}

void PartFetcher::advance_fetches() {
  std::erase_if(fetches_, [&](const auto& entry) {
    if (!blobs_.contains(entry.first)) return false;
    fetched_bytes_total_ += entry.second.size_bytes;
    cache_.finish_transfer(entry.first);
    return true;
  });
  for (auto& [digest, fetch] : fetches_) request_part(digest, fetch);
}

void PartFetcher::request_part(const Digest& digest, Fetch& fetch) {
  if (!fetch.sources) return;
  std::vector<std::string> names(fetch.sources->peer_names().begin(),
                                 fetch.sources->peer_names().end());
  const auto add_copies = [&](const Digest& problem_digest) {
    std::ranges::move(locate_copies_(problem_digest, digest), std::back_inserter(names));
  };
  for (const auto& [problem_digest, wait] : fetch.awaited_parts) add_copies(problem_digest);
  if (fetch.awaited_parts.empty()) add_copies(fetch.problem_digest);
  exchange_.set_part_sequence_number(digest, fetch.sources->sequence_number());
  const bool is_unavailable = exchange_.fetch(digest, names, advance_call_,
                                              /*can_recompute=*/false) == FetchState::kExhausted;
  if (is_unavailable) fetch.sources->Clear();
  for (auto& [problem_digest, wait] : fetch.awaited_parts) wait.is_unavailable = is_unavailable;
}

std::vector<PartFetcher::AwaitedPart> PartFetcher::list_awaited_parts(
    const Digest& problem_digest) const {
  std::vector<AwaitedPart> parts;
  for (const auto& [digest, fetch] : fetches_) {
    const auto entry = fetch.awaited_parts.find(problem_digest);
    if (entry != fetch.awaited_parts.end() && !blobs_.contains(digest))
      parts.push_back(entry->second);
  }
  return parts;
}

void PartFetcher::maintain(const UseTest& is_in_use) {
  for (auto& [digest, fetch] : fetches_) {
    for (const auto& [problem_digest, wait] : fetch.awaited_parts) {
      if (is_in_use(problem_digest)) fetch.demanded_at = context_.runtime.get_time();
    }
  }
  std::erase_if(fetches_, [&](const auto& entry) {
    if (!context_.runtime.has_elapsed(entry.second.demanded_at, kInputWaitTimeout)) return false;
    cache_.finish_transfer(entry.first);
    return true;
  });
  cache_.evict_unused_parts(is_in_use);
  tracker_.remove_expired_parts();
}

void PartFetcher::write_statistics(NodeStatistics& statistics) const {
  statistics.input_cache_size_bytes = cache_.get_size_bytes();
  statistics.input_fetched_bytes_total = fetched_bytes_total_;
  statistics.input_wait_total = wait_total_;
}

}  // namespace parareal
