#include "protocol/blobs/blob_exchange.h"

#include <algorithm>

namespace parareal {
namespace {

// Longer than most transfers, which a repeated request might duplicate.
constexpr Intervals kRequestPeriod{2};
// A blob that takes longer has its route probed.
constexpr Intervals kOverdueTime{3.5};
constexpr size_t kAttemptCountPerSource = 3;
// A source that lacked a blob is asked again after this.
constexpr Intervals kRefusalLifetime{10};
constexpr Intervals kMaxSearchPeriod{120};

}  // namespace

BlobExchange::BlobExchange(NodeContext& context, BlobTable& blobs)
    : context_(context),
      blobs_(blobs),
      arrival_call_(context.runtime, [this] { handle_arrivals(); }) {
  context.messenger.set_handler(pb::Envelope::kBlobRequest,
                                std::bind_front(&BlobExchange::handle_request, this));
  context.messenger.set_handler(pb::Envelope::kBlobMissing,
                                std::bind_front(&BlobExchange::handle_missing, this));
}

FetchState BlobExchange::fetch(const Digest& digest, const std::vector<std::string>& source_names,
                               DeferredCall& call, bool can_recompute) {
  Fetch* fetch = renew_fetch(digest, call);
  if (!fetch) return FetchState::kPresent;
  std::vector<const std::string*> candidates;
  for (const std::string& name : source_names) {
    const auto refusal = fetch->refusal_times.find(name);
    const bool has_refused = refusal != fetch->refusal_times.end() &&
                             !context_.runtime.has_elapsed(refusal->second, kRefusalLifetime);
    if (!has_refused && name != context_.runtime.get_name() && context_.membership.is_alive(name)) {
      candidates.push_back(&name);
    }
  }
  if (candidates.empty()) return FetchState::kExhausted;
  const auto has_bad_links = [&](const auto* name) {
    return context_.membership.has_bad_links(*name);
  };
  const bool has_good_source = !std::ranges::all_of(candidates, has_bad_links);
  if (has_good_source) std::erase_if(candidates, has_bad_links);
  pb::Envelope request;
  request.mutable_blob_request()->set_digest(digest);
  request.mutable_blob_request()->set_part_sequence_number(fetch->part_sequence_number.value_or(0));
  const size_t index = fetch->attempt_count / kAttemptCountPerSource % candidates.size();
  request_blob(*fetch, *candidates[index], std::move(request));
  return has_good_source || !can_recompute ? FetchState::kInProgress : FetchState::kExhausted;
}

FetchState BlobExchange::fetch_and_time(const pb::Blob& blob, const std::string& source_name,
                                        DeferredCall& call) {
  const bool is_new = !fetches_.contains(blob.digest());
  const FetchState state = fetch(blob.digest(), {source_name}, call);
  if (is_new && state == FetchState::kInProgress) {
    Fetch& entry = fetches_.at(blob.digest());
    entry.timed_size_bytes = blob.size_bytes();
    entry.started_at = context_.runtime.get_time();
  }
  return state;
}

bool BlobExchange::fetch_from_slice(const Digest& digest, const std::string& run_id,
                                    int slice_index, const std::string& owner_name, bool is_replay,
                                    bool is_repair, DeferredCall& call) {
  Fetch* fetch = renew_fetch(digest, call);
  if (!fetch) return true;
  pb::Envelope request = make_envelope(run_id, slice_index);
  request.mutable_blob_request()->set_digest(digest);
  request.mutable_blob_request()->set_must_regenerate(true);
  request.mutable_blob_request()->set_is_replay(is_replay);
  request.mutable_blob_request()->set_is_repair(is_repair);
  request_blob(*fetch, owner_name, std::move(request));
  return false;
}

void BlobExchange::search_all_nodes(const Digest& digest, DeferredCall& call) {
  Fetch* fetch = renew_fetch(digest, call);
  if (!fetch) return;
  const Intervals period{
      std::min(fetch->search_count * kRefusalLifetime.count, kMaxSearchPeriod.count)};
  if (!context_.runtime.restart_if_elapsed(fetch->searched_at, period)) return;
  ++fetch->search_count;
  pb::Envelope request;
  request.mutable_blob_request()->set_digest(digest);
  request.mutable_blob_request()->set_is_search(true);
  for (const pb::Member* member : context_.membership.get_nodes()) {
    if (context_.membership.is_alive(member->name()))
      context_.messenger.send(member->name(), request);
  }
}

void BlobExchange::forget_refusals(const Digest& digest) {
  if (const auto entry = fetches_.find(digest); entry != fetches_.end()) {
    entry->second.refusal_times.clear();
  }
}

void BlobExchange::set_part_sequence_number(const Digest& digest,
                                            std::optional<uint64_t> sequence_number) {
  if (Fetch* fetch = renew_fetch(digest, arrival_call_))
    fetch->part_sequence_number = sequence_number;
}

// The order of the numbers keeps peers from waiting for each other.
bool BlobExchange::may_wait_for_part(const pb::BlobRequest& request) const {
  const auto entry = fetches_.find(request.digest());
  return entry != fetches_.end() && entry->second.part_sequence_number != 0U &&
         entry->second.part_sequence_number.value_or(0) < request.part_sequence_number();
}

void BlobExchange::send_blob(const std::string& address, const Digest& digest) {
  if (!blobs_.is_cached(digest)) blobs_.touch(digest);
  if (address == context_.runtime.get_config().address) return;
  last_send_time_ = context_.runtime.get_time();
  context_.runtime.get_environment().send_blob(address, digest);
}

void BlobExchange::remove_abandoned_fetches() {
  std::erase_if(fetches_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second.needed_at, kRequestLifetime);
  });
  std::erase_if(relay_request_times_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second, kRequestLifetime);
  });
}

BlobExchange::Fetch* BlobExchange::renew_fetch(const Digest& digest, DeferredCall& call) {
  if (blobs_.contains(digest)) {
    blobs_.touch(digest);
    return nullptr;
  }
  blobs_.watch(digest, call);
  blobs_.watch(digest, arrival_call_);
  Fetch& fetch = fetches_[digest];
  fetch.needed_at = context_.runtime.get_time();
  return &fetch;
}

void BlobExchange::request_blob(Fetch& fetch, const std::string& source_name,
                                pb::Envelope request) {
  // A long transfer is not overdue, and needs no other source, while it makes progress.
  if (context_.runtime.get_environment().is_receiving_blob(request.blob_request().digest())) {
    fetch.first_request_times.clear();
    return;
  }
  // Several slices may need one digest, and each may be the only one that can regenerate it, so
  // requests are limited for each addressee separately.
  const auto addressee = std::tuple(source_name, request.run_id(), request.slice_index(),
                                    request.blob_request().is_repair());
  if (request.blob_request().must_regenerate()) {
    // This request also does the job of a plain one to the same node.
    fetch.request_times.try_emplace({source_name, "", 0, false}, context_.runtime.get_time());
  }
  Instant& requested_at = fetch.request_times.try_emplace(addressee, kDistantPast).first->second;
  if (!context_.runtime.restart_if_elapsed(requested_at, kRequestPeriod)) return;
  ++fetch.attempt_count;
  const Instant first_requested_at =
      fetch.first_request_times.try_emplace(source_name, requested_at).first->second;
  const std::string relay_name = context_.messenger.choose_blob_relay(
      source_name, context_.runtime.has_elapsed(first_requested_at, kOverdueTime));
  if (!relay_name.empty()) request.mutable_blob_request()->set_source_name(source_name);
  context_.messenger.send(relay_name.empty() ? source_name : relay_name, std::move(request));
}

void BlobExchange::handle_request(const pb::Envelope& message) {
  const Digest& digest = message.blob_request().digest();
  if (!message.blob_request().source_name().empty()) {
    handle_relay_request(message);
  } else if (blobs_.contains(digest)) {
    send_blob(message.sender_address(), digest);
  } else if (may_wait_for_part(message.blob_request())) {
    relay_request_times_[{digest, "", message.sender_address()}] = context_.runtime.get_time();
  } else if (message.blob_request().must_regenerate()) {
    if (is_valid_run_id(message.run_id())) regeneration_handler_(message);
  } else if (!message.blob_request().is_search()) {
    send_missing(message.sender_address(), digest, context_.runtime.get_name());
  }
}

void BlobExchange::handle_relay_request(const pb::Envelope& message) {
  const pb::BlobRequest& request = message.blob_request();
  relay_request_times_[{request.digest(), request.source_name(), message.sender_address()}] =
      context_.runtime.get_time();
  arrival_call_.request();
  if (blobs_.contains(request.digest())) return;
  pb::Envelope forwarded = make_envelope(message.run_id(), message.slice_index());
  *forwarded.mutable_blob_request() = request;
  forwarded.mutable_blob_request()->clear_source_name();
  context_.messenger.send(request.source_name(), std::move(forwarded));
}

void BlobExchange::handle_arrivals() {
  std::erase_if(fetches_, [&](const auto& entry) {
    if (!blobs_.contains(entry.first)) return false;
    if (const Fetch& fetch = entry.second; fetch.timed_size_bytes > 0) {
      const std::chrono::duration<double> time = context_.runtime.get_time() - fetch.started_at;
      context_.transfer_rate.record_transfer(fetch.timed_size_bytes, time.count());
    }
    return true;
  });
  std::erase_if(relay_request_times_, [&](const auto& entry) {
    const RelayKey& key = entry.first;
    if (!blobs_.contains(key.digest)) {
      blobs_.watch(key.digest, arrival_call_);
      return false;
    }
    send_blob(key.requester_address, key.digest);
    return true;
  });
}

void BlobExchange::send_missing(const std::string& address, const Digest& digest,
                                const std::string& source_name) {
  pb::Envelope message;
  message.mutable_blob_missing()->set_digest(digest);
  message.mutable_blob_missing()->set_source_name(source_name);
  context_.messenger.send_to_address(address, std::move(message));
}

void BlobExchange::handle_missing(const pb::Envelope& message) {
  const Digest& digest = message.blob_missing().digest();
  const std::string& source_name = message.blob_missing().source_name();
  std::erase_if(relay_request_times_, [&](const auto& entry) {
    const RelayKey& key = entry.first;
    if (key.digest != digest || key.source_name != source_name) return false;
    send_missing(key.requester_address, digest, source_name);
    return true;
  });
  const auto fetch = fetches_.find(digest);
  if (fetch == fetches_.end()) return;
  fetch->second.refusal_times[source_name] = context_.runtime.get_time();
  fetch->second.first_request_times.erase(source_name);
  // The sources of a part are in order of preference, and a refusal must not skip any.
  if (fetch->second.part_sequence_number > 0U && fetch->second.attempt_count > 0)
    --fetch->second.attempt_count;
  blobs_.notify(fetch->first);
}

}  // namespace parareal
