#include "protocol/requests/blob_gathering.h"

#include <algorithm>
#include <map>
#include <memory>

namespace parareal {
namespace {

constexpr int kMaxConcurrentFetchCount = 4;

class BlobGathering : public std::enable_shared_from_this<BlobGathering> {
 public:
  BlobGathering(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                pb::ClientRequest::RenewUploads request, ResponseHandler handler)
      : context_(context),
        blobs_(blobs),
        exchange_(exchange),
        request_(std::move(request)),
        handler_(std::move(handler)) {}

  void start(const std::vector<const pb::Member*>& candidates) {
    pb::ClientResponse response = retain_blobs();
    if (response.missing_digests().empty() || !request_.searches_cluster())
      return handler_(std::move(response));
    for (const Digest& digest : response.missing_digests()) source_names_[digest];
    pb::Envelope message;
    *message.mutable_blob_search()->mutable_digests() = response.missing_digests();
    for (const pb::Member* member : candidates) {
      if (member == &context_.membership.get_self() || !context_.membership.is_alive(*member))
        continue;
      ++pending_call_count_;
      context_.messenger.call(
          member->name(), message,
          std::bind_front(&BlobGathering::handle_reply, shared_from_this(), member->name()));
    }
    poll_blobs();
  }

 private:
  pb::ClientResponse retain_blobs() {
    pb::ClientResponse response;
    for (const Digest& digest : request_.digests()) {
      blobs_.retain_upload(digest, request_.is_guaranteed());
      if (!blobs_.contains(digest)) response.add_missing_digests(digest);
    }
    return response;
  }

  void handle_reply(const std::string& name, const pb::Envelope* reply) {
    --pending_call_count_;
    if (reply != nullptr) {
      for (const Digest& digest : reply->blob_search().digests()) {
        if (const auto entry = source_names_.find(digest); entry != source_names_.end())
          entry->second.push_back(name);
      }
    }
    fetch_call_.request();
  }

  // The timer keeps this object alive.
  void poll_blobs() {
    fetch_blobs();
    if (!handler_) return;
    context_.messenger.start_timer(kRetryPeriod,
                                   std::bind_front(&BlobGathering::poll_blobs, shared_from_this()));
  }

  void fetch_blobs() {
    if (!handler_) return;
    int fetch_count = 0;
    std::erase_if(source_names_, [&](const auto& entry) {
      const auto& [digest, names] = entry;
      if (names.empty() || fetch_count == kMaxConcurrentFetchCount) return false;
      const FetchState state = exchange_.fetch(digest, names, fetch_call_, /*can_recompute=*/false);
      fetch_count += state == FetchState::kInProgress;
      if (state != FetchState::kPresent) return false;
      blobs_.retain_upload(digest);
      progress_time_ = context_.runtime.get_time();
      return true;
    });
    if ((fetch_count == 0 && pending_call_count_ == 0) ||
        context_.runtime.has_elapsed(progress_time_, kRequestLifetime)) {
      pb::ClientResponse response = retain_blobs();
      response.set_has_failed_copy(context_.membership.get_self().process().is_disk_full() &&
                                   std::ranges::any_of(source_names_, [](const auto& entry) {
                                     return !entry.second.empty();
                                   }));
      std::exchange(handler_, nullptr)(std::move(response));
    }
  }

  NodeContext& context_;
  BlobTable& blobs_;
  BlobExchange& exchange_;
  const pb::ClientRequest::RenewUploads request_;
  ResponseHandler handler_;
  std::map<Digest, std::vector<std::string>> source_names_;  // Of each blob that has not arrived.
  int pending_call_count_ = 0;
  Instant progress_time_ = context_.runtime.get_time();
  DeferredCall fetch_call_{context_.runtime, [this] { fetch_blobs(); }};
};

}  // namespace

void serve_blob_searches(NodeContext& context, BlobTable& blobs) {
  const auto handle_search = [&context, &blobs](const pb::Envelope& message) {
    pb::Envelope reply;
    pb::BlobSearch& result = *reply.mutable_blob_search();
    for (const Digest& digest : message.blob_search().digests()) {
      if (!blobs.contains(digest)) continue;
      blobs.touch(digest);
      result.add_digests(digest);
    }
    context.messenger.reply(Caller(message), std::move(reply));
  };
  context.messenger.set_handler(pb::Envelope::kBlobSearch, handle_search);
}

void gather_blobs(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                  const pb::ClientRequest::RenewUploads& request, ResponseHandler handler) {
  std::make_shared<BlobGathering>(context, blobs, exchange, request, std::move(handler))
      ->start(context.membership.get_roster());
}

void gather_proxied_blobs(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                          const pb::Envelope& call, ResponseHandler handler) {
  pb::ClientRequest::RenewUploads request;
  *request.mutable_digests() = call.proxied_request().blob_digests();
  const pb::Member* caller = context.membership.find(call.sender().name());
  request.set_searches_cluster(caller != nullptr);
  std::make_shared<BlobGathering>(context, blobs, exchange, request, std::move(handler))
      ->start({caller});
}

}  // namespace parareal
