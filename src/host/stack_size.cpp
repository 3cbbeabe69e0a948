#include "host/stack_size.h"

#include <sys/resource.h>

#include <charconv>
#include <cstdlib>

namespace parareal::host {
namespace {

constexpr uint64_t kDefaultStackSizeBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxStackSizeMib = uint64_t{1} << 20;
constexpr uint64_t kMinThreadCount = 1024;

bool fits_default_stacks(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 &&
         limit.rlim_cur >= kMinThreadCount * kDefaultStackSizeBytes;
}

Result<std::optional<uint64_t>> parse_stack_size_bytes(const std::string& text) {
  if (text == "unlimited") return std::optional<uint64_t>(RLIM_INFINITY);
  uint64_t size_mib = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, size_mib).ptr == end && size_mib >= 1 &&
      size_mib <= kMaxStackSizeMib) {
    return std::optional(size_mib << 20);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{}={:?} is invalid; expected an integer from 1 to {}, or \"unlimited\"",
                    kStackSizeVariable, text, kMaxStackSizeMib);
}

}  // namespace

Result<std::optional<uint64_t>> choose_stack_size_bytes(
    const std::map<std::string, std::string>& model_variables) {
  if (const auto entry = model_variables.find(kStackSizeVariable); entry != model_variables.end())
    return parse_stack_size_bytes(entry->second);
  if (const char* text = std::getenv(kStackSizeVariable); text != nullptr && *text != '\0')
    return parse_stack_size_bytes(text);
  if (fits_default_stacks(RLIMIT_AS) && fits_default_stacks(RLIMIT_DATA))
    return std::optional(kDefaultStackSizeBytes);
  return std::optional<uint64_t>();
}

}  // namespace parareal::host
