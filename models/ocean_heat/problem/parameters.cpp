#include "ocean_heat/problem/parameters.h"

#include <cmath>
#include <limits>

#include "ocean_heat/basin/block_layout.h"

namespace parareal::ocean_heat {
namespace {

constexpr int64_t kMaxCellCount = int64_t{1} << 27;  // A state of 1 GiB.
constexpr int64_t kMaxAxisSize = 65536;

// Neither getter has a valid default, so the service adds neither key to a job that omits it. Such
// a job keeps the digest with which it is stored.
Clock read_clock(const PararealConfig& config) {
  Clock clock;
  if (const char* text = config.get_text(&config, "start_date", nullptr)) {
    if (const Result<Date> date = parse_start_date(text)) {
      clock.start_date = *date;
    } else {
      config.report_error(&config, date.error().message.c_str());
    }
  }
  const double offset_s = config.get_number(&config, "time_offset_s", std::nan(""), -1e21, 1e21);
  if (!std::isnan(offset_s)) clock.time_offset_s = offset_s;
  return clock;
}

}  // namespace

Parameters read_parameters(const PararealConfig& config) {
  Parameters parameters;
  const auto read_number = [&](const char* key, double& value, double minimum, double maximum) {
    value = config.get_number(&config, key, value, minimum, maximum);
  };
  config.get_integers(&config, "grid", parameters.grid.data(), 3, 1, kMaxAxisSize);
  read_number("dx_m", parameters.dx_m, 1e-3, 1e7);
  read_number("depth_m", parameters.depth_m, 1e-3, 1e5);
  read_number("dt_s", parameters.dt_s, 1e-6, 1e9);
  read_number("peak_current_m_s", parameters.peak_current_m_s, 0, 20);
  read_number("horizontal_diffusivity_m2_s", parameters.horizontal_diffusivity_m2_s, 0, 1e9);
  read_number("vertical_diffusivity_m2_s", parameters.vertical_diffusivity_m2_s, 0, 1e3);
  read_number("restoring_time_days", parameters.restoring_time_days, 1e-6, 1e12);
  parameters.convection = config.get_boolean(&config, "convection", parameters.convection) != 0;
  parameters.weather = config.get_boolean(&config, "weather", parameters.weather) != 0;
  parameters.seed =
      config.get_integer(&config, "seed", parameters.seed, 0, std::numeric_limits<int64_t>::max());
  parameters.clock = read_clock(config);
  return parameters;
}

Result<void> check_grid_size(int64_t nx, int64_t ny, int64_t nz) {
  if (nx > kMaxAxisSize || ny > kMaxAxisSize || nz > kMaxLevelCount ||
      nx * ny * nz > kMaxCellCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.grid=[{}, {}, {}] is too large; expected nx, ny <= {}, nz <= {} and "
                      "nx * ny * nz <= {}",
                      nx, ny, nz, kMaxAxisSize, kMaxLevelCount, kMaxCellCount);
  }
  const BlockLayout layout(static_cast<int>(nx), static_cast<int>(ny), static_cast<int>(nz));
  if (layout.get_cell_count() > 2 * kMaxCellCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.grid=[{}, {}, {}] has {} cells with its halo; expected at most {}", nx,
                      ny, nz, layout.get_cell_count(), 2 * kMaxCellCount);
  }
  return {};
}

}  // namespace parareal::ocean_heat
