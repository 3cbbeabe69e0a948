#include "netcdf/input/input_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "netcdf/file/axis.h"

namespace parareal::netcdf {
namespace {

using nlohmann::json;

// The lines of one section.
class Section {
 public:
  explicit Section(std::string name) : text_(std::move(name)) {}

  template <typename... Arguments>
  void add_line(std::string label, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
    std::ranges::replace(label, '_', ' ');
    text_ += fmt::format("\n  {:15} {}", label,
                         fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_decisions(const json& subject) {
    for (const json decisions = subject.value("decisions", json::object());
         const auto& [aspect, decision] : decisions.items())
      add_line(aspect, "{}  [{}]", decision.value("reading", ""), decision.value("source", ""));
  }

  void add_records(const json& records) {
    if (records.at("kind") == "steady") return add_line("records", "1, steady");
    add_line("records", "{}, {}; largest gap {:.4g} days", records.at("count").dump(),
             records.value("kind", ""), records.value("max_gap_days", 0.0));
    for (const json& record : records.at("examples")) {
      const auto interval = record.value("interval", std::vector<std::string>());
      add_line("", "stamp {} applies at {}{}", record.value("stamp", ""), record.value("date", ""),
               interval.empty() ? "" : fmt::format(" ({})", fmt::join(interval, " to ")));
    }
  }

  void add_values(const json& values, const std::string& units) {
    if (values.contains("mean")) {
      add_line("values", "minimum {:.5g}, mean {:.5g}, maximum {:.5g} {}",
               values.value("minimum", 0.0), values.value("mean", 0.0),
               values.value("maximum", 0.0), units);
    }
    if (values.contains("lowest_mean_date")) {
      add_line("", "lowest mean at {}, highest at {}", values.value("lowest_mean_date", ""),
               values.value("highest_mean_date", ""));
    }
    add_line("points", "{} missing, {} of them in the water; {} zeros",
             values.at("missing_count").dump(), values.at("filled_count").dump(),
             values.at("zero_count").dump());
  }

  const std::string& get_text() const { return text_; }

 private:
  std::string text_;
};

std::string format_grid(const json& grid) {
  Section section("grid");
  for (const AxisKind kind : {kLongitude, kLatitude, kDepth}) {
    if (!grid.contains(kAxisNames[kind])) continue;
    const json& axis = grid[kAxisNames[kind]];
    section.add_line(kAxisNames[kind], "{} points from {:g} to {:g}", axis.at("count").dump(),
                     axis.value("first", 0.0), axis.value("last", 0.0));
  }
  if (grid.contains("layer_edges_m"))
    section.add_line("layer edges", "{:g} m",
                     fmt::join(grid["layer_edges_m"].get<std::vector<double>>(), ", "));
  section.add_decisions(grid);
  if (grid.contains("dry_fraction"))
    section.add_line("dry fraction", "{:.3g} of the bathymetry's water",
                     grid.value("dry_fraction", 0.0));
  return section.get_text();
}

std::string format_input(const std::string& name, const json& input) {
  Section section(std::string(kInputTablePrefix) + name);
  const int file_count = input.value("file_count", 1);
  section.add_line("variable", "{} of {}{}", input.value("variable", ""), input.value("path", ""),
                   file_count == 1 ? "" : fmt::format(" ({} files)", file_count));
  section.add_decisions(input);
  if (input.contains("records")) section.add_records(input["records"]);
  section.add_values(input.at("values"), input.value("units", ""));
  return section.get_text();
}

}  // namespace

void ValueSummary::add_record(const std::string& date, std::span<const double> values,
                              const std::vector<bool>& is_wet) {
  double sum = 0;
  size_t count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    if (std::isnan(value)) {
      ++missing_count_;
      if (!is_wet.empty() && is_wet[index]) ++filled_count_;
    } else if (is_wet.empty() || is_wet[index]) {
      sum += value;
      ++count;
      if (value == 0) ++zero_count_;
      range_ = {std::min(range_.first, value), std::max(range_.last, value)};
    }
  }
  if (count == 0) return;
  sum_ += sum;
  present_count_ += count;
  const double mean = sum / static_cast<double>(count);
  if (mean < mean_range_.first)
    std::tie(mean_range_.first, lowest_mean_date_) = std::tie(mean, date);
  if (mean > mean_range_.last)
    std::tie(mean_range_.last, highest_mean_date_) = std::tie(mean, date);
}

json ValueSummary::describe_values() const {
  json values{{"missing_count", missing_count_},
              {"filled_count", filled_count_},
              {"zero_count", zero_count_}};
  if (present_count_ == 0) return values;
  values.update({{"minimum", range_.first},
                 {"mean", sum_ / static_cast<double>(present_count_)},
                 {"maximum", range_.last}});
  if (lowest_mean_date_ != highest_mean_date_)
    values.update(
        {{"lowest_mean_date", lowest_mean_date_}, {"highest_mean_date", highest_mean_date_}});
  return values;
}

json describe_decision(const Decision& decision) {
  return {{"reading", decision.reading}, {"source", decision.source}};
}

json describe_missing_key(const InputError& error) {
  json choices = json::array();
  for (const KeyChoice& choice : error.choices) {
    choices.push_back({{"table", choice.table},
                       {"key", choice.key},
                       {"value", json::parse(choice.value)},
                       {"effect", choice.effect}});
  }
  return {{"cause", error.message}, {"choices", choices}, {"remedy", error.remedy}};
}

InputError parse_missing_key(const json& description) {
  InputError error({ErrorCode::kInvalidArgument, description.at("cause")}, {},
                   description.at("remedy"));
  for (const json& choice : description.at("choices")) {
    error.choices.push_back(
        {choice.at("table"), choice.at("key"), choice.at("value").dump(), choice.at("effect")});
  }
  return error;
}

json describe_variable(const InputOptions& options, const Decisions& decisions,
                       const ValueSummary& summary) {
  json input{{"path", options.path.string()},
             {"variable", options.variable},
             {"values", summary.describe_values()}};
  for (const auto& [aspect, decision] : decisions)
    input["decisions"][aspect] = describe_decision(decision);
  return input;
}

std::vector<std::string> format_input_report(const json& report) {
  std::vector<std::string> sections;
  if (report.contains("grid")) sections.push_back(format_grid(report["grid"]));
  if (!report.contains("inputs")) return sections;
  for (const auto& [name, input] : report["inputs"].items())
    sections.push_back(format_input(name, input));
  return sections;
}

}  // namespace parareal::netcdf
