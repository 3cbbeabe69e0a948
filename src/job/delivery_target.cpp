#include "job/delivery_target.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

namespace parareal {
namespace {

constexpr size_t kMaxPortableNameLength = 64;
// S3 allows 1024 bytes for a whole key, and a file system 255 for one name.
constexpr size_t kMaxTargetSizeBytes = 512;
constexpr size_t kMaxSegmentSizeBytes = 255;

bool is_portable_character(unsigned char byte) {
  return (byte < 0x80 && std::isalnum(byte) != 0) || byte == '-' || byte == '_' || byte == '.';
}

bool is_valid_segment(std::string_view segment) {
  return !segment.empty() && segment.size() <= kMaxSegmentSizeBytes && !segment.starts_with('.') &&
         segment.find('\\') == std::string_view::npos && !boost::iends_with(segment, ".zarr") &&
         !boost::iends_with(segment, ".files");
}

}  // namespace

bool is_portable_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxPortableNameLength && !name.starts_with('.') &&
         std::ranges::all_of(name, is_portable_character);
}

std::string read_delivery_target(JsonReader& reader) {
  if (reader.get_value("deliver_to") == nullptr) return "";
  std::string target = reader.get_text("deliver_to", kMaxTargetSizeBytes);
  if (target.ends_with('/')) target.pop_back();
  bool is_valid = is_portable_name(target.substr(0, target.find('/')));
  for (const auto segment : target | std::views::split('/') | std::views::drop(1))
    is_valid &= is_valid_segment({segment.begin(), segment.end()});
  if (!is_valid) {
    reader.refuse_value(
        "deliver_to",
        "STORE or STORE/PREFIX, with a store of the nodes' configuration; each part "
        "of PREFIX has 1 to 255 bytes, no backslash, no leading '.' and no suffix .zarr or .files");
  }
  return target;
}

std::string format_delivery_key(std::string_view target, std::string_view run_name,
                                std::string_view run_id, bool is_command_model) {
  std::string name(run_name.substr(0, kMaxPortableNameLength));
  std::ranges::replace_if(name, std::not_fn(is_portable_character), '_');
  if (name.starts_with('.') || name.starts_with('-')) name.front() = '_';
  const std::string path = fmt::format("{}/{}{}{}.{}", target, name, name.empty() ? "" : "-",
                                       run_id, is_command_model ? "files" : "zarr");
  return path.substr(path.find('/') + 1);
}

}  // namespace parareal
