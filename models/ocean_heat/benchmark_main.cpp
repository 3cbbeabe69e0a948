// Times the ocean-heat model on one core.
// Usage: ocean_heat_benchmark [NX NY NZ]
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <string_view>
#include <vector>

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {
namespace {

constexpr int64_t kSliceStepCount = 391;
constexpr int kRepetitionCount = 5;

// Prints the minimum, median and maximum of function()'s duration in seconds times `scale`.
template <typename Function>
void print_timing(std::string_view label, std::string_view unit, double scale,
                  const Function& function) {
  std::vector<double> durations;
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    const auto start = std::chrono::steady_clock::now();
    function();
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start;
    durations.push_back(duration.count() * scale);
  }
  std::ranges::sort(durations);
  fmt::print("{:<22} min {:8.2f}  median {:8.2f}  max {:8.2f}  {}\n", label, durations.front(),
             durations[kRepetitionCount / 2], durations.back(), unit);
}

void benchmark_coarse_solvers(Integrator& integrator, const std::vector<double>& state) {
  constexpr int64_t kFirstStepIndex = 100000;  // Solvers take shorter steps early in a run.
  for (const auto& solver :
       make_coarse_solvers(integrator, /*tolerance_k=*/1e-3, /*run_step_count=*/200000).solvers) {
    const PararealCoarseSolver description = solver->get_description();
    std::vector<double> output = state;
    std::vector<double> reduced_state(description.reduced_value_count);
    print_timing(description.name, "ms per slice", 1e3, [&] {
      if (reduced_state.empty()) {
        solver->advance_state(output, kFirstStepIndex, kSliceStepCount);
        return;
      }
      solver->restrict_state(state, reduced_state);
      solver->advance_state(reduced_state, kFirstStepIndex, kSliceStepCount);
      solver->prolong_state(reduced_state, output);
    });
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
  benchmark_coarse_solvers(integrator, state);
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
