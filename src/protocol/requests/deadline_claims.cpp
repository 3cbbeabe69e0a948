#include "protocol/requests/deadline_claims.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>

#include "protocol/core/failure.h"
#include "protocol/membership/run_control.h"
#include "protocol/requests/response_parts.h"

namespace parareal {
namespace {

constexpr Intervals kClaimTimeout{1};
constexpr Duration kClaimLifetime = std::chrono::seconds(10);
constexpr size_t kMaxClaimCount = 256;
constexpr ptrdiff_t kKeeperCount = 2;

std::vector<std::string> list_responsive_names(const NodeContext& context) {
  std::vector<std::string> names;
  for (const pb::Member* member : context.membership.get_roster()) {
    if (context.membership.is_alive(*member) && !member->is_fenced() &&
        !member->process().is_suspected() && !context.late_nodes.contains(member->name())) {
      names.push_back(member->name());
    }
  }
  return names;
}

}  // namespace

void DeadlineClaims::handle_request(const pb::ClientRequest::ClaimDeadline& request,
                                    const ResponseHandler& handler) {
  if (request.is_forwarded()) return handler(add_claim(request));
  std::vector<std::string> names = list_responsive_names(context_);
  if (names.empty()) return handler(add_claim(request));
  const auto keepers_end = names.begin() + std::min(kKeeperCount, std::ssize(names));
  const std::vector<std::string> other_names(keepers_end, names.end());
  const auto handle_response =
      [this, request, handler, other_names,
       sent_at = context_.runtime.get_time()](const pb::ClientResponse& response) {
        if (response.error_code() == 0 || other_names.empty()) return handler(response);
        pb::ClientRequest::ClaimDeadline later_request = request;
        const auto delay =
            std::chrono::ceil<std::chrono::milliseconds>(context_.runtime.get_time() - sent_at);
        later_request.set_max_age_ms(request.max_age_ms() + delay.count());
        send_claims(other_names, later_request, handler);
      };
  send_claims({names.begin(), keepers_end}, request, handle_response);
}

void DeadlineClaims::send_claims(std::span<const std::string> names,
                                 const pb::ClientRequest::ClaimDeadline& request,
                                 const ResponseHandler& handler) {
  struct Round {
    std::vector<std::optional<pb::ClientResponse>> responses;
    bool has_ended = false;
  };
  const auto round = std::make_shared<Round>();
  round->responses.resize(names.size());
  for (size_t index = 0; index < names.size(); ++index) {
    send_claim(names[index], request, [round, index, handler](pb::ClientResponse response) {
      round->responses[index] = std::move(response);
      // The last one counts even if it is an error.
      const auto first =
          std::find_if(round->responses.begin(), std::prev(round->responses.end()),
                       [](const auto& other) { return !other || other->error_code() == 0; });
      if (first->has_value() && !std::exchange(round->has_ended, true)) handler(**first);
    });
  }
}

void DeadlineClaims::send_claim(const std::string& name,
                                const pb::ClientRequest::ClaimDeadline& request,
                                const ResponseHandler& handler) {
  if (name == context_.runtime.get_name()) return handler(add_claim(request));
  pb::Envelope message;
  auto& forwarded = *message.mutable_proxied_request()->mutable_request()->mutable_claim_deadline();
  forwarded = request;
  forwarded.set_is_forwarded(true);
  const auto handle_reply = [this, name, handler](const pb::Envelope* reply) {
    if (reply && reply->has_client_response())
      return join_response_parts(context_, name, reply->client_response(), handler);
    handler(make_error_response(
        make_error(ErrorCode::kUnavailable, "node {} has not answered the claim", name)));
  };
  context_.messenger.call(name, std::move(message), handle_reply, kClaimTimeout);
}

pb::ClientResponse DeadlineClaims::add_claim(const pb::ClientRequest::ClaimDeadline& request) {
  const Instant now = context_.runtime.get_time();
  std::erase_if(claims_, [&](const Claim& claim) {
    return now - claim.claimed_at > kClaimLifetime || claim.run.run_id() == request.run().run_id();
  });
  pb::ClientResponse response;
  for (const Claim& claim : claims_) {
    if (now - claim.claimed_at <= std::chrono::milliseconds(request.max_age_ms()) &&
        std::ranges::count(request.known_run_ids(), claim.run.run_id()) == 0) {
      add_run(claim.run, response);
    }
  }
  claims_.push_back({request.run(), now});
  if (claims_.size() > kMaxClaimCount) claims_.pop_front();
  return response;
}

void DeadlineClaims::add_run(const pb::RunStatus& run, pb::ClientResponse& response) const {
  const pb::RunSummary* summary = context_.catalog.find(run.run_id());
  if (summary != nullptr && (!is_active(*summary) || is_held(*summary))) return;
  pb::RunStatus& added = *response.add_runs() = run;
  if (summary != nullptr && summary->control().version() >= run.control().version())
    set_precedence(get_precedence(*summary, summary->index_entry()), *added.mutable_job());
}

}  // namespace parareal
