// The model "tiled", for tests of gangs: a smoothing step on a periodic grid of 96 by 96 columns.
// Its coarse solver, which cannot be split, halves the state.
//
//   level_count = 1
//   fault = "none"       or what member 1 does: "error", "hang", "deadlock" or "mismatch",
//                        which changes a value in a solve of more than two steps;
//                        "bias" changes every value, equally on any tiles;
//                        "needs-hints" fails a solve of more than two steps without hints;
//                        "slow-unsplit" makes advance_fine sleep for 10 ms per step;
//                        "split-coarse" lets the coarse solver be split
//   pid_directory = ""   where each member writes its process ID, to a file named after its index
#include <parareal/model.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int64_t kGridSize = 96;
constexpr int64_t kColumnCount = kGridSize * kGridSize;

int64_t level_count;
std::string fault;
std::filesystem::path pid_directory;

// `get_value(level, y, x)` must accept indexes up to one beyond the tile.
void compute_step(double* values, int64_t height, int64_t width, int64_t step_index,
                  auto get_value) {
  for (int64_t level = 0; level < level_count; ++level) {
    for (int64_t y = 0; y < height; ++y) {
      for (int64_t x = 0; x < width; ++x) {
        *values++ = 0.7 * get_value(level, y, x) + 0.2 * get_value(level, y - 1, x + 1) +
                    0.1 * get_value(level, y + 1, x - 1) + static_cast<double>(step_index % 7);
      }
    }
  }
}

int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** /*instance*/) {
  level_count = config->get_integer(config, "level_count", 1, 1, 1000);
  fault = config->get_text(config, "fault", "none");
  pid_directory = config->get_text(config, "pid_directory", "");
  info->value_count = level_count * kColumnCount;
  std::ranges::copy(std::initializer_list<int64_t>{level_count, kGridSize, kGridSize, 1},
                    info->tiling.shape);
  info->coarse_solver_count = 1;
  info->coarse_solvers[0].name = "half";
  info->tiling.can_split_coarse_solver[0] = fault == "split-coarse" ? 1 : 0;
  return 0;
}

int32_t write_initial_state(void* /*instance*/, double* state) {
  for (int64_t index = 0; index < level_count * kColumnCount; ++index) {
    state[index] = static_cast<double>(index * index % 101);
  }
  return 0;
}

int32_t advance_fine(void* /*instance*/, double* state, int64_t first_step_index,
                     int64_t step_count) {
  if (fault == "slow-unsplit")
    std::this_thread::sleep_for(std::chrono::milliseconds(10 * step_count));
  for (int64_t step = first_step_index; step < first_step_index + step_count; ++step) {
    const std::vector<double> previous(state, state + level_count * kColumnCount);
    compute_step(state, kGridSize, kGridSize, step, [&](int64_t level, int64_t y, int64_t x) {
      return previous[level * kColumnCount + (y + kGridSize) % kGridSize * kGridSize +
                      (x + kGridSize) % kGridSize];
    });
  }
  return 0;
}

int32_t advance_coarse(void* /*instance*/, int32_t /*solver_index*/, double* state,
                       int64_t /*first_step_index*/, int64_t /*step_count*/, double* work) {
  std::for_each_n(state, level_count * kColumnCount, [](double& value) { value /= 2; });
  *work = 1;
  return 0;
}

void write_process_id(int member_index) {
  const std::string path = pid_directory / std::to_string(member_index);
  std::ofstream(path + ".partial") << getpid();
  std::filesystem::rename(path + ".partial", path);
}

int32_t inject_fault(const PararealGang& gang, double* tile_state, int64_t step_count) {
  while (fault == "hang") pause();
  if (fault == "mismatch" && step_count > 2) tile_state[0] += 1;
  if (fault == "deadlock")
    return gang.receive_message(gang.host, 1 - gang.member_index, nullptr, 0);
  if (fault == "needs-hints" && step_count > 2) {
    return gang.step_time_s > 0 && gang.exchange_latency_s > 0 ? 0 : 1;
  }
  return fault == "error" ? 1 : 0;
}

int32_t advance_tile(void* /*instance*/, const PararealGang* gang, int32_t solver_index,
                     double* tile_state, int64_t first_step_index, int64_t step_count,
                     double* work) {
  const bool is_faulty = gang->member_index == 1 || fault == "deadlock";
  if (is_faulty && inject_fault(*gang, tile_state, step_count) != 0) return 1;
  const PararealTile& tile = gang->tiles[gang->member_index];
  const int64_t height = tile.end[0] - tile.begin[0];
  const int64_t width = tile.end[1] - tile.begin[1];
  if (solver_index != PARAREAL_FINE_SOLVER_INDEX) {
    std::for_each_n(tile_state, level_count * height * width, [](double& value) { value /= 2; });
    *work = 1;
    return 0;
  }
  if (fault == "bias") {
    std::for_each_n(tile_state, level_count * height * width, [](double& value) { value += 1; });
  }
  std::vector<double> padded_values(level_count * (height + 2) * (width + 2));
  const auto get_value = [&](int64_t level, int64_t y, int64_t x) -> double& {
    return padded_values[(level * (height + 2) + y + 1) * (width + 2) + x + 1];
  };
  PararealHalo halo{};
  halo.depth[0] = halo.depth[1] = halo.is_periodic[0] = halo.is_periodic[1] = 1;
  halo.values = padded_values.data();
  halo.outer_count = level_count;
  halo.inner_count = 1;
  for (int64_t step = first_step_index; step < first_step_index + step_count; ++step) {
    for (int64_t row = 0; row < level_count * height; ++row) {
      std::copy_n(tile_state + row * width, width, &get_value(row / height, row % height, 0));
    }
    if (gang->start_halo_exchange(gang->host, &halo) != 0) return 1;
    if (gang->finish_halo_exchange(gang->host, &halo) != 0) return 1;
    if (step == 0 && !pid_directory.empty()) write_process_id(gang->member_index);
    compute_step(tile_state, height, width, step, get_value);
    const double work = static_cast<double>(height * width) / kColumnCount;
    if (gang->report_work(gang->host, work) != 0) return 1;
  }
  return 0;
}

}  // namespace

const PararealModel* parareal_get_model() {
  static const PararealModel model = [] {
    PararealModel table{};
    table.abi_version = PARAREAL_MODEL_ABI_VERSION;
    table.name = "tiled";
    table.version = "1";
    table.create = create_model;
    table.write_initial_state = write_initial_state;
    table.advance_fine = advance_fine;
    table.advance_coarse = advance_coarse;
    table.advance_tile = advance_tile;
    return table;
  }();
  return &model;
}
