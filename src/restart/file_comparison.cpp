#include "restart/file_comparison.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "restart/netcdf_file.h"
#include "restart/value_comparison.h"

namespace parareal::restart {
namespace {

using Difference = Result<std::string>;
using NetcdfPointer = std::unique_ptr<NetcdfFile>;

// A refusal names several variables, so that one edit of the job can list them all.
constexpr size_t kMaxNamedVariableCount = 8;

bool is_equal(const Difference& difference) { return difference && difference->empty(); }

const LaunchFile* find_file(std::span<const LaunchFile> files, const std::string& name) {
  const auto file = std::ranges::find(files, name, &LaunchFile::name);
  return file == files.end() ? nullptr : &*file;
}

// Applies `compare` to each variable of `reference` that is not ignored.
Difference describe_variables(const std::string& file_name, const NetcdfFile& reference,
                              std::span<const std::string> ignored_variables,
                              const std::function<Difference(const NetcdfVariable&)>& compare) {
  std::vector<std::string> phrases;
  for (const NetcdfVariable& variable : reference.get_variables()) {
    if (std::ranges::count(ignored_variables, variable.name) > 0) continue;
    const Difference difference = compare(variable);
    RETURN_IF_ERROR(difference);
    if (!difference->empty()) phrases.push_back(fmt::format("'{}' {}", variable.name, *difference));
  }
  if (phrases.empty()) return std::string();
  if (const size_t count = phrases.size(); count > kMaxNamedVariableCount) {
    phrases.resize(kMaxNamedVariableCount);
    phrases.push_back(fmt::format("and {} more differ", count - kMaxNamedVariableCount));
  }
  return fmt::format("in {}, variable {}", file_name, fmt::join(phrases, ", "));
}

Difference compare_variables(const NetcdfVariable* variable, const NetcdfVariable& reference) {
  if (variable == nullptr) return std::string("is missing");
  return compare_hyperslabs(*variable, variable->get_extent(), reference, reference.get_extent());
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
    Difference difference = describe_variables(
        file.name, **reference, ignored_variables, [&](const NetcdfVariable& variable) {
          return compare_variables((*netcdf)->find_variable(variable.name), variable);
        });
    if (!is_equal(difference) || !is_exact) return difference;
    if (const std::string name = find_different_attribute(**netcdf, **reference); !name.empty()) {
      return fmt::format("in {}, attribute '{}' differs", file.name,
                         name.substr(name.starts_with(':') ? 1 : 0));
    }
  }
  return fmt::format("{} {}", file.name, *byte_difference);
}

Difference compare_file_lists(std::span<const LaunchFile> files,
                              std::span<const LaunchFile> reference_files,
                              std::span<const std::string> ignored_variables, bool is_exact) {
  for (const auto& [some, others] :
       {std::pair(files, reference_files), std::pair(reference_files, files)}) {
    for (const LaunchFile& file : some) {
      if (!find_file(others, file.name)) return fmt::format("only one has the file {}", file.name);
    }
  }
  for (const LaunchFile& file : files) {
    const Difference difference =
        compare_files(file, *find_file(reference_files, file.name), ignored_variables, is_exact);
    if (!is_equal(difference)) return difference;
  }
  return std::string();
}

// The values of the coordinate variable of `variable`'s records. Empty if there is none.
Result<std::vector<double>> read_record_times(const NetcdfFile& file,
                                              const NetcdfVariable& variable) {
  const NetcdfVariable* time = file.find_variable(variable.first_dimension_name);
  if (time == nullptr || !time->is_numeric() || time->shape != std::vector{variable.shape[0]}) {
    return std::vector<double>();
  }
  return time->read_numbers(time->get_extent());
}

// The NetCDF files of the split launches that correspond to one reference file.
class SplitSeries {
 public:
  Result<void> add_file(const LaunchFile& file, bool has_reference_name) {
    Result<NetcdfPointer> netcdf = NetcdfFile::open(file);
    RETURN_IF_ERROR(netcdf);
    if (*netcdf) files_.push_back({*std::move(netcdf), has_reference_name});
    return {};
  }

  Difference find_variable(const NetcdfFile& reference_file,
                           const NetcdfVariable& reference) const {
    if (reference.has_records) return find_records(reference_file, reference);
    Difference difference = std::string("is missing");
    for (const File& file : files_) {
      const NetcdfVariable* variable = file.netcdf->find_variable(reference.name);
      if (variable == nullptr) continue;
      difference = compare_variables(variable, reference);
      if (!difference || difference->empty()) break;
    }
    return difference;
  }

 private:
  struct File {
    NetcdfPointer netcdf;
    bool has_reference_name;
  };
  struct Record {
    const NetcdfVariable* variable;
    size_t index;
    bool has_reference_name;
  };
  // Records without a time have the key nullopt.
  using RecordsByTime = std::map<std::optional<double>, std::vector<Record>>;

  static std::optional<double> get_time(const std::vector<double>& times, size_t index) {
    if (times.empty() || std::isnan(times[index])) return std::nullopt;
    return times[index];
  }

  Result<RecordsByTime> list_records(const std::string& name) const {
    RecordsByTime records;
    for (const File& file : files_) {
      const NetcdfVariable* variable = file.netcdf->find_variable(name);
      if (variable == nullptr || !variable->has_records) continue;
      const Result<std::vector<double>> times = read_record_times(*file.netcdf, *variable);
      RETURN_IF_ERROR(times);
      for (size_t index = 0; index < variable->shape[0]; ++index) {
        records[get_time(*times, index)].push_back({variable, index, file.has_reference_name});
      }
    }
    return records;
  }

  Difference find_records(const NetcdfFile& reference_file, const NetcdfVariable& reference) const {
    Result<RecordsByTime> records = list_records(reference.name);
    RETURN_IF_ERROR(records);
    const Result<std::vector<double>> times = read_record_times(reference_file, reference);
    RETURN_IF_ERROR(times);
    size_t search_start = 0;  // Follows the last match, so a search without times is linear.
    for (size_t index = 0; index < reference.shape[0]; ++index) {
      const std::optional<double> time = get_time(*times, index);
      const std::vector<Record>& candidates = (*records)[time];
      std::string phrase = "is missing";
      bool is_found = false;
      for (size_t count = 0; count < candidates.size() && (time || !is_found); ++count) {
        const size_t candidate_index = (search_start + count) % candidates.size();
        const Record& record = candidates[candidate_index];
        const Difference difference =
            compare_hyperslabs(*record.variable, record.variable->get_record(record.index),
                               reference, reference.get_record(index));
        RETURN_IF_ERROR(difference);
        if (difference->empty()) {
          is_found = true;
          if (!time) search_start = candidate_index + 1;
          continue;
        }
        if (count == 0 || time) phrase = *difference;
        if (time && record.has_reference_name) {
          is_found = false;
          break;
        }
      }
      if (is_found) continue;
      return time ? fmt::format("{} at {}={}", phrase, reference.first_dimension_name, *time)
                  : fmt::format("{} in record {}", phrase, index);
    }
    return std::string();
  }

  std::vector<File> files_;
};

// `named_files` are those of `all_files` that have the name of `reference`.
Difference find_bytes(std::span<const LaunchFile> named_files,
                      std::span<const LaunchFile> all_files, const LaunchFile& reference) {
  Difference difference = std::string("is missing");
  if (!named_files.empty()) difference = compare_bytes(named_files.last(1), reference);
  RETURN_IF_ERROR(difference);
  if (difference->empty() || is_equal(compare_bytes(named_files, reference)) ||
      is_equal(compare_bytes(all_files, reference))) {
    return std::string();
  }
  return fmt::format("{} {}", reference.name, *difference);
}

Difference find_output(std::span<const LaunchFile> files, const LaunchFile& reference_file,
                       std::span<const std::string> ignored_variables) {
  const Result<NetcdfPointer> reference = NetcdfFile::open(reference_file);
  RETURN_IF_ERROR(reference);
  if (*reference == nullptr || files.empty()) {
    std::vector<LaunchFile> named_files;
    std::ranges::copy_if(files, std::back_inserter(named_files),
                         [&](const LaunchFile& file) { return file.name == reference_file.name; });
    return find_bytes(named_files, files, reference_file);
  }
  SplitSeries series;
  for (const LaunchFile& file : files) {
    RETURN_IF_ERROR(series.add_file(file, file.name == reference_file.name));
  }
  return describe_variables(
      reference_file.name, **reference, ignored_variables,
      [&](const NetcdfVariable& variable) { return series.find_variable(**reference, variable); });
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

Result<std::string> compare_outputs(std::span<const LaunchFile> split_files,
                                    std::span<const LaunchFile> reference_files,
                                    std::span<const std::string> ignored_variables) {
  std::set<std::string> reference_names;
  for (const LaunchFile& file : reference_files) reference_names.insert(file.name);
  for (const LaunchFile& reference : reference_files) {
    std::vector<LaunchFile> files;
    std::ranges::copy_if(split_files, std::back_inserter(files), [&](const LaunchFile& file) {
      return file.name == reference.name ||
             (file.patterns == reference.patterns && !reference_names.contains(file.name));
    });
    const Difference difference = find_output(files, reference, ignored_variables);
    if (!is_equal(difference)) return difference;
  }
  return std::string();
}

}  // namespace parareal::restart
