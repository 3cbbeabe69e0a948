#include "gang_runtime/driver_worker.h"

#include <deque>

#include "common/steady_time.h"
#include "gang_runtime/core/driver.h"
#include "gang_runtime/driver_links.h"
#include "gang_runtime/gathered_solve.h"
#include "gang_runtime/hint_estimation.h"
#include "gang_runtime/tiling_description.h"
#include "scheme/output/output_plan.h"
#include "scheme/tiling/tile.h"
#include "storage/blob_file.h"

namespace parareal {
namespace {

using Submission = pb::GangSessionMessage::Submission;

// Executes the decisions of a Driver.
class DriverWorker {
 public:
  DriverWorker(const pb::Problem& problem, int session_socket, const GangLinkOptions& options)
      : problem_(problem),
        session_socket_(session_socket),
        poller_(options.heartbeat_interval),
        links_(session_socket, options, poller_,
               {std::bind_front(&DriverWorker::handle_frame, this),
                std::bind_front(&DriverWorker::record_failure, this,
                                pb::GangFailureReport::CAUSE_MEMBER)}),
        driver_(problem) {}

  void run_event_loop() {
    poller_.watch_descriptor(session_socket_, EPOLLIN, [this] { read_session_socket(); });
    while (!has_session_ended_) {
      if (poller_.dispatch_events()) handle_tick();
      if (!attempt_ || has_session_ended_) continue;
      if (const Result<void> status = advance_solves(); !status) {
        record_failure(pb::GangFailureReport::CAUSE_LEADER, -1, status.error());
      }
      if (attempt_->failure) report_failure();
    }
  }

 private:
  struct Member {
    bool is_ready = false;
    pb::GangControl::Activity activity;
  };
  struct RunningSolve {
    SolvePurpose purpose;
    FrameTag tag;
    GatheredSolve output;
    // It is reported after the earlier solves' outputs, so that it is attributed to this task.
    std::optional<pb::GangFailureReport> failure{};
  };
  struct Attempt {
    GangAttemptId attempt_id;
    std::vector<Member> members;
    std::deque<Submission> submissions{};  // Those whose output is not written yet.
    size_t started_submission_count = 0;
    std::deque<RunningSolve> running_solves{};
    uint32_t last_sequence_number = 0;
    std::optional<pb::GangFailureReport> failure{};
  };

  void send_to_daemon(GangAttemptId attempt_id, SessionPacket& packet) const {
    packet.message.set_attempt_id(attempt_id);
    send_packet(session_socket_, packet);
  }

  void record_failure(pb::GangFailureReport::Cause cause, int member_index, const Error& error) {
    if (!attempt_->failure)
      attempt_->failure = make_failure_report(cause, member_index, error.message);
  }

  void report_failure() {
    SessionPacket packet;
    *packet.message.mutable_failure() = *attempt_->failure;
    send_to_daemon(attempt_->attempt_id, packet);
    end_attempt();
  }

  void handle_tick() {
    links_.handle_tick();
    if (!attempt_) return;
    SessionPacket packet;
    pb::GangSessionMessage::Activity& activity = *packet.message.mutable_activity();
    for (const Member& member : attempt_->members) {
      activity.add_busy_times_s(member.activity.busy_time_s());
      activity.set_exchange_count(activity.exchange_count() + member.activity.exchange_count());
    }
    activity.set_is_solving_unsplit(driver_.is_solving_unsplit());
    send_to_daemon(attempt_->attempt_id, packet);
  }

  void read_session_socket() {
    while (true) {
      auto packet = receive_packet(session_socket_);
      has_session_ended_ = !packet;
      if (!packet || !*packet) return;
      handle_packet(**std::move(packet));
    }
  }

  void handle_packet(SessionPacket packet) {
    const pb::GangSessionMessage& message = packet.message;
    if (message.has_connection()) {
      links_.add_connection(std::move(packet));
    } else if (message.has_attempt_start()) {
      start_attempt(message.attempt_id(), message.attempt_start());
    } else if (message.has_attempt_end()) {
      end_attempt();
      send_packet(session_socket_, packet);
    } else if (message.has_submission() && attempt_) {
      attempt_->submissions.push_back(message.submission());
      driver_.submit_task(message.submission().task(), message.submission().must_check_split());
    }
  }

  void start_attempt(GangAttemptId attempt_id, const pb::GangSessionMessage::AttemptStart& start) {
    attempt_ = Attempt{attempt_id, std::vector<Member>(start.members_size())};
    std::vector<GangMemberAddress> members;
    for (int index = 0; index < start.members_size(); ++index) {
      const pb::GangPeer& peer = start.members(index);
      members.push_back({peer.node_address(), peer.member_id(), start.member_speeds(index)});
    }
    driver_.start_attempt(std::move(members));
    links_.start_attempt(attempt_id, start.members());
  }

  void end_attempt() {
    links_.end_attempt();
    driver_.end_attempt();
    attempt_.reset();
  }

  Result<void> handle_frame(int member_index, const GangFrame& frame) {
    const auto solve = std::ranges::find(attempt_->running_solves, frame.tag, &RunningSolve::tag);
    const bool has_solve = solve != attempt_->running_solves.end();
    if (frame.kind == FrameKind::kTile && has_solve) {
      return solve->output.add_tile(member_index, frame.get_values());
    }
    const auto control = parse_control_frame(frame);
    RETURN_IF_ERROR(control);
    if (control->has_report() && has_solve) {
      if (!are_hints_complete(hints_)) hints_ = parse_hints(control->report().hints());
      return solve->output.add_report(member_index, control->report());
    }
    Member& member = attempt_->members[member_index];
    if (control->has_ready() && !std::exchange(member.is_ready, true)) {
      return handle_ready(member_index, control->ready());
    }
    if (control->has_activity()) {
      member.activity = control->activity();
      return {};
    }
    if (!control->has_failure()) return make_unexpected_frame_error(frame);
    handle_failure_report(member_index, control->failure());
    return {};
  }

  void handle_failure_report(int member_index, const pb::GangFailureReport& failure) {
    const auto solve = std::ranges::find_if(attempt_->running_solves, [&](const auto& solve) {
      return solve.output.awaits_member(member_index);
    });
    const bool is_solve_failure = failure.cause() == pb::GangFailureReport::CAUSE_SOLVE &&
                                  solve != attempt_->running_solves.end();
    auto& first_failure = is_solve_failure ? solve->failure : attempt_->failure;
    if (!first_failure) first_failure = failure;
  }

  Result<void> handle_ready(int member_index, const pb::GangControl::Ready& ready) {
    if (member_index == 0 && driver_.needs_tiling()) {
      tiling_description_ = ready;
      const auto tiling = parse_tiling(tiling_description_, get_value_count());
      RETURN_IF_ERROR(tiling);
      driver_.set_tiling(tiling_ = *tiling);
    }
    driver_.handle_member_ready();
    return {};
  }

  // Outputs that were gathered before a failure are still written.
  Result<void> advance_solves() {
    std::deque<RunningSolve>& solves = attempt_->running_solves;
    while (!solves.empty() && solves.front().output.is_complete()) {
      RunningSolve solve = std::move(solves.front());
      solves.pop_front();
      const Result<bool> is_accepted = finish_solve(solve);
      RETURN_IF_ERROR(is_accepted);
      if (*is_accepted) continue;
      attempt_->failure = make_failure_report(
          pb::GangFailureReport::CAUSE_SPLIT_MISMATCH, -1,
          fmt::format("the output or the work of slice_index={} depends on its tiles",
                      solve.tag.slice_index));
      return {};
    }
    if (!solves.empty() && solves.front().failure) attempt_->failure = solves.front().failure;
    return start_solves();
  }

  Result<void> start_solves() {
    while (!attempt_->failure) {
      const auto solve = driver_.start_next_solve(get_steady_time_s());
      RETURN_IF_ERROR(solve);
      if (!*solve) break;
      const Result<std::span<const double>> input = load_input((*solve)->input);
      RETURN_IF_ERROR(input);
      if ((*solve)->must_keep_input) probe_state_.assign(input->begin(), input->end());
      start_solve(**solve, *input);
    }
    return {};
  }

  // The result is valid until the next `take_buffer`.
  Result<std::span<const double>> load_input(GangSolve::Input input) {
    if (input == GangSolve::Input::kResident) return std::span<const double>();
    if (input == GangSolve::Input::kLastOutput) return std::span<const double>(last_output_);
    if (input == GangSolve::Input::kProbeState) return std::span<const double>(probe_state_);
    const Submission& submission = attempt_->submissions.at(attempt_->started_submission_count);
    free_buffer_.resize(get_value_count());
    const std::span bytes = std::as_writable_bytes(std::span(free_buffer_));
    const BlobFile blob{submission.input_path(), submission.task().inputs(0).digest(),
                        std::ssize(bytes), submission.input_checksum()};
    auto file = open_blob_file(blob);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(BlobReader(blob, *std::move(file), bytes.size()).read_chunk(bytes));
    return std::span<const double>(free_buffer_);
  }

  // With an empty `input`, the members continue from their tiles.
  void start_solve(const GangSolve& solve, std::span<const double> input) {
    const LayoutPointer& layout = solve.layout;
    const FrameTag tag{attempt_->attempt_id, ++attempt_->last_sequence_number,
                       solve.task.slice_index()};
    pb::GangControl control;
    pb::GangControl::Command& command = *control.mutable_command();
    *command.mutable_task() = solve.task;
    command.set_is_probe(is_probe(solve.purpose));
    command.set_has_input(!input.empty());
    const bool is_new_layout = std::exchange(commanded_layout_, layout) != layout;
    if (layout && (is_new_layout || !input.empty())) describe_tiles(layout->tiles, command);
    *command.mutable_hints() = describe_hints(hints_);
    for (int index = 0; index < static_cast<int>(solve.get_member_count()); ++index) {
      links_.send_control(index, tag, control);
      if (input.empty()) continue;
      if (layout) {
        links_.send_tile(index, tag, extract_tile(tiling_, layout->tiles[index], input));
      } else {
        links_.send_tile(index, tag, input);
      }
    }
    if (solve.purpose == SolvePurpose::kOutput) ++attempt_->started_submission_count;
    attempt_->running_solves.push_back({solve.purpose, tag,
                                        GatheredSolve(problem_, tiling_, layout, take_buffer(),
                                                      count_gathered_diagnostics(solve))});
  }

  int64_t count_gathered_diagnostics(const GangSolve& solve) const {
    const int64_t count =
        is_probe(solve.purpose) ? 0 : count_diagnostic_values(problem_, solve.task);
    // Tiles arrive unpacked.
    return solve.layout && count > 0 ? count_unpacked_values(problem_, solve.task.slice_index())
                                     : count;
  }

  // Returns false if the result depends on the layout.
  Result<bool> finish_solve(RunningSolve& solve) {
    const bool has_output = solve.purpose == SolvePurpose::kOutput;
    free_buffer_ = solve.output.take_state();
    const GangTiming timing = evaluate_measurements(solve);
    Result<void> start_status;
    if (has_output) {
      std::swap(last_output_, free_buffer_);
      start_status = start_solves();  // The members compute while it is hashed and written.
    }
    const pb::TaskResult result =
        solve.output.compute_result(has_output ? last_output_ : free_buffer_);
    if (!solve.output.has_consistent_work() || !driver_.accept_result(result)) return false;
    if (has_output) RETURN_IF_ERROR(write_output(result, solve.output.get_diagnostics(), timing));
    RETURN_IF_ERROR(start_status);
    return true;
  }

  GangTiming evaluate_measurements(const RunningSolve& solve) {
    const std::vector<pb::TileMeasurement>& measurements = solve.output.get_measurements();
    if (const LayoutPointer& layout = solve.output.get_layout();
        layout && solve.purpose == SolvePurpose::kOutput) {
      const bool is_new_layout = std::exchange(measured_layout_, layout) != layout;
      update_hints(measurements, /*has_opened_links=*/is_new_layout, hints_);
    }
    std::vector<TileTimes> tile_times(measurements.size());
    std::ranges::transform(measurements, tile_times.begin(), [](const auto& measurement) {
      return TileTimes{measurement.busy_time_s(), measurement.communication_time_s()};
    });
    return driver_.finish_solve(tile_times, get_steady_time_s());
  }

  Result<void> write_output(const pb::TaskResult& result, std::span<const double> diagnostics,
                            const GangTiming& timing) {
    SessionPacket packet;
    pb::GangSessionMessage::Output& output = *packet.message.mutable_output();
    *output.mutable_result() = result;
    for (int index = 0; index < result.outputs_size(); ++index) {
      const auto checksum = write_blob_file(attempt_->submissions.front().output_paths().at(index),
                                            std::as_bytes(index == 0 ? last_output_ : diagnostics));
      RETURN_IF_ERROR(checksum);
      output.add_checksums(*checksum);
    }
    output.set_solve_time_us(timing.solve_time.count());
    for (const GangTiming::Member& member : timing.members) {
      output.add_cost_shares(member.cost_share);
      output.add_busy_times_us(member.busy_time.count());
    }
    attempt_->submissions.pop_front();
    --attempt_->started_submission_count;
    send_to_daemon(attempt_->attempt_id, packet);
    return {};
  }

  std::vector<double> take_buffer() {
    free_buffer_.resize(get_value_count());
    return std::exchange(free_buffer_, {});
  }

  int64_t get_value_count() const { return problem_.state_size_bytes() / sizeof(double); }

  const pb::Problem& problem_;
  const int session_socket_;
  SocketPoller poller_;
  DriverLinks links_;
  bool has_session_ended_ = false;

  pb::GangControl::Ready tiling_description_;  // Holds the column costs of `tiling_`.
  PararealTiling tiling_{};
  Driver driver_;
  std::optional<Attempt> attempt_;
  GangHints hints_;
  LayoutPointer commanded_layout_;
  LayoutPointer measured_layout_;

  std::vector<double> last_output_;
  std::vector<double> probe_state_;
  std::vector<double> free_buffer_;
};

}  // namespace

void drive_gang(const pb::Problem& problem, int session_socket, const GangLinkOptions& options) {
  DriverWorker(problem, session_socket, options).run_event_loop();
}

}  // namespace parareal
