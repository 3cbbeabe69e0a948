#include "common/resident_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>

#include "common/large_blob.h"

namespace parareal {
namespace {

constexpr size_t kRangeValueCount = (size_t{4} << 20) / sizeof(double);

struct Registry {
  std::mutex mutex;
  std::map<const std::byte*, size_t> sizes_bytes_by_address;
};

Registry& get_registry() {
  static Registry& registry = *new Registry();  // Static objects may own registrations.
  return registry;
}

bool is_large_array(size_t value_count) {
  return is_large_blob(static_cast<int64_t>(value_count * sizeof(double)));
}

void unmap_registered_pages() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  for (const auto& [address, size_bytes] : registry.sizes_bytes_by_address)
    madvise(const_cast<std::byte*>(address), size_bytes, MADV_DONTNEED);
}

// Frees the pages that lie wholly within `values`.
void free_pages(std::span<double> values) {
  const size_t page_size_bytes = sysconf(_SC_PAGESIZE);
  void* address = values.data();
  size_t size_bytes = values.size_bytes();
  if (std::align(page_size_bytes, page_size_bytes, address, size_bytes) == nullptr) return;
  size_bytes -= size_bytes % page_size_bytes;
  // The first applies to a memory file only.
  if (madvise(address, size_bytes, MADV_REMOVE) != 0) madvise(address, size_bytes, MADV_DONTNEED);
}

}  // namespace

SharedMappingRegistration::SharedMappingRegistration(std::span<const std::byte> mapping)
    : address_(mapping.data()) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().sizes_bytes_by_address[address_] = mapping.size();
}

SharedMappingRegistration::~SharedMappingRegistration() {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().sizes_bytes_by_address.erase(address_);
}

void visit_value_ranges(size_t value_count,
                        const std::function<void(size_t, size_t)>& visit_range) {
  if (!is_large_array(value_count)) return visit_range(0, value_count);
  for (size_t first_index = 0; first_index < value_count; first_index += kRangeValueCount) {
    visit_range(first_index, std::min(kRangeValueCount, value_count - first_index));
    unmap_registered_pages();
  }
}

void copy_values(std::span<const double> source, std::span<double> destination) {
  visit_value_ranges(source.size(), [&](size_t first_index, size_t count) {
    std::copy_n(source.data() + first_index, count, destination.data() + first_index);
  });
}

std::vector<double> copy_to_vector(std::span<const double> source) {
  std::vector<double> values;
  values.reserve(source.size());
  visit_value_ranges(source.size(), [&](size_t first_index, size_t count) {
    const std::span range = source.subspan(first_index, count);
    values.insert(values.end(), range.begin(), range.end());
  });
  return values;
}

void move_values(std::span<double> source, std::span<double> destination) {
  visit_value_ranges(source.size(), [&](size_t first_index, size_t count) {
    std::copy_n(source.data() + first_index, count, destination.data() + first_index);
    if (is_large_array(source.size())) free_pages(source.subspan(first_index, count));
  });
}

}  // namespace parareal
