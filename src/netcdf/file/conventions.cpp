#include "netcdf/file/conventions.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <map>
#include <regex>
#include <set>
#include <sstream>
#include <utility>
#include <vector>

#include "netcdf/file/text.h"

namespace parareal::netcdf {
namespace {

std::optional<Direction> find_positive_direction(const Variable& variable,
                                                 const InputOptions& options) {
  const bool has_key = !options.positive.empty();
  const std::string name =
      has_key ? options.positive : variable.get_normalized_attribute("positive");
  if (!is_one_of(name, {"up", "down"})) return std::nullopt;
  return Direction{name == "up" ? -1.0 : 1.0, has_key ? options.key_sources.at("positive")
                                                      : describe_attribute(variable, "positive")};
}

// `ncks -A` moves the history of its source to the second attribute.
std::string read_history(const Variable& variable) {
  return variable.get_global_attribute("history") + "\n" +
         variable.get_global_attribute("history_of_appended_files");
}

std::vector<std::string> split_text(const std::string& text, const char* separators) {
  std::vector<std::string> parts;
  boost::split(parts, text, boost::is_any_of(separators));
  return parts;
}

bool is_time_dimension_name(const std::string& name) {
  return contains_any(normalize_spelling(name), {"time", "record"}) ||
         is_one_of(normalize_spelling(name), {"t", "-dt"});
}

// `argument` may be a hyperslab of NCO: dimension,first,last,stride[,subcycle].
bool has_annual_stride(const std::string& argument) {
  const std::vector<std::string> fields = split_text(argument, ",");
  if (fields.size() < 4 || !is_one_of(fields[3], {"12", "360", "365", "366"}) ||
      !is_time_dimension_name(fields[0])) {
    return false;
  }
  return fields.size() == 4 || fields[3] != fields[4];
}

// The arguments of NCO's option for dimensions in `command`, split at their commas.
std::vector<std::vector<std::string>> list_dimension_options(const std::string& command) {
  static const std::regex kOptionPattern(R"( (?:-d|--dmn|--dimension)[ ="']{0,4}([^\s"']{1,256}))");
  std::vector<std::vector<std::string>> options;
  for (std::sregex_iterator match(command.begin(), command.end(), kOptionPattern), end;
       match != end; ++match) {
    options.push_back(split_text(match->str(1), ","));
  }
  return options;
}

struct HistoryCommand {
  std::string text;
  bool selects_times = false;
  bool selects_one_record = false;
  bool has_unknown_hyperslab = false;  // Of a dimension that is not among the spatial ones.
};

// The latest command comes first. The spatial dimensions are those of `variable` that `time` lacks,
// also under their names before a renaming.
std::vector<HistoryCommand> list_history_commands(const Variable& variable, const Variable& time) {
  std::set<std::string> spatial_names;
  for (const Dimension& dimension : variable.get_dimensions()) {
    if (!time.has_dimension(dimension)) spatial_names.insert(dimension.name);
  }
  std::vector<HistoryCommand> commands;
  for (const std::string& line : split_text(read_history(variable), "\n")) {
    HistoryCommand& command = commands.emplace_back(HistoryCommand{line});
    command.selects_times = contains_any(
        line, {"selyear,", "seldate,", "seltimestep,", "year=", "date=", "timestep=", "splityear"});
    for (const std::vector<std::string>& fields : list_dimension_options(line)) {
      if (!contains_any(line, {"ncrename "})) {
        command.has_unknown_hyperslab |= !spatial_names.contains(fields[0]);
        const bool is_time =
            is_time_dimension_name(fields[0]) ||
            std::ranges::count(time.get_dimensions(), fields[0], &Dimension::name) > 0;
        command.selects_times |= is_time;
        command.selects_one_record |=
            is_time && (fields.size() == 2 || (fields.size() == 3 && fields[1] == fields[2]));
      } else if (fields.size() == 2 && spatial_names.contains(fields[1])) {
        spatial_names.insert(fields[0].substr(fields[0].starts_with('.') ? 1 : 0));
      }
    }
  }
  return commands;
}

struct CommandPaths {
  std::vector<std::string> inputs;
  std::string output;
};

bool has_four_digits(const std::string& path) {
  static const std::regex kPattern("[0-9]{4}");
  return std::regex_search(path, kPattern);
}

// `words` are a command of NCO or CDO. Without an output option, the last file is the output.
CommandPaths parse_command_paths(const std::vector<std::string>& words) {
  CommandPaths paths;
  bool is_output = false;
  for (const std::string& word : words) {
    const std::string option = word.substr(0, word.find('='));
    const bool is_output_option = is_one_of(option, {"-o", "--output", "--fl_out"});
    if (is_output_option && option != word) {
      paths.output = word.substr(option.size() + 1);
    } else if (std::exchange(is_output, is_output_option)) {
      paths.output = word;
    } else if (word.size() < 1000 && contains_any(word, {".nc", ".cdf"})) {
      paths.inputs.push_back(word);
    }
  }
  if (paths.output.empty() && !paths.inputs.empty()) {
    paths.output = paths.inputs.back();
    paths.inputs.pop_back();
  }
  return paths;
}

// A year starts a number, so 2001 does not occur in the version 20200101.
std::string remove_year(const std::string& path, const std::string& year) {
  return std::regex_replace(path, std::regex("(^|[^0-9])" + year), "$1");
}

// Whether `paths` repeat in years whose mean is no integer, which moves the mean of their stamps
// to another time of year. Numbers are years only if `stamp_year`, that of the mean, lies within
// their range.
bool has_fractional_mean_year(const std::vector<std::string>& paths, int stamp_year) {
  static const std::regex kYearPattern("(?:^|[^0-9])((?:18|19|2[0-2])[0-9]{2})");
  static const std::regex kDateAndTimePattern(
      "[0-9]{4}[-_.]?[01][0-9][-_.]?[0-3][0-9][-_.T][0-9]{2}[0-5][05]$");
  struct YearField {
    std::map<int, std::set<std::string>> patterns_by_year;
    bool is_time_of_day = true;  // As in t_20190115_1800.nc.
  };
  // By the index of a year among those of its path, because another may be a constant version.
  std::map<size_t, YearField> fields;
  for (const std::string& path : paths) {
    size_t index = 0;
    for (std::sregex_iterator match(path.begin(), path.end(), kYearPattern), end; match != end;
         ++match) {
      const std::string year = match->str(1);
      YearField& field = fields[index++];
      field.patterns_by_year[std::stoi(year)].insert(remove_year(path, year));
      field.is_time_of_day &=
          std::regex_search(path.begin(), (*match)[1].second, kDateAndTimePattern);
    }
  }
  return std::ranges::any_of(fields, [&](const auto& entry) {
    const YearField& field = entry.second;
    const std::set<std::string>& first_patterns = field.patterns_by_year.begin()->second;
    size_t year_sum = 0;
    for (const auto& [year, patterns] : field.patterns_by_year) {
      if (patterns.size() != first_patterns.size() || *patterns.begin() != *first_patterns.begin())
        return false;
      year_sum += year;
    }
    // A winter or a mean that is stamped at its end lies in the following year.
    return stamp_year + 1 >= field.patterns_by_year.begin()->first &&
           stamp_year - 1 <= field.patterns_by_year.rbegin()->first && !field.is_time_of_day &&
           year_sum % field.patterns_by_year.size() != 0;
  });
}

}  // namespace

std::string describe_attribute(const Variable& variable, const char* name) {
  return fmt::format("attribute {}:{} = \"{}\"", variable.get_name(), name,
                     variable.get_text_attribute(name).substr(0, 100));
}

// The entries of cell_methods have the form "name: [name: ...] method" (CF 1.9 section 7.3).
TimeMethod identify_time_method(const Variable& variable, const Variable& time) {
  const auto is_time_name = [&](const std::string& text) {
    const std::string name = normalize_spelling(text);
    return name.ends_with("time") || name == normalize_spelling(time.get_name()) ||
           std::ranges::count(time.get_dimensions(), text, &Dimension::name) > 0;
  };
  std::istringstream words(
      boost::replace_all_copy(variable.get_text_attribute("cell_methods"), ":", ": "));
  TimeMethod method = TimeMethod::kUndeclared;
  bool is_time_entry = false;
  for (std::string word; words >> word;) {
    if (word.ends_with(':')) {
      is_time_entry |= is_time_name(word.substr(0, word.size() - 1));
    } else if (std::exchange(is_time_entry, false)) {
      const bool is_point =
          normalize_spelling(word.substr(0, word.find_first_of("(,;"))) == "point";
      method = is_point ? TimeMethod::kInstant : TimeMethod::kStatistic;
    }
  }
  return method;
}

std::string find_climatology_attribute(const Variable& variable, const Variable& time) {
  const std::string methods = variable.get_normalized_attribute("cell_methods");
  if (contains_any(methods, {"overyears"})) return describe_attribute(variable, "cell_methods");
  // Statistics over the days of one year also use `climatology` (CF 1.9 section 7.4).
  if (time.has_attribute("climatology") && contains_any(methods, {"overdays"})) return "";
  for (const char* name : {"climatology", "modulo", "climo_period"}) {
    if (time.has_attribute(name)) return fmt::format("attribute {}:{}", time.get_name(), name);
  }
  return "";
}

bool has_history_of(const Variable& variable, std::initializer_list<std::string_view> names) {
  return contains_any(read_history(variable), names);
}

bool has_time_selection(const Variable& variable, const Variable& time) {
  return std::ranges::any_of(list_history_commands(variable, time),
                             &HistoryCommand::has_unknown_hyperslab);
}

RecordAveraging identify_record_averaging(const Variable& variable, const Variable& time,
                                          int stamp_year) {
  bool has_mean = false, has_stride = false, has_fractional_year = false, has_known_years = false;
  std::set<std::string> averaged_paths;  // The files whose records were all averaged.
  // A selection follows the mean of its result.
  for (const auto& [line, selects_times, selects_one_record, has_unknown_hyperslab] :
       list_history_commands(variable, time)) {
    if (!has_mean && contains_any(line, {"settaxis", "time=array("})) break;
    bool is_ncwa = false, is_mean = false, is_concatenation = false;
    const std::vector<std::string> words = split_text(line, " \t\"'");
    for (const std::string& word : words) {
      const std::string name = word.substr(word.rfind('/') + 1);
      is_ncwa |= name == "ncwa";
      is_concatenation |=
          is_one_of(name.substr(0, name.find(',')),
                    {"ncrcat", "mergetime", "-mergetime", "cat", "-cat", "select", "-select"});
      is_mean |= name == "ncra" || (is_ncwa && !name.ends_with(".nc") &&
                                    contains_any(normalize_spelling(name), {"time"}));
      has_mean |= is_mean;
      has_stride |= has_mean && has_annual_stride(word);
    }
    const CommandPaths paths = parse_command_paths(words);
    if (!is_mean && !averaged_paths.contains(paths.output)) continue;
    has_known_years |= selects_one_record;
    if (is_mean || (is_concatenation && !selects_times)) {
      has_fractional_year |= has_fractional_mean_year(paths.inputs, stamp_year);
      has_known_years |= std::ranges::any_of(paths.inputs, [&](const std::string& path) {
        return remove_year(path, std::to_string(stamp_year)) != path;
      });
    }
    // Such files may be of any years.
    has_fractional_year |=
        is_mean && paths.inputs.size() > 1 && std::ranges::none_of(paths.inputs, has_four_digits);
    if (!selects_times) averaged_paths.insert(paths.inputs.begin(), paths.inputs.end());
  }
  if (has_stride) return RecordAveraging::kStrided;
  if (has_fractional_year) return RecordAveraging::kFractionalYear;
  if (!has_mean) return RecordAveraging::kNone;
  return has_known_years ? RecordAveraging::kUnstrided : RecordAveraging::kUnknownYears;
}

std::string find_monthly_resampling(const Variable& variable, RecordAveraging averaging) {
  const std::string step_type = variable.get_normalized_attribute("GRIB_stepType");
  if (step_type == "accum") return "the " + describe_attribute(variable, "GRIB_stepType");
  for (const std::string& word : split_text(read_history(variable), " \t\n,-/.(")) {
    for (const std::string_view period : {"mon", "ymon", "day", "timsel"}) {
      // The climatology of the product, a mean of daily accumulations, keeps their period.
      if (period == "ymon" && step_type == "avgad") continue;
      if (word.starts_with(period) && is_one_of(word.substr(period.size()), {"mean", "avg", "sum"}))
        return fmt::format("the {} in the history", word);
    }
    if (word == "ncra" && averaging != RecordAveraging::kStrided) return "the ncra in the history";
  }
  return "";
}

InputResult<Direction> find_flux_direction(const Variable& variable, const InputOptions& options) {
  const std::vector<KeyChoice> choices = {
      options.make_choice("positive", R"("down")", "a positive value warms the ocean, as in ERA5"),
      options.make_choice("positive", R"("up")", "a positive value cools the ocean")};
  if (options.has_implied_direction && variable.get_normalized_attribute("positive") == "up") {
    return InputError(
        make_error(ErrorCode::kInvalidArgument, "the {} contradicts the {}",
                   describe_attribute(variable, "positive"), options.key_sources.at("convention")),
        {choices.back()});
  }
  if (const auto direction = find_positive_direction(variable, options)) return *direction;
  const std::string standard_name = variable.get_normalized_attribute("standard_name");
  if (contains_any(standard_name, {"downward"}))
    return Direction{1, describe_attribute(variable, "standard_name")};
  const std::string cause =
      contains_any(standard_name, {"upward"})
          ? fmt::format(
                "the {} does not give the direction, because ECMWF's downward fluxes have "
                "such names too",
                describe_attribute(variable, "standard_name"))
          : "no attribute gives the direction of the flux";
  return InputError({ErrorCode::kInvalidArgument, cause}, choices);
}

std::optional<Direction> find_depth_direction(const Variable& variable,
                                              const InputOptions& options) {
  if (auto direction = find_positive_direction(variable, options)) return direction;
  const std::string standard_name = variable.get_normalized_attribute("standard_name");
  const std::string long_name = variable.get_normalized_attribute("long_name");
  const bool is_named_elevation = contains_any(long_name, {"relief", "elevation", "altitude"});
  if (standard_name.starts_with("seafloordepth")) {
    if (is_named_elevation) return std::nullopt;
    return Direction{1, describe_attribute(variable, "standard_name")};
  }
  if (contains_any(standard_name, {"altitude", "height"}))
    return Direction{-1, describe_attribute(variable, "standard_name")};
  if (is_named_elevation) return Direction{-1, describe_attribute(variable, "long_name")};
  return std::nullopt;
}

}  // namespace parareal::netcdf
