#include "job/json_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <set>

namespace parareal {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuotedSizeBytes = 80;

// A pass over the text that builds no document and stops at the first error.
class JsonValidator final : public nlohmann::json_sax<json> {
 public:
  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_object(size_t /*size*/) override { return enter_container(); }
  bool start_array(size_t /*size*/) override { return enter_container(); }
  bool end_object() override { return leave_container(); }
  bool end_array() override { return leave_container(); }

  bool key(string_t& name) override {
    if (keys_by_depth_.back().insert(name).second) return true;
    message_ = fmt::format("key \"{:.{}}\" appears twice in one object", name, kMaxQuotedSizeBytes);
    return false;
  }

  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const json::exception& error) override {
    message_ = fmt::format("{:.300}", error.what());
    return false;
  }

  const std::string& get_message() const { return message_; }

 private:
  bool enter_container() {
    keys_by_depth_.emplace_back();
    if (std::ssize(keys_by_depth_) <= kMaxJsonDepth) return true;
    message_ = fmt::format("nesting exceeds the limit of {} levels", kMaxJsonDepth);
    return false;
  }

  bool leave_container() {
    keys_by_depth_.pop_back();
    return true;
  }

  std::vector<std::set<std::string>> keys_by_depth_;
  std::string message_;
};

std::string quote_value(const json& value) {
  // JSON text has no spelling for the infinities and NaN that a TOML file can hold.
  std::string text =
      value.is_number_float() ? fmt::to_string(value.get<double>()) : format_json(value);
  if (text.size() > kMaxQuotedSizeBytes) text = fmt::format("{:.{}}...", text, kMaxQuotedSizeBytes);
  return text;
}

const json& get_empty_object() {
  static const json empty_object = json::object();
  return empty_object;
}

bool is_control_character(char character) {
  return static_cast<unsigned char>(character) < 0x20 || character == 0x7f;
}

}  // namespace

Result<json> parse_json(std::string_view text) {
  JsonValidator validator;
  if (!json::sax_parse(text, &validator)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON: {}", validator.get_message());
  }
  return json::parse(text);
}

std::string format_json(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string_view get_choice_name(std::span<const std::string_view> choices, int index) {
  return index >= 0 && index < std::ssize(choices) ? choices[index] : "unknown";
}

std::optional<int64_t> convert_to_integer(const json& value, int64_t minimum, int64_t maximum) {
  if (!value.is_number()) return std::nullopt;
  const auto number = value.get<double>();
  if (!(std::abs(number) < 0x1p63) || number != std::trunc(number)) return std::nullopt;
  const auto integer = value.get<int64_t>();
  if (integer < minimum || integer > maximum) return std::nullopt;
  return integer;
}

JsonReader::JsonReader(const json& object, std::string_view description) : object_(&object) {
  if (object.is_object()) return;
  object_ = &get_empty_object();
  errors_->invalid_member = make_error(ErrorCode::kInvalidArgument, "{} is {}; expected an object",
                                       description, quote_value(object));
}

double JsonReader::get_number(const std::string& key, double minimum, double maximum,
                              std::optional<double> default_value) {
  const json* value = get_value(key);
  if (value == nullptr && default_value) return *default_value;
  if (value != nullptr && value->is_number()) {
    const double number = value->get<double>() + 0.0;  // The addition turns -0.0 into 0.0.
    if (number >= minimum && number <= maximum) return number;
  }
  refuse_value(key, fmt::format("a number from {} to {}", minimum, maximum));
  return minimum;
}

int64_t JsonReader::get_integer(const std::string& key, int64_t minimum, int64_t maximum,
                                std::optional<int64_t> default_value) {
  const json* value = get_value(key);
  if (value == nullptr && default_value) return *default_value;
  if (value != nullptr) {
    if (const auto integer = convert_to_integer(*value, minimum, maximum)) return *integer;
  }
  refuse_value(key, fmt::format("an integer from {} to {}", minimum, maximum));
  return minimum;
}

bool JsonReader::get_boolean(const std::string& key, bool default_value) {
  const nlohmann::json* value = get_value(key);
  if (value == nullptr) return default_value;
  if (value->is_boolean()) return value->get<bool>();
  refuse_value(key, "true or false");
  return default_value;
}

std::string JsonReader::get_text(const std::string& key, size_t maximum_size_bytes,
                                 const std::optional<std::string>& default_value) {
  const json* value = get_value(key);
  if (value == nullptr && default_value) return *default_value;
  if (value != nullptr && value->is_string()) {
    const auto& text = value->get_ref<const std::string&>();
    if (text.size() <= maximum_size_bytes && std::ranges::none_of(text, is_control_character)) {
      return text;
    }
  }
  refuse_value(key, fmt::format("a string of at most {} bytes without control characters",
                                maximum_size_bytes));
  return {};
}

int JsonReader::get_choice(const std::string& key, std::span<const std::string_view> choices,
                           std::optional<int> default_index) {
  const json* value = get_value(key);
  if (value == nullptr && default_index) return *default_index;
  if (value != nullptr && value->is_string()) {
    for (int index = 0; index < std::ssize(choices); ++index) {
      if (boost::iequals(value->get_ref<const std::string&>(), choices[index])) return index;
    }
  }
  refuse_value(key, fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")));
  return 0;
}

Digest JsonReader::get_digest(const std::string& key) {
  if (const json* value = get_value(key); value != nullptr && value->is_string()) {
    if (auto digest = parse_digest(value->get_ref<const std::string&>())) return *std::move(digest);
  }
  refuse_value(key, "a SHA-256 digest of 64 hexadecimal digits");
  return {};
}

JsonReader JsonReader::get_object(const std::string& key) {
  const json* value = get_value(key);
  const bool is_object = value != nullptr && value->is_object();
  if (value != nullptr && !is_object) refuse_value(key, "a table");
  JsonReader reader(is_object ? *value : get_empty_object(), key);
  reader.key_prefix_ = key_prefix_ + key + ".";
  reader.errors_ = errors_;
  return reader;
}

JsonReader JsonReader::get_element(const std::string& key, int index, const json& object) {
  if (!object.is_object()) refuse_value(key, "an array of tables");
  JsonReader reader(object, key);
  reader.key_prefix_ = fmt::format("{}{}[{}].", key_prefix_, key, index);
  reader.errors_ = errors_;
  return reader;
}

const json* JsonReader::get_value(const std::string& key) {
  // A longer list may repeat keys, so that reading a large table takes linear time.
  constexpr size_t kMaxSearchedKeyCount = 128;
  if (read_keys_.size() > kMaxSearchedKeyCount || std::ranges::count(read_keys_, key) == 0)
    read_keys_.push_back(key);
  const auto member = object_->find(key);
  return member == object_->end() ? nullptr : &*member;
}

std::vector<std::string> JsonReader::get_unread_keys() const {
  std::vector<std::string> keys;
  const std::set<std::string_view> read_keys(read_keys_.begin(), read_keys_.end());
  for (const auto& member : object_->items()) {
    if (!read_keys.contains(member.key())) keys.push_back(member.key());
  }
  return keys;
}

void JsonReader::refuse_unread_keys() {
  const std::vector<std::string> keys = get_unread_keys();
  if (keys.empty() || errors_->invalid_member) return;
  errors_->invalid_member =
      make_error(ErrorCode::kInvalidArgument, "unknown key {}{:.{}} (value {}); expected one of {}",
                 key_prefix_, keys.front(), kMaxQuotedSizeBytes,
                 quote_value(object_->at(keys.front())), fmt::join(read_keys_, ", "));
}

void JsonReader::refuse_value(const std::string& key, std::string_view expectation) {
  const auto member = object_->find(key);
  const bool is_missing = member == object_->end();
  std::optional<Error>& error = is_missing ? errors_->missing_member : errors_->invalid_member;
  if (error) return;
  error = make_error(
      ErrorCode::kInvalidArgument, "{}{:.{}}{}; expected {}", key_prefix_, key, kMaxQuotedSizeBytes,
      is_missing ? " is missing" : "=" + quote_value(*member) + " is invalid", expectation);
}

Result<void> JsonReader::get_result() const {
  if (errors_->invalid_member) return *errors_->invalid_member;
  if (errors_->missing_member) return *errors_->missing_member;
  return {};
}

}  // namespace parareal
