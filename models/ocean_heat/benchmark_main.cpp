// Times the ocean-heat model on one core.
// Usage: ocean_heat_benchmark [NX NY NZ]
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>
#include <utility>
#include <vector>

#include "ocean_heat/benchmark_support.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {
namespace {

constexpr int kRepetitionCount = 5;
constexpr int kSegmentSliceCount = 4;  // Of a solve at an accuracy level.

// Returns the sorted results of kRepetitionCount calls of measure().
template <typename Function>
auto collect_samples(const Function& measure) {
  std::array<decltype(measure()), kRepetitionCount> samples;
  std::ranges::generate(samples, measure);
  std::ranges::sort(samples);
  return samples;
}

// Prints the minimum, median and maximum of function()'s CPU time in seconds times `scale`.
template <typename Function>
void print_timing(std::string_view label, std::string_view unit, double scale,
                  const Function& function) {
  const auto durations = collect_samples([&] { return scale * measure_cpu_time_s(function); });
  fmt::print("{:<22} min {:8.2f}  median {:8.2f}  max {:8.2f}  {}\n", label, durations.front(),
             durations[kRepetitionCount / 2], durations.back(), unit);
}

// Returns the cost in physics cell updates.
int64_t run_coarse_solve(CoarseSolver& solver, std::span<double> state,
                         std::span<double> reduced_state, int64_t step_count) {
  if (reduced_state.empty()) return solver.advance_state(state, kBenchmarkStepIndex, step_count);
  solver.restrict_state(state, reduced_state);
  const int64_t cost = solver.advance_state(reduced_state, kBenchmarkStepIndex, step_count);
  solver.prolong_state(reduced_state, state);
  return cost;
}

// Each coarse solve follows a fine one, so that a change of the host's speed affects both.
void benchmark_coarse_solvers(Integrator& integrator, const std::vector<double>& start) {
  const Grid& grid = integrator.get_basin().grid;
  Gang gang(grid);
  const CoarseSolverSet coarse = make_benchmark_solvers(integrator);
  for (int index = 0; const auto& solver : coarse.solvers) {
    // The accuracy levels come last. Runs at the default tolerance use those from 5 to 9.
    const auto level_index = index++ - (std::ssize(coarse.solvers) - coarse.accuracy_level_count);
    if (level_index >= 0 && level_index != 5 && level_index != 7 && level_index != 9) continue;
    const int64_t step_count = (level_index >= 0 ? kSegmentSliceCount : 1) * kSliceStepCount;
    const PararealCoarseSolver description = solver->get_description();
    std::vector<double> reduced_state(description.reduced_value_count);
    int64_t cost = 0;
    const auto samples = collect_samples([&] {
      std::vector<double> state = start;
      const double fine_time_s = measure_cpu_time_s(
          [&] { integrator.advance_fine(gang, state, kBenchmarkStepIndex, kSliceStepCount); });
      state = start;
      const double time_s = static_cast<double>(kSliceStepCount) / static_cast<double>(step_count) *
                            measure_cpu_time_s([&] {
                              cost = run_coarse_solve(*solver, state, reduced_state, step_count);
                            });
      return std::pair(time_s / fine_time_s, time_s);
    });
    const double charge =
        static_cast<double>(cost) / static_cast<double>(step_count * grid.count_wet_cells());
    const auto [relative_time, time_s] = samples[kRepetitionCount / 2];
    fmt::print(
        "{:<22} {:6.1f} ms per slice; of a fine solve: CPU time {:.3f}, charge {:.3f}, ratio "
        "{:.2f}\n",
        level_index >= 0 ? fmt::format("accuracy-level-{}", level_index) : description.name,
        1e3 * time_s, relative_time, charge, relative_time / charge);
  }
}

void run_benchmark(const Problem& problem, const Parameters& parameters) {
  print_timing("setup", "ms", 1e3, [&] { Integrator(make_problem(parameters)->basin); });
  std::vector<double> state(problem.basin.grid.get_cell_count());
  problem.write_initial_state(state);
  const auto update_count =
      static_cast<double>(kSliceStepCount * problem.basin.grid.count_wet_cells());
  Gang gang(problem.basin.grid);
  for (const Kernels* kernels : list_supported_kernels()) {
    Integrator integrator(problem.basin, *kernels);
    print_timing(fmt::format("fine, {}", kernels->instruction_set), "ns per wet cell-step",
                 1e9 / update_count,
                 [&] { integrator.advance_fine(gang, state, 0, kSliceStepCount); });
  }
  Integrator integrator(problem.basin);
  print_timing("layout conversion", "ms per call", 1e3,
               [&] { integrator.advance_fine(gang, state, 0, 0); });
  benchmark_coarse_solvers(integrator, make_benchmark_state(problem));
}

bool parse_grid(std::span<char*> arguments, Parameters& parameters) {
  if (arguments.empty()) return true;
  if (arguments.size() != parameters.grid.size()) return false;
  for (size_t axis = 0; axis < arguments.size(); ++axis) {
    const std::string_view text = arguments[axis];
    int64_t& size = parameters.grid[axis];
    const auto result = std::from_chars(text.begin(), text.end(), size);
    if (result.ec != std::errc() || result.ptr != text.end() || size < 1) return false;
  }
  return true;
}

}  // namespace
}  // namespace parareal::ocean_heat

int main(int argument_count, char** arguments) {
  using namespace parareal::ocean_heat;
  Parameters parameters;
  if (!parse_grid(std::span(arguments, argument_count).subspan(1), parameters)) {
    fmt::print(stderr, "expected no arguments, or the positive integers NX NY NZ\n");
    return 2;
  }
  const auto problem = make_problem(parameters);
  if (!problem) {
    fmt::print(stderr, "{}\n", problem.error().message);
    return 2;
  }
  run_benchmark(*problem, parameters);
}
