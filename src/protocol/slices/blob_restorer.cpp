#include "protocol/slices/blob_restorer.h"

#include "protocol/slices/slice_supervisor.h"
#include "scheme/model/task_execution.h"

namespace parareal {

class BlobRestorer::Attempt {
 public:
  Attempt(BlobRestorer& maker, std::string run_id)
      : maker_(maker),
        runtime_(maker.context_.runtime),
        run_id_(std::move(run_id)),
        advance_call_(runtime_, [this] { advance(); }) {}
  ~Attempt() { maker_.scheduler_.cancel(task_id_); }

  void add_request(const pb::CopyRequest& request, bool must_persist, Handler handler) {
    const bool may_replay = request.may_replay() || (request_.may_replay() && !has_ended());
    request_ = request;
    request_.set_may_replay(may_replay);
    must_persist_ = must_persist || (must_persist_ && !has_ended());
    handlers_.push_back(std::move(handler));
    requested_at_ = runtime_.get_time();
    if (!must_persist) awaited_at_ = requested_at_;
    advance_call_.request();
  }

  bool has_ended() const { return handlers_.empty(); }

  void advance() {
    if (has_ended()) return;
    if (runtime_.has_elapsed(requested_at_, kRequestLifetime) ||
        maker_.context_.catalog.is_deleted(run_id_)) {
      end(false);
      return;
    }
    supervise_solve();
    const FetchState state = fetch(request_.digest(), request_.source_names());
    if (state == FetchState::kPresent) {
      persist();
    } else if (state == FetchState::kExhausted && !maker_.scheduler_.find_task(task_id_)) {
      regenerate();
    }
  }

 private:
  FetchState fetch(const Digest& digest,
                   const google::protobuf::RepeatedPtrField<std::string>& source_names) {
    return maker_.exchange_.fetch(digest, {source_names.begin(), source_names.end()}, advance_call_,
                                  /*can_recompute=*/request_.may_replay());
  }

  bool is_repair() const { return runtime_.has_elapsed(awaited_at_, kRequestLifetime); }

  void supervise_solve() {
    const ScheduledTask* task = maker_.scheduler_.find_task(task_id_);
    if (!task) return;
    maker_.scheduler_.set_repair(task_id_, is_repair());
    if (task->get_active_time(runtime_.get_time()) < get_stall_timeout(runtime_, *run_)) return;
    maker_.scheduler_.cancel(task_id_);
    has_solved_ = true;
  }

  void persist() {
    if (must_persist_) {
      if (!maker_.blobs_.make_durable(request_.digest())) {
        maker_.blobs_.watch(request_.digest(), advance_call_);
        return;
      }
      maker_.blobs_.pin(run_id_, request_.digest());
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
    const bool can_solve = request_.has_start_state() && !has_solved_;
    if ((!can_solve && !request_.may_replay()) || should_await_source()) {
      end(false);
      return;
    }
    if (!run_) run_ = maker_.runs_.get_run(run_id_);
    if (!run_->fetch_job({}, advance_call_)) return;
    const int slice_index = request_.slice_index();
    if (slice_index < 0 || slice_index >= run_->get_problem().slice_count()) return;

    const FetchState start_state =
        can_solve ? fetch(request_.start_state().digest(), request_.start_state_source_names())
                  : FetchState::kExhausted;
    if (start_state == FetchState::kPresent) {
      ScheduledTask task;
      task.run = run_;
      task.task = make_fine_task(slice_index, request_.start_state());
      task.is_stealable = false;
      task.is_repair = is_repair();
      // If the solve fails or gives other bytes, the replay finds the cause and reports it.
      task.handler = [this](const TaskOutcome&) { has_solved_ = true; };
      task_id_ = maker_.scheduler_.submit(std::move(task));
    } else if (start_state == FetchState::kExhausted) {
      maker_.exchange_.fetch_from_slice(request_.digest(), run_id_, slice_index,
                                        run_->get_owner_name(slice_index), /*is_replay=*/true,
                                        is_repair(), advance_call_);
    }
  }

  void end(bool is_present) {
    maker_.scheduler_.cancel(task_id_);
    has_solved_ = false;
    maker_.context_.metadata.run_when_durable(
        [handlers = std::exchange(handlers_, {}), is_present] {
          for (const Handler& handler : handlers) handler(is_present);
        });
  }

  BlobRestorer& maker_;
  Runtime& runtime_;
  std::string run_id_;
  std::shared_ptr<Run> run_;
  pb::CopyRequest request_;
  bool must_persist_ = false;
  std::vector<Handler> handlers_;
  Instant requested_at_{};
  Instant awaited_at_ = kDistantPast;
  TaskId task_id_ = 0;
  bool has_solved_ = false;
  DeferredCall advance_call_;
};

BlobRestorer::BlobRestorer(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                           RunDirectory& runs, Scheduler& scheduler)
    : context_(context), blobs_(blobs), exchange_(exchange), runs_(runs), scheduler_(scheduler) {
  context.messenger.set_run_handler(pb::Envelope::kCopyRequest, [this](
                                                                    const pb::Envelope& message) {
    const auto send_result = [this, caller = Caller(message), run_id = message.run_id(),
                              digest = message.copy_request().digest()](bool is_present) {
      pb::Envelope reply;
      // The blob may have been lost while its pin was written.
      reply.mutable_copy_result()->set_is_stored(is_present && blobs_.is_pinned(run_id, digest));
      context_.messenger.reply(caller, std::move(reply));
    };
    make_copy(message.run_id(), message.copy_request(), /*must_persist=*/true, send_result);
  });
}

BlobRestorer::~BlobRestorer() = default;

void BlobRestorer::make_copy(const std::string& run_id, const pb::CopyRequest& request,
                             bool must_persist, Handler handler) {
  std::unique_ptr<Attempt>& attempt = attempts_[{run_id, request.digest()}];
  if (!attempt) attempt = std::make_unique<Attempt>(*this, run_id);
  attempt->add_request(request, must_persist, std::move(handler));
}

void BlobRestorer::handle_tick() {
  for (const auto& [key, attempt] : attempts_) attempt->advance();
  std::erase_if(attempts_, [](const auto& entry) { return entry.second->has_ended(); });
}

}  // namespace parareal
