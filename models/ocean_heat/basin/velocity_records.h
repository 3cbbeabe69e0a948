// Records of the currents, held in memory or loaded on demand.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "ocean_heat/basin/block_layout.h"
#include "ocean_heat/basin/grid.h"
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

class VelocityRecords {
 public:
  using Loader = std::function<FaceVelocities(size_t record_index)>;

  VelocityRecords() = default;
  // If `is_resident`, loads every record and does not keep `loader`.
  VelocityRecords(size_t record_count, Loader loader, bool is_resident);

  size_t size() const { return records_.size(); }
  bool empty() const { return records_.empty(); }
  bool is_resident() const { return !loader_; }
  // Unless is_resident(), the record is freed with its last pointer and the call is not
  // thread-safe.
  VelocityPointer get_record(size_t record_index) const;

 private:
  Loader loader_;
  std::vector<VelocityPointer> resident_records_;
  mutable std::vector<std::weak_ptr<const FaceVelocities>> records_;
};

}  // namespace parareal::ocean_heat
