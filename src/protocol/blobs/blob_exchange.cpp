#include "protocol/blobs/blob_exchange.h"

namespace parareal {
namespace {

// Longer than most transfers, which a repeated request might duplicate.
constexpr Intervals kRequestPeriod{2};
constexpr size_t kAttemptCountPerSource = 3;

}  // namespace

BlobExchange::BlobExchange(NodeContext& context, BlobTable& blobs)
    : context_(context), blobs_(blobs) {
  context.messenger.set_handler(pb::Envelope::kBlobRequest,
                                std::bind_front(&BlobExchange::handle_request, this));
  context.messenger.set_handler(pb::Envelope::kBlobMissing,
                                std::bind_front(&BlobExchange::handle_missing, this));
}

FetchState BlobExchange::fetch(const Digest& digest, const std::vector<std::string>& source_names,
                               DeferredCall& call) {
  Fetch* fetch = renew_fetch(digest, call);
  if (!fetch) return FetchState::kPresent;
  std::vector<const std::string*> candidates;
  for (const std::string& name : source_names) {
    const auto refusal = fetch->refusal_times.find(name);
    const bool has_refused = refusal != fetch->refusal_times.end() &&
                             !context_.runtime.has_elapsed(refusal->second, kLingerTime);
    if (!has_refused && name != context_.runtime.get_name() && context_.membership.is_alive(name)) {
      candidates.push_back(&name);
    }
  }
  if (candidates.empty()) return FetchState::kExhausted;
  pb::Envelope request;
  request.mutable_blob_request()->set_digest(digest);
  const size_t index = fetch->attempt_count / kAttemptCountPerSource % candidates.size();
  request_blob(*fetch, *candidates[index], std::move(request));
  return FetchState::kInProgress;
}

bool BlobExchange::fetch_from_slice(const Digest& digest, const std::string& run_id,
                                    int slice_index, const std::string& owner_name,
                                    DeferredCall& call) {
  Fetch* fetch = renew_fetch(digest, call);
  if (!fetch) return true;
  pb::Envelope request = make_envelope(run_id, slice_index);
  request.mutable_blob_request()->set_digest(digest);
  request.mutable_blob_request()->set_must_regenerate(true);
  request_blob(*fetch, owner_name, std::move(request));
  return false;
}

void BlobExchange::send_blob(const std::string& address, const Digest& digest) {
  blobs_.touch(digest);
  if (address == context_.runtime.get_config().address) return;
  context_.runtime.get_environment().send_blob(address, digest);
}

void BlobExchange::remove_abandoned_fetches() {
  std::erase_if(fetches_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second.needed_at, kLingerTime);
  });
}

BlobExchange::Fetch* BlobExchange::renew_fetch(const Digest& digest, DeferredCall& call) {
  if (blobs_.contains(digest)) {
    blobs_.touch(digest);
    fetches_.erase(digest);
    return nullptr;
  }
  blobs_.watch(digest, call);
  Fetch& fetch = fetches_[digest];
  fetch.needed_at = context_.runtime.get_time();
  return &fetch;
}

void BlobExchange::request_blob(Fetch& fetch, const std::string& source_name,
                                pb::Envelope request) {
  // Several slices may need one digest, and each may be the only one that can regenerate it, so
  // requests are limited for each addressee separately.
  const auto addressee = std::tuple(source_name, request.run_id(), request.slice_index());
  if (request.blob_request().must_regenerate()) {
    // This request also does the job of a plain one to the same node.
    fetch.request_times.try_emplace({source_name, "", 0}, context_.runtime.get_time());
  }
  Instant& requested_at = fetch.request_times.try_emplace(addressee, kDistantPast).first->second;
  if (!context_.runtime.restart_if_elapsed(requested_at, kRequestPeriod)) return;
  ++fetch.attempt_count;
  context_.messenger.send(source_name, std::move(request));
}

void BlobExchange::handle_request(const pb::Envelope& message) {
  const Digest& digest = message.blob_request().digest();
  if (blobs_.contains(digest)) {
    send_blob(message.sender_address(), digest);
  } else if (message.blob_request().must_regenerate()) {
    if (is_valid_run_id(message.run_id())) regeneration_handler_(message);
  } else {
    pb::Envelope answer;
    answer.mutable_blob_missing()->set_digest(digest);
    context_.messenger.send_to_address(message.sender_address(), std::move(answer));
  }
}

void BlobExchange::handle_missing(const pb::Envelope& message) {
  const auto fetch = fetches_.find(message.blob_missing().digest());
  if (fetch == fetches_.end()) return;
  fetch->second.refusal_times[message.sender().name()] = context_.runtime.get_time();
  blobs_.notify(fetch->first);
}

}  // namespace parareal
