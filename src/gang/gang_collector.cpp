#include "gang/gang_collector.h"

#include <deque>
#include <numeric>

#include "gang/coordinator_links.h"
#include "gang/gathered_solve.h"
#include "gang/hint_estimation.h"
#include "gang/slow_member_detector.h"
#include "gang/tile_balancer.h"
#include "gang/tiling_description.h"
#include "protocol/core/timing.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/task.h"
#include "scheme/tiling/tile.h"
#include "storage/blob_file.h"

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;
using Cause = pb::GangFailureReport::Cause;
using LayoutPointer = std::shared_ptr<const TileLayout>;  // Null for an unsplit solve.

// One solve is gathered while the next one runs. This bounds every buffer on both sides.
constexpr size_t kMaxRunningSolveCount = 2;

struct QueuedSolve {
  pb::GangSessionMessage::Submission submission;
  // It is solved on another layout, and the next solve must give the same result.
  bool is_reference = false;
  // It takes so few steps that its reference can be solved unsplit.
  bool is_probe = false;

  bool has_output() const { return !is_reference && !is_probe; }
};

struct RunningSolve {
  QueuedSolve request;
  FrameTag tag;
  std::optional<Clock::time_point> scatter_time;  // Absent if the members kept their tiles.
  GatheredSolve output;
};

class Collector {
 public:
  Collector(const pb::GangCollectorSettings& settings, int session_socket,
            const GangLinkOptions& options)
      : settings_(settings),
        session_socket_(session_socket),
        poller_(options.heartbeat_interval),
        links_(
            session_socket, options, poller_,
            {std::bind_front(&Collector::handle_frame, this),
             std::bind_front(&Collector::fail_attempt, this, pb::GangFailureReport::CAUSE_MEMBER)}),
        slow_member_detector_(
            settings.members_size(),
            kFailureTimeout.count *
                std::chrono::duration<double>(options.heartbeat_interval).count()),
        activities_(settings.members_size()),
        is_member_ready_(settings.members_size()),
        measured_speeds_(settings.members_size()),
        initial_speeds_(settings.member_speeds().begin(), settings.member_speeds().end()) {}

  void run_event_loop() {
    links_.start_attempt(settings_.attempt_id(), settings_.members());
    poller_.watch_descriptor(session_socket_, EPOLLIN, [this] { read_session_socket(); });
    while (!has_session_ended_) {
      if (poller_.dispatch_events() && !has_failed_) handle_tick();
      if (has_failed_ || has_session_ended_) continue;
      if (const Result<void> status = advance_solves(); !status) {
        fail_attempt(pb::GangFailureReport::CAUSE_LEADER, -1, status.error());
      }
    }
  }

 private:
  void fail_attempt(Cause cause, int member_index, const Error& error) {
    if (std::exchange(has_failed_, true)) return;
    SessionPacket packet;
    *packet.message.mutable_failure() = make_failure_report(cause, member_index, error.message);
    send_packet(session_socket_, packet);
  }

  void report_activity() const {
    SessionPacket packet;
    pb::GangSessionMessage::Activity& total = *packet.message.mutable_activity();
    for (const pb::GangControl::Activity& activity : activities_) {
      total.add_busy_times_s(activity.busy_time_s());
      total.set_exchange_count(total.exchange_count() + activity.exchange_count());
    }
    send_packet(session_socket_, packet);
  }

  void handle_tick() {
    report_activity();
    links_.handle_tick();
    std::span<const double> cost_shares;
    if (!running_solves_.empty() && running_solves_[0].output.get_layout()) {
      cost_shares = running_solves_[0].output.get_layout()->cost_shares;
    }
    if (const auto member_index = slow_member_detector_.find_slow_member(cost_shares)) {
      fail_attempt(
          pb::GangFailureReport::CAUSE_SLOW_MEMBER, *member_index,
          make_error(ErrorCode::kUnavailable, "it hangs or is far slower than the other members"));
    }
  }

  void read_session_socket() {
    while (true) {
      auto packet = receive_packet(session_socket_);
      has_session_ended_ = !packet;
      if (!packet || !*packet) return;
      if (const pb::GangSessionMessage& message = (*packet)->message; message.has_submission()) {
        queue_task(message.submission());
      } else {
        links_.add_connection(**std::move(packet));
      }
    }
  }

  void queue_task(const pb::GangSessionMessage::Submission& submission) {
    if (submission.must_check_split() && can_split(submission.task())) {
      // Two layouts could agree with each other and differ from the unsplit solve.
      queued_solves_.push_back({.submission = submission, .is_reference = true, .is_probe = true});
      queued_solves_.push_back({.submission = submission, .is_probe = true});
      queued_solves_.push_back({.submission = submission, .is_reference = true});
    }
    queued_solves_.push_back({submission});
  }

  Result<void> handle_frame(int member_index, const GangFrame& frame) {
    const auto solve = std::ranges::find(running_solves_, frame.tag, &RunningSolve::tag);
    const bool has_solve = solve != running_solves_.end();
    if (frame.kind == FrameKind::kTile && has_solve) {
      return solve->output.add_tile(member_index, frame.get_values());
    }
    const auto control = parse_control_frame(frame);
    RETURN_IF_ERROR(control);
    if (control->has_report() && has_solve) {
      if (!are_hints_complete(hints_)) hints_ = parse_hints(control->report().hints());
      return solve->output.add_report(member_index, control->report());
    }
    if (control->has_ready() && !is_member_ready_[member_index]) {
      return handle_ready(member_index, control->ready());
    }
    if (control->has_activity()) {
      activities_[member_index] = control->activity();
      slow_member_detector_.record_activity(member_index, control->activity());
      return {};
    }
    if (!control->has_failure()) return make_unexpected_frame_error(frame);
    const pb::GangFailureReport& failure = control->failure();
    fail_attempt(failure.cause(), failure.member_index(),
                 {ErrorCode::kUnavailable, failure.message()});
    return {};
  }

  Result<void> handle_ready(int member_index, const pb::GangControl::Ready& ready) {
    if (member_index == 0 && get_tile_count() > 1) {
      tiling_description_ = ready;
      const auto tiling = parse_tiling(tiling_description_, get_value_count());
      RETURN_IF_ERROR(tiling);
      tiling_ = *tiling;
    }
    is_member_ready_[member_index] = true;
    measured_speeds_[member_index] = ready.work_per_second();
    if (!are_hints_complete(hints_)) hints_ = parse_hints(ready.hints());
    if (++ready_member_count_ == settings_.members_size() && get_tile_count() > 1) {
      apply_measured_speeds(measured_speeds_, initial_speeds_);
      balancer_.emplace(tiling_, get_initial_speeds(get_tile_count()));
    }
    return {};
  }

  Result<void> advance_solves() {
    RETURN_IF_ERROR(start_solves());
    while (!has_failed_ && !running_solves_.empty() && running_solves_[0].output.is_complete()) {
      RunningSolve solve = std::move(running_solves_.front());
      running_solves_.pop_front();
      const auto gather_time = Clock::now();
      RETURN_IF_ERROR(finish_solve(solve));
      last_gather_time_ = gather_time;
    }
    return {};
  }

  Result<void> start_solves() {
    while (ready_member_count_ == settings_.members_size() && !queued_solves_.empty() &&
           running_solves_.size() < kMaxRunningSolveCount) {
      const QueuedSolve& request = queued_solves_.front();
      const LayoutPointer layout = choose_layout(request);
      if (!request.submission.task().inputs().empty()) {
        RETURN_IF_ERROR(start_solve_from_blob(request, layout));
      } else if (resident_layout_ == layout) {
        start_solve(request, layout, /*input=*/{});
      } else if (!running_solves_.empty()) {
        return {};  // The new layout needs the previous output.
      } else if (last_output_.empty()) {
        return make_error(ErrorCode::kInvalidArgument, "the attempt's first task has no input");
      } else {
        start_solve(request, layout, last_output_);
      }
      queued_solves_.pop_front();
    }
    return {};
  }

  LayoutPointer choose_layout(const QueuedSolve& request) const {
    if (!can_split(request.submission.task())) return nullptr;
    if (!request.is_reference) return balancer_->get_layout();
    // One tile less moves the boundaries, and also exposes a dependence on the tile count.
    if (request.is_probe || get_tile_count() == 2) return nullptr;
    return std::make_shared<const TileLayout>(
        compute_tile_layout(tiling_, get_initial_speeds(get_tile_count() - 1)));
  }

  Result<void> start_solve_from_blob(const QueuedSolve& request, const LayoutPointer& layout) {
    std::vector<double> input = take_buffer();
    const std::span bytes = std::as_writable_bytes(std::span(input));
    const BlobFile blob{request.submission.input_path(),
                        request.submission.task().inputs(0).digest(), std::ssize(bytes),
                        request.submission.input_checksum()};
    auto file = open_blob_file(blob);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(BlobReader(blob, *std::move(file), bytes.size()).read_chunk(bytes));
    start_solve(request, layout, input);
    free_buffer_ = std::move(input);
    return {};
  }

  // With an empty `input`, the members continue from their tiles.
  void start_solve(const QueuedSolve& request, const LayoutPointer& layout,
                   std::span<const double> input) {
    const pb::Task& task = request.submission.task();
    const FrameTag tag{settings_.attempt_id(), ++last_sequence_number_, task.slice_index()};
    const auto scatter_time = input.empty() ? std::nullopt : std::optional(Clock::now());
    pb::GangControl control;
    pb::GangControl::Command& command = *control.mutable_command();
    *command.mutable_task() = task;
    command.set_is_probe(request.is_probe);
    command.set_has_input(!input.empty());
    if (layout && !input.empty()) describe_tiles(layout->tiles, command);
    *command.mutable_hints() = describe_hints(hints_);
    for (int index = 0; index < (layout ? std::ssize(layout->tiles) : 1); ++index) {
      links_.send_control(index, tag, control);
      if (input.empty()) continue;
      if (layout) {
        links_.send_tile(index, tag, extract_tile(tiling_, layout->tiles[index], input));
      } else {
        links_.send_tile(index, tag, input);
      }
    }
    resident_layout_ = request.has_output() ? std::optional(layout) : std::nullopt;
    const pb::Problem& problem = settings_.problem();
    int64_t diagnostic_value_count = request.is_probe ? 0 : count_diagnostic_values(problem, task);
    // Tiles arrive unpacked.
    if (layout && diagnostic_value_count > 0) {
      diagnostic_value_count = count_unpacked_values(problem, task.slice_index());
    }
    running_solves_.push_back(
        {request, tag, scatter_time,
         GatheredSolve(problem, tiling_, layout, take_buffer(), diagnostic_value_count)});
  }

  Result<void> finish_solve(RunningSolve& solve) {
    free_buffer_ = solve.output.take_state();
    if (!solve.request.has_output()) {
      check_split(solve, solve.output.compute_result(free_buffer_));
      return start_solves();
    }
    std::swap(last_output_, free_buffer_);
    SessionPacket packet;
    pb::GangSessionMessage::Output& output = *packet.message.mutable_output();
    evaluate_measurements(solve, output);
    RETURN_IF_ERROR(start_solves());  // The members compute while the output is hashed and written.

    *output.mutable_result() = solve.output.compute_result(last_output_);
    check_split(solve, output.result());
    if (has_failed_) return {};
    for (int index = 0; index < output.result().outputs_size(); ++index) {
      const std::vector<double>& values =
          index == 0 ? last_output_ : solve.output.get_diagnostics();
      const auto checksum = write_blob_file(solve.request.submission.output_paths().at(index),
                                            std::as_bytes(std::span(values)));
      RETURN_IF_ERROR(checksum);
      output.add_checksums(*checksum);
    }
    send_packet(session_socket_, packet);
    return {};
  }

  void check_split(const RunningSolve& solve, const pb::TaskResult& result) {
    const auto reference = std::exchange(
        reference_result_, solve.request.is_reference ? std::optional(result) : std::nullopt);
    if (!solve.output.has_consistent_work() ||
        (reference && reference->SerializeAsString() != result.SerializeAsString())) {
      fail_attempt(pb::GangFailureReport::CAUSE_SPLIT_MISMATCH, -1,
                   make_error(ErrorCode::kModelFailure,
                              "the output or the work of slice_index={} depends on its tiles",
                              solve.tag.slice_index));
    }
  }

  void evaluate_measurements(const RunningSolve& solve, pb::GangSessionMessage::Output& output) {
    const LayoutPointer& layout = solve.output.get_layout();
    std::vector<double> solve_times_s;
    for (const pb::TileMeasurement& measurement : solve.output.get_measurements()) {
      output.add_cost_shares(layout ? layout->cost_shares[solve_times_s.size()] : 1);
      output.add_busy_times_s(measurement.busy_time_s());
      solve_times_s.push_back(measurement.busy_time_s() + measurement.communication_time_s());
    }
    if (solve.scatter_time) {
      // The other members also waited for the scatter to reach the last one.
      output.set_solve_time_s(std::ranges::min(solve_times_s));
      const std::chrono::duration<double> duration =
          Clock::now() - std::max(*solve.scatter_time, last_gather_time_);
      scatter_time_s_ = duration.count() - output.solve_time_s();
    } else {
      output.set_solve_time_s(std::reduce(solve_times_s.begin(), solve_times_s.end()) /
                              static_cast<double>(solve_times_s.size()));
    }
    if (!layout) return;
    const bool is_new_layout = std::exchange(measured_layout_, layout) != layout;
    update_hints(solve.output.get_measurements(), /*has_opened_links=*/is_new_layout, hints_);
    if (layout == balancer_->get_layout()) {
      balancer_->record_solve({output.busy_times_s().data(), solve_times_s.size()},
                              scatter_time_s_);
    }
  }

  std::vector<double> take_buffer() {
    free_buffer_.resize(get_value_count());
    return std::exchange(free_buffer_, {});
  }

  int64_t get_value_count() const {
    return settings_.problem().state_size_bytes() / sizeof(double);
  }

  int get_tile_count() const {
    return std::min(settings_.members_size(), settings_.problem().max_tile_count());
  }

  bool can_split(const pb::Task& task) const {
    return get_tile_count() > 1 && can_split_task(settings_.problem(), task);
  }

  std::span<const double> get_initial_speeds(size_t member_count) const {
    return std::span(initial_speeds_).first(member_count);
  }

  const pb::GangCollectorSettings& settings_;
  const int session_socket_;
  SocketPoller poller_;
  CoordinatorLinks links_;
  SlowMemberDetector slow_member_detector_;
  bool has_failed_ = false;
  bool has_session_ended_ = false;
  std::vector<pb::GangControl::Activity> activities_;
  std::vector<bool> is_member_ready_;
  int ready_member_count_ = 0;
  std::vector<double> measured_speeds_;  // In earlier attempts.
  std::vector<double> initial_speeds_;

  pb::GangControl::Ready tiling_description_;  // Holds the column costs of `tiling_`.
  PararealTiling tiling_{};
  std::optional<TileBalancer> balancer_;
  GangHints hints_;
  LayoutPointer measured_layout_;
  Clock::time_point last_gather_time_;
  double scatter_time_s_ = 0;

  std::deque<QueuedSolve> queued_solves_;
  std::deque<RunningSolve> running_solves_;
  uint32_t last_sequence_number_ = 0;
  // In which the members will hold the output of the last task that was started.
  std::optional<LayoutPointer> resident_layout_;
  std::vector<double> last_output_;
  std::vector<double> free_buffer_;
  std::optional<pb::TaskResult> reference_result_;
};

}  // namespace

void collect_attempt(const pb::GangCollectorSettings& settings, int session_socket,
                     const GangLinkOptions& options) {
  Collector(settings, session_socket, options).run_event_loop();
}

}  // namespace parareal
