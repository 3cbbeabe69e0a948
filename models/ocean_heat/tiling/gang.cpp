#include "ocean_heat/tiling/gang.h"

namespace parareal::ocean_heat {

Region convert_to_region(const PararealTile& tile) {
  return {static_cast<int>(tile.begin[1]), static_cast<int>(tile.end[1]),
          static_cast<int>(tile.begin[0]), static_cast<int>(tile.end[0])};
}

Gang::Gang(const Grid& grid, const PararealGang* gang)
    : gang_(gang),
      tile_(gang != nullptr ? convert_to_region(gang->tiles[gang->member_index])
                            : get_whole_region(grid)),
      wet_cell_count_(static_cast<double>(grid.count_wet_cells())) {}

void Gang::report_work(double update_count) {
  if (gang_ != nullptr && update_count > 0) {
    call_service(&PararealGang::report_work, update_count / wet_cell_count_);
  }
}

void Gang::start_exchange(const PararealHalo& halo) {
  if (is_split()) call_service(&PararealGang::start_halo_exchange, &halo);
}

void Gang::finish_exchange(const PararealHalo& halo) {
  if (is_split()) call_service(&PararealGang::finish_halo_exchange, &halo);
}

void Gang::send_message(int member_index, std::span<const double> values) {
  call_service(&PararealGang::send_message, member_index, values.data(),
               static_cast<int64_t>(values.size_bytes()));
}

void Gang::receive_message(int member_index, std::span<double> values) {
  call_service(&PararealGang::receive_message, member_index, values.data(),
               static_cast<int64_t>(values.size_bytes()));
}

void Gang::reduce_integers(PararealReduction reduction, std::span<int64_t> values) {
  if (!is_split()) return;
  call_service(&PararealGang::reduce_integers, reduction, values.data(),
               static_cast<int32_t>(values.size()));
}

int64_t Gang::reduce_integer(PararealReduction reduction, int64_t value) {
  reduce_integers(reduction, {&value, 1});
  return value;
}

}  // namespace parareal::ocean_heat
