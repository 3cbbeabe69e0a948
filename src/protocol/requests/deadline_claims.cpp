#include "protocol/requests/deadline_claims.h"

#include <algorithm>
#include <chrono>

#include "protocol/membership/run_control.h"
#include "protocol/requests/response_parts.h"

namespace parareal {
namespace {

constexpr Intervals kClaimTimeout{1};
constexpr Duration kClaimLifetime = std::chrono::seconds(10);
constexpr size_t kMaxClaimCount = 256;

// Empty if no storage node is responsive.
std::string find_keeper_name(const NodeContext& context) {
  for (const pb::Member* member : context.membership.get_roster()) {
    if (context.membership.is_alive(*member) && !member->is_fenced() &&
        !member->process().is_suspected() && !context.late_nodes.contains(member->name())) {
      return member->name();
    }
  }
  return {};
}

}  // namespace

void DeadlineClaims::handle_request(const pb::ClientRequest::ClaimDeadline& request,
                                    const ResponseHandler& handler) {
  const std::string name = find_keeper_name(context_);
  if (request.is_forwarded() || name.empty() || name == context_.runtime.get_name())
    return handler(add_claim(request));
  pb::Envelope message;
  auto& forwarded = *message.mutable_proxied_request()->mutable_request()->mutable_claim_deadline();
  forwarded = request;
  forwarded.set_is_forwarded(true);
  const auto handle_reply = [this, name, handler](const pb::Envelope* reply) {
    if (reply) return join_response_parts(context_, name, reply->client_response(), handler);
    handler({});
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
        std::ranges::count(request.known_run_ids(), claim.run.run_id()) == 0 &&
        !is_withdrawn(claim.run)) {
      *response.add_runs() = claim.run;
    }
  }
  claims_.push_back({request.run(), now});
  if (claims_.size() > kMaxClaimCount) claims_.pop_front();
  return response;
}

bool DeadlineClaims::is_withdrawn(const pb::RunStatus& run) const {
  const pb::RunSummary* summary = context_.catalog.find(run.run_id());
  if (summary == nullptr) return false;
  const Precedence precedence = get_precedence(*summary, summary->index_entry());
  return !is_active(*summary) || is_held(*summary) ||
         (precedence.is_deadline_infeasible &&
          precedence.deadline_at_ms == run.job().deadline_at_ms());
}

}  // namespace parareal
