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
