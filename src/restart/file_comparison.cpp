#include "restart/file_comparison.h"

#include <algorithm>
#include <map>

#include "restart/netcdf_file.h"
#include "restart/value_comparison.h"

namespace parareal::restart {
namespace {

using Difference = Result<std::string>;
using NetcdfPointer = std::unique_ptr<NetcdfFile>;

bool is_equal(const Difference& difference) { return difference && difference->empty(); }

Difference compare_variables(const std::string& file_name, const NetcdfFile& file,
                             const NetcdfFile& reference_file,
                             std::span<const std::string> ignored_variables) {
  std::vector<std::string> phrases;
  for (const NetcdfVariable& reference : reference_file.get_variables()) {
    if (std::ranges::count(ignored_variables, reference.name) > 0) continue;
    const NetcdfVariable* variable = file.find_variable(reference.name);
    const Difference difference = variable == nullptr
                                      ? std::string("is missing")
                                      : compare_hyperslabs(*variable, variable->get_extent(),
                                                           reference, reference.get_extent());
    RETURN_IF_ERROR(difference);
    if (!difference->empty())
      phrases.push_back(fmt::format("'{}' {}", reference.name, *difference));
  }
  return describe_variables(file_name, phrases);
}

// A model may keep a part of its state in a numeric attribute. Other texts describe the launch.
Attributes read_state_attributes(const NetcdfFile& file,
                                 std::span<const std::string> ignored_variables) {
  Attributes attributes = read_attributes(file);
  std::erase_if(attributes, [](const auto& entry) { return !entry.second.is_numeric; });
  for (const NetcdfVariable& variable : file.get_variables())
    attributes.merge(read_encoding_attributes(variable, {}));
  std::erase_if(attributes, [&](const auto& entry) {
    return std::ranges::any_of(ignored_variables, [&](const std::string& name) {
      return entry.first == name || entry.first.starts_with(name + ':');
    });
  });
  return attributes;
}

// With `is_exact`, NetCDF files with equal values but other bytes differ too.
Difference compare_files(const LaunchFile& file, const LaunchFile& reference_file,
                         std::span<const std::string> ignored_variables, bool is_exact) {
  Difference byte_difference = compare_bytes({&file, 1}, reference_file);
  if (!byte_difference || byte_difference->empty()) return byte_difference;
  const Result<NetcdfPointer> netcdf = NetcdfFile::open(file);
  RETURN_IF_ERROR(netcdf);
  const Result<NetcdfPointer> reference = NetcdfFile::open(reference_file);
  RETURN_IF_ERROR(reference);
  if (*netcdf && *reference) {
    Difference difference = compare_variables(file.name, **netcdf, **reference, ignored_variables);
    if (!is_equal(difference)) return difference;
    const auto read = [&](const NetcdfFile& source) {
      return is_exact ? read_attributes(source) : read_state_attributes(source, ignored_variables);
    };
    std::vector<std::string> names = list_different_attributes(read(**netcdf), read(**reference));
    // model.volatile_attributes has no colon.
    if (is_exact && !names.empty() && names.front().starts_with(':')) names.front().erase(0, 1);
    if (!names.empty())
      return fmt::format("in {}, attribute '{}' differs", file.name, names.front());
    if (!is_exact) return std::string();
  }
  return fmt::format("{} {}", file.name, *byte_difference);
}

Difference compare_file_lists(std::span<const LaunchFile> files,
                              std::span<const LaunchFile> reference_files,
                              std::span<const std::string> ignored_variables, bool is_exact) {
  std::map<std::string, std::pair<const LaunchFile*, const LaunchFile*>> pairs;
  for (const LaunchFile& file : files) pairs[file.name].first = &file;
  for (const LaunchFile& file : reference_files) pairs[file.name].second = &file;
  // A restart leaves a file of its own time, which later launches carry and one launch lacks.
  const auto is_written = [](const LaunchFile* file) { return file && !file->is_carried; };
  std::erase_if(pairs, [&](const auto& entry) {
    return !is_exact && !is_written(entry.second.first) && !is_written(entry.second.second);
  });
  for (const auto& [name, pair] : pairs) {
    if (pair.first == nullptr || pair.second == nullptr)
      return fmt::format("only one has the file {}", name);
  }
  for (const auto& [name, pair] : pairs) {
    const Difference difference =
        compare_files(*pair.first, *pair.second, ignored_variables, is_exact);
    if (!is_equal(difference)) return difference;
  }
  return std::string();
}

}  // namespace

Result<std::string> compare_exactly(std::span<const LaunchFile> files,
                                    std::span<const LaunchFile> reference_files) {
  return compare_file_lists(files, reference_files, {}, /*is_exact=*/true);
}

Result<std::string> compare_states(std::span<const LaunchFile> files,
                                   std::span<const LaunchFile> reference_files,
                                   std::span<const std::string> ignored_variables) {
  return compare_file_lists(files, reference_files, ignored_variables, /*is_exact=*/false);
}

}  // namespace parareal::restart
