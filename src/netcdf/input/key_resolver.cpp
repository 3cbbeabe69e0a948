#include "netcdf/input/key_resolver.h"

#include <algorithm>

namespace parareal::netcdf {

using nlohmann::json;

bool KeyResolver::is_assumed(const std::string& table_name, const std::string& key) const {
  return std::ranges::any_of(missing_keys_, [&](const InputError& error) {
    return error.choices.front().table == table_name && error.choices.front().key == key;
  });
}

Result<InputOptions> KeyResolver::get_options(const std::string& name) const {
  Result<InputOptions> options =
      parse_input_options(name, table_.at("inputs").at(name), job_directory_);
  RETURN_IF_ERROR(options);
  for (auto& [key, source] : options->key_sources) {
    if (is_assumed(options->get_table_name(), key)) source.insert(0, "assumed ");
  }
  return options;
}

Result<Region> KeyResolver::get_region() const {
  return parse_region(table_.value("region", json::object()));
}

Result<void> KeyResolver::run_step(const std::function<InputResult<void>(bool)>& step) {
  for (bool has_new_key = false;; has_new_key = true) {
    const InputResult<void> status = step(has_new_key);
    if (status) return {};
    const InputError error = status.error();
    if (error.choices.empty() || is_assumed(error.choices[0].table, error.choices[0].key))
      return Error{error.code, error.message};
    const KeyChoice& choice = error.choices.front();
    json& table = choice.table == kRegionTableName
                      ? table_["region"]
                      : table_["inputs"].at(choice.table.substr(kInputTablePrefix.size()));
    table[choice.key] = json::parse(choice.value);
    missing_keys_.push_back(error);
  }
}

}  // namespace parareal::netcdf
