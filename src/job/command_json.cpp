#include "job/command_json.h"

#include <algorithm>
#include <array>
#include <regex>

#include "common/calendar.h"
#include "job/parameter_json.h"

namespace parareal {
namespace {

using nlohmann::json;
using NamedTemplates = google::protobuf::RepeatedPtrField<pb::CommandModel::NamedTemplate>;
using Texts = google::protobuf::RepeatedPtrField<std::string>;

constexpr size_t kMaxTextSizeBytes = 4096;
constexpr size_t kMaxElementCount = 256;
constexpr int kMaxStartYear = 99'999;
constexpr double kMinStepDurationS = 1e-12;
constexpr double kMaxStepDurationS = 1e12;
constexpr double kMaxProgressTimeoutS = 30 * 86400;
// The first six are indexed by Calendar::Kind. The others are CF's synonyms.
constexpr std::array<std::string_view, 9> kCalendarNames{
    "standard", "proleptic_gregorian", "julian",  "noleap", "all_leap",
    "360_day",  "gregorian",           "365_day", "366_day"};
constexpr std::array kCalendarKinds{Calendar::kStandard, Calendar::kProlepticGregorian,
                                    Calendar::kJulian,   Calendar::kNoLeap,
                                    Calendar::kAllLeap,  Calendar::k360Day,
                                    Calendar::kStandard, Calendar::kNoLeap,
                                    Calendar::kAllLeap};
constexpr std::array<std::string_view, 5> kValueTypes{"", ">f8", "<f8", ">f4", "<f4"};

// A single element stands for an array of one.
std::vector<json> list_elements(JsonReader& table, const std::string& key) {
  const json* value = table.get_value(key);
  if (value == nullptr) return {};
  if (!value->is_array()) return std::vector<json>(1, *value);
  if (value->size() <= kMaxElementCount) return value->get<std::vector<json>>();
  table.refuse_value(key, fmt::format("an array of at most {} elements", kMaxElementCount));
  return {};
}

std::optional<std::string> convert_to_text(const json& value) {
  if (value.is_number_integer()) return value.dump();  // A double would round it above 2^53.
  if (value.is_number()) return format_json(format_number(value.get<double>()));
  if (!value.is_string()) return std::nullopt;
  const auto& text = value.get_ref<const std::string&>();
  if (text.size() > kMaxTextSizeBytes || text.find('\0') != std::string::npos) return std::nullopt;
  return text;
}

void read_texts(JsonReader& table, const std::string& key, Texts& texts) {
  for (const json& element : list_elements(table, key)) {
    std::optional<std::string> text = convert_to_text(element);
    if (!text) {
      return table.refuse_value(
          key, fmt::format("an array of strings of at most {} bytes", kMaxTextSizeBytes));
    }
    texts.Add(*std::move(text));
  }
}

std::vector<std::string> list_names(JsonReader& parent, const std::string& key) {
  static const std::regex kName(R"([A-Za-z_]\w{0,127})");
  std::vector<std::string> names = parent.get_object(key).get_unread_keys();
  const auto is_valid = [](const std::string& name) { return std::regex_match(name, kName); };
  if (names.size() <= kMaxElementCount && std::ranges::all_of(names, is_valid)) return names;
  parent.refuse_value(
      key, fmt::format("a table of at most {} names of letters, digits and '_'", kMaxElementCount));
  return {};
}

void read_named_templates(JsonReader& parent, const std::string& key, NamedTemplates& templates) {
  JsonReader table = parent.get_object(key);
  for (const std::string& name : list_names(parent, key)) {
    const std::optional<std::string> text = convert_to_text(*table.get_value(name));
    if (!text) return table.refuse_value(name, "a number or a string");
    pb::CommandModel::NamedTemplate& entry = *templates.Add();
    entry.set_name(name);
    entry.set_text(*text);
  }
}

void read_state_rules(JsonReader& table, pb::CommandModel& model) {
  for (const json& element : list_elements(table, "state")) {
    const json object = element.is_string() ? json{{"write", element}} : element;
    JsonReader reader = table.get_element("state", model.state_size(), object);
    pb::CommandModel::StateRule& rule = *model.add_state();
    rule.set_write(reader.get_text("write", kMaxTextSizeBytes));
    rule.set_read(reader.get_text("read", kMaxTextSizeBytes, ""));
    rule.set_type(std::string(kValueTypes[reader.get_choice("type", kValueTypes, 0)]));
    read_named_templates(reader, "expected", *rule.mutable_expected());
    reader.refuse_unread_keys();
  }
  if (model.state().empty())
    table.refuse_value("state", "the restart files, as in [{ write = \"restart.nc\" }]");
}

void read_variables(JsonReader& parent, pb::CommandModel& model) {
  JsonReader table = parent.get_object("variables");
  for (const std::string& name : list_names(parent, "variables")) {
    pb::CommandModel::Variable& variable = *model.add_variables();
    const json& value = *table.get_value(name);
    if (!value.is_object()) {
      read_parameter(table, name, *variable.mutable_value());
    } else if (value.size() == 2 && value.contains("initial") && value.contains("restart")) {
      JsonReader choices = table.get_object(name);
      read_parameter(choices, "initial", *variable.mutable_initial_value());
      read_parameter(choices, "restart", *variable.mutable_value());
      variable.mutable_value()->set_key(name);
    } else {
      table.refuse_value(name, "a value, or a table with the keys initial and restart");
    }
  }
}

void read_clock(JsonReader& table, pb::CommandModel& model) {
  model.set_dt_s(table.get_number("dt_s", kMinStepDurationS, kMaxStepDurationS, 0));
  const Calendar calendar(kCalendarKinds[table.get_choice("calendar", kCalendarNames, 0)]);
  model.set_calendar(calendar.get_kind());
  if (table.get_value("start_date") == nullptr) return;
  const std::optional<Date> date = parse_date(table.get_text("start_date", kMaxTextSizeBytes));
  if (!date || std::abs(date->year) > kMaxStartYear || !calendar.has_date(*date) ||
      model.dt_s() == 0) {
    return table.refuse_value(
        "start_date", "a date of model.calendar, such as \"2000-01-01\", and the key model.dt_s");
  }
  model.set_start_date(format_date(calendar.get_date(calendar.get_day_number(*date))));
}

json format_named_templates(const NamedTemplates& templates) {
  json table = json::object();
  for (const pb::CommandModel::NamedTemplate& entry : templates) table[entry.name()] = entry.text();
  return table;
}

json format_state_rule(const pb::CommandModel::StateRule& rule) {
  json table{{"write", rule.write()}};
  if (!rule.read().empty()) table["read"] = rule.read();
  if (!rule.type().empty()) table["type"] = rule.type();
  if (!rule.expected().empty()) table["expected"] = format_named_templates(rule.expected());
  return table;
}

}  // namespace

bool is_command_table(const json& model_table) {
  const auto command = model_table.find("command");
  return command != model_table.end() && command->is_array() &&
         std::any_of(command->begin(), command->end(), std::mem_fn(&json::is_string));
}

void read_command_model(JsonReader& table, pb::CommandModel& model) {
  read_texts(table, "command", *model.mutable_arguments());
  read_state_rules(table, model);
  read_texts(table, "outputs", *model.mutable_outputs());
  read_texts(table, "logs", *model.mutable_logs());
  model.set_success(table.get_text("success", kMaxTextSizeBytes, ""));
  read_variables(table, model);
  read_named_templates(table, "environment", *model.mutable_environment());
  read_texts(table, "launch_dependent_variables", *model.mutable_launch_dependent_variables());
  read_texts(table, "volatile_attributes", *model.mutable_volatile_attributes());
  model.set_progress_timeout_s(table.get_number("progress_timeout_s", 1, kMaxProgressTimeoutS, 0));
  model.set_samples_restarts(!table.get_boolean("check_every_restart", true));
  read_clock(table, model);
  for (const std::string& key : table.get_unread_keys()) {
    if (key == "step_multiple" || key == "slots_per_solve")
      table.refuse_value(key, "that key above the [model] table");
  }
  table.refuse_unread_keys();
}

json format_command_model(const pb::CommandModel& model) {
  json table{{"command", model.arguments()}};
  for (const pb::CommandModel::StateRule& rule : model.state())
    table["state"].push_back(format_state_rule(rule));
  if (!model.outputs().empty()) table["outputs"] = model.outputs();
  if (!model.logs().empty()) table["logs"] = model.logs();
  if (!model.success().empty()) table["success"] = model.success();
  for (const pb::CommandModel::Variable& variable : model.variables()) {
    json value = format_parameter(variable.value());
    if (variable.has_initial_value())
      value = {{"initial", format_parameter(variable.initial_value())}, {"restart", value}};
    table["variables"][variable.value().key()] = value;
  }
  if (!model.environment().empty())
    table["environment"] = format_named_templates(model.environment());
  if (!model.launch_dependent_variables().empty())
    table["launch_dependent_variables"] = model.launch_dependent_variables();
  if (!model.volatile_attributes().empty())
    table["volatile_attributes"] = model.volatile_attributes();
  if (model.progress_timeout_s() > 0)
    table["progress_timeout_s"] = format_number(model.progress_timeout_s());
  if (model.samples_restarts()) table["check_every_restart"] = false;
  if (model.dt_s() > 0) table["dt_s"] = format_number(model.dt_s());
  if (!model.start_date().empty()) table["start_date"] = model.start_date();
  if (model.calendar() != 0) table["calendar"] = get_choice_name(kCalendarNames, model.calendar());
  return table;
}

}  // namespace parareal
