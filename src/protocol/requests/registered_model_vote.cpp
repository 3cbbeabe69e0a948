#include "protocol/requests/registered_model_vote.h"

#include <fmt/ranges.h>

#include <memory>

#include "protocol/core/failure.h"
#include "protocol/core/hashing.h"

namespace parareal {
namespace {

constexpr size_t kMaxVoterCount = 15;
// A voter may have to hash several gigabytes.
constexpr Intervals kVoteTimeout{20};

struct Vote {
  pb::RegisteredModel model;
  ResponseHandler handler;
  // Without those that have died. One that cannot bundle the model may have a newer version.
  size_t voter_count;
  size_t pending_count;
  std::map<Digest, std::vector<std::string>> names_by_digest{};
};

Error describe_refusal(const Vote& vote, const std::string& own_name) {
  std::vector<std::string> other_names;
  size_t silent_count = vote.voter_count;
  bool has_other_majority = false;
  for (const auto& [digest, names] : vote.names_by_digest) {
    silent_count -= names.size();
    has_other_majority |= 2 * names.size() > vote.voter_count;
    if (digest != vote.model.source_digest())
      other_names.insert(other_names.end(), names.begin(), names.end());
  }
  std::ranges::sort(other_names);
  return make_error(
      has_other_majority || silent_count > 0 ? ErrorCode::kUnavailable : ErrorCode::kConflict,
      "the registered model {} has other files or libraries on the nodes [{}] than on {}, and {} "
      "of {} nodes did not answer or cannot bundle it; expected equal files on most of them",
      vote.model.name(), fmt::join(other_names, ", "), own_name, silent_count, vote.voter_count);
}

void count_reply(NodeContext& context, Vote& vote, const std::string& name,
                 const pb::Envelope* reply) {
  if (!vote.handler) return;
  --vote.pending_count;
  if (reply != nullptr && !reply->registered_model().source_digest().empty()) {
    vote.names_by_digest[reply->registered_model().source_digest()].push_back(name);
  } else if (reply == nullptr && !context.membership.is_alive(name)) {
    --vote.voter_count;
  }
  if (2 * vote.names_by_digest[vote.model.source_digest()].size() > vote.voter_count) {
    std::exchange(vote.handler, nullptr)({});
  } else if (vote.pending_count == 0) {
    vote.handler(make_error_response(describe_refusal(vote, context.runtime.get_name())));
  }
}

}  // namespace

void serve_registered_model_votes(NodeContext& context) {
  const auto handle_call = [&context](const pb::Envelope& message) {
    const auto send_reply = [&context, caller = Caller(message)](const Digest& source_digest) {
      pb::Envelope reply;
      reply.mutable_registered_model()->set_source_digest(source_digest);
      context.runtime.process_event([&] { context.messenger.reply(caller, reply); });
    };
    context.runtime.get_environment().hash_registered_model(message.registered_model().name(),
                                                            send_reply);
  };
  context.messenger.set_handler(pb::Envelope::kRegisteredModel, handle_call);
}

void confirm_registered_model(NodeContext& context, const pb::RegisteredModel& model,
                              ResponseHandler handler) {
  std::vector<std::string> names;
  for (const pb::Member* member : context.membership.get_roster()) {
    if (member->name() != context.runtime.get_name() && context.membership.is_alive(*member) &&
        std::ranges::count(member->process().models(), model.name()) > 0) {
      names.push_back(member->name());
    }
  }
  names.push_back(context.runtime.get_name());  // It may not have published the name yet.
  // All nodes choose the same voters.
  sort_by_rendezvous_hash(names, model.name(), std::identity());
  names.resize(std::min(names.size(), kMaxVoterCount));
  const auto vote = std::make_shared<Vote>(model, std::move(handler), names.size(), names.size());
  pb::Envelope message;
  message.mutable_registered_model()->set_name(model.name());
  for (const std::string& name : names) {
    context.messenger.call(
        name, message,
        [&context, vote, name](const pb::Envelope* reply) {
          count_reply(context, *vote, name, reply);
        },
        kVoteTimeout);
  }
}

}  // namespace parareal
