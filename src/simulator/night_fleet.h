// The machines of a simulated night: when they join and leave, and their capacity over time.
#pragma once

#include <map>
#include <vector>

#include "simulator/night.h"
#include "simulator/simulated_cluster.h"

namespace parareal::simulator {

// Times count from start_night. A speed sum adds the speeds of all slots.
class NightFleet {
 public:
  // Each node has `properties`, apart from its speed.
  NightFleet(SimulatedCluster& cluster, const NightOptions& options,
             const MachineProperties& properties);

  // Starts the nodes that precede the submissions, and waits until they have joined.
  void form_cluster();
  // Schedules the joins, the faults and the replacements of a night with this much serial work.
  void start_night(double serial_work_s);
  void destroy_compute_nodes();

  int count_live_slots() const;
  int get_replacement_count() const { return replacement_count_; }
  // The work that the live slots can have done by `time_s`.
  double integrate_capacity_s(double time_s) const;
  // The inverse of integrate_capacity_s.
  double compute_live_floor_s(double work_s) const;

 private:
  // A position in the fleet. A replacement is a new node with the same options.
  struct Machine {
    NodeOptions options;
    bool is_permanent = false;
    SimulatedNode* node = nullptr;  // Null while the machine adds no capacity.
    bool has_notice = false;

    double get_speed_sum() const { return options.solve_slot_count * options.machine.speed; }
  };

  void start_node(Machine& machine);
  void end_capacity(Machine& machine);
  void destroy_node(Machine& machine);
  void schedule_start(Machine& machine, double delay_s);
  // Returns nullptr if no machine can leave.
  Machine* draw_preemptible_machine();
  int count_machines(double share) const;
  void replace_node(bool has_notice);
  void inject_faults();

  SimulatedCluster& cluster_;
  EventLoop& loop_;
  const NightOptions& options_;
  std::vector<Machine> machines_;
  std::map<Instant, double> speed_sum_changes_;
  Instant start_time_{0};
  int replacement_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace parareal::simulator
