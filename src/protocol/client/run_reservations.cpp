#include "protocol/client/run_reservations.h"

#include <algorithm>

#include "common/limits.h"
#include "protocol/core/failure.h"
#include "protocol/record/record_state.h"

namespace parareal {
namespace {

// Of a reservation whose run does not appear in the catalog.
constexpr Intervals kReservationLifetime{60};
// A node's first submission after this long needs no reservation, while one such submission on
// every node would leave the cluster within kMaxUnreservedRunCount active runs.
constexpr Intervals kPublicationDelay{1};
constexpr int64_t kMaxUnreservedRunCount = kMaxActiveRunCount / 2;
constexpr size_t kMaxAttemptCount = 3;

std::string find_first_live_node(const NodeContext& context,
                                 const std::set<std::string>& excluded_names) {
  for (const pb::Member* member : context.membership.get_roster()) {
    const std::string& name = member->name();
    if (excluded_names.contains(name)) continue;
    if (context.membership.is_alive(name) && !member->process().is_suspected()) return name;
  }
  return context.runtime.get_name();
}

}  // namespace

RunReservations::RunReservations(NodeContext& context) : context_(context) {
  context.messenger.set_run_handler(pb::Envelope::kRunReservationRequest,
                                    std::bind_front(&RunReservations::handle_request, this));
}

void RunReservations::reserve_run(const std::string& run_id, ResponseHandler handler) {
  const bool is_isolated = context_.runtime.has_elapsed(last_submission_time_, kPublicationDelay);
  last_submission_time_ = context_.runtime.get_time();
  const int64_t node_count = std::ssize(context_.membership.get_roster());
  if (is_isolated && count_active_runs() + node_count <= kMaxUnreservedRunCount) return handler({});
  send_request(run_id, /*unresponsive_names=*/{}, std::move(handler));
}

void RunReservations::send_request(const std::string& run_id,
                                   std::set<std::string> unresponsive_names,
                                   ResponseHandler handler) {
  const std::string node_name = find_first_live_node(context_, unresponsive_names);
  if (unresponsive_names.size() == kMaxAttemptCount ||
      !unresponsive_names.insert(node_name).second) {
    return handler(add_reservation(run_id));
  }
  pb::Envelope message = make_envelope(run_id);
  message.mutable_run_reservation_request();
  auto handle_reply = [this, run_id, unresponsive_names,
                       handler = std::move(handler)](const pb::Envelope* reply) {
    if (reply) return handler(reply->client_response());
    send_request(run_id, unresponsive_names, handler);
  };
  context_.messenger.call(node_name, std::move(message), std::move(handle_reply));
}

void RunReservations::handle_request(const pb::Envelope& message) {
  const auto send_reply = [this, caller = Caller(message), run_id = message.run_id()] {
    pb::Envelope reply;
    *reply.mutable_client_response() = add_reservation(run_id);
    context_.messenger.reply(caller, std::move(reply));
  };
  // Each node may be creating one run without a reservation, so the last ones wait for those.
  const int64_t unreserved_count =
      std::min<int64_t>(std::ssize(context_.membership.get_roster()), kMaxUnreservedRunCount);
  if (count_active_runs() + unreserved_count < kMaxActiveRunCount) return send_reply();
  context_.messenger.start_timer(kPublicationDelay, send_reply);
}

pb::ClientResponse RunReservations::add_reservation(const std::string& run_id) {
  if (context_.catalog.find(run_id)) return {};
  reservation_times_.erase(run_id);
  const int64_t active_count = count_active_runs();
  if (active_count >= kMaxActiveRunCount) {
    return make_error_response(make_error(ErrorCode::kResourceExhausted,
                                          "the cluster has {} active runs; the limit is {}",
                                          active_count, kMaxActiveRunCount));
  }
  reservation_times_[run_id] = context_.runtime.get_time();
  return {};
}

int64_t RunReservations::count_active_runs() {
  const Catalog& catalog = context_.catalog;
  std::erase_if(reservation_times_, [&](const auto& entry) {
    return catalog.find(entry.first) ||
           context_.runtime.has_elapsed(entry.second, kReservationLifetime);
  });
  return std::ssize(reservation_times_) +
         std::ranges::count_if(catalog.get_active_run_ids(), [&](const std::string& run_id) {
           return count_surviving_holders(context_.membership, *catalog.find(run_id)) > 0;
         });
}

int64_t count_reserved_disk_bytes(const NodeContext& context) {
  int64_t size_bytes = 0;
  for (const std::string& run_id : context.catalog.get_active_run_ids()) {
    const pb::RunSummary& summary = *context.catalog.find(run_id);
    if (count_surviving_holders(context.membership, summary) > 0)
      size_bytes += summary.storage_bytes();
  }
  return size_bytes;
}

}  // namespace parareal
