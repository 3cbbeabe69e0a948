// Solves one slice on a gang of threads. Prints the duration that the reported work and the
// messages would give at the given times, and the members' measured CPU time.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>
#include <vector>

#include "ocean_heat/benchmark_support.h"
#include "ocean_heat/coarse/tiled_solver.h"
#include "ocean_heat/problem/problem.h"
#include "scheme/oracles/thread_gang.h"
#include "scheme/tiling/tile.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal::ocean_heat {
namespace {

// The first solve builds the tables, and is not timed.
constexpr int kSolveCount = 2;

struct Options {
  Parameters parameters;
  std::vector<int> member_counts = {1, 4, 16, 64};
  std::string solver_name = "fine";
  GangHints hints{.step_time_s = 0.54, .exchange_latency_s = 2.8e-3, .byte_time_s = 2e-9};
};

TiledSolver* find_solver(const CoarseSolverSet& coarse, const std::string& name) {
  for (const auto& solver : coarse.solvers) {
    if (solver->get_description().name == name) return dynamic_cast<TiledSolver*>(solver.get());
  }
  return nullptr;
}

Result<void> benchmark_gang(const Options& options, const Basin& basin,
                            std::span<const double> state, int member_count) {
  const Grid& grid = basin.grid;
  const std::vector<double> column_costs(grid.level_counts.begin(), grid.level_counts.end());
  PararealTiling tiling{};
  std::ranges::copy(std::array{grid.nz, grid.ny, grid.nx, 1}, tiling.shape);
  tiling.column_costs = column_costs.data();
  const TileLayout layout = compute_tile_layout(tiling, std::vector<double>(member_count, 1));
  std::vector<double> cpu_times_s(member_count);
  const auto run_member = [&](TileGang& host) -> Result<void> {
    Integrator integrator(basin);
    const CoarseSolverSet coarse = make_benchmark_solvers(integrator);
    TiledSolver* solver = find_solver(coarse, options.solver_name);
    if (solver == nullptr && options.solver_name != "fine") {
      return make_error(ErrorCode::kInvalidArgument,
                        "--solver is {}; expected fine or a coarse solver that can be split",
                        options.solver_name);
    }
    Gang gang(grid, &host.get_interface());
    for (int index = 0; index < kSolveCount; ++index) {
      std::vector<double> tile_state = extract_tile(tiling, host.get_tile(), state);
      cpu_times_s[host.get_interface().member_index] = measure_cpu_time_s([&] {
        if (solver == nullptr) {
          integrator.advance_fine(gang, tile_state, kBenchmarkStepIndex, kSliceStepCount);
        } else {
          solver->advance_tile(gang, tile_state, kBenchmarkStepIndex, kSliceStepCount);
        }
      });
    }
    return host.get_status();
  };
  const auto members = run_thread_gang(layout.tiles, run_member, options.hints);
  RETURN_IF_ERROR(members);
  double work = 0;
  double modeled_time_s = 0;
  int64_t message_count = 0;
  int64_t size_bytes = 0;
  for (const ThreadGangCounters& member : *members) {
    work += member.reported_work / kSolveCount;
    modeled_time_s = std::max(modeled_time_s, member.modeled_time_s / kSolveCount);
    size_bytes += member.sent_size_bytes / kSolveCount;
    message_count += member.sent_message_count / kSolveCount;
  }
  fmt::print(
      "{:4} members: modeled {:8.4f} s, work {:7.1f} steps, {:5} messages and {:5} kB per member, "
      "CPU {:7.1f} ms in all and {:6.1f} ms at most\n",
      member_count, modeled_time_s, work, message_count / member_count,
      size_bytes / member_count / 1000, 1e3 * std::reduce(cpu_times_s.begin(), cpu_times_s.end()),
      1e3 * std::ranges::max(cpu_times_s));
  return {};
}

Result<void> run_benchmark(const Options& options) {
  const Result<Problem> problem = make_problem(options.parameters);
  RETURN_IF_ERROR(problem);
  const std::vector<double> state = make_benchmark_state(*problem);
  for (const int member_count : options.member_counts) {
    RETURN_IF_ERROR(benchmark_gang(options, problem->basin, state, member_count));
  }
  return {};
}

}  // namespace
}  // namespace parareal::ocean_heat

int main(int argument_count, char** arguments) {
  parareal::ocean_heat::Options options;
  CLI::App app("Solves one slice of ocean-heat on gangs of threads");
  app.option_defaults()->always_capture_default();
  app.add_option("--grid", options.parameters.grid, "NX NY NZ")->check(CLI::PositiveNumber);
  app.add_option("--members", options.member_counts)->check(CLI::Range(1, parareal::kMaxTileCount));
  app.add_option("--solver", options.solver_name);
  app.add_option("--step-time-s", options.hints.step_time_s);
  app.add_option("--latency-s", options.hints.exchange_latency_s);
  app.add_option("--byte-time-s", options.hints.byte_time_s);
  CLI11_PARSE(app, argument_count, arguments);
  if (const auto result = parareal::ocean_heat::run_benchmark(options); !result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return 2;
  }
}
