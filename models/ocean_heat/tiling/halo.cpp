#include "ocean_heat/tiling/halo.h"

#include <algorithm>

#include "ocean_heat/tiling/gang.h"

namespace parareal::ocean_heat {
namespace {

// Calls visit(field, x_index, y_index, wet level count) for each field and column of `region`, in
// the order of a message. The indexes are the subdomain's.
template <typename Visitor>
void visit_columns(const HaloFields& halo, const Region& region, const Visitor& visit) {
  const Grid& grid = halo.subdomain.get_parent().grid;
  const Region& window = halo.subdomain.get_window();
  for (const HaloField& field : halo.fields) {
    for (int y_index = region.y_begin; y_index < region.y_end; ++y_index) {
      const int* level_counts = &grid.level_counts[int64_t{y_index} * grid.nx];
      for (int x_index = region.x_begin; x_index < region.x_end; ++x_index) {
        visit(field, x_index - window.x_begin, y_index - window.y_begin,
              std::clamp(level_counts[x_index] - field.first_level, 0, field.level_count));
      }
    }
  }
}

// Calls visit(cell) for each wet cell of `region`, in the order of a message.
template <typename Visitor>
void visit_cells(const HaloFields& halo, const Region& region, const Visitor& visit) {
  BlockLayout layout = halo.subdomain.get_layout();
  visit_columns(halo, region,
                [&](const HaloField& field, int x_index, int y_index, int level_count) {
                  layout.level_count = field.level_count;
                  double* column = field.values + layout.get_cell_index(x_index, y_index, 0);
#pragma GCC unroll 4
                  for (int64_t level = 0; level < level_count; ++level)
                    visit(column[level * kBlockWidth]);
                });
}

const HaloFields& get_fields(void* context) { return *static_cast<const HaloFields*>(context); }

int64_t get_packed_size(void* context, const PararealTile* region) {
  return count_packed_values(get_fields(context), convert_to_region(*region)) *
         int64_t{sizeof(double)};
}

void pack_region(void* context, const PararealTile* region, void* buffer) {
  pack_values(get_fields(context), convert_to_region(*region), static_cast<double*>(buffer));
}

void unpack_region(void* context, const PararealTile* region, const void* buffer) {
  unpack_values(get_fields(context), convert_to_region(*region),
                static_cast<const double*>(buffer));
}

}  // namespace

int64_t count_packed_values(const HaloFields& fields, const Region& region) {
  int64_t cell_count = 0;
  visit_columns(fields, region,
                [&](const HaloField&, int, int, int level_count) { cell_count += level_count; });
  return cell_count;
}

double* pack_values(const HaloFields& fields, const Region& region, double* values) {
  visit_cells(fields, region, [&](const double& cell) { *values++ = cell; });
  return values;
}

const double* unpack_values(const HaloFields& fields, const Region& region, const double* values) {
  visit_cells(fields, region, [&](double& cell) { cell = *values++; });
  return values;
}

PararealHalo describe_halo(HaloFields& fields, int depth) {
  PararealHalo halo{};
  halo.depth[0] = halo.depth[1] = depth;
  halo.omits_corners = depth == 1 ? 1 : 0;
  halo.context = &fields;
  halo.get_packed_size = get_packed_size;
  halo.pack_region = pack_region;
  halo.unpack_region = unpack_region;
  return halo;
}

}  // namespace parareal::ocean_heat
