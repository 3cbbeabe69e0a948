// The records of a time-dependent field, held in memory or loaded on demand.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

namespace parareal::ocean_heat {

// A record that is loaded on demand lives while a caller points to it, and while it is among the
// `kRetainedCount` most recently requested ones.
template <typename Record, size_t kRetainedCount>
class RecordStore {
 public:
  using Pointer = std::shared_ptr<const Record>;
  using Loader = std::function<Record(size_t record_index)>;

  RecordStore() = default;
  // If `is_resident`, loads every record and does not keep `loader`.
  RecordStore(size_t record_count, Loader loader, bool is_resident) : records_(record_count) {
    for (size_t index = 0; is_resident && index < record_count; ++index) {
      retained_records_.push_back(std::make_shared<const Record>(loader(index)));
    }
    if (!is_resident) loader_ = std::move(loader);
  }
  explicit RecordStore(const Record& only_record)
      : RecordStore(1, [&](size_t) { return only_record; }, /*is_resident=*/true) {}

  size_t size() const { return records_.size(); }
  bool empty() const { return records_.empty(); }
  bool is_resident() const { return !loader_; }
  // All records if is_resident(), and otherwise none.
  std::span<const Pointer> get_resident_records() const {
    return is_resident() ? retained_records_ : std::span<const Pointer>();
  }

  // Thread-safe only if is_resident().
  Pointer get_record(size_t record_index) const {
    if (is_resident()) return retained_records_[record_index];
    Pointer record = records_[record_index].lock();
    if (!record)
      records_[record_index] = record = std::make_shared<const Record>(loader_(record_index));
    std::erase(retained_records_, record);
    retained_records_.push_back(record);
    if (retained_records_.size() > kRetainedCount)
      retained_records_.erase(retained_records_.begin());
    return record;
  }

  // Returns a store of convert(record), which is resident if this one is.
  template <typename Conversion>
  RecordStore transform_records(Conversion convert) const {
    if (is_resident()) {
      return {size(), [&](size_t index) { return convert(*get_record(index)); }, true};
    }
    return {size(), [convert, loader = loader_](size_t index) { return convert(loader(index)); },
            false};
  }

 private:
  Loader loader_;
  mutable std::vector<Pointer> retained_records_;
  mutable std::vector<std::weak_ptr<const Record>> records_;
};

// Solvers plan up to 32 steps at once, and each step interpolates between two records.
inline constexpr size_t kRetainedForcingRecordCount = 64;

}  // namespace parareal::ocean_heat
