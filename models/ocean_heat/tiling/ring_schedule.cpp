#include "ocean_heat/tiling/ring_schedule.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

namespace parareal::ocean_heat {
namespace {

// Further rings of a typical tile are too small to add slack; see journal/ocean-heat-tiles.md.
constexpr int kMaxRingCount = 24;
// The part of the tile that a member computes between two polls for its halo.
constexpr double kPollColumnFraction = 0.25;

class RingSchedule {
 public:
  RingSchedule(Gang& gang, const Subdomain& subdomain, int64_t step_count, const RingSolver& solver)
      : gang_(gang), subdomain_(subdomain), step_count_(step_count), solver_(solver) {
    while (get_ring_count() < kMaxRingCount && !get_region(get_ring_count()).is_empty()) {
      step_indexes_.push_back(0);
    }
  }

  void run_steps() {
    for (int64_t index = 0; index < step_count_ && !gang_.is_abandoned(); ++index) {
      const HaloField input = solver_.get_step_input(index);
      HaloFields fields{subdomain_, {&input, 1}};
      const PararealHalo halo = describe_halo(fields, /*depth=*/1);
      gang_.start_exchange(halo);
      advance_trailing_rings();
      while (find_ready_rings() && !gang_.poll_exchange(halo)) advance_inner_rings();
      gang_.finish_exchange(halo);
      gang_.report_work(advance_rings({0, 1}));
    }
    while (find_ready_rings() && !gang_.is_abandoned()) advance_inner_rings();
  }

 private:
  // Rings with the same step index.
  struct RingRange {
    int begin;
    int end;
  };

  int get_ring_count() const { return static_cast<int>(step_indexes_.size()); }

  // The ring and those within it.
  Region get_region(int ring_index) const {
    return expand_region(subdomain_.get_tile(), -ring_index, subdomain_.get_bounds());
  }

  // Takes the fewest steps after which ring 0 lacks only its halo.
  void advance_trailing_rings() {
    int end = 1;
    while (end < get_ring_count() && step_indexes_[end] < step_indexes_[end - 1]) ++end;
    double cost = 0;
    for (; end > 1; --end) cost += advance_rings({end - 1, end});
    gang_.report_work(cost);
  }

  void advance_inner_rings() {
    const auto tile_column_count = static_cast<double>(subdomain_.get_tile().get_column_count());
    const double end_column_count =
        computed_column_count_ + kPollColumnFraction * tile_column_count;
    double cost = 0;
    while (computed_column_count_ < end_column_count) {
      const std::optional<RingRange> rings = find_ready_rings();
      if (!rings) break;
      cost += advance_rings(*rings);
    }
    gang_.report_work(cost);
  }

  bool is_ready(int ring_index) const {
    const int inner_index = std::min(ring_index + 1, get_ring_count() - 1);
    return step_indexes_[ring_index] <=
           std::min({step_indexes_[ring_index - 1], step_indexes_[inner_index], step_count_ - 1});
  }

  // Of the inner rings that can take a step, returns those that are furthest behind.
  std::optional<RingRange> find_ready_rings() const {
    std::optional<RingRange> rings;
    for (int index = 1; index < get_ring_count(); ++index) {
      if (!is_ready(index)) continue;
      if (!rings || step_indexes_[index] < step_indexes_[rings->begin]) {
        rings = {index, index + 1};
      } else if (index == rings->end) {
        ++rings->end;
      }
    }
    return rings;
  }

  // Returns the cost.
  double advance_rings(RingRange rings) {
    const Region outer = get_region(rings.begin);
    const Region inner = rings.end < get_ring_count() ? get_region(rings.end) : Region{};
    spans_.clear();
    for (int y_index = outer.y_begin; y_index < outer.y_end; ++y_index) {
      visit_row_difference(y_index, outer, inner, [&](int x_begin, int x_end) {
        if (x_begin < x_end) spans_.push_back({y_index, x_begin, x_end});
        computed_column_count_ += x_end - x_begin;
      });
    }
    const int64_t step_index = step_indexes_[rings.begin];
    for (int index = rings.begin; index < rings.end; ++index) ++step_indexes_[index];
    return solver_.compute_spans(step_index, spans_);
  }

  Gang& gang_;
  const Subdomain& subdomain_;
  const int64_t step_count_;
  const RingSolver& solver_;
  std::vector<int64_t> step_indexes_;  // Of each ring's next step.
  std::vector<RowSpan> spans_;
  double computed_column_count_ = 0;
};

}  // namespace

void run_ring_schedule(Gang& gang, const Subdomain& subdomain, int64_t step_count,
                       const RingSolver& solver) {
  RingSchedule(gang, subdomain, step_count, solver).run_steps();
}

}  // namespace parareal::ocean_heat
