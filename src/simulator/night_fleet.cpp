#include "simulator/night_fleet.h"

#include <algorithm>
#include <cmath>

namespace parareal::simulator {

NightFleet::NightFleet(SimulatedCluster& cluster, const NightOptions& options,
                       const MachineProperties& properties)
    : cluster_(cluster),
      loop_(cluster.get_loop()),
      options_(options),
      machines_(options.node_count) {
  // Speeds are evenly spaced, and assigned in random order.
  const double slowest_speed = 2 / (1 + options.speed_spread);
  std::vector<double> speeds;
  for (int index = 0; index < options.node_count; ++index) {
    const double rank = (index + 0.5) / options.node_count;
    speeds.push_back(slowest_speed * (1 + (options.speed_spread - 1) * rank));
    std::swap(speeds.back(), loop_.get_random().draw_element(speeds));
  }
  for (int index = 0; index < options.node_count; ++index) {
    Machine& machine = machines_[index];
    NodeOptions& node = machine.options;
    node.machine = properties;
    node.machine.speed = speeds[index];
    node.solve_slot_count = options.slot_counts[index % options.slot_counts.size()];
    machine.is_permanent = index < options.storage_node_count;
    if (machine.is_permanent) {
      node.solve_slot_count = options.storage_slot_count.value_or(node.solve_slot_count);
    } else if (options.storage_node_count > 0) {
      node.role = pb::NODE_ROLE_COMPUTE;
    }
  }
}

void NightFleet::form_cluster() {
  for (Machine& machine : machines_) {
    if (machine.is_permanent || options_.join_period_s == 0) start_node(machine);
  }
  cluster_.wait_until_formed();
}

void NightFleet::start_night(double serial_work_s) {
  start_time_ = loop_.get_time();
  Random& random = loop_.get_random();
  double speed_sum = 0;
  for (Machine& machine : machines_) {
    speed_sum += machine.get_speed_sum();
    if (!machine.node) schedule_start(machine, random.draw_fraction() * options_.join_period_s);
  }
  const int replacement_count = count_machines(options_.replaced_share);
  for (int index = 0; index < replacement_count; ++index) {
    const bool has_notice = index < std::lround(options_.notice_share * replacement_count);
    loop_.schedule(from_seconds(random.draw_fraction() * serial_work_s / speed_sum),
                   [this, has_notice] { replace_node(has_notice); });
  }
  loop_.schedule(from_seconds(options_.event_time_s), [this] { inject_faults(); });
}

void NightFleet::destroy_compute_nodes() {
  has_ended_ = true;
  for (Machine& machine : machines_) {
    if (!machine.is_permanent) destroy_node(machine);
  }
}

int NightFleet::count_live_slots() const {
  int slot_count = 0;
  for (const Machine& machine : machines_) {
    if (machine.node) slot_count += machine.options.solve_slot_count;
  }
  return slot_count;
}

double NightFleet::integrate_capacity_s(double time_s) const {
  double work_s = 0;
  for (const auto& [time, change] : speed_sum_changes_)
    work_s += change * std::clamp(time_s - to_seconds(time - start_time_), 0.0, time_s);
  return work_s;
}

double NightFleet::compute_live_floor_s(double work_s) const {
  double time_s = 0;
  double speed_sum = 0;
  for (const auto& [time, change] : speed_sum_changes_) {
    const double interval_s = std::max(to_seconds(time - start_time_), 0.0) - time_s;
    if (speed_sum * interval_s >= work_s) break;
    work_s -= speed_sum * interval_s;
    time_s += interval_s;
    speed_sum += change;
  }
  return time_s + work_s / speed_sum;
}

void NightFleet::start_node(Machine& machine) {
  if (has_ended_) return;
  machine.node = &cluster_.add_node(machine.options);
  machine.has_notice = false;
  speed_sum_changes_[loop_.get_time()] += machine.get_speed_sum();
}

void NightFleet::end_capacity(Machine& machine) {
  machine.node = nullptr;
  speed_sum_changes_[loop_.get_time()] -= machine.get_speed_sum();
}

void NightFleet::destroy_node(Machine& machine) {
  if (!machine.node) return;
  machine.node->crash(CrashKind::kPowerLoss);
  if (machine.options.role == pb::NODE_ROLE_COMPUTE) machine.node->get_disk().restore_image({});
  end_capacity(machine);
}

void NightFleet::schedule_start(Machine& machine, double delay_s) {
  loop_.schedule(from_seconds(delay_s), [this, &machine] { start_node(machine); });
}

NightFleet::Machine* NightFleet::draw_preemptible_machine() {
  const auto can_leave = [](const Machine& machine) {
    return machine.node && !machine.is_permanent && !machine.has_notice;
  };
  if (std::ranges::none_of(machines_, can_leave)) return nullptr;
  while (true) {
    if (Machine& machine = loop_.get_random().draw_element(machines_); can_leave(machine))
      return &machine;
  }
}

int NightFleet::count_machines(double share) const {
  return static_cast<int>(std::lround(share * (options_.node_count - options_.storage_node_count)));
}

// A machine counts as capacity until its notice ends, even if its node exits sooner.
void NightFleet::replace_node(bool has_notice) {
  Machine* machine = draw_preemptible_machine();
  if (!machine) return;
  ++replacement_count_;
  machine->has_notice = true;
  if (has_notice && machine->options.role == pb::NODE_ROLE_COMPUTE) machine->node->terminate();
  loop_.schedule(from_seconds(has_notice ? options_.notice_s : 0), [this, machine] {
    destroy_node(*machine);
    schedule_start(*machine, options_.replacement_delay_s);
  });
}

void NightFleet::inject_faults() {
  const int killed_count = count_machines(options_.killed_share);
  for (int index = 0; index < killed_count + count_machines(options_.paused_share); ++index) {
    Machine* machine = draw_preemptible_machine();
    if (!machine) return;
    if (index < killed_count) {
      destroy_node(*machine);
      if (options_.return_delay_s) schedule_start(*machine, *options_.return_delay_s);
    } else {
      machine->node->pause();
      end_capacity(*machine);
    }
  }
}

}  // namespace parareal::simulator
