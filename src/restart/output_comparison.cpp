#include "restart/output_comparison.h"

#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "common/digest.h"
#include "restart/netcdf_file.h"
#include "restart/output_kinds.h"
#include "restart/value_comparison.h"

namespace parareal::restart {
namespace {

using Difference = Result<std::string>;
using NetcdfPointer = std::unique_ptr<NetcdfFile>;
using Names = std::span<const std::string>;

bool is_equal(const Difference& difference) { return difference && difference->empty(); }

// A record of a NetCDF variable, or a whole variable without records.
struct Field {
  const LaunchFile* file;
  std::string variable_name;
  std::optional<size_t> record_index;
  std::optional<double> time;
  std::string time_name;
  Digest digest;  // Of its type, shape, encoding attributes and values.
};
using FieldList = std::vector<const Field*>;

Hyperslab get_region(const NetcdfVariable& variable, std::optional<size_t> record_index) {
  return record_index ? variable.get_record(*record_index) : variable.get_extent();
}

// The outputs of the split launches, or of the single one.
class OutputSet {
 public:
  Result<void> add_files(std::span<const LaunchFile> files, Names ignored_variables) {
    for (const LaunchFile& file : files) {
      files_by_name_[file.name].push_back(file);
      const Result<NetcdfPointer> netcdf = NetcdfFile::open(file);
      RETURN_IF_ERROR(netcdf);
      if (*netcdf == nullptr) continue;
      fields_by_file_.try_emplace(&file);
      for (const NetcdfVariable& variable : (*netcdf)->get_variables()) {
        if (std::ranges::count(ignored_variables, variable.name) == 0)
          RETURN_IF_ERROR(add_variable(file, **netcdf, variable, ignored_variables));
      }
    }
    return {};
  }

  std::span<const LaunchFile> find_files(const std::string& name) const {
    const auto entry = files_by_name_.find(name);
    return entry == files_by_name_.end() ? std::span<const LaunchFile>() : entry->second;
  }
  bool has_name(const std::string& name) const { return files_by_name_.contains(name); }

  // Null unless `file`, an element of the added files, is NetCDF.
  const FieldList* find_fields(const LaunchFile& file) const {
    const auto entry = fields_by_file_.find(&file);
    return entry == fields_by_file_.end() ? nullptr : &entry->second;
  }

  // These return the fields with the variable and time of `field`, in the order of their files.
  enum class Scope { kName, kKind, kPatterns };
  const FieldList& find_counterparts(const Field& field, Scope scope) const {
    static const FieldList kEmptyList;
    const auto entry = fields_by_key_.find(make_key(field, scope));
    return entry == fields_by_key_.end() ? kEmptyList : entry->second;
  }

 private:
  using Key = std::tuple<Scope, std::string, std::string, bool, std::optional<double>>;

  static Key make_key(const Field& field, Scope scope) {
    std::string group = scope == Scope::kName ? field.file->name : field.file->kind;
    if (scope == Scope::kPatterns) group = fmt::to_string(fmt::join(field.file->patterns, "\n"));
    return {scope, group, field.variable_name, field.record_index.has_value(), field.time};
  }

  Result<void> add_variable(const LaunchFile& file, const NetcdfFile& netcdf,
                            const NetcdfVariable& variable, Names ignored_variables) {
    const Attributes attributes = read_encoding_attributes(variable, ignored_variables);
    const Result<std::vector<double>> times = read_record_times(netcdf, variable);
    RETURN_IF_ERROR(times);
    for (size_t index = 0; index < (variable.has_records ? variable.shape[0] : 1); ++index) {
      Field& field = fields_.emplace_back(Field{&file, variable.name, std::nullopt, std::nullopt,
                                                variable.first_dimension_name, ""});
      if (variable.has_records) field.record_index = index;
      if (!times->empty() && !std::isnan((*times)[index])) field.time = (*times)[index];
      const Result<Digest> digest =
          compute_field_digest(variable, get_region(variable, field.record_index), attributes);
      RETURN_IF_ERROR(digest);
      field.digest = *digest;
      fields_by_file_[&file].push_back(&field);
      for (const Scope scope : {Scope::kName, Scope::kKind, Scope::kPatterns})
        fields_by_key_[make_key(field, scope)].push_back(&field);
    }
    return {};
  }

  std::deque<Field> fields_;
  std::map<std::string, std::vector<LaunchFile>> files_by_name_;
  std::map<const LaunchFile*, FieldList> fields_by_file_;
  std::map<Key, FieldList> fields_by_key_;
};
using Scope = OutputSet::Scope;

bool contains_value(const FieldList& fields, const Field& field) {
  return std::ranges::count(fields, field.digest, &Field::digest) > 0;
}

class OutputComparison {
 public:
  OutputComparison(std::span<const LaunchFile> split_files,
                   std::span<const LaunchFile> reference_files, Names ignored_variables)
      : split_files_(split_files),
        reference_files_(reference_files),
        ignored_variables_(ignored_variables) {}

  Difference find_difference() {
    RETURN_IF_ERROR(split_.add_files(split_files_, ignored_variables_));
    RETURN_IF_ERROR(reference_.add_files(reference_files_, ignored_variables_));
    for (const LaunchFile& file : split_files_)
      copy_counts_by_kind_[file.kind].insert(split_.find_files(file.name).size());
    find_repeated_coordinates();
    for (const LaunchFile& file : reference_files_) {
      const FieldList* fields = reference_.find_fields(file);
      const Difference difference =
          fields == nullptr ? find_bytes(file)
                            : check_fields(file, *fields, &OutputComparison::find_field);
      if (!is_equal(difference)) return difference;
    }
    for (const LaunchFile& file : split_files_) {
      const FieldList* fields = split_.find_fields(file);
      const Difference difference =
          fields == nullptr ? compare_copies(file)
                            : check_fields(file, *fields, &OutputComparison::find_contradiction);
      if (!is_equal(difference)) return difference;
    }
    return std::string();
  }

 private:
  // `actual` is null if it is missing.
  struct Mismatch {
    const Field* actual;
    const Field* expected;
  };
  using KindVariable = std::pair<std::string, std::string>;  // A kind and a variable's name.
  using FieldCheck = std::optional<Mismatch> (OutputComparison::*)(const Field&) const;

  // A record coordinate at which the files of all names begin does not tell their times: it may
  // count from each file's own date, number particles, or be unwritten.
  void find_repeated_coordinates() {
    const std::map<KindVariable, FieldList> references =
        list_first_records(reference_, reference_files_);
    for (const auto& [key, records] : list_first_records(split_, split_files_)) {
      const auto has_other_name = [&](const Field* field) {
        return field->file->name != records[0]->file->name;
      };
      const auto has_other_time = [&](const Field* field) {
        return field->time != records[0]->time;
      };
      if (std::ranges::any_of(records, has_other_time) ||
          std::ranges::none_of(records, has_other_name))
        continue;
      const auto entry = references.find(key);
      if (entry == references.end() || !is_time_of_restart(records, entry->second))
        variables_without_time_.insert(key);
    }
  }

  static std::map<KindVariable, FieldList> list_first_records(const OutputSet& outputs,
                                                              std::span<const LaunchFile> files) {
    std::map<KindVariable, FieldList> records;
    for (const LaunchFile& file : files) {
      const FieldList* fields = outputs.find_fields(file);
      if (fields == nullptr) continue;
      for (const Field* field : *fields) {
        if (field->record_index == 0 && field->time)
          records[{file.kind, field->variable_name}].push_back(field);
      }
    }
    return records;
  }

  // The files also begin with one value if a launch writes its only record at its end, and the next
  // one repeats it. The single launch then has just the former's files. Snapshots of each launch's
  // start look the same, and only a third launch tells them apart. Without one, an origin, the
  // first value of an index and a fill value count as constants.
  bool is_time_of_restart(const FieldList& records, const FieldList& references) const {
    constexpr double kMinFillValue = 1e36;
    const double time = *records[0]->time;
    const bool is_origin = time == 0 || time == 1 || time == NC_FILL_INT || time >= kMinFillValue;
    const CoordinateRole role = records[0]->file->coordinate_role;
    if (role == CoordinateRole::kUnknown ? is_origin : role == CoordinateRole::kConstant)
      return false;
    std::set<std::string> names, reference_names;
    for (const Field* field : records) {
      if (field->file->start_step != records[0]->file->start_step) continue;
      if (std::ranges::count(*split_.find_fields(*field->file), field->variable_name,
                             &Field::variable_name) > 1)
        return false;
      names.insert(field->file->name);
    }
    for (const Field* field : references) reference_names.insert(field->file->name);
    return names == reference_names;
  }

  Difference check_fields(const LaunchFile& file, const FieldList& fields, FieldCheck check) const {
    std::vector<std::string> phrases;
    std::set<std::string> variable_names;
    for (const Field* field : fields) {
      const std::optional<Mismatch> mismatch = (this->*check)(*field);
      if (!mismatch || variable_names.contains(field->variable_name)) continue;
      const Difference phrase = describe_mismatch(*mismatch);
      RETURN_IF_ERROR(phrase);
      if (phrase->empty()) continue;  // Only their chunks differ.
      variable_names.insert(field->variable_name);
      const std::string position =
          field->time           ? fmt::format(" at {}={}", field->time_name, *field->time)
          : field->record_index ? fmt::format(" in record {}", *field->record_index)
                                : "";
      phrases.push_back(fmt::format("'{}' {}{}", field->variable_name, *phrase, position));
    }
    return describe_variables(file.name, phrases);
  }

  Difference describe_mismatch(const Mismatch& mismatch) const {
    if (mismatch.actual == nullptr) return std::string("is missing");
    const Result<NetcdfPointer> file = NetcdfFile::open(*mismatch.actual->file);
    RETURN_IF_ERROR(file);
    const Result<NetcdfPointer> expected_file = NetcdfFile::open(*mismatch.expected->file);
    RETURN_IF_ERROR(expected_file);
    const NetcdfVariable& variable = *(*file)->find_variable(mismatch.actual->variable_name);
    const NetcdfVariable& expected = *(*expected_file)->find_variable(variable.name);
    const std::vector<std::string> names =
        list_different_attributes(read_encoding_attributes(variable, ignored_variables_),
                                  read_encoding_attributes(expected, ignored_variables_));
    if (!names.empty()) return fmt::format("differs in attribute '{}'", names.front());
    return compare_hyperslabs(variable, get_region(variable, mismatch.actual->record_index),
                              expected, get_region(expected, mismatch.expected->record_index));
  }

  // Looks in the split files of its name, and in those whose names the single launch lacks.
  std::optional<Mismatch> find_field(const Field& reference) const {
    FieldList named_fields = split_.find_counterparts(reference, Scope::kName);
    // A later file replaces a variable without records.
    if (!reference.record_index && !named_fields.empty()) named_fields = {named_fields.back()};
    if (contains_value(named_fields, reference)) return std::nullopt;
    const Field* nearest = named_fields.empty() ? nullptr : named_fields.front();
    for (const Scope scope : {Scope::kKind, Scope::kPatterns}) {
      for (const Field* field : split_.find_counterparts(reference, scope)) {
        if (reference_.has_name(field->file->name)) continue;
        if (field->digest == reference.digest) return std::nullopt;
        if (nearest == nullptr) nearest = field;
      }
    }
    return Mismatch{nearest, &reference};
  }

  // Whatever belongs to a time must equal what the single launch, or else an earlier one, has then.
  std::optional<Mismatch> find_contradiction(const Field& field) const {
    const bool has_reference_name = reference_.has_name(field.file->name);
    const bool is_paired_by_name =
        has_reference_name ||
        variables_without_time_.contains({field.file->kind, field.variable_name});
    if (!field.time) {
      if (field.record_index || (has_reference_name && !is_named_after_start_step(*field.file)))
        return std::nullopt;
      return find_mismatch(field, {split_.find_counterparts(field, Scope::kName).front()});
    }
    for (const Scope scope : {Scope::kName, Scope::kKind}) {
      const FieldList& references = reference_.find_counterparts(field, scope);
      if (!references.empty()) return find_mismatch(field, references);
      if (is_paired_by_name) break;
    }
    FieldList earlier_fields =
        split_.find_counterparts(field, is_paired_by_name ? Scope::kName : Scope::kKind);
    std::erase_if(earlier_fields, [&](const Field* other) {
      return other->file->start_step >= field.file->start_step;
    });
    return find_mismatch(field, earlier_fields);
  }

  static std::optional<Mismatch> find_mismatch(const Field& field, const FieldList& expected) {
    if (expected.empty() || contains_value(expected, field)) return std::nullopt;
    return Mismatch{&field, expected.front()};
  }

  // The last split file of its name, their concatenation, or that with the names that the single
  // launch lacks.
  Difference find_bytes(const LaunchFile& reference) {
    const std::span<const LaunchFile> named_files = split_.find_files(reference.name);
    Difference difference = std::string("is missing");
    if (!named_files.empty()) difference = compare_bytes(named_files.last(1), reference);
    if (!difference || difference->empty()) return difference;
    std::vector<std::vector<LaunchFile>> candidates = {
        {named_files.begin(), named_files.end()}, {}, {}};
    for (const LaunchFile& file : split_files_) {
      if (file.name != reference.name && reference_.has_name(file.name)) continue;
      if (file.kind == reference.kind) candidates[1].push_back(file);
      if (file.patterns == reference.patterns) candidates[2].push_back(file);
    }
    for (const std::vector<LaunchFile>& parts : candidates) {
      const Difference concatenation_difference = compare_bytes(parts, reference);
      RETURN_IF_ERROR(concatenation_difference);
      if (!concatenation_difference->empty()) continue;
      for (const LaunchFile& part : parts) concatenated_names_.insert(part.name);
      return std::string();
    }
    return fmt::format("{} {}", reference.name, *difference);
  }

  // Such a name belongs to one time. A number such as a tile's is in the names of every launch.
  bool is_named_after_start_step(const LaunchFile& file) const {
    return copy_counts_by_kind_.at(file.kind).size() > 1 &&
           std::ranges::count(list_varying_integers(file), file.start_step) > 0;
  }

  Difference compare_copies(const LaunchFile& file) const {
    const LaunchFile& first = split_.find_files(file.name).front();
    if (first.path == file.path || concatenated_names_.contains(file.name) ||
        (reference_.has_name(file.name) && !is_named_after_start_step(file))) {
      return std::string();
    }
    Difference difference = compare_bytes({&file, 1}, first);
    if (!difference || difference->empty()) return difference;
    return fmt::format("{} of the launch from step {}, which an earlier launch has written too, {}",
                       file.name, file.start_step, *difference);
  }

  const std::span<const LaunchFile> split_files_;
  const std::span<const LaunchFile> reference_files_;
  const Names ignored_variables_;
  OutputSet split_;
  OutputSet reference_;
  std::set<std::string> concatenated_names_;
  std::set<KindVariable> variables_without_time_;
  std::map<std::string, std::set<size_t>> copy_counts_by_kind_;  // Of the names of split files.
};

}  // namespace

Result<std::string> compare_outputs(std::span<const LaunchFile> split_files,
                                    std::span<const LaunchFile> reference_files,
                                    std::span<const std::string> ignored_variables) {
  return OutputComparison(split_files, reference_files, ignored_variables).find_difference();
}

}  // namespace parareal::restart
