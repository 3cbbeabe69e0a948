#include "gang_runtime/gang_member.h"

#include <sys/prctl.h>

#include <thread>

#include "gang_runtime/core/split_checker.h"
#include "gang_runtime/hint_estimation.h"
#include "gang_runtime/step_chunker.h"
#include "gang_runtime/tiling_description.h"
#include "scheme/model/task_execution.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/task.h"
#include "scheme/tiling/tile_migration.h"
#include "scheme/tiling/tile_task_execution.h"

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;

// The default of 50 us would delay every halo that follows a sleep.
constexpr unsigned long kTimerSlackNs = 1000;

// A shorter slice would gain less from a deep halo than the calibration costs.
constexpr int64_t kMinCalibratedStepCount = 16;
// Of one member. In shorter steps, wake-ups and jitter take as long as the exchanges themselves.
constexpr double kMaxShortStepTimeS = 1e-3;
// A shorter step of the first timed solve may consist mostly of building the model's tables.
constexpr double kMinColdStepTimeS = 1e-2;

// What a member has measured in its attempts so far.
struct MemberHistory {
  StepChunker chunker;
  GangHints hints;
};

// Its slice `slice_index` consists of `steps`, and has no diagnostics.
pb::Problem make_partial_problem(const pb::Problem& problem, int slice_index, StepRange steps) {
  pb::Problem partial = problem;
  partial.set_step_count(steps.step_count * problem.slice_count());
  partial.set_first_step_index(problem.first_step_index() + steps.first_step_index -
                               get_step_range(partial, slice_index).first_step_index);
  partial.clear_output_plan();
  return partial;
}

pb::Problem make_probe_problem(const pb::Problem& problem, int slice_index) {
  const StepRange steps = get_step_range(problem, slice_index);
  return make_partial_problem(
      problem, slice_index, {steps.first_step_index, std::min(steps.step_count, kProbeStepCount)});
}

// Holds the member's tile during one attempt.
class AttemptSolver final : private GangChannel {
 public:
  AttemptSolver(ModelInstance& model, const pb::Problem& problem, MemberAttempt& attempt,
                TaskMeter& meter, MemberHistory& history, int session_socket,
                const TaskListener& handle_task_start)
      : model_(model),
        problem_(problem),
        attempt_(attempt),
        meter_(meter),
        history_(history),
        session_socket_(session_socket),
        handle_task_start_(handle_task_start) {}

  // Returns only with an error, which may be the end of the attempt.
  Result<void> solve_commands() {
    RETURN_IF_ERROR(announce_readiness());
    while (true) {
      auto command = attempt_.wait_for_command();
      RETURN_IF_ERROR(command);
      RETURN_IF_ERROR(solve_command(*command));
    }
  }

 private:
  Result<void> announce_readiness() {
    pb::GangControl control;
    pb::GangControl::Ready& ready = *control.mutable_ready();
    if (member_index_ == 0 && member_count_ > 1) describe_tiling(model_.get_info().tiling, ready);
    return attempt_.send_to_driver({attempt_.get_id()}, control);
  }

  Result<void> solve_command(MemberCommand& command) {
    tag_ = command.tag;
    expect_later_slices(command.description.task());
    if (command.description.has_input()) {
      state_ = std::move(command.input);
      RETURN_IF_ERROR(set_layout(command.description));
    } else if (!command.description.tiles().empty()) {
      RETURN_IF_ERROR(change_layout(command.description));
    }
    if (gang_) RETURN_IF_ERROR(choose_hints(command.description));
    handle_task_start_(command.description.task());
    SessionPacket event;
    *event.message.mutable_tile_start() = command.description.task();
    send_packet(session_socket_, event);

    pb::GangControl control;
    pb::GangControl::Report& report = *control.mutable_report();
    meter_.start_task();
    const Result<void> status = gang_ ? solve_tile(command.description, report)
                                      : solve_unsplit(command.description, report);
    *report.mutable_measurement() = meter_.finish_task();
    report.mutable_measurement()->set_byte_time_s(byte_time_s_);

    event.message.mutable_tile_end()->set_is_finished(static_cast<bool>(status));
    *event.message.mutable_tile_end()->mutable_measurement() = report.measurement();
    send_packet(session_socket_, event);
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(attempt_.send_to_driver(tag_, control));
    return send_output();
  }

  // A gang usually continues with the next slice.
  void expect_later_slices(const pb::Task& task) {
    const int64_t first_step_index = get_task_steps(problem_, task).first_step_index;
    const int64_t end_step_index = get_end_step_index(problem_, problem_.slice_count() - 1);
    model_.expect_steps({first_step_index, end_step_index - first_step_index});
  }

  pb::Problem get_problem(const pb::GangControl::Command& command) const {
    const pb::Task& task = command.task();
    if (command.is_probe()) return make_probe_problem(problem_, task.slice_index());
    if (!is_part(task)) return problem_;
    return make_partial_problem(problem_, task.slice_index(), get_task_steps(problem_, task));
  }

  Result<void> set_layout(const pb::GangControl::Command& command) {
    gang_.reset();
    if (command.tiles().empty()) return {};
    if (member_index_ < 0 || member_index_ >= command.tiles_size() ||
        command.tiles_size() > member_count_) {
      return make_error(ErrorCode::kInvalidArgument, "tile_count={} does not fit member_index={}",
                        command.tiles_size(), member_index_);
    }
    auto tiles = parse_tiles(command, model_.get_info().tiling);
    RETURN_IF_ERROR(tiles);
    gang_.emplace(static_cast<GangChannel&>(*this), *std::move(tiles), member_index_);
    has_own_core_ = std::cmp_less_equal(std::max(2, attempt_.count_members_on_host()),
                                        std::thread::hardware_concurrency());
    return {};
  }

  Result<void> change_layout(const pb::GangControl::Command& command) {
    const std::vector old_tiles = gang_ ? gang_->get_tiles() : std::vector<PararealTile>();
    if (command.tiles_size() != std::ssize(old_tiles)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a command without input has tile_count={}; expected {}",
                        command.tiles_size(), old_tiles.size());
    }
    RETURN_IF_ERROR(set_layout(command));
    meter_.start_task();
    auto state = migrate_tile(*gang_, model_.get_info().tiling, old_tiles, state_);
    meter_.finish_task();
    RETURN_IF_ERROR(state);
    state_ = *std::move(state);
    return {};
  }

  bool has_short_steps() const {
    return history_.hints.step_time_s < kMaxShortStepTimeS * member_count_;
  }

  // Every member with a tile takes the same branch.
  Result<void> choose_hints(const pb::GangControl::Command& command) {
    const GangHints hints = parse_hints(command.hints());
    if (!are_hints_complete(hints) && !command.has_input()) return {};
    const double previous_latency_s = std::exchange(history_.hints, hints).exchange_latency_s;
    if (command.is_probe() ||
        problem_.step_count() < kMinCalibratedStepCount * problem_.slice_count()) {
      return {};
    }
    if (!are_hints_complete(hints)) {
      RETURN_IF_ERROR(calibrate_step_time(command.task()));
      if (history_.hints.step_time_s < kMinColdStepTimeS * member_count_) {
        RETURN_IF_ERROR(calibrate_step_time(command.task()));
      }
      return calibrate_latency();
    }
    if (!has_short_steps()) return {};
    // The driver's latency includes jitter, which grows with the halo depth that it causes.
    history_.hints.exchange_latency_s = previous_latency_s;
    return command.has_input() ? calibrate_latency() : Result<void>();
  }

  Result<void> calibrate_step_time(const pb::Task& task) {
    std::vector<double> state = state_;
    meter_.start_task();
    const Result<double> work =
        execute_tile_task(model_, make_probe_problem(problem_, task.slice_index()),
                          make_fine_task(task.slice_index(), {}), *gang_, state);
    const Result<double> step_time_s =
        work ? reduce_step_time(gang_->get_interface(), *this, meter_.get_measurement()) : work;
    meter_.finish_task();
    RETURN_IF_ERROR(step_time_s);
    history_.hints.step_time_s = *step_time_s;
    return {};
  }

  Result<void> calibrate_latency() {
    meter_.start_task();
    const Result<double> latency_s = measure_exchange_latency(gang_->get_interface(), *this);
    meter_.finish_task();
    RETURN_IF_ERROR(latency_s);
    history_.hints.exchange_latency_s = *latency_s;
    return {};
  }

  Result<void> solve_tile(const pb::GangControl::Command& command,
                          pb::GangControl::Report& report) {
    gang_->set_hints(history_.hints);
    *report.mutable_hints() = describe_hints(history_.hints);
    const Result<double> work = execute_tile_task(model_, get_problem(command), command.task(),
                                                  *gang_, state_, &diagnostics_);
    RETURN_IF_ERROR(work);
    report.set_work(*work);
    return {};
  }

  Result<void> solve_unsplit(const pb::GangControl::Command& command,
                             pb::GangControl::Report& report) {
    const std::span<const double> input = state_;
    TaskOutput output =
        execute_task(model_, get_problem(command), command.task(), std::span(&input, 1),
                     std::bind_front(&AttemptSolver::advance_unsplit, this));
    RETURN_IF_ERROR(output.validity);
    if (output.arrays.empty()) return Error{ErrorCode::kModelFailure, output.result.failure()};
    state_ = std::move(output.arrays[0]);
    if (output.arrays.size() > 1) diagnostics_ = std::move(output.arrays[1]);
    report.set_work(output.result.work());
    for (const pb::Blob& blob : output.result.outputs()) report.add_output_digests(blob.digest());
    return report_work(output.result.work() - meter_.get_measurement().charged_work());
  }

  // The next attempt may split this solve, and must not wait for its end.
  Result<void> advance_unsplit(std::span<double> state, int64_t step_index, int64_t step_count,
                               const StepObserver& observe_state) {
    if (problem_.max_tile_count() <= 1)
      return model_.advance_observed(/*gang=*/nullptr, state, step_index, step_count,
                                     observe_state);
    for (const int64_t end_index = step_index + step_count; step_index < end_index;) {
      const int64_t count = std::min(end_index - step_index, history_.chunker.get_max_step_count());
      const auto start_time = Clock::now();
      RETURN_IF_ERROR(
          model_.advance_observed(/*gang=*/nullptr, state, step_index, count, observe_state));
      RETURN_IF_ERROR(report_work(static_cast<double>(count)));
      history_.chunker.record_call(
          count, std::chrono::duration<double>(Clock::now() - start_time).count());
      meter_.count_exchange();
      step_index += count;
    }
    return {};
  }

  // The link's copy is the snapshot, so the next command may advance the tile at once.
  Result<void> send_output() {
    const std::span bytes = std::as_bytes(std::span(state_));
    const auto start_time = Clock::now();
    RETURN_IF_ERROR(attempt_.send_to_driver({FrameKind::kTile, tag_, bytes}));
    const std::chrono::duration<double> duration = Clock::now() - start_time;
    byte_time_s_ = duration.count() / static_cast<double>(bytes.size());
    const std::vector<double> diagnostics = std::exchange(diagnostics_, {});
    if (diagnostics.empty()) return {};
    return attempt_.send_to_driver({FrameKind::kTile, tag_, std::as_bytes(std::span(diagnostics))});
  }

  Result<void> send(int member_index, MessageStream stream,
                    std::span<const std::byte> data) override {
    meter_.start_communication();
    Result<void> status = attempt_.send_message(member_index, stream, tag_, data);
    meter_.finish_send(data.size());
    return status;
  }

  Result<void> receive(int member_index, MessageStream stream, std::span<std::byte> data) override {
    meter_.start_communication();
    const Result<ReceivedFrame> frame =
        attempt_.receive_message(member_index, stream, tag_, has_own_core_ && has_short_steps());
    meter_.finish_receive();
    RETURN_IF_ERROR(frame);
    if (frame->payload.size() != data.size()) {
      return make_error(ErrorCode::kModelFailure, "member_index={} sent size_bytes={}; expected {}",
                        member_index, frame->payload.size(), data.size());
    }
    // With libstdc++ 12, std::ranges::copy would move one byte at a time.
    std::copy_n(frame->payload.data(), data.size(), data.data());
    return {};
  }

  Result<bool> has_message(int member_index) override {
    meter_.start_communication();
    Result<bool> result = attempt_.has_message(member_index, tag_);
    meter_.finish_communication();
    return result;
  }

  Result<void> report_work(double work) override {
    return meter_.charge_work(work,
                              [this](double duration_s) { return attempt_.sleep_for(duration_s); });
  }

  ModelInstance& model_;
  const pb::Problem& problem_;
  MemberAttempt& attempt_;
  TaskMeter& meter_;
  MemberHistory& history_;
  const int session_socket_;
  const TaskListener& handle_task_start_;
  const int member_index_ = attempt_.get_member_index();
  const int member_count_ = attempt_.get_member_count();
  bool has_own_core_ = false;  // The only core of a host is shared with the daemon.
  FrameTag tag_;
  std::optional<TileGang> gang_;  // Absent if `state_` is the whole state.
  std::vector<double> state_;
  std::vector<double> diagnostics_;  // From a solve until they are sent.
  double byte_time_s_ = 0;
};

}  // namespace

GangMember::GangMember(const pb::GangMemberSettings& settings, FileDescriptor session_socket,
                       const GangLinkOptions& options)
    : session_socket_(std::move(session_socket)),
      meter_(settings),
      network_(settings.member_id(), session_socket_.get(), options, meter_) {}

Result<void> GangMember::serve_attempts(ModelInstance& model, const pb::Problem& problem,
                                        const TaskListener& handle_task_start) {
  prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  model.set_has_artificial_cost(meter_.has_artificial_cost());
  SessionPacket event;
  event.message.mutable_model_ready();
  send_packet(session_socket_.get(), event);
  MemberHistory history;
  while (const std::shared_ptr<MemberAttempt> attempt = network_.wait_for_attempt()) {
    AttemptSolver solver(model, problem, *attempt, meter_, history, session_socket_.get(),
                         handle_task_start);
    Error error = solver.solve_commands().error();
    if (model.has_ended()) return error;
    attempt->report_solve_failure(error);
  }
  return {};
}

}  // namespace parareal
