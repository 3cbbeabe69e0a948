// The keys of a command model with their templates rendered for one launch.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "command/template.h"

namespace parareal {

// The patterns are relative paths, with the wildcards of a shell.
struct LaunchPlan {
  std::vector<std::string> arguments;
  std::map<std::string, std::string> environment;
  std::vector<std::string> state_patterns;  // One for each state rule.
  std::vector<std::string> output_patterns;
  std::vector<std::string> log_patterns;
  std::string success_text;
};

// Fails with kInvalidArgument, and names the job key. `state_variables` are those of the launch's
// last step.
Result<LaunchPlan> make_launch_plan(const pb::CommandModel& model,
                                    const TemplateVariables& variables,
                                    const TemplateVariables& state_variables);

// Returns the index of the first of `patterns` that `name` matches.
std::optional<int> find_matching_pattern(const std::vector<std::string>& patterns,
                                         const std::string& name);

// Gives the files of a saved state the names under which the next launch reads them.
class StateNames {
 public:
  // `state_variables` are those of the state's step. Fails as make_launch_plan does.
  static Result<StateNames> create(const pb::CommandModel& model,
                                   const TemplateVariables& state_variables);

  // The first rule that matches gives it.
  Result<std::string> get_read_name(const std::string& written_name) const;
  // Requires that the rule matches.
  std::string apply_rule(int rule_index, const std::string& written_name) const;
  // Whether a launch may read a restart file of that name.
  bool is_read_name(const std::string& name) const;
  // Inverts get_read_name. Returns nothing if no rule, or only one for a single file, gives it.
  std::optional<std::string> find_written_name(const std::string& read_name) const;
  // Whether a rule for several files reads the same names here and in `next`, so that a launch
  // between their steps can leave one of them unwritten.
  bool shares_wildcard_rule(const StateNames& next) const;

 private:
  const std::string& get_read_pattern(size_t rule_index) const;

  std::vector<std::string> write_patterns_;
  std::vector<std::string> read_patterns_;  // Empty for a rule that keeps the names.
};

// Whether a launch between two of these steps can leave a restart file of its start state
// unwritten.
bool can_carry_files(const pb::Problem& problem, std::span<const int64_t> boundary_steps);

// Whether the state of that step and model version can lack a restart file that an earlier launch
// has written, and a later one may read.
bool may_lack_restart_files(const pb::Problem& problem, std::string_view version,
                            int64_t step_index);

}  // namespace parareal
