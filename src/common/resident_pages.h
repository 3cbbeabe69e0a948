// Keeps a process's resident memory small while it passes over large arrays.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

namespace parareal {

// Declares a shared mapping for the object's lifetime. Its pages can be unmapped at any time, since
// the next access maps them again from their file.
class SharedMappingRegistration {
 public:
  explicit SharedMappingRegistration(std::span<const std::byte> mapping);
  SharedMappingRegistration(const SharedMappingRegistration&) = delete;
  SharedMappingRegistration& operator=(const SharedMappingRegistration&) = delete;
  ~SharedMappingRegistration();

 private:
  const std::byte* const address_;
};

// Divides `value_count` doubles into consecutive ranges, and calls `visit_range` for each. If they
// are as large as a large blob, it unmaps the pages of all registered mappings after each range.
void visit_value_ranges(size_t value_count,
                        const std::function<void(size_t first_index, size_t count)>& visit_range);

// Both use visit_value_ranges.
void copy_values(std::span<const double> source, std::span<double> destination);
std::vector<double> copy_to_vector(std::span<const double> source);
// As copy_values, and frees the memory of a large `source` on the way, which leaves unspecified
// values in it. `source` is private memory or a shared mapping of a memory file.
void move_values(std::span<double> source, std::span<double> destination);

}  // namespace parareal
