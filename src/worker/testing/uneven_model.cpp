// The model "uneven", for tests of scheduling: nine-point diffusion on a square grid, with a cost
// that it does not declare. No parameter below `level_count` changes the unsplit solution.
//
//   grid_size = 64, level_count = 1
//   step_us = 0            the mean cost of one step of the whole grid
//   cost_mode = "sleep"    or "spin"
//   space_ratio = 1        the costliest column over the cheapest, in a smooth pattern
//   corner_share = 0       this share of the cost lies in one corner, 1/16 of the grid
//   time_ratio = 1         the costliest step over the cheapest, in a cycle of `period_steps` = 100
//   late_factor = 1        multiplies the cost from step `late_step` = 0 on
//   create_s = 0           the duration of `create`
//   omits_corners = 0      with 1, a layout with interior corners gives a wrong result
//   fault = "none"         "block" or "loop": a solve never finishes step `fault_step` = 0, if
//   fault_directory = ""   has a file named "all", or one named after the process ID of the node,
//   or
//                          one named "once", which that solve removes
//
// Only `late_factor` changes the total cost of a whole number of cycles.
#include <parareal/model.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <numbers>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

namespace {

using Seconds = std::chrono::duration<double>;

double get_clock_time_s(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// From 0 at a whole number of cycles to 1 between two.
double compute_wave(double cycle_count) {
  return (1 - std::cos(2 * std::numbers::pi * cycle_count)) / 2;
}

std::vector<double> compute_cost_shares(int64_t grid_size, double space_ratio,
                                        double corner_share) {
  std::vector<double> shares;
  for (int64_t y = 0; y < grid_size; ++y) {
    for (int64_t x = 0; x < grid_size; ++x) {
      shares.push_back(
          std::lerp(1.0, space_ratio,
                    compute_wave(0.2 + 0.8 * y / grid_size) * compute_wave(0.7 * x / grid_size)));
    }
  }
  const double scale = (1 - corner_share) / std::reduce(shares.begin(), shares.end());
  const int64_t corner_size = grid_size / 4;
  for (int64_t index = 0; index < std::ssize(shares); ++index) {
    const bool is_in_corner = std::max(index / grid_size, index % grid_size) < corner_size;
    shares[index] *= scale;
    if (is_in_corner) shares[index] += corner_share / (corner_size * corner_size);
  }
  return shares;
}

class UnevenModel {
 public:
  explicit UnevenModel(const PararealConfig* config)
      : grid_size_(config->get_integer(config, "grid_size", 64, 4, 4096)),
        level_count_(config->get_integer(config, "level_count", 1, 1, 1000)),
        step_cost_s_(1e-6 * config->get_number(config, "step_us", 0, 0, 1e9)),
        must_spin_(config->get_text(config, "cost_mode", "sleep") == std::string("spin")),
        time_ratio_(config->get_number(config, "time_ratio", 1, 1, 1e6)),
        period_step_count_(config->get_integer(config, "period_steps", 100, 2, INT32_MAX)),
        late_factor_(config->get_number(config, "late_factor", 1, 0, 1e6)),
        late_step_index_(config->get_integer(config, "late_step", 0, 0, INT32_MAX)),
        omits_corners_(config->get_integer(config, "omits_corners", 0, 0, 1)),
        fault_(config->get_text(config, "fault", "none")),
        fault_step_index_(config->get_integer(config, "fault_step", 0, 0, INT32_MAX)),
        fault_directory_(config->get_text(config, "fault_directory", "")) {
    const double space_ratio = config->get_number(config, "space_ratio", 1, 1, 1e6);
    const double corner_share = config->get_number(config, "corner_share", 0, 0, 1);
    cost_shares_ = compute_cost_shares(grid_size_, space_ratio, corner_share);
  }

  int64_t get_value_count() const { return level_count_ * grid_size_ * grid_size_; }
  PararealTile get_whole_tile() const { return {{0, 0}, {grid_size_, grid_size_}}; }

  void describe_model(PararealModelInfo& info) const {
    info.value_count = get_value_count();
    std::ranges::copy(std::initializer_list<int64_t>{level_count_, grid_size_, grid_size_, 1},
                      info.tiling.shape);
  }

  // `gang` is null in an unsplit solve.
  int32_t advance_state(const PararealGang* gang, double* state, int64_t first_step_index,
                        int64_t step_count) const {
    const PararealTile tile = gang ? gang->tiles[gang->member_index] : get_whole_tile();
    const int64_t height = tile.end[0] - tile.begin[0];
    const int64_t width = tile.end[1] - tile.begin[1];
    const double work = static_cast<double>(height * width) / (grid_size_ * grid_size_);
    const double cost_s = step_cost_s_ * get_cost_share(tile);
    std::vector<double> padded_values(level_count_ * (height + 2) * (width + 2));
    const auto get_padded_row = [&](int64_t row) {
      return &padded_values[(row / height * (height + 2) + row % height + 1) * (width + 2) + 1];
    };
    PararealHalo halo{};
    halo.depth[0] = halo.depth[1] = 1;
    halo.omits_corners = omits_corners_;
    halo.values = padded_values.data();
    halo.outer_count = level_count_;
    halo.inner_count = 1;
    double unpaid_cost_s = 0;
    for (int64_t step = first_step_index; step < first_step_index + step_count; ++step) {
      for (int64_t row = 0; row < level_count_ * height; ++row) {
        std::copy_n(state + row * width, width, get_padded_row(row));
      }
      if (gang && (gang->start_halo_exchange(gang->host, &halo) != 0 ||
                   gang->finish_halo_exchange(gang->host, &halo) != 0)) {
        return 1;
      }
      for (int64_t row = 0; row < level_count_ * height; ++row) {
        diffuse_row(get_padded_row(row), width, state + row * width);
      }
      if (step == fault_step_index_) inject_fault();
      unpaid_cost_s += cost_s * get_time_factor(step);
      unpaid_cost_s -= pay_cost(unpaid_cost_s);
      if (gang && gang->report_work(gang->host, work) != 0) return 1;
    }
    return 0;
  }

 private:
  static void diffuse_row(const double* padded_row, int64_t width, double* output) {
    for (int64_t x = 0; x < width; ++x) {
      double sum = 0;
      for (const int64_t center : {x - width - 2, x, x + width + 2}) {
        sum += padded_row[center - 1] + padded_row[center] + padded_row[center + 1];
      }
      output[x] = 0.991 * padded_row[x] + 0.001 * sum;
    }
  }

  double get_cost_share(const PararealTile& tile) const {
    double share = 0;
    for (int64_t y = tile.begin[0]; y < tile.end[0]; ++y) {
      const double* row = &cost_shares_[y * grid_size_];
      share += std::reduce(row + tile.begin[1], row + tile.end[1]);
    }
    return share;
  }

  double get_time_factor(int64_t step_index) const {
    const double wave = compute_wave(static_cast<double>(step_index) / period_step_count_);
    return std::lerp(1.0, time_ratio_, wave) / std::midpoint(1.0, time_ratio_) *
           (step_index >= late_step_index_ ? late_factor_ : 1);
  }

  // Returns the cost that was paid, which includes a timer's overshoot but no longer stall.
  double pay_cost(double cost_s) const {
    constexpr double kMaxOvershootS = 1e-3;
    if (cost_s <= 0) return 0;
    const clockid_t clock_id = must_spin_ ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC;
    const double start_time_s = get_clock_time_s(clock_id);
    if (!must_spin_) std::this_thread::sleep_for(Seconds(cost_s));
    while (true) {
      const double paid_cost_s = get_clock_time_s(clock_id) - start_time_s;
      if (paid_cost_s >= cost_s) return std::min(paid_cost_s, cost_s + kMaxOvershootS);
    }
  }

  // Without isolation, its parent is the host, whose parent is the worker.
  static pid_t find_node_id() {
    pid_t process_id = getppid();
    for (int level = 0; level < 2; ++level) {
      std::ifstream fields("/proc/" + std::to_string(process_id) + "/stat");
      std::string skipped_field;
      fields >> skipped_field >> skipped_field >> skipped_field >> process_id;
    }
    return process_id;
  }

  void inject_fault() const {
    if (fault_ == "none") return;
    if (!exists(fault_directory_ / "all") &&
        !exists(fault_directory_ / std::to_string(find_node_id())) &&
        !remove(fault_directory_ / "once"))
      return;
    while (true) {
      if (fault_ == "block") pause();
      get_clock_time_s(CLOCK_MONOTONIC);
    }
  }

  const int64_t grid_size_;
  const int64_t level_count_;
  const double step_cost_s_;
  const bool must_spin_;
  const double time_ratio_;
  const int64_t period_step_count_;
  const double late_factor_;
  const int64_t late_step_index_;
  const bool omits_corners_;
  const std::string fault_;
  const int64_t fault_step_index_;
  const std::filesystem::path fault_directory_;
  std::vector<double> cost_shares_;  // Of each column.
};

const UnevenModel& get_model(void* instance) { return *static_cast<UnevenModel*>(instance); }

int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** instance) {
  *instance = new UnevenModel(config);
  get_model(*instance).describe_model(*info);
  std::this_thread::sleep_for(Seconds(config->get_number(config, "create_s", 0, 0, 3600)));
  return 0;
}

int32_t write_initial_state(void* instance, double* state) {
  for (int64_t index = 0; index < get_model(instance).get_value_count(); ++index) {
    state[index] = static_cast<double>(index * 37 % 101) / 101;
  }
  return 0;
}

int32_t advance_fine(void* instance, double* state, int64_t first_step_index, int64_t step_count) {
  return get_model(instance).advance_state(nullptr, state, first_step_index, step_count);
}

int32_t advance_tile(void* instance, const PararealGang* gang, int32_t /*solver_index*/,
                     double* tile_state, int64_t first_step_index, int64_t step_count,
                     double* /*work*/) {
  return get_model(instance).advance_state(gang, tile_state, first_step_index, step_count);
}

}  // namespace

const PararealModel* parareal_get_model() {
  static const PararealModel model = [] {
    PararealModel table{};
    table.abi_version = PARAREAL_MODEL_ABI_VERSION;
    table.name = "uneven";
    table.version = "1";
    table.create = create_model;
    table.destroy = [](void* instance) { delete static_cast<UnevenModel*>(instance); };
    table.write_initial_state = write_initial_state;
    table.advance_fine = advance_fine;
    table.advance_tile = advance_tile;
    return table;
  }();
  return &model;
}
