#include "ocean_heat/tiling/shifted_sweep.h"

#include <algorithm>
#include <cstdlib>
#include <map>

namespace parareal::ocean_heat {
namespace {

// The current leg of a sweep. Its turning points are on alternate sides of the member's own tile.
class Leg {
 public:
  // The way back takes as many moves as the way out, so an odd sweep ends with an empty step.
  explicit Leg(const Sweep& sweep)
      : sweep_(&sweep), outward_move_count_((sweep.step_count + 1) / 2) {}

  // Returns false at the sweep's end.
  bool start_next_leg(ShiftPlanner& planner) {
    first_step_index_ += std::abs(distance_);
    start_shift_ += distance_;
    int end_shift = 0;
    if (outward_move_count_ > 0) {
      const int64_t turn_count = (outward_move_count_ - 1) / planner.get_max_shift() + 1;
      end_shift = static_cast<int>(outward_move_count_ / turn_count);
      outward_move_count_ -= end_shift;
    }
    distance_ = (start_shift_ > 0 ? -end_shift : end_shift) - start_shift_;
    if (distance_ != 0) rounds_ = planner.plan_leg(distance_);
    return distance_ != 0;
  }

  const Sweep& get_sweep() const { return *sweep_; }
  std::span<const LegRound> get_rounds() const { return rounds_; }
  int64_t get_step_index(const StepRegion& part) const {
    return first_step_index_ + part.step_index;
  }
  int get_shift(int move_count) const {
    return start_shift_ + (distance_ > 0 ? move_count : -move_count);
  }

 private:
  const Sweep* sweep_;
  int64_t outward_move_count_;  // Of the later legs.
  int64_t first_step_index_ = 0;
  int start_shift_ = 0;
  int distance_ = 0;
  std::span<const LegRound> rounds_;
};

class SweepRunner {
 public:
  SweepRunner(Gang& gang, const Subdomain& subdomain, std::span<const Sweep> sweeps)
      : gang_(gang), subdomain_(subdomain), legs_(sweeps.begin(), sweeps.end()) {}

  void run_legs(ShiftPlanner& planner) {
    while (!legs_.empty() && !gang_.is_abandoned()) {
      std::vector<Leg> next_legs;
      size_t round_count = 0;
      for (Leg& leg : legs_) {
        if (!leg.start_next_leg(planner)) continue;
        round_count = std::max(round_count, leg.get_rounds().size());
        next_legs.push_back(leg);
      }
      legs_ = std::move(next_legs);
      for (round_index_ = 0; round_index_ < round_count && !gang_.is_abandoned(); ++round_index_) {
        compute_regions(&LegRound::urgent_regions);
        send_messages();
        compute_regions(&LegRound::overlapped_regions);
        receive_messages();
      }
    }
  }

 private:
  // A part of a message, in the parent's indexes.
  struct FieldRegion {
    HaloField field;
    Region region;
  };
  using Messages = std::map<int, std::vector<FieldRegion>>;

  Region locate_region(const Region& region, int shift) const {
    return intersect_regions(shift_region(region, shift),
                             get_whole_region(subdomain_.get_parent().grid));
  }

  void compute_regions(std::vector<StepRegion> LegRound::* regions) {
    double cost = 0;
    for (const Leg& leg : legs_) {
      if (round_index_ >= leg.get_rounds().size()) continue;
      for (const StepRegion& part : leg.get_rounds()[round_index_].*regions) {
        const Region region = locate_region(part.region, leg.get_shift(part.step_index + 1));
        const int64_t step_index = leg.get_step_index(part);
        if (region.is_empty() || step_index == leg.get_sweep().step_count) continue;
        cost += leg.get_sweep().compute_region(step_index, subdomain_.convert_from_parent(region));
      }
    }
    gang_.report_work(cost);
  }

  void append_parts(const Leg& leg, const LegMessage& message,
                    std::vector<FieldRegion>& parts) const {
    const Sweep& sweep = leg.get_sweep();
    const auto append_part = [&](const HaloField& field, const StepRegion& part) {
      const Region region = locate_region(part.region, leg.get_shift(part.step_index));
      if (!region.is_empty()) parts.push_back({field, region});
    };
    for (const StepRegion& part : message.inputs) {
      append_part(sweep.get_input(leg.get_step_index(part)), part);
    }
    if (!sweep.list_column_fields) return;
    for (const StepRegion& part : message.columns) {
      for (const HaloField& field : sweep.list_column_fields(leg.get_step_index(part))) {
        append_part(field, part);
      }
    }
  }

  Messages list_messages(std::map<int, LegMessage> LegRound::* leg_messages) const {
    Messages messages;
    for (const Leg& leg : legs_) {
      if (round_index_ >= leg.get_rounds().size()) continue;
      for (const auto& [member_index, message] : leg.get_rounds()[round_index_].*leg_messages) {
        append_parts(leg, message, messages[member_index]);
      }
    }
    return messages;
  }

  void resize_buffer(std::span<const FieldRegion> parts) {
    int64_t value_count = 0;
    for (const auto& [field, region] : parts) {
      value_count += count_packed_values({subdomain_, {&field, 1}}, region);
    }
    buffer_.resize(value_count);
  }

  void send_messages() {
    for (const auto& [member_index, parts] : list_messages(&LegRound::outgoing_messages)) {
      resize_buffer(parts);
      if (buffer_.empty()) continue;
      double* values = buffer_.data();
      for (const auto& [field, region] : parts) {
        values = pack_values({subdomain_, {&field, 1}}, region, values);
      }
      gang_.send_message(member_index, buffer_);
    }
  }

  void receive_messages() {
    for (const auto& [member_index, parts] : list_messages(&LegRound::incoming_messages)) {
      resize_buffer(parts);
      if (buffer_.empty()) continue;
      gang_.receive_message(member_index, buffer_);
      const double* values = buffer_.data();
      for (const auto& [field, region] : parts) {
        values = unpack_values({subdomain_, {&field, 1}}, region, values);
      }
    }
  }

  Gang& gang_;
  const Subdomain& subdomain_;
  std::vector<Leg> legs_;
  size_t round_index_ = 0;
  std::vector<double> buffer_;
};

}  // namespace

void run_shifted_sweeps(Gang& gang, ShiftPlanner& planner, const Subdomain& subdomain,
                        std::span<const Sweep> sweeps) {
  SweepRunner(gang, subdomain, sweeps).run_legs(planner);
}

}  // namespace parareal::ocean_heat
