#include "protocol/requests/departure_service.h"

#include <algorithm>

#include "protocol/core/failure.h"

namespace parareal {
namespace {

// After the last query. A later one has everything hashed again.
constexpr Intervals kSessionLifetime{60};

Intervals get_answer_delay(const Departure& departure) {
  return departure.is_removal ? kQuorumTimeout : kRetryPeriod;
}

Result<void> add_reply(const std::string& name, const pb::Envelope* reply,
                       pb::DepartureStatus& sum) {
  if (!reply || !reply->client_response().has_departure() || reply->sender().name() != name) {
    return make_error(ErrorCode::kUnavailable,
                      "node {} did not complete its check, because it does not answer or a leaving "
                      "node's state has changed; repeat the request",
                      name);
  }
  const pb::DepartureStatus& status = reply->client_response().departure();
  if (sum.remaining_count() == 0) sum.set_obstacle(status.obstacle());
  sum.set_remaining_count(sum.remaining_count() + status.remaining_count());
  return {};
}

}  // namespace

void query_departure(NodeContext& context, const Departure& departure,
                     const ResultHandler<pb::DepartureStatus>& handler) {
  std::map<std::string, pb::Envelope> messages_by_callee;
  for (const std::string& name : departure.names) {
    pb::Envelope& message =
        messages_by_callee[departure.are_silent ? context.runtime.get_name() : name];
    *message.mutable_departure_query()->add_members() = *context.membership.find(name);
    message.mutable_departure_query()->set_is_removal(departure.is_removal);
  }
  struct Answers {
    size_t count = 0;
    pb::DepartureStatus sum;
    Result<void> outcome;
  };
  const auto answers = std::make_shared<Answers>();
  const auto handle_reply = [answers, handler, call_count = messages_by_callee.size()](
                                const std::string& name, const pb::Envelope* reply) {
    if (answers->outcome) answers->outcome = add_reply(name, reply, answers->sum);
    if (++answers->count < call_count) return;
    if (!answers->outcome) return handler(answers->outcome.error());
    handler(answers->sum);
  };
  for (const auto& [name, message] : messages_by_callee) {
    context.messenger.call(name, message, std::bind_front(handle_reply, name),
                           {get_answer_delay(departure).count + kCallTimeout.count});
  }
}

void check_drain(NodeContext& context, const std::string& name, const ResponseHandler& handler) {
  if (!context.membership.find(name)) {
    return handler(
        make_error_response(make_error(ErrorCode::kNotFound, "node {:?} is unknown", name)));
  }
  if (!context.membership.is_storage_node(name)) {
    pb::ClientResponse response;
    response.mutable_departure();
    return handler(std::move(response));
  }
  const Departure departure{
      .names = {name}, .is_removal = false, .are_silent = !context.membership.is_alive(name)};
  query_departure(context, departure, [handler](const Result<pb::DepartureStatus>& status) {
    pb::ClientResponse response;
    response.mutable_departure()->set_remaining_count(status ? status->remaining_count() : 1);
    response.mutable_departure()->set_obstacle(status ? status->obstacle()
                                                      : status.error().message);
    handler(std::move(response));
  });
}

DepartureService::DepartureService(NodeContext& context, BlobTable& blobs,
                                   const RecordService& records)
    : context_(context), blobs_(blobs), records_(records) {
  context.messenger.set_handler(pb::Envelope::kDepartureQuery,
                                std::bind_front(&DepartureService::handle_query, this));
  context.catalog.add_summary_listener([this](const pb::RunSummary& summary) {
    for (const auto& [departure, session] : sessions_)
      session.check->invalidate_run(summary.run_id());
  });
  blobs.add_pin_listener([this](const std::string& run_id) {
    for (const auto& [departure, session] : sessions_) {
      if (!departure.are_silent) session.check->invalidate_run(run_id);
    }
  });
}

void DepartureService::handle_tick() {
  answer_queries();
  for (const auto& [departure, session] : sessions_) session.check->handle_tick();
}

void DepartureService::handle_query(const pb::Envelope& message) {
  Membership& membership = context_.membership;
  Departure departure{{}, message.departure_query().is_removal(), /*are_silent=*/true};
  for (const pb::Member& member : message.departure_query().members()) {
    membership.merge(member, /*is_rumor=*/true);
    if (!context_.is_ready || !membership.find(member.name())) {
      return context_.messenger.reply(Caller(message), {});
    }
    departure.names.insert(member.name());
    departure.are_silent &= member.name() != context_.runtime.get_name();
  }
  end_outdated_sessions();
  Session& session = sessions_[departure];
  if (!session.check) {
    session.check = std::make_unique<DepartureCheck>(context_, blobs_, departure, answer_call_);
    for (const std::string& name : departure.names) {
      session.initial_members.push_back(*membership.find(name));
    }
  }
  session.queried_at = context_.runtime.get_time();
  session.callers.emplace_back(Caller(message), session.queried_at);
  answer_call_.request();
}

bool DepartureService::is_still_leaving(const Departure& departure,
                                        const pb::Member& initial_member) const {
  const pb::Member& member = *context_.membership.find(initial_member.name());
  if (member.mode() == pb::NODE_MODE_REMOVED) return false;
  if (departure.are_silent &&
      (context_.membership.is_alive(member) ||
       member.process().incarnation() != initial_member.process().incarnation())) {
    return false;
  }
  return departure.are_lost() ||
         (initial_member.mode() == pb::NODE_MODE_DRAINING &&
          (member.mode_version() == initial_member.mode_version() || member.is_fenced()));
}

void DepartureService::end_outdated_sessions() {
  std::erase_if(sessions_, [&](const auto& entry) {
    const auto& [departure, session] = entry;
    if (!context_.runtime.has_elapsed(session.queried_at, kSessionLifetime) &&
        std::ranges::all_of(
            session.initial_members,
            std::bind_front(&DepartureService::is_still_leaving, this, departure))) {
      return false;
    }
    for (const auto& [caller, queried_at] : session.callers) context_.messenger.reply(caller, {});
    return true;
  });
}

void DepartureService::answer_queries() {
  end_outdated_sessions();
  for (auto& [departure, session] : sessions_) {
    if (session.callers.empty()) continue;
    DepartureCheck& check = *session.check;
    // The catalog may not show yet that this node has become a holder.
    const std::string held_run_id =
        check.has_passed() && !departure.are_silent ? records_.find_held_run_id() : "";
    const bool has_passed = check.has_passed() && held_run_id.empty();
    std::erase_if(session.callers, [&, delay = get_answer_delay(departure)](const auto& entry) {
      if (!has_passed && !context_.runtime.has_elapsed(entry.second, delay)) return false;
      pb::Envelope reply;
      pb::DepartureStatus& status = *reply.mutable_client_response()->mutable_departure();
      status = check.get_status();
      if (!held_run_id.empty()) {
        status.set_remaining_count(1);
        status.set_obstacle(fmt::format("{} still holds the record of run {}",
                                        context_.runtime.get_name(), held_run_id));
      }
      // The answer promises that this node's fence outlasts a restart.
      context_.metadata.run_when_durable(
          [this, caller = entry.first, reply] { context_.messenger.reply(caller, reply); });
      return true;
    });
  }
}

}  // namespace parareal
