// Typed, range-checked access to JSON that a user wrote.
#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/digest.h"
#include "common/result.h"

namespace parareal {

inline constexpr int kMaxJsonDepth = 16;

// Refuses nesting past kMaxJsonDepth, and duplicate keys.
Result<nlohmann::json> parse_json(std::string_view text);

// Serializes on one line, and replaces invalid UTF-8 by U+FFFD.
std::string format_json(const nlohmann::json& value);

// Reads the members of one JSON object. A getter without a default requires its key. After an
// error, getters return placeholders, and get_result returns the first error of this reader and of
// the readers that get_object derived from it.
class JsonReader {
 public:
  // `object` outlives the reader. `description` names it in the error if it is not an object.
  JsonReader(const nlohmann::json& object, std::string_view description);

  double get_number(const std::string& key, double minimum, double maximum,
                    std::optional<double> default_value = std::nullopt);
  // Accepts any number without a fraction, such as 2e5.
  int64_t get_integer(const std::string& key, int64_t minimum, int64_t maximum,
                      std::optional<int64_t> default_value = std::nullopt);
  bool get_boolean(const std::string& key, bool default_value);
  // Refuses control characters.
  std::string get_text(const std::string& key, size_t maximum_size_bytes,
                       const std::optional<std::string>& default_value = std::nullopt);
  // Returns the index of the value in `choices`, ignoring letter case.
  int get_choice(const std::string& key, std::span<const std::string_view> choices,
                 std::optional<int> default_index = std::nullopt);
  Digest get_digest(const std::string& key);
  // An absent key reads as an empty object.
  JsonReader get_object(const std::string& key);
  // Reads `object`, which outlives the result, as the element `index` of the array `key`.
  JsonReader get_element(const std::string& key, int index, const nlohmann::json& object);
  // Returns nullptr if `key` is absent.
  const nlohmann::json* get_value(const std::string& key);

  const std::vector<std::string>& get_read_keys() const { return read_keys_; }
  // The keys that no getter has asked for.
  std::vector<std::string> get_unread_keys() const;
  // Takes precedence over a missing key, of which a misspelt one is the usual cause.
  void refuse_unread_keys();
  // Records that `key` is missing or has a value other than `expectation`.
  void refuse_value(const std::string& key, std::string_view expectation);
  Result<void> get_result() const;

 private:
  struct FirstErrors {
    std::optional<Error> invalid_member;
    std::optional<Error> missing_member;
  };

  const nlohmann::json* object_;
  std::string key_prefix_;
  std::vector<std::string> read_keys_;
  std::shared_ptr<FirstErrors> errors_ = std::make_shared<FirstErrors>();
};

// The inverse of JsonReader::get_choice. Returns "unknown" for an index out of range, which a peer
// of a later version may send.
std::string_view get_choice_name(std::span<const std::string_view> choices, int index);

// Returns the value of a number without a fraction that lies in [minimum, maximum].
std::optional<int64_t> convert_to_integer(const nlohmann::json& value, int64_t minimum,
                                          int64_t maximum);

}  // namespace parareal
