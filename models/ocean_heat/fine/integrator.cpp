#include "ocean_heat/fine/integrator.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "ocean_heat/tiling/boundary_values.h"
#include "ocean_heat/tiling/exchange_cycle.h"
#include "ocean_heat/tiling/shifted_sweep.h"

namespace parareal::ocean_heat {

Integrator::Integrator(const Basin& basin, const Kernels& kernels)
    : Integrator(basin, compute_current_rates(basin, kernels), kernels) {}

Integrator::Integrator(const Basin& basin, CurrentRates rates, const Kernels& kernels)
    : basin_(basin), kernels_(kernels), rates_(std::move(rates)) {}

ExchangeCycle Integrator::choose_cycle(const Gang& gang) {
  if (!gang.is_split()) return {.step_count = kMaxSkewedStepCount};
  if (!planner_) planner_.emplace(basin_.grid);
  return planner_->choose_cycle(gang.get_description());
}

ShiftPlanner* Integrator::prepare_shift_planner(const Gang& gang) const {
  if (!gang.is_split()) return nullptr;
  if (!shift_planner_ || shift_planner_->get_layout_id() != gang.get_description().layout_id) {
    shift_planner_.emplace(basin_.grid, gang.get_description());
  }
  return &*shift_planner_;
}

const Subdomain& Integrator::prepare_subdomain(const Region& tile, int halo_depth,
                                               int64_t step_index) {
  // Held until the new subdomain shares it, so that the record is loaded only once.
  const VelocityPointer velocities = basin_.get_velocities(step_index);
  if (subdomain_ && subdomain_->get_parent_tile() == tile &&
      subdomain_->get_halo_depth() == halo_depth &&
      &subdomain_->get_parent_velocities() == velocities.get()) {
    return *subdomain_;
  }
  const Subdomain& subdomain =
      subdomain_.emplace(basin_, tile, halo_depth, basin_.grid.nz, step_index);
  current_ = AlignedVector<double>(subdomain.get_layout().get_cell_count());
  next_ = AlignedVector<double>(current_.size());
  return subdomain;
}

template <typename TimeFunction, typename Kernel>
void Integrator::run_steps(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                           int64_t step_count, double duration_s, const TimeFunction& get_time_s,
                           const Kernel& run_span) {
  const ExchangeCycle cycle = choose_cycle(gang);
  ShiftPlanner* shift_planner = cycle.prefers_shifts ? prepare_shift_planner(gang) : nullptr;
  const int halo_depth =
      shift_planner != nullptr ? shift_planner->get_max_shift() + 1 : cycle.step_count;
  const Subdomain& subdomain = prepare_subdomain(gang.get_tile(), halo_depth, first_step_index);
  const BasinView view = subdomain.get_view();
  subdomain.load_field(tile_state, current_.data());
  const double step_ratio = duration_s / basin_.step_duration_s;
  const auto get_step_input = [&](int64_t index) {
    return HaloField{(index % 2 == 0 ? current_ : next_).data(), 0, basin_.grid.nz};
  };
  const auto make_step = [&](int64_t index) {
    return Step{get_step_input(index).values, get_step_input(index + 1).values, duration_s,
                basin_.forcing.compute_sample(get_time_s(index))};
  };
  const auto compute_span = [&](int64_t index, const Step& step, RowSpan span) {
    const double cost = run_span(view, step, span);
    write_boundary_values(
        subdomain, get_step_input(index + 1), span,
        static_cast<double>(first_step_index) + static_cast<double>(index + 1) * step_ratio);
    return cost;
  };
  const auto compute_region = [&](int64_t index, const Region& region) {
    const Step step = make_step(index);
    return sum_over_rows(region, [&](RowSpan span) { return compute_span(index, step, span); });
  };
  const auto run_cycle = [&](int64_t first_index) {
    const int count =
        static_cast<int>(std::min<int64_t>(cycle.step_count, step_count - first_index));
    static_assert(kMaxHaloDepth <= kRetainedForcingRecordCount / 2);
    std::array<Step, kMaxHaloDepth> steps;
    for (int index = 0; index < count; ++index) steps[index] = make_step(first_index + index);
    const HaloField input = get_step_input(first_index);
    run_exchange_cycle(gang, subdomain, {count, cycle.overlaps_exchange}, {&input, 1},
                       [&](const CyclePhase& phase) {
                         double cost = 0;
                         phase.visit_spans(subdomain.get_layout(), [&](int index, RowSpan span) {
                           cost += compute_span(first_index + index, steps[index], span);
                         });
                         return cost;
                       });
  };
  if (shift_planner != nullptr) {
    const Sweep sweep{step_count, get_step_input, nullptr, compute_region};
    run_shifted_sweeps(gang, *shift_planner, subdomain, {&sweep, 1});
  } else {
    for (int64_t index = 0; index < step_count && !gang.is_abandoned(); index += cycle.step_count) {
      run_cycle(index);
    }
  }
  subdomain.store_field(get_step_input(step_count).values, tile_state);
}

void Integrator::advance_fine(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                              int64_t step_count) {
  const double duration_s = basin_.step_duration_s;
  basin_.visit_steady_intervals(
      first_step_index, step_count, [&](int64_t first_index, int64_t count) {
        run_steps(
            gang, tile_state, first_index, count, duration_s,
            [&](int64_t index) { return static_cast<double>(first_index + index) * duration_s; },
            [&](const BasinView& view, const Step& step, RowSpan span) {
              return static_cast<double>(kernels_.run_explicit_step(view, step, span));
            });
      });
}

int64_t Integrator::advance_imex(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                                 int64_t step_count, double min_step_ratio, double update_cost) {
  int64_t tile_update_count = 0;
  basin_.visit_steady_intervals(
      first_step_index, step_count, [&](int64_t first_index, int64_t count) {
        tile_update_count +=
            run_imex_steps(gang, tile_state, first_index, count, min_step_ratio, update_cost);
      });
  return gang.reduce_integer(PARAREAL_REDUCE_SUM, tile_update_count);
}

int64_t Integrator::run_imex_steps(Gang& gang, std::span<double> tile_state,
                                   int64_t first_step_index, int64_t step_count,
                                   double min_step_ratio, double update_cost) {
  const double fine_duration_s = basin_.step_duration_s;
  const double total_duration_s = static_cast<double>(step_count) * fine_duration_s;
  const double monotone_step_count = total_duration_s * rates_.exchange.horizontal;
  const double imex_step_count = std::ceil(
      std::clamp(std::max(monotone_step_count, static_cast<double>(step_count) * min_step_ratio),
                 1.0, static_cast<double>(step_count)));
  const double duration_s = total_duration_s / imex_step_count;
  // The forcing is sampled at the mean start time of the fine steps that an IMEX step replaces.
  const double first_time_s =
      static_cast<double>(first_step_index) * fine_duration_s + (duration_s - fine_duration_s) / 2;
  scratch_.resize(int64_t{kImplicitScratchColumnCount} * basin_.grid.nz);
  // Moving tiles have no redundant updates.
  const Region tile =
      choose_cycle(gang).prefers_shifts ? get_whole_region(basin_.grid) : gang.get_tile();
  int64_t tile_update_count = 0;
  run_steps(
      gang, tile_state, first_step_index, static_cast<int64_t>(imex_step_count), duration_s,
      [&](int64_t index) { return first_time_s + static_cast<double>(index) * duration_s; },
      [&](const BasinView& view, const Step& step, RowSpan span) {
        const auto run_range = [&](int x_begin, int x_end) -> int64_t {
          if (x_begin == x_end) return 0;
          return kernels_.run_imex_step(view, step, {span.y_index, x_begin, x_end},
                                        scratch_.data());
        };
        // Updates in the halo are redundant: they cost time, but are not the solve's work.
        const int x_begin = std::clamp(tile.x_begin - view.x_origin, span.x_begin, span.x_end);
        const int x_end = tile.has_row(view.y_origin + span.y_index)
                              ? std::clamp(tile.x_end - view.x_origin, x_begin, span.x_end)
                              : x_begin;
        const int64_t count = run_range(x_begin, x_end);
        tile_update_count += count;
        return update_cost * static_cast<double>(count + run_range(span.x_begin, x_begin) +
                                                 run_range(x_end, span.x_end));
      });
  return tile_update_count;
}

}  // namespace parareal::ocean_heat
