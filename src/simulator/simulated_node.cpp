// The life cycle, clock and client connections of a SimulatedNode.
#include "simulator/simulated_node.h"

#include <utility>

#include "protocol/core/timing.h"
#include "simulator/client_requests.h"

namespace parareal::simulator {
namespace {

constexpr int64_t kInitialWallTimeMs = 1'800'000'000'000;

}  // namespace

SimulatedNode::SimulatedNode(SimulationContext& context, int index, NodeConfig config,
                             MachineProperties properties)
    : context_(context),
      loop_(context.loop),
      index_(index),
      config_(std::move(config)),
      properties_(properties),
      processor_(loop_, config_.solve_slot_count, properties.speed) {
  context.network.attach_endpoint(config_.address, *this);
  if (!is_compute_node()) context.checker.add_disk(config_.name, config_.failure_domain, disk_);
}

void SimulatedNode::add_seed_address(const std::string& address) {
  std::erase(config_.seed_addresses, address);
  config_.seed_addresses.push_back(address);
}

void SimulatedNode::start() {
  if (is_running()) return;
  loop_.log("{} starts", get_name());
  Random& random = loop_.get_random();
  config_.random_seed = random.draw_bits();
  clock_value_ = random.draw_skewed_duration(std::chrono::hours(1000), 40);
  clock_set_time_ = loop_.get_time();
  stop_reason_.clear();
  StoredState stored_state = disk_.get_stored_state();
  stored_state.member_list = member_list_;
  node_ = std::make_unique<Node>(config_, stored_state, *this);
  post(random.draw_duration(Duration(0), node_->get_tick_interval()), [this] { schedule_tick(); });
}

void SimulatedNode::crash(CrashKind kind) {
  if (is_running()) {
    loop_.log("{} {}", get_name(), kind == CrashKind::kProcess ? "crashes" : "loses power");
    node_.reset();
    ++crash_count_;
    is_paused_ = false;
    deferred_actions_.clear();
    queued_batch_ids_.clear();
    active_transfers_.clear();
    gangs_.handle_crash();
    model_ready_times_.clear();
    processor_.cancel_all_tasks();
    processor_.set_frozen(false);
    disk_.interrupt_writes(loop_.get_random());
    for (auto& [request_id, request] : std::exchange(pending_requests_, {})) {
      loop_.schedule(Duration(0), [on_response = std::move(request.on_response)] {
        on_response(make_unavailable_response("connection reset"));
      });
    }
  }
  if (kind == CrashKind::kPowerLoss) disk_.lose_page_cache(loop_.get_random());
}

void SimulatedNode::terminate() {
  dispatch([this] {
    loop_.log("{} gets SIGTERM", get_name());
    node_->begin_handover();
    poll_handover(loop_.get_time() + kHandoverTimeout);
  });
}

void SimulatedNode::poll_handover(Instant deadline) {
  post(std::chrono::milliseconds(100), [this, deadline] {
    if (!node_->has_handed_over() && loop_.get_time() < deadline) return poll_handover(deadline);
    node_->announce_exit();
    crash(CrashKind::kProcess);
  });
}

void SimulatedNode::pause() {
  if (!is_running() || is_paused_) return;
  loop_.log("{} pauses", get_name());
  is_paused_ = true;
  processor_.set_frozen(true);
}

void SimulatedNode::resume() {
  if (!is_paused_) return;
  loop_.log("{} resumes", get_name());
  is_paused_ = false;
  processor_.set_frozen(false);
  for (Action& action : std::exchange(deferred_actions_, {})) dispatch(std::move(action));
}

void SimulatedNode::stop_node(const std::string& reason) {
  loop_.log("{} stops: {}", get_name(), reason);
  stop_reason_ = reason;
  post(Duration(0), [this] { crash(CrashKind::kProcess); });
}

void SimulatedNode::post(Duration delay, Action action) {
  loop_.schedule(delay, [this, crash_count = crash_count_, action = std::move(action)]() mutable {
    if (crash_count == crash_count_) dispatch(std::move(action));
  });
}

void SimulatedNode::dispatch(Action action) {
  if (is_paused_) {
    deferred_actions_.push_back(std::move(action));
  } else if (is_running()) {
    action();
  }
}

void SimulatedNode::schedule_tick() {
  post(from_seconds(to_seconds(node_->get_tick_interval()) / clock_rate_), [this] {
    node_->handle_tick();
    schedule_tick();
  });
}

void SimulatedNode::set_clock_rate(double rate) {
  clock_value_ = get_time();
  clock_set_time_ = loop_.get_time();
  clock_rate_ = rate;
}

Instant SimulatedNode::get_time() const {
  const auto elapsed_us = static_cast<double>((loop_.get_time() - clock_set_time_).count());
  return clock_value_ + Duration(static_cast<int64_t>(elapsed_us * clock_rate_));
}

int64_t SimulatedNode::get_wall_time_ms() const {
  return kInitialWallTimeMs + loop_.get_time().count() / 1000 + faults_.wall_clock_offset_ms;
}

void SimulatedNode::write_log(LogLevel level, std::string_view message) {
  if (level >= LogLevel::kWarning) loop_.add_warning(get_name(), message);
  loop_.log("{} logs: {}", get_name(), message);
}

void SimulatedNode::send_message(const std::string& address, std::string message) {
  context_.network.send_message(index_, address, std::move(message));
}

void SimulatedNode::send_bulk_probe(const std::string& address, std::string message) {
  context_.network.send_message(index_, address, std::move(message), /*is_bulk_probe=*/true);
}

void SimulatedNode::receive_message(std::string message) {
  if (!is_paused_ && is_running()) return node_->handle_message(message);
  dispatch([this, message = std::move(message)] { node_->handle_message(message); });
}

void SimulatedNode::send_request(const pb::ClientRequest& request, ResponseHandler on_response) {
  if (!is_running()) {
    return loop_.schedule(Duration(0), [on_response = std::move(on_response)] {
      on_response(make_unavailable_response("connection refused"));
    });
  }
  const RequestId request_id = next_request_id_++;
  pending_requests_[request_id] = {loop_.get_time(), request.fetch_blob().digest(),
                                   std::move(on_response)};
  post(draw_notification_delay(), [this, request_id, request] {
    if (!upload_inputs(request.submit().job())) {
      return send_response(request_id, make_unavailable_response("the upload failed"));
    }
    node_->handle_client_request(request_id, request);
  });
}

void SimulatedNode::send_response(RequestId request_id, pb::ClientResponse response) {
  auto entry = pending_requests_.extract(request_id);
  if (!loop_.require(!entry.empty(), "environment: {} answers request_id={}, which is not pending",
                     get_name(), request_id)) {
    return;
  }
  const Digest& digest = entry.mapped().fetched_digest;
  if (!digest.empty() && response.error_code() == 0 && read_blob(digest) == nullptr) {
    response = make_unavailable_response("the blob is corrupt");
  }
  loop_.schedule(Duration(0), [on_response = std::move(entry.mapped().on_response),
                               response = std::move(response)] { on_response(response); });
}

std::optional<Instant> SimulatedNode::get_oldest_request_time() const {
  if (pending_requests_.empty()) return std::nullopt;
  return pending_requests_.begin()->second.arrival_time;
}

// The daemon's threads report to the Node through its event queue, so other events can intervene.
Duration SimulatedNode::draw_notification_delay() {
  return loop_.get_random().draw_duration(Duration(0), Duration(300));
}

}  // namespace parareal::simulator
