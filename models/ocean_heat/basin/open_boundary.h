// The open columns: those on the edges of the grid whose temperatures are prescribed.
#pragma once

#include <cstddef>
#include <vector>

namespace parareal::ocean_heat {

// Every member is empty in a closed basin.
struct OpenBoundary {
  struct Column {
    int x_index;
    size_t surface_index;  // In a record. The column's other wet levels follow it.
  };

  std::vector<std::vector<Column>> rows;  // By y index.
  std::vector<std::vector<double>> records;
  std::vector<double> record_times;
};

}  // namespace parareal::ocean_heat
