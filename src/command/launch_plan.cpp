#include "command/launch_plan.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>

#include "command/archive.h"
#include "scheme/problem/command_versions.h"

namespace parareal {
namespace {

Result<std::string> render_key(const TemplateVariables& variables, std::string_view key,
                               const std::string& text) {
  Result<std::string> result = variables.render(text);
  if (result) return result;
  return make_error(result.error().code, "model.{}: {}", key, result.error().message);
}

Result<void> append_pattern(const TemplateVariables& variables, std::string_view key,
                            const std::string& text, std::vector<std::string>& patterns) {
  Result<std::string> pattern = render_key(variables, key, text);
  RETURN_IF_ERROR(pattern);
  if (pattern->starts_with("./")) pattern->erase(0, 2);
  if (!is_normal_relative_path(*pattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.{} has the pattern {:?}; expected a relative path of files, without "
                      "\"..\", such as \"RESTART/*\"",
                      key, *pattern);
  }
  patterns.push_back(*std::move(pattern));
  return {};
}

// Each wildcard of `read` stands for the text that the corresponding one of `write` has matched.
Result<void> check_renaming(const std::string& write, const std::string& read) {
  const int64_t star_count = std::ranges::count(read, '*');
  const bool has_other_wildcard = (write + read).find_first_of("?[\\") != std::string::npos;
  if (star_count == 0 || (star_count == std::ranges::count(write, '*') && !has_other_wildcard)) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "model.state has write={:?} and read={:?}; expected no * in read, or equally many * and "
      "no other wildcard in each",
      write, read);
}

// `pattern` matches `name`. Each * of `replacement` stands for what the corresponding * of
// `pattern` matches. All but the last match as little as possible.
std::string substitute_match(std::string name, std::string pattern, std::string replacement) {
  std::string result;
  for (size_t offset = 0; (offset = replacement.find('*')) != std::string::npos;) {
    const size_t prefix_size = pattern.find('*');
    name.erase(0, prefix_size);
    pattern.erase(0, prefix_size + 1);
    size_t size = 0;
    while (size < name.size() && fnmatch(pattern.c_str(), &name[size], FNM_PATHNAME) != 0) ++size;
    result += replacement.substr(0, offset) + name.substr(0, size);
    replacement.erase(0, offset + 1);
    name.erase(0, size);
  }
  return result + replacement;
}

}  // namespace

Result<LaunchPlan> make_launch_plan(const pb::CommandModel& model,
                                    const TemplateVariables& variables,
                                    const TemplateVariables& state_variables) {
  LaunchPlan plan;
  plan.success_text = model.success();
  for (const std::string& text : model.arguments()) {
    const Result<std::string> argument = render_key(variables, "command", text);
    RETURN_IF_ERROR(argument);
    plan.arguments.push_back(*argument);
  }
  for (const pb::CommandModel::NamedTemplate& variable : model.environment()) {
    const Result<std::string> value = render_key(variables, "environment", variable.text());
    RETURN_IF_ERROR(value);
    plan.environment[variable.name()] = *value;
  }
  for (const pb::CommandModel::StateRule& rule : model.state()) {
    RETURN_IF_ERROR(append_pattern(state_variables, "state", rule.write(), plan.state_patterns));
    for (const pb::CommandModel::NamedTemplate& value : rule.expected())
      RETURN_IF_ERROR(render_key(variables, "state.expected", value.text()));
  }
  for (const std::string& text : model.outputs())
    RETURN_IF_ERROR(append_pattern(variables, "outputs", text, plan.output_patterns));
  for (const std::string& text : model.logs())
    RETURN_IF_ERROR(append_pattern(variables, "logs", text, plan.log_patterns));
  return plan;
}

std::optional<int> find_matching_pattern(const std::vector<std::string>& patterns,
                                         const std::string& name) {
  for (int index = 0; index < std::ssize(patterns); ++index) {
    if (fnmatch(patterns[index].c_str(), name.c_str(), FNM_PATHNAME | FNM_PERIOD) == 0)
      return index;
  }
  return std::nullopt;
}

Result<StateNames> StateNames::create(const pb::CommandModel& model,
                                      const TemplateVariables& state_variables) {
  StateNames names;
  for (const pb::CommandModel::StateRule& rule : model.state()) {
    RETURN_IF_ERROR(append_pattern(state_variables, "state", rule.write(), names.write_patterns_));
    if (rule.read().empty()) {
      names.read_patterns_.emplace_back();
      continue;
    }
    RETURN_IF_ERROR(append_pattern(state_variables, "state", rule.read(), names.read_patterns_));
    RETURN_IF_ERROR(check_renaming(names.write_patterns_.back(), names.read_patterns_.back()));
  }
  return names;
}

Result<std::string> StateNames::get_read_name(const std::string& written_name) const {
  const std::optional<int> index = find_matching_pattern(write_patterns_, written_name);
  if (!index) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the start state has the file {}; expected one that model.state matches: {}",
                      written_name, fmt::join(write_patterns_, ", "));
  }
  return apply_rule(*index, written_name);
}

std::string StateNames::apply_rule(int rule_index, const std::string& written_name) const {
  const std::string& read = read_patterns_[rule_index];
  return read.empty() ? written_name
                      : substitute_match(written_name, write_patterns_[rule_index], read);
}

const std::string& StateNames::get_read_pattern(size_t rule_index) const {
  const std::string& read = read_patterns_[rule_index];
  return read.empty() ? write_patterns_[rule_index] : read;
}

bool StateNames::is_read_name(const std::string& name) const {
  for (size_t index = 0; index < write_patterns_.size(); ++index) {
    if (find_matching_pattern({get_read_pattern(index)}, name)) return true;
  }
  return false;
}

std::optional<std::string> StateNames::find_written_name(const std::string& read_name) const {
  for (size_t index = 0; index < read_patterns_.size(); ++index) {
    const std::string& read = read_patterns_[index];
    if (!read.empty() &&
        (read.find('*') == std::string::npos || !find_matching_pattern({read}, read_name))) {
      continue;
    }
    std::string name =
        read.empty() ? read_name : substitute_match(read_name, read, write_patterns_[index]);
    if (const Result<std::string> result = get_read_name(name); result && *result == read_name)
      return name;
  }
  return std::nullopt;
}

bool StateNames::shares_wildcard_rule(const StateNames& next) const {
  for (size_t index = 0; index < write_patterns_.size(); ++index) {
    const std::string& pattern = get_read_pattern(index);
    if (pattern == next.get_read_pattern(index) &&
        pattern.find_first_of("*?[") != std::string::npos) {
      return true;
    }
  }
  return false;
}

bool can_carry_files(const pb::Problem& problem, std::span<const int64_t> boundary_steps) {
  std::optional<StateNames> previous_names;
  for (const int64_t step : boundary_steps) {
    const Result<StateNames> names = StateNames::create(
        problem.model().command(), TemplateVariables::create_for_state(problem, step));
    if (!names) continue;
    if (previous_names && previous_names->shares_wildcard_rule(*names)) return true;
    previous_names = *names;
  }
  return false;
}

bool may_lack_restart_files(const pb::Problem& problem, std::string_view version,
                            int64_t step_index) {
  const int64_t earlier_index = step_index - std::max<int64_t>(problem.step_multiple(), 1);
  return version == kFirstCommandModelVersion &&
         can_carry_files(problem, std::array{std::max<int64_t>(earlier_index, 0), step_index});
}

}  // namespace parareal
