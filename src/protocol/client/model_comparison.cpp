#include "protocol/client/model_comparison.h"

#include <memory>

#include "protocol/core/hashing.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

// Each comparison starts a worker and hashes the files.
constexpr size_t kMaxSampleSize = 5;
constexpr Intervals kComparisonTimeout{40};

std::vector<std::string> choose_sample(const NodeContext& context, const std::string& model_id) {
  std::vector<std::string> names;
  for (const pb::Member* member : context.membership.get_roster()) {
    if (context.membership.is_alive(*member) &&
        std::ranges::count(member->process().models(), model_id) > 0) {
      names.push_back(member->name());
    }
  }
  sort_by_rendezvous_hash(names, model_id, std::identity());
  names.resize(std::min(names.size(), kMaxSampleSize));
  return names;
}

class Tally {
 public:
  Tally(int64_t node_count, std::function<void(const Result<void>&)> handler)
      : pending_count_(node_count), handler_(std::move(handler)) {}

  void add_reply(const std::string& name, const pb::ModelComparisonReply& reply) {
    --pending_count_;
    if (reply.is_equal()) ++equal_count_;
    if (!reply.difference().empty())
      differences_.push_back(fmt::format("on {}, {}", name, reply.difference()));
    const int64_t other_count = std::ssize(differences_);
    if (!handler_ || (pending_count_ > 0 && equal_count_ <= other_count + pending_count_)) return;
    const auto handler = std::exchange(handler_, nullptr);
    if (equal_count_ > other_count || other_count == 0) return handler({});
    handler(
        make_error(equal_count_ == other_count ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                   "{} of {} compared nodes have other model files than the validating node: {}",
                   other_count, equal_count_ + other_count, differences_.front()));
  }

 private:
  int64_t pending_count_;
  int64_t equal_count_ = 0;
  std::vector<std::string> differences_;
  std::function<void(const Result<void>&)> handler_;
};

}  // namespace

void serve_model_comparisons(NodeContext& context) {
  const auto handle_request = [&context](const pb::Envelope& message) {
    context.runtime.get_environment().compare_model_files(
        message.model_comparison_request().model_name(),
        message.model_comparison_request().fingerprint(),
        [&context, caller = Caller(message)](const Result<void>& outcome) {
          pb::Envelope reply;
          reply.mutable_model_comparison_reply()->set_is_equal(static_cast<bool>(outcome));
          if (!outcome && outcome.error().code == ErrorCode::kConflict)
            reply.mutable_model_comparison_reply()->set_difference(outcome.error().message);
          context.runtime.process_event([&] { context.messenger.reply(caller, reply); });
        });
  };
  context.messenger.set_handler(pb::Envelope::kModelComparisonRequest, handle_request);
}

void compare_model_files(NodeContext& context, const pb::Problem& problem,
                         const pb::ModelFingerprint& fingerprint,
                         std::function<void(const Result<void>&)> handler) {
  if (fingerprint.programs().empty() && fingerprint.data_files().empty()) return handler({});
  const std::vector<std::string> names = choose_sample(context, get_model_id(problem));
  if (names.empty()) return handler({});
  pb::Envelope request;
  request.mutable_model_comparison_request()->set_model_name(problem.model().name());
  *request.mutable_model_comparison_request()->mutable_fingerprint() = fingerprint;
  const auto tally = std::make_shared<Tally>(std::ssize(names), std::move(handler));
  pb::ModelComparisonReply own_reply;
  own_reply.set_is_equal(true);
  for (const std::string& name : names) {
    const auto handle_reply = [tally, name](const pb::Envelope* reply) {
      tally->add_reply(name, reply ? reply->model_comparison_reply() : pb::ModelComparisonReply());
    };
    if (name == context.runtime.get_name()) {
      tally->add_reply(name, own_reply);
    } else {
      context.messenger.call(name, request, handle_reply, kComparisonTimeout);
    }
  }
}

}  // namespace parareal
