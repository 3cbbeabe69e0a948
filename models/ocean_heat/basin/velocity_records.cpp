#include "ocean_heat/basin/velocity_records.h"

#include <utility>

namespace parareal::ocean_heat {

VelocityRecords::VelocityRecords(size_t record_count, Loader loader, bool is_resident)
    : loader_(std::move(loader)), records_(record_count) {
  if (!is_resident) return;
  for (size_t index = 0; index < record_count; ++index) {
    resident_records_.push_back(get_record(index));
  }
  loader_ = nullptr;
}

VelocityPointer VelocityRecords::get_record(size_t record_index) const {
  VelocityPointer record = records_[record_index].lock();
  if (!record) {
    record = std::make_shared<const FaceVelocities>(loader_(record_index));
    records_[record_index] = record;
  }
  return record;
}

}  // namespace parareal::ocean_heat
