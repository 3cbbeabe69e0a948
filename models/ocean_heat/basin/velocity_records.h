// Records of the currents.
#pragma once

#include <memory>

#include "ocean_heat/basin/block_layout.h"
#include "ocean_heat/basin/grid.h"
#include "ocean_heat/basin/record_store.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

// In m/s and in the block layout. A face that touches land or a wall has velocity 0.
struct FaceVelocities {
  explicit FaceVelocities(const Grid& grid)
      : eastward(BlockLayout(grid).get_cell_count()), northward(eastward.size()) {}

  AlignedVector<float> eastward;   // Through each cell's west face.
  AlignedVector<float> northward;  // Through each cell's south face.
};

using VelocityPointer = std::shared_ptr<const FaceVelocities>;

using VelocityRecords = RecordStore<FaceVelocities, 0>;

}  // namespace parareal::ocean_heat
