// Plans legs: consecutive steps in each of which all tiles move by one column along a diagonal.
//
// A moving tile needs values only from the tiles ahead of it, and those can compute most of them
// without any message. A leg therefore takes about two rounds of messages, whatever its length, and
// no cell is computed twice. journal/moving-tiles.md has the measurements.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "ocean_heat/basin/region.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// Columns in the coordinates that move with the tiles. They may lie outside the grid.
struct StepRegion {
  int step_index;  // Within the leg.
  Region region;
};

// What one member hands to another for some steps, in the coordinates before each step's move.
struct LegMessage {
  std::vector<StepRegion> inputs;   // The receiver's stencil reads them.
  std::vector<StepRegion> columns;  // They enter the receiver's tile.
};

// A member executes these in the order of their declaration. Messages are by member index.
struct LegRound {
  std::vector<StepRegion> urgent_regions;
  std::map<int, LegMessage> outgoing_messages;
  std::vector<StepRegion> overlapped_regions;
  std::map<int, LegMessage> incoming_messages;
};

// One member's plans for one layout.
class ShiftPlanner {
 public:
  ShiftPlanner(const Grid& grid, const PararealGang& gang);

  int64_t get_layout_id() const { return layout_id_; }
  // How far a tile may move from its own columns on each axis. It is equal on all members.
  int get_max_shift() const { return max_shift_; }
  // The leg has |distance| steps, and moves toward higher indexes if `distance` is positive.
  const std::vector<LegRound>& plan_leg(int distance);

 private:
  int64_t layout_id_;
  int member_index_;
  int max_shift_;
  std::vector<Region> tiles_;  // At the grid's sides, they extend outward by `max_shift_`.
  std::map<int, std::vector<LegRound>> legs_;
};

int choose_max_shift(const PararealGang& gang);

}  // namespace parareal::ocean_heat
