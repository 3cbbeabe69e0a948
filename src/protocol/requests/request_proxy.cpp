#include "protocol/requests/request_proxy.h"

#include <algorithm>
#include <memory>

#include "protocol/blobs/job_blobs.h"
#include "protocol/core/failure.h"
#include "protocol/requests/input_distribution.h"
#include "protocol/requests/response_parts.h"

namespace parareal {
namespace {

// The callee may have to copy and distribute the largest inputs.
constexpr Intervals kProxyTimeout{600};
// For a request that is sent only once, and may therefore have been lost.
constexpr Intervals kSingleAttemptTimeout{25};

// Asks the live storage nodes in turn, until one gives an answer other than kUnavailable.
class ProxyCall : public std::enable_shared_from_this<ProxyCall> {
 public:
  ProxyCall(NodeContext& context, pb::Envelope message, ResponseHandler handler)
      : context_(context), message_(std::move(message)), handler_(std::move(handler)) {
    for (const pb::Member* member : context.membership.get_roster()) {
      if (!context.membership.is_alive(*member) || member->is_fenced()) continue;
      const bool is_last_resort =
          member->process().is_suspected() || context.late_nodes.contains(member->name());
      (is_last_resort ? last_resort_names_ : names_).push_back(member->name());
    }
  }

  void ask_next_node() {
    if (names_.empty()) names_.swap(last_resort_names_);
    if (names_.empty() || (!callee_name_.empty() && !is_idempotent())) return end();
    const auto name = names_.begin() + context_.runtime.pick_index(names_.size());
    callee_name_ = *name;
    names_.erase(name);
    called_at_ = kDistantPast;
    supervise_call(callee_name_);
  }

 private:
  // A repeated change of modes could undo a later one.
  bool is_idempotent() const { return !message_.proxied_request().request().has_set_node_mode(); }

  void supervise_call(const std::string& name) {
    if (!handler_ || name != callee_name_) return;
    const Runtime& runtime = context_.runtime;
    if (runtime.has_elapsed(started_at_, is_idempotent() ? kProxyTimeout : kSingleAttemptTimeout))
      return end();
    if (!context_.membership.is_alive(name)) return ask_next_node();
    if ((called_at_ == kDistantPast || (is_idempotent() && joining_count_ == 0)) &&
        runtime.restart_if_elapsed(called_at_, kRequestLifetime)) {
      const auto handle_reply = [weak_self = weak_from_this(), name](const pb::Envelope* reply) {
        if (const auto self = weak_self.lock()) self->handle_reply(name, reply);
      };
      context_.messenger.call(name, message_, handle_reply, kProxyTimeout);
    }
    // The timer keeps this object alive.
    context_.messenger.start_timer(
        kTickPeriod, std::bind_front(&ProxyCall::supervise_call, shared_from_this(), name));
  }

  void handle_reply(const std::string& name, const pb::Envelope* reply) {
    if (!handler_) return;
    if (reply && reply->has_client_response()) {
      ++joining_count_;
      return join_response_parts(
          context_, name, reply->client_response(),
          std::bind_front(&ProxyCall::handle_response, shared_from_this(), name));
    }
    if (name == callee_name_) ask_next_node();
  }

  void handle_response(const std::string& name, pb::ClientResponse response) {
    --joining_count_;
    if (!handler_) return;
    response_ = std::move(response);
    if (!has_error(response_, ErrorCode::kUnavailable)) return end();
    if (name == callee_name_) ask_next_node();
  }

  void end() { std::exchange(handler_, nullptr)(std::move(response_)); }

  NodeContext& context_;
  const pb::Envelope message_;
  ResponseHandler handler_;
  // Those that have not been asked.
  std::vector<std::string> names_;
  std::vector<std::string> last_resort_names_;
  std::string callee_name_;
  const Instant started_at_ = context_.runtime.get_time();
  Instant called_at_ = kDistantPast;
  int joining_count_ = 0;  // Of the responses whose parts are being received.
  pb::ClientResponse response_ = make_error_response(
      make_error(ErrorCode::kUnavailable, "no storage node has answered the compute node {}",
                 context_.runtime.get_name()));
};

// The blobs that the request adds to the cluster, and that this node has.
std::vector<Digest> list_request_blobs(const BlobTable& blobs, const pb::ClientRequest& request) {
  std::vector<Digest> digests;
  for (const JobBlob& entry : list_job_blobs(extract_stored_job(request))) {
    if (blobs.contains(entry.blob.digest())) digests.push_back(entry.blob.digest());
  }
  for (const pb::Blob& blob : request.data_set().store_blobs().blobs()) {
    if (blobs.contains(blob.digest())) digests.push_back(blob.digest());
  }
  return digests;
}

}  // namespace

bool needs_storage_node(const pb::ClientRequest& request) {
  switch (request.request_case()) {
    case pb::ClientRequest::kGetCluster:
      return request.get_cluster().includes_queued_runs();
    case pb::ClientRequest::kClaimDeadline:
    case pb::ClientRequest::kFetchBlob:
    case pb::ClientRequest::kReadLog:
    case pb::ClientRequest::kRenewUploads:
    case pb::ClientRequest::kTakeStartRequests:
    case pb::ClientRequest::kConfirmRegisteredModel:
      return false;
    case pb::ClientRequest::kSubmit:
      return !request.submit().is_dry_run();
    case pb::ClientRequest::kDequeueRun:
      return !request.dequeue_run().has_node_fault() && !request.dequeue_run().has_refusal();
    default:
      return true;
  }
}

void proxy_client_request(NodeContext& context, const BlobTable& blobs,
                          const pb::ClientRequest& request, ResponseHandler handler) {
  const std::string& run_id = request.has_cancel_run()   ? request.cancel_run().run_id()
                              : request.has_delete_run() ? request.delete_run().run_id()
                              : request.has_update_run() ? request.update_run().run_id()
                                                         : request.retry_run().run_id();
  if (run_id.empty()) {
    return proxy_request(context, /*run_id=*/{}, request, std::move(handler),
                         list_request_blobs(blobs, request));
  }
  pb::ClientRequest lookup;
  lookup.mutable_get_run()->set_run_id(run_id);
  proxy_request(context, /*run_id=*/{}, lookup, [=, &context](pb::ClientResponse response) {
    if (response.error_code() != 0 && !response.is_run_deleted())
      return handler(std::move(response));
    if (request.has_retry_run() && response.has_run() &&
        response.run().state() == pb::RUN_STATE_RUNNING) {
      return handler(make_error_response(
          make_error(ErrorCode::kConflict,
                     "run_id={} has not ended; expected a failed or cancelled run", run_id)));
    }
    proxy_request(context, /*run_id=*/{}, request, handler);
  });
}

void proxy_request(NodeContext& context, const std::string& run_id,
                   const pb::ClientRequest& request, ResponseHandler handler,
                   const std::vector<Digest>& digests) {
  pb::Envelope message = make_envelope(run_id);
  pb::ProxiedRequest& proxied = *message.mutable_proxied_request();
  *proxied.mutable_request() = request;
  proxied.mutable_blob_digests()->Assign(digests.begin(), digests.end());
  std::make_shared<ProxyCall>(context, std::move(message), std::move(handler))->ask_next_node();
}

}  // namespace parareal
