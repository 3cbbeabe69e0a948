#include "cli/jobs/ensemble.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "job/json_reader.h"
#include "job/perturbation_json.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 2> kCombinationNames{"zip", "product"};

struct ValueList {
  std::string key;  // Dotted, such as "model.dt_s".
  json values;
};

bool has_key_prefix(const std::string& key, const std::string& prefix) {
  return (key + '.').starts_with(prefix + '.');
}

// Nested tables and quoted keys with dots give the same dotted keys.
Result<void> collect_value_lists(const json& table, const std::string& key_prefix,
                                 std::vector<ValueList>& lists) {
  for (const auto& [name, value] : table.items()) {
    const std::string key = key_prefix + name;
    if (value.is_object()) {
      RETURN_IF_ERROR(collect_value_lists(value, key + '.', lists));
      continue;
    }
    if (!value.is_array() || value.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ensemble.values.{}={:.80} is invalid; expected a non-empty array", key,
                        format_json(value));
    }
    for (const ValueList& list : lists) {
      if (!has_key_prefix(key, list.key) && !has_key_prefix(list.key, key)) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "ensemble.values.{} overlaps ensemble.values.{}; expected one array per key", key,
          list.key);
    }
    lists.push_back({key, value});
  }
  return {};
}

Result<size_t> count_variants(const std::vector<ValueList>& lists, bool is_product) {
  size_t variant_count = 1;
  for (const ValueList& list : lists) {
    if (!is_product && list.values.size() != lists.front().values.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ensemble.values.{} has length {} and ensemble.values.{} has length {}; "
                        "expected equal lengths, or ensemble.combine=\"product\"",
                        lists.front().key, lists.front().values.size(), list.key,
                        list.values.size());
    }
    variant_count = (is_product ? variant_count : 1) * list.values.size();
    if (variant_count > kMaxMemberCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ensemble.values gives at least {} members; expected at most {}",
                        variant_count, kMaxMemberCount);
    }
  }
  return variant_count;
}

// Creates the missing tables on the path of the dotted `key`.
Result<void> set_value(json& document, const std::string& key, const json& value) {
  json* target = &document;
  for (const auto component : std::views::split(key, '.')) {
    if (!target->is_object() && !target->is_null()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ensemble.values.{} names a key inside the value {:.80}; expected a table",
                        key, format_json(*target));
    }
    target = &(*target)[std::string(component.begin(), component.end())];
  }
  *target = value;
  return {};
}

Result<void> add_variants(json document, const std::vector<ValueList>& lists, bool is_product,
                          Ensemble& ensemble) {
  const Result<size_t> variant_count = count_variants(lists, is_product);
  RETURN_IF_ERROR(variant_count);
  document.erase("ensemble");
  std::vector<json>& variants = ensemble.variants;
  variants.assign(*variant_count, document);
  ensemble.varied_values.assign(*variant_count, json::object());
  size_t stride = is_product ? variants.size() : 1;
  for (const auto& [key, values] : lists) {
    if (is_product) stride /= values.size();
    for (size_t index = 0; index < variants.size(); ++index) {
      const json& value = values[index / stride % values.size()];
      RETURN_IF_ERROR(set_value(variants[index], key, value));
      ensemble.varied_values[index][key] = value;
    }
  }
  return {};
}

std::vector<Perturbation> read_perturbations(JsonReader& reader) {
  std::vector<Perturbation> perturbations(reader.get_integer("count", 1, kMaxMemberCount));
  Perturbation perturbation = read_perturbation(reader);
  reader.refuse_unread_keys();
  for (Perturbation& realization : perturbations) {
    realization = perturbation;
    ++perturbation.realization_index;
  }
  return perturbations;
}

}  // namespace

int Ensemble::get_member_count() const {
  return static_cast<int>(variants.size() * std::max<size_t>(perturbations.size(), 1));
}

json Ensemble::describe_settings(int member_index) const {
  json settings = varied_values[member_index % variants.size()];
  if (perturbations.empty()) return settings;
  const Perturbation& perturbation = perturbations[member_index / variants.size()];
  settings["perturbation.realization"] = perturbation.realization_index;
  settings["perturbation.seed"] = perturbation.seed;
  if (perturbation.variable_amplitudes.empty())
    settings["perturbation.amplitude"] = perturbation.amplitude;
  for (const auto& [name, amplitude] : perturbation.variable_amplitudes)
    settings["perturbation.amplitude." + name] = amplitude;
  return settings;
}

Result<Ensemble> parse_ensemble(const json& document) {
  if (!document.contains("ensemble")) return Ensemble{std::vector<json>(1, document), {}};
  Ensemble ensemble;
  JsonReader reader = JsonReader(document, "the job").get_object("ensemble");
  const json& table = document.at("ensemble");
  const bool is_product = reader.get_choice("combine", kCombinationNames, 0) == 1;
  reader.get_object("values");  // Checks its type.
  JsonReader perturbation_reader = reader.get_object("perturbation");
  if (table.contains("perturbation"))
    ensemble.perturbations = read_perturbations(perturbation_reader);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());

  std::vector<ValueList> lists;
  RETURN_IF_ERROR(collect_value_lists(table.value("values", json::object()), "", lists));
  if (lists.empty() && ensemble.perturbations.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ensemble defines no members; expected ensemble.values, "
                      "ensemble.perturbation or both");
  }
  std::ranges::sort(lists, {}, &ValueList::key);
  RETURN_IF_ERROR(add_variants(document, lists, is_product, ensemble));
  if (ensemble.get_member_count() > kMaxMemberCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ensemble.perturbation.count={} and ensemble.values give {} members; "
                      "expected at most {}",
                      ensemble.perturbations.size(), ensemble.get_member_count(), kMaxMemberCount);
  }
  return ensemble;
}

}  // namespace parareal::cli
