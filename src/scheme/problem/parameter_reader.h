// Typed access to one table of a job, with errors that name the key, its value and the range.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

using ParameterList = google::protobuf::RepeatedPtrField<pb::ModelParameter>;

// A getter returns its default if the key is absent or its value is invalid. `finish` reports the
// first invalid value.
class ParameterReader {
 public:
  // `table_name` prefixes the keys in error messages.
  ParameterReader(std::string table_name, const ParameterList& parameters);

  double get_number(const std::string& key, double default_value, double minimum, double maximum);
  int64_t get_integer(const std::string& key, int64_t default_value, int64_t minimum,
                      int64_t maximum);
  bool get_boolean(const std::string& key, bool default_value);
  // `values` holds the defaults on entry.
  void get_integers(const std::string& key, std::span<int64_t> values, int64_t minimum,
                    int64_t maximum);
  // `default_value` may be null. Any other result lives as long as the reader.
  const char* get_text(const std::string& key, const char* default_value);
  // Returns the index in `choices` of the key's text.
  int get_choice(const std::string& key, int default_index, std::span<const std::string> choices);

  void report_error(std::string message);
  Result<void> get_first_error() const;
  // Fails on the first error, or else on a key that no getter read and that is not optional.
  Result<void> finish(const std::set<std::string>& optional_keys = {}) const;
  bool was_read(const std::string& key) const { return defaults_.contains(key); }

  // The given values and the defaults, sorted by key. A reader of this list returns the same
  // values, so an absent key is left out unless all of its getters had one valid default.
  ParameterList get_values_in_effect() const;
  // The first valid default of each key that is left out, which release 0.3.0 stored. Each is a
  // result of format_assignment.
  std::vector<std::string> list_omitted_defaults() const;

 private:
  // Marks `key` as read with `default_value`, if that is valid. Returns null for an absent key.
  const pb::ModelParameter* find_parameter(const std::string& key,
                                           const std::optional<pb::ModelParameter>& default_value);
  void reject_value(const pb::ModelParameter& parameter, const std::string& expectation);

  std::string table_name_;
  std::map<std::string, pb::ModelParameter> parameters_;
  std::map<std::string, std::optional<pb::ModelParameter>> defaults_;  // Of each key that was read.
  std::map<std::string, pb::ModelParameter> first_valid_defaults_;
  std::set<std::string> default_texts_;
  std::optional<std::string> first_error_;
};

// Returns "KEY"=VALUE, which is valid UTF-8 and differs for different parameters.
std::string format_assignment(const pb::ModelParameter& parameter);

pb::ModelParameter make_number_parameter(const std::string& key, double value);
pb::ModelParameter make_boolean_parameter(const std::string& key, bool value);
pb::ModelParameter make_text_parameter(const std::string& key, const std::string& value);
pb::ModelParameter make_integers_parameter(const std::string& key, std::span<const int64_t> values);

}  // namespace parareal
