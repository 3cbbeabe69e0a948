#include "protocol/slices/blob_restorer.h"

#include <algorithm>
#include <optional>

#include "protocol/slices/blob_recomputation.h"
#include "scheme/model/task_execution.h"

namespace parareal {
namespace {

// After the last request. A client may spend minutes on a paused node before it asks a live one.
constexpr Intervals kRecomputationLifetime{600};
// The copies that a submission has requested may finish after its abort.
constexpr Intervals kAbortLifetime{60};

}  // namespace

class BlobRestorer::Attempt {
 public:
  Attempt(BlobRestorer& maker, std::string run_id)
      : maker_(maker),
        runtime_(maker.context_.runtime),
        run_id_(std::move(run_id)),
        advance_call_(runtime_, [this] { advance(); }) {}
  ~Attempt() { maker_.scheduler_.cancel(task_id_); }

  void add_request(const pb::CopyRequest& request, bool must_persist, Handler handler) {
    merge_request(request);
    // A submitting node has just checked that it has the blob.
    if (request.submission_id() != 0) maker_.exchange_.forget_refusals(request.digest());
    if (must_persist && !has_waiter(&Waiter::must_persist)) {
      maker_.blobs_.expire_verification(request.digest());
    }
    const Instant now = runtime_.get_time();
    if (request.accepts_progress() && !request.source_names().empty() && !first_source_)
      first_source_ = {*request.source_names().rbegin(), now};
    waiters_.push_back(
        {.handler = std::move(handler),
         .requested_at = now,
         .submission_id = request.submission_id(),
         .expiry_saved_count = request.expiry_saved_count(),
         .must_persist = must_persist,
         .must_solve = request.must_solve() && request.has_start_state(),
         .may_recompute = request.may_replay(),
         .is_verification =
             must_persist && std::ranges::count(request.source_names(), runtime_.get_name()) > 0});
    if (request.may_replay()) {
      // The requests for a checkpoint's blob stop when it expires.
      const Intervals lifetime =
          request.expiry_saved_count() > 0 ? kRequestLifetime : kRecomputationLifetime;
      recomputation_deadline_ =
          std::max(recomputation_deadline_, now + runtime_.get_duration(lifetime));
    }
    if (!must_persist || request.is_awaited()) awaited_at_ = now;
    advance_call_.request();
  }

  // A solve that has started runs until the blob exists, whether or not anyone still asks for it.
  bool has_ended() const {
    return waiters_.empty() && !recomputation_ && !has_solved_ && !is_solving();
  }

  bool is_solving() const {
    const ScheduledTask* task = maker_.scheduler_.find_task(task_id_);
    return task && task->has_started();
  }

  void advance() {
    std::erase_if(waiters_, [&](const Waiter& waiter) {
      return runtime_.has_elapsed(waiter.requested_at, kRequestLifetime);
    });
    if (runtime_.get_time() >= recomputation_deadline_) recomputation_.reset();
    // The blob may have been released. The requests for any other are repeated.
    const int thinned_count = maker_.context_.catalog.get_thinned_slice_count(run_id_);
    const int old_count = std::exchange(thinned_count_, thinned_count);
    if (old_count != thinned_count && old_count <= request_.slice_index() &&
        request_.slice_index() <= thinned_count) {
      std::erase_if(waiters_,
                    [](const Waiter& waiter) { return waiter.may_recompute || waiter.must_solve; });
      maker_.scheduler_.cancel(task_id_);
      recomputation_.reset();
    }
    if (has_ended()) return;
    if (maker_.context_.catalog.is_deleted(run_id_)) return end(false);
    const FetchState state = fetch_requested_blob();
    if (state == FetchState::kPresent) return persist();
    has_solved_ = false;
    if (state == FetchState::kExhausted) regenerate();
    supervise_solve();
    if (recomputation_ && !recomputation_->advance(request_, is_repair())) {
      recomputation_.reset();
      answer_waiters(false, &Waiter::may_recompute);
    }
  }

 private:
  struct Waiter {
    Handler handler;
    Instant requested_at;
    uint64_t submission_id;
    int expiry_saved_count;
    bool must_persist;
    bool must_solve;
    bool may_recompute;
    bool is_verification;  // The requester lists this node as having a copy.
  };
  struct Source {
    std::string name;
    Instant requested_at;
  };
  using WaiterPredicate = std::function<bool(const Waiter&)>;

  static bool can_recompute(const pb::CopyRequest& request) {
    return request.may_replay() || request.has_start_state();
  }

  bool has_waiter(const WaiterPredicate& predicate) const {
    return std::ranges::any_of(waiters_, predicate);
  }

  // Keeps the sources and the means of recomputation of the requests that are still served.
  void merge_request(pb::CopyRequest request) {
    if (has_ended()) request_.Clear();
    if (std::pair(request.has_start_state(), can_recompute(request)) >=
        std::pair(request_.has_start_state(), can_recompute(request_))) {
      std::swap(request, request_);
    }
    for (const std::string& name : request.source_names()) {
      if (std::ranges::count(request_.source_names(), name) == 0) request_.add_source_names(name);
    }
  }

  FetchState fetch(const Digest& digest,
                   const google::protobuf::RepeatedPtrField<std::string>& source_names) {
    return maker_.exchange_.fetch(digest, {source_names.begin(), source_names.end()}, advance_call_,
                                  can_recompute(request_));
  }

  // On a saturated link, each further source would send the blob once more.
  FetchState fetch_requested_blob() {
    if (first_source_ && !runtime_.has_elapsed(first_source_->requested_at, kCopyTransferTimeout)) {
      const FetchState state =
          maker_.exchange_.fetch(request_.digest(), {first_source_->name}, advance_call_);
      if (state != FetchState::kExhausted) return state;
    }
    return fetch(request_.digest(), request_.source_names());
  }

  bool is_repair() const { return runtime_.has_elapsed(awaited_at_, kRequestLifetime); }

  void supervise_solve() {
    if (!maker_.scheduler_.find_task(task_id_)) return;
    maker_.scheduler_.set_repair(task_id_, is_repair());
    // A hung solve ends once another node has the blob.
    maker_.exchange_.search_all_nodes(request_.digest(), advance_call_);
  }

  void persist() {
    if (has_solved_ || has_waiter(&Waiter::must_persist)) {
      if (!maker_.blobs_.make_durable(request_.digest())) {
        maker_.blobs_.watch(request_.digest(), advance_call_);
        return;
      }
      if (has_solved_) maker_.blobs_.pin(run_id_, request_.digest());
      for (const Waiter& waiter : waiters_) {
        if (!waiter.must_persist) continue;
        if (waiter.expiry_saved_count > 0) {
          maker_.blobs_.pin_until_expiry(run_id_, request_.digest(), waiter.expiry_saved_count);
        } else {
          maker_.blobs_.pin(run_id_, request_.digest(), waiter.submission_id);
        }
      }
    }
    end(true);
  }

  bool should_await_source() const {
    const Membership& membership = maker_.context_.membership;
    return is_repair() && std::ranges::any_of(request_.source_names(), [&](const auto& name) {
             return membership.is_expected_to_return(name);
           });
  }

  void regenerate() {
    answer_waiters(false, [](const Waiter& waiter) {
      return !waiter.must_solve && (waiter.is_verification || !waiter.may_recompute);
    });
    if (has_waiter(&Waiter::must_solve) && !maker_.scheduler_.find_task(task_id_)) start_solve();
    if (has_waiter(&Waiter::may_recompute) && !recomputation_ && !should_await_source()) {
      recomputation_.emplace(maker_.context_, maker_.exchange_, maker_.runs_.get_run(run_id_),
                             advance_call_);
    }
  }

  void start_solve() {
    if (!run_) run_ = maker_.runs_.get_run(run_id_);
    if (!run_->fetch_job({}, advance_call_)) return;
    const int slice_index = request_.slice_index();
    const int preceding_count = request_.preceding_solve_count();
    const FetchState start_state =
        preceding_count >= 0 && preceding_count <= slice_index &&
                slice_index < run_->get_problem().slice_count()
            ? fetch(request_.start_state().digest(), request_.start_state_source_names())
            : FetchState::kExhausted;
    if (start_state == FetchState::kExhausted) answer_waiters(false, &Waiter::must_solve);
    if (start_state == FetchState::kPresent)
      submit_solve(slice_index - preceding_count, request_.start_state(), slice_index);
  }

  void submit_solve(int slice_index, const pb::Blob& start_state, int last_slice_index) {
    ScheduledTask task;
    task.run = run_;
    task.task = make_fine_task(slice_index, start_state);
    if (has_command_model(run_->get_problem())) task.task.set_restart_evidence(kSavedSliceEvidence);
    task.is_stealable = false;
    task.is_repair = is_repair();
    task.handler = [this, slice_index, last_slice_index](const TaskOutcome& outcome) {
      has_solved_ = maker_.blobs_.contains(request_.digest());
      if (has_solved_) return;
      if (slice_index == last_slice_index || !outcome.result || outcome.result->outputs().empty())
        return answer_waiters(false, &Waiter::must_solve);
      submit_solve(slice_index + 1, outcome.result->outputs(0), last_slice_index);
    };
    task_id_ = maker_.scheduler_.submit(std::move(task));
  }

  void answer_waiters(bool is_present, const WaiterPredicate& predicate) {
    // The requester would count the copy as lost, although its file may be intact.
    const bool may_deny_copy = !maker_.blobs_.is_unreadable(request_.digest());
    std::vector<Handler> handlers;
    std::erase_if(waiters_, [&](const Waiter& waiter) {
      if (!predicate(waiter) || (!is_present && waiter.must_persist && !may_deny_copy))
        return false;
      handlers.push_back(waiter.handler);
      return true;
    });
    if (handlers.empty()) return;
    maker_.context_.metadata.run_when_durable([handlers = std::move(handlers), is_present] {
      for (const Handler& handler : handlers) handler(is_present);
    });
  }

  void end(bool is_present) {
    maker_.scheduler_.cancel(task_id_);
    recomputation_.reset();
    has_solved_ = false;
    answer_waiters(is_present, [](const Waiter&) { return true; });
  }

  BlobRestorer& maker_;
  Runtime& runtime_;
  std::string run_id_;
  std::shared_ptr<Run> run_;
  pb::CopyRequest request_;
  std::vector<Waiter> waiters_;
  std::optional<Source> first_source_;  // The first compute node that has asked to save the blob.
  Instant awaited_at_ = kDistantPast;
  Instant recomputation_deadline_ = kDistantPast;
  TaskId task_id_ = 0;
  // The output of this node's solve is pinned even without a waiter, for a later search to find.
  bool has_solved_ = false;
  int thinned_count_ = maker_.context_.catalog.get_thinned_slice_count(run_id_);
  DeferredCall advance_call_;
  std::optional<BlobRecomputation> recomputation_;
};

BlobRestorer::BlobRestorer(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                           RunDirectory& runs, Scheduler& scheduler)
    : context_(context), blobs_(blobs), exchange_(exchange), runs_(runs), scheduler_(scheduler) {
  context.messenger.set_run_handler(pb::Envelope::kCopyRequest,
                                    std::bind_front(&CopyQueue::add_request, &queue_));
  context.messenger.set_run_handler(
      pb::Envelope::kSubmissionAbort, [this](const pb::Envelope& message) {
        abort_times_[{message.run_id(), message.submission_abort().submission_id()}] =
            context_.runtime.get_time();
        release_aborted_pins();
      });
}

BlobRestorer::~BlobRestorer() = default;

void BlobRestorer::handle_copy_request(const pb::Envelope& message) {
  blobs_.release_expired_pins(message.run_id(), message.progress().saved_count());
  if (lacks_space(message.run_id(), message.copy_request())) {
    pb::Envelope reply;
    reply.mutable_copy_result()->set_lacks_space(true);
    return context_.messenger.reply(Caller(message), std::move(reply));
  }
  const auto send_result = [this, caller = Caller(message), run_id = message.run_id(),
                            digest = message.copy_request().digest()](bool is_present) {
    if (blobs_.is_unreadable(digest)) return;
    pb::Envelope reply;
    // The blob may have been lost while its pin was written.
    reply.mutable_copy_result()->set_is_stored(is_present && blobs_.confirm_pin(run_id, digest));
    reply.mutable_copy_result()->set_is_sender_draining(context_.membership.get_self().mode() !=
                                                        pb::NODE_MODE_ACTIVE);
    context_.messenger.reply(caller, std::move(reply));
  };
  make_copy(message.run_id(), message.copy_request(), /*must_persist=*/true, send_result);
}

bool BlobRestorer::lacks_space(const std::string& run_id, const pb::CopyRequest& request) const {
  // The answer also denies the copy, which an unreadable file does not justify.
  if (request.size_bytes() == 0 || blobs_.contains(request.digest()) ||
      blobs_.is_unreadable(request.digest())) {
    return false;
  }
  // The blob's own transfer or solve reduces the free space, which must not fail a repeated
  // request.
  const Environment& environment = context_.runtime.get_environment();
  const auto attempt = attempts_.find({run_id, request.digest()});
  if (environment.has_blob_file(request.digest()) ||
      (attempt != attempts_.end() && attempt->second->is_solving())) {
    return false;
  }
  int64_t required_bytes = request.size_bytes();
  if (request.must_solve() && !environment.has_blob_file(request.start_state().digest())) {
    required_bytes += request.start_state().size_bytes();
  }
  return required_bytes > environment.get_free_disk_bytes();
}

void BlobRestorer::make_copy(const std::string& run_id, const pb::CopyRequest& request,
                             bool must_persist, Handler handler) {
  if (must_persist && request_listener_) request_listener_(run_id, request);
  std::unique_ptr<Attempt>& attempt = attempts_[{run_id, request.digest()}];
  if (!attempt) attempt = std::make_unique<Attempt>(*this, run_id);
  attempt->add_request(request, must_persist, std::move(handler));
}

void BlobRestorer::handle_tick() {
  queue_.serve_requests();
  for (const auto& [key, attempt] : attempts_) attempt->advance();
  std::erase_if(attempts_, [](const auto& entry) { return entry.second->has_ended(); });
  release_aborted_pins();
}

void BlobRestorer::release_aborted_pins() {
  std::erase_if(abort_times_, [&](const auto& entry) {
    const auto& [run_id, submission_id] = entry.first;
    // A holder reports its pinned inputs as copies, whichever submission has stored them.
    if (runs_.has_record(run_id)) return true;
    blobs_.release_submission_pins(run_id, submission_id);
    return context_.runtime.has_elapsed(entry.second, kAbortLifetime);
  });
}

}  // namespace parareal
