#include "protocol/client/model_comparison.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>

#include "common/input_parts.h"
#include "protocol/core/hashing.h"
#include "protocol/placement/placement.h"
#include "scheme/selection/model_id_entry.h"

namespace parareal {
namespace {

// A node may hash files for as long as a validation, after it has waited as long for a worker.
constexpr std::chrono::seconds kComparisonTimeout{250};
// A request or its reply may be lost. The earlier calls stay pending.
constexpr Intervals kRequestRepeatPeriod{40};

// Each request starts a worker that hashes the files. So a minimal majority is asked first, and the
// other nodes only after a delay or a reply that confirms nothing.
class Comparison : public std::enable_shared_from_this<Comparison> {
 public:
  Comparison(NodeContext& context, const pb::Problem& problem,
             const pb::ModelFingerprint& fingerprint,
             std::function<void(const Result<void>&)> handler)
      : context_(context),
        handler_(std::move(handler)),
        deadline_(context.runtime.get_time() + kComparisonTimeout) {
    const std::string model_id = get_model_id(problem);
    auto& request = *request_.mutable_model_comparison_request();
    *request.mutable_problem() = problem;
    *request.mutable_fingerprint() = fingerprint;
    *request.mutable_fingerprint()->add_programs() = make_model_id_entry(model_id);
    for (const pb::Member* member : context.membership.get_roster()) {
      node_count_ += has_model(*member, model_id);
      if (!context.membership.is_alive(*member) || member->name() == context.runtime.get_name())
        continue;
      if (has_model(*member, model_id)) {
        unasked_names_.push_back(member->name());
      } else if (std::ranges::any_of(member->process().models(), [&](const std::string& other_id) {
                   return has_model_name(other_id, problem.model().name());
                 })) {
        ++other_id_count_;
      }
    }
    sort_by_rendezvous_hash(unasked_names_, model_id, std::identity());
    pending_names_.insert(unasked_names_.begin(), unasked_names_.end());
  }

  void start_requests() {
    send_requests((pending_names_.size() + other_id_count_ + 1) / 2);
    context_.messenger.start_timer(kCallTimeout, [self = shared_from_this()] {
      self->send_requests(self->unasked_names_.size());
    });
    poll_membership();
  }

 private:
  void send_requests(size_t request_count) {
    for (; handler_ && request_count > 0 && !unasked_names_.empty(); --request_count) {
      send_request(unasked_names_.back());
      unasked_names_.pop_back();
    }
  }

  void send_request(const std::string& name) {
    if (!handler_ || !pending_names_.contains(name)) return;
    const std::chrono::duration<double> timeout = kComparisonTimeout;
    context_.messenger.call(name, request_,
                            std::bind_front(&Comparison::handle_reply, shared_from_this(), name),
                            Intervals{timeout / context_.runtime.get_config().heartbeat_interval});
    context_.messenger.start_timer(
        kRequestRepeatPeriod, std::bind_front(&Comparison::send_request, shared_from_this(), name));
  }

  void handle_reply(const std::string& name, const pb::Envelope* reply) {
    if (!reply) return send_request(name);  // Before the deadline, the node has restarted.
    if (pending_names_.erase(name) == 0) return;
    if (reply->model_comparison_reply().is_equal()) {
      ++equal_count_;
    } else {
      const std::string& difference = reply->model_comparison_reply().difference();
      if (difference.empty()) {
        failed_names_.push_back(name);
      } else {
        differences_.push_back(fmt::format("on {}, {}", name, difference));
      }
      send_requests(unasked_names_.size());
    }
    report_final_outcome();
  }

  void poll_membership() {
    report_final_outcome();
    if (!handler_) return;
    context_.messenger.start_timer(kRetryPeriod,
                                   [self = shared_from_this()] { self->poll_membership(); });
  }

  // Does nothing while the replies of live nodes can change the outcome, until the deadline.
  void report_final_outcome() {
    std::vector<std::string> undecided_names = failed_names_;
    std::ranges::copy_if(
        pending_names_, std::back_inserter(undecided_names),
        [&](const std::string& name) { return context_.membership.is_alive(name); });
    const size_t pending_count = undecided_names.size() - failed_names_.size();
    const size_t other_count = differences_.size() + other_id_count_;
    // A pending node may have other files. One that cannot load the model does not break a tie.
    const bool is_confirmed = equal_count_ > other_count + pending_count &&
                              equal_count_ >= other_count + undecided_names.size();
    const bool is_final = pending_count == 0 || is_confirmed ||
                          (!differences_.empty() && other_count > equal_count_ + pending_count) ||
                          context_.runtime.get_time() >= deadline_;
    if (!handler_ || !is_final) return;
    const auto handler = std::exchange(handler_, nullptr);
    // If only model IDs differ, check_model_files decides.
    if (is_confirmed || (differences_.empty() && undecided_names.empty())) return handler({});
    if (differences_.empty() || equal_count_ > other_count) {
      return handler(make_error(
          ErrorCode::kUnavailable,
          "only {} of {} live nodes have confirmed the files of model.name={:?}; {} failed to load "
          "the model or its inputs and {} did not answer within {} s, such as {}",
          equal_count_, equal_count_ + other_count + undecided_names.size(),
          request_.model_comparison_request().problem().model().name(), failed_names_.size(),
          pending_count, kComparisonTimeout.count(), undecided_names.front()));
    }
    // A node that has not voted may break a tie later.
    const bool is_conflict =
        equal_count_ == other_count && equal_count_ + differences_.size() >= node_count_;
    handler(
        make_error(is_conflict ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                   "{} of {} compared nodes have other model files than the validating node: {}",
                   other_count, equal_count_ + other_count, differences_.front()));
  }

  NodeContext& context_;
  std::function<void(const Result<void>&)> handler_;  // Null once it has been called.
  const Instant deadline_;
  pb::Envelope request_;
  std::vector<std::string> unasked_names_;
  std::set<std::string> pending_names_;  // Includes unasked_names_.
  size_t equal_count_ = 1;               // Includes this node.
  size_t other_id_count_ = 0;
  size_t node_count_ = 0;  // With the problem's model ID, dead ones included.
  std::vector<std::string> differences_;
  std::vector<std::string>
      failed_names_;  // Of the nodes that could not load the model or its inputs.
};

// Answers one request. Fetches the job's inputs from the validating node if `create` must run.
class ComparisonResponder : public std::enable_shared_from_this<ComparisonResponder> {
 public:
  ComparisonResponder(NodeContext& context, BlobExchange& exchange, pb::Envelope message)
      : context_(context), exchange_(exchange), message_(std::move(message)) {}

  void compare_files() {
    const pb::ModelComparisonRequest& request = message_.model_comparison_request();
    context_.runtime.get_environment().compare_model_files(
        request.problem(), request.fingerprint(),
        [self = shared_from_this()](const Result<void>& outcome) {
          self->context_.runtime.process_event([&] { self->handle_outcome(outcome); });
        });
  }

 private:
  void handle_outcome(const Result<void>& outcome) {
    if (outcome || !outcome.error().message.ends_with(kMissingInputDescription))
      return send_reply(outcome);
    if (fetch_start_time_) return send_reply(outcome);
    fetch_start_time_ = context_.runtime.get_time();
    is_fetching_ = true;
    poll_inputs();
  }

  void poll_inputs() {
    fetch_inputs();
    if (is_fetching_)
      context_.messenger.start_timer(kRetryPeriod,
                                     [self = shared_from_this()] { self->poll_inputs(); });
  }

  void fetch_inputs() {
    if (!is_fetching_) return;
    const auto& inputs = message_.model_comparison_request().problem().model().inputs();
    const Environment& environment = context_.runtime.get_environment();
    int64_t missing_bytes = 0;
    for (const pb::ModelInput& input : inputs) {
      if (!environment.has_blob_file(input.blob().digest()))
        missing_bytes += input.blob().size_bytes();
    }
    FetchState state = missing_bytes <= environment.get_free_disk_bytes() / 2
                           ? FetchState::kPresent
                           : FetchState::kExhausted;
    // One input at a time. Each call also keeps those that have arrived.
    for (auto input = inputs.begin(); input != inputs.end() && state == FetchState::kPresent;
         ++input)
      state = exchange_.fetch(input->blob().digest(), {message_.sender().name()}, arrival_call_);
    if (state == FetchState::kInProgress &&
        !context_.runtime.has_elapsed(*fetch_start_time_, kInputWaitTimeout))
      return;
    is_fetching_ = false;
    if (state == FetchState::kPresent) return compare_files();
    send_reply(make_error(ErrorCode::kUnavailable, "cannot fetch the job's inputs"));
  }

  void send_reply(const Result<void>& outcome) {
    pb::Envelope reply;
    reply.mutable_model_comparison_reply()->set_is_equal(static_cast<bool>(outcome));
    if (!outcome && outcome.error().code == ErrorCode::kConflict)
      reply.mutable_model_comparison_reply()->set_difference(outcome.error().message);
    context_.messenger.reply(Caller(message_), reply);
  }

  NodeContext& context_;
  BlobExchange& exchange_;
  const pb::Envelope message_;
  DeferredCall arrival_call_{context_.runtime, [this] { fetch_inputs(); }};
  std::optional<Instant> fetch_start_time_;
  bool is_fetching_ = false;
};

}  // namespace

void serve_model_comparisons(NodeContext& context, BlobExchange& exchange) {
  context.messenger.set_handler(
      pb::Envelope::kModelComparisonRequest, [&context, &exchange](const pb::Envelope& message) {
        std::make_shared<ComparisonResponder>(context, exchange, message)->compare_files();
      });
}

void compare_model_files(NodeContext& context, const pb::Problem& problem,
                         const pb::StateDescription& description,
                         std::function<void(const Result<void>&)> handler) {
  pb::ModelFingerprint fingerprint = description.fingerprint();
  // The data files of a run that an earlier release queued are unknown, not absent.
  fingerprint.set_accepts_any_model(!description.has_fingerprint());
  // An advertised model ID may predate a mount or an edit, so an empty fingerprint is compared too.
  if (fingerprint.programs().empty() && fingerprint.data_files().empty() &&
      problem.model().coarse_version().find(kFileDigestPrefix) == std::string::npos) {
    return handler({});
  }
  std::make_shared<Comparison>(context, problem, fingerprint, std::move(handler))->start_requests();
}

}  // namespace parareal
