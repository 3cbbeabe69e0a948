#include "ocean_heat/tiling/shift_planner.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <span>

#include "ocean_heat/tiling/gang.h"

namespace parareal::ocean_heat {
namespace {

// The largest shift over the square root of a tile's side. Longer legs need fewer messages, but
// leave less computation to overlap them; see journal/moving-tiles.md.
constexpr double kShiftFactor = 0.75;
// Of a leg's steps. The first two rounds share them, so that both tolerate a late message.
constexpr double kFirstRoundFraction = 0.6;

// A small integer for each column of a region.
class ColumnMap {
 public:
  explicit ColumnMap(const Region& bounds) : bounds_(bounds), values_(bounds.get_column_count()) {}

  int get_value(int x_index, int y_index) const { return values_[get_index(x_index, y_index)]; }

  // Stores compute_value(x_index, y_index) for the columns of `region` within the bounds.
  template <typename Function>
  void fill_region(const Region& region, const Function& compute_value) {
    visit_columns(region, [&](int x_index, int y_index) {
      values_[get_index(x_index, y_index)] = static_cast<int16_t>(compute_value(x_index, y_index));
    });
  }

  template <typename Visitor>
  void visit_columns(const Region& region, const Visitor& visit) const {
    const Region part = intersect_regions(region, bounds_);
    for (int y_index = part.y_begin; y_index < part.y_end; ++y_index) {
      for (int x_index = part.x_begin; x_index < part.x_end; ++x_index) visit(x_index, y_index);
    }
  }

  // Appends each part of `region` that has one value to get_list(value).
  template <typename Function>
  void divide_region(int step_index, const Region& region, const Function& get_list) const {
    for (int y_index = region.y_begin; y_index < region.y_end; ++y_index) {
      for (int x_end = region.x_begin; x_end < region.x_end;) {
        const int x_begin = x_end;
        const int value = get_value(x_begin, y_index);
        while (x_end < region.x_end && get_value(x_end, y_index) == value) ++x_end;
        append_row({step_index, {x_begin, x_end, y_index, y_index + 1}}, get_list(value));
      }
    }
  }

 private:
  int64_t get_index(int x_index, int y_index) const {
    return int64_t{y_index - bounds_.y_begin} * bounds_.get_width() + x_index - bounds_.x_begin;
  }

  static void append_row(const StepRegion& row, std::vector<StepRegion>& list) {
    for (auto entry = list.rbegin(); entry != list.rend() && entry->step_index == row.step_index;
         ++entry) {
      Region& region = entry->region;
      if (region.x_begin == row.region.x_begin && region.x_end == row.region.x_end &&
          region.y_end == row.region.y_begin) {
        ++region.y_end;
        return;
      }
    }
    list.push_back(row);
  }

  Region bounds_;
  std::vector<int16_t> values_;
};

class LegBuilder {
 public:
  LegBuilder(std::span<const Region> tiles, int member_index, int distance)
      : tiles_(tiles),
        tile_(tiles[member_index]),
        member_index_(member_index),
        direction_(distance > 0 ? 1 : -1),
        step_count_(std::abs(distance)) {}

  std::vector<LegRound> build_rounds() && {
    compute_round_indexes();
    for (int index = 0; index < std::ssize(tiles_); ++index) {
      if (index == member_index_) continue;
      add_messages(tile_, tiles_[index], &LegRound::outgoing_messages, index);
      add_messages(tiles_[index], tile_, &LegRound::incoming_messages, index);
    }
    add_computations();
    return std::move(rounds_);
  }

 private:
  // The columns on which `region` depends `step_count` steps earlier, or that depend on it as many
  // steps later if that is negative. With the corners, a column's two latest values reach a tile
  // before the column enters it, which a two-step method needs.
  Region find_dependencies(const Region& region, int step_count) const {
    return shift_region(pad_region(region, std::abs(step_count)), direction_ * step_count);
  }

  static Region make_column(int x_index, int y_index) {
    return {x_index, x_index + 1, y_index, y_index + 1};
  }

  LegRound& get_round(int round_index) {
    if (round_index >= std::ssize(rounds_)) rounds_.resize(round_index + 1);
    return rounds_[round_index];
  }

  void compute_round_indexes() {
    const Region bounds = find_dependencies(tile_, step_count_);
    ColumnMap owners(bounds);
    for (int index = 0; index < std::ssize(tiles_); ++index) {
      owners.fill_region(tiles_[index], [index](int, int) { return index; });
    }
    round_indexes_.assign(step_count_ + 1, ColumnMap(bounds));
    for (int step_index = 0; step_index < step_count_; ++step_index) {
      const ColumnMap& inputs = round_indexes_[step_index];
      const auto compute_round_index = [&](int x_index, int y_index) {
        const int owner = owners.get_value(x_index, y_index);
        int round_index = 0;
        inputs.visit_columns(find_dependencies(make_column(x_index, y_index), 1),
                             [&](int x, int y) {
                               const int delay = owners.get_value(x, y) == owner ? 0 : 1;
                               round_index = std::max(round_index, inputs.get_value(x, y) + delay);
                             });
        return round_index;
      };
      round_indexes_[step_index + 1].fill_region(
          find_dependencies(tile_, step_count_ - 1 - step_index), compute_round_index);
    }
  }

  void add_messages(const Region& sender, const Region& receiver,
                    std::map<int, LegMessage> LegRound::* messages, int peer_index) {
    const Region inputs = intersect_regions(sender, find_dependencies(receiver, 1));
    const Region columns = intersect_regions(sender, shift_region(receiver, direction_));
    if (inputs.is_empty()) return;
    if (sender == tile_) sent_regions_.push_back(inputs);
    for (int index = 0; index < step_count_; ++index) {
      round_indexes_[index].divide_region(index, inputs, [&](int round_index) -> auto& {
        return (get_round(round_index).*messages)[peer_index].inputs;
      });
      round_indexes_[index].divide_region(index, columns, [&](int round_index) -> auto& {
        return (get_round(round_index).*messages)[peer_index].columns;
      });
    }
  }

  // Phase 2 r is the urgent part of round r, and phase 2 r + 1 its overlapped part.
  ColumnMap assign_phases(int step_index, const ColumnMap& next_phases) const {
    const ColumnMap& round_indexes = round_indexes_[step_index + 1];
    const int min_round_index = step_index < kFirstRoundFraction * step_count_ ? 0 : 1;
    ColumnMap phases(tile_);
    phases.fill_region(tile_, [&](int x_index, int y_index) {
      int phase = 2 * std::max(min_round_index, round_indexes.get_value(x_index, y_index)) + 1;
      next_phases.visit_columns(
          find_dependencies(make_column(x_index, y_index), -1),
          [&](int x, int y) { phase = std::min(phase, next_phases.get_value(x, y)); });
      return phase;
    });
    if (step_index + 1 == step_count_) return phases;
    for (const Region& region : sent_regions_) {
      phases.fill_region(region, [&](int x, int y) { return 2 * round_indexes.get_value(x, y); });
    }
    return phases;
  }

  void add_computations() {
    std::vector<ColumnMap> phases(step_count_ + 1, ColumnMap(Region{}));
    for (int index = step_count_ - 1; index >= 0; --index) {
      phases[index] = assign_phases(index, phases[index + 1]);
    }
    for (int index = 0; index < step_count_; ++index) {
      phases[index].divide_region(index, tile_, [&](int phase) -> auto& {
        LegRound& round = get_round(phase / 2);
        return phase % 2 == 0 ? round.urgent_regions : round.overlapped_regions;
      });
    }
  }

  const std::span<const Region> tiles_;
  const Region tile_;
  const int member_index_;
  const int direction_;
  const int step_count_;
  // By step index: the first round in which the owner of each column can have that step's input.
  std::vector<ColumnMap> round_indexes_;
  std::vector<Region> sent_regions_;
  std::vector<LegRound> rounds_;
};

}  // namespace

int choose_max_shift(const PararealGang& gang) {
  std::vector<int> sides;
  for (const PararealTile& tile : std::span(gang.tiles, gang.member_count)) {
    const Region region = convert_to_region(tile);
    sides.push_back(std::min(region.get_width(), region.get_height()));
  }
  const auto median = sides.begin() + std::ssize(sides) / 2;
  std::ranges::nth_element(sides, median);
  return std::max(1, static_cast<int>(kShiftFactor * std::sqrt(*median)));
}

ShiftPlanner::ShiftPlanner(const Grid& grid, const PararealGang& gang)
    : layout_id_(gang.layout_id),
      member_index_(gang.member_index),
      max_shift_(choose_max_shift(gang)) {
  for (const PararealTile& tile : std::span(gang.tiles, gang.member_count)) {
    Region& region = tiles_.emplace_back(convert_to_region(tile));
    if (region.x_begin == 0) region.x_begin -= max_shift_;
    if (region.y_begin == 0) region.y_begin -= max_shift_;
    if (region.x_end == grid.nx) region.x_end += max_shift_;
    if (region.y_end == grid.ny) region.y_end += max_shift_;
  }
}

const std::vector<LegRound>& ShiftPlanner::plan_leg(int distance) {
  const auto [entry, is_new] = legs_.try_emplace(distance);
  if (is_new) entry->second = LegBuilder(tiles_, member_index_, distance).build_rounds();
  return entry->second;
}

}  // namespace parareal::ocean_heat
