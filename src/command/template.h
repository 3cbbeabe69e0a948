// Text in which each {{EXPRESSION}} or {{EXPRESSION:FORMAT}} stands for a value of one launch.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/calendar.h"
#include "scheme/problem/problem.h"

namespace parareal {

struct TemplateDate {
  Date date;
  int day_of_year;
};
using TemplateValue = std::variant<double, std::string, std::vector<double>, TemplateDate>;

class TemplateVariables {
 public:
  // Those of the launch that solves `steps` of a command model's `problem`.
  TemplateVariables(const pb::Problem& problem, StepRange steps);
  // Only those that every launch which ends at `step_index` shares.
  static TemplateVariables create_for_state(const pb::Problem& problem, int64_t step_index);
  // Whether the product defines it, so that a job cannot.
  static bool is_reserved_name(const std::string& name);

  // Fails with kInvalidArgument, and quotes the placeholder.
  Result<std::string> render(std::string_view text) const;
  // The variables that `render` has read.
  const std::set<std::string>& get_used_names() const { return used_names_; }

 private:
  Result<std::string> render_placeholder(std::string_view placeholder) const;

  std::map<std::string, TemplateValue> values_;
  mutable std::set<std::string> used_names_;
};

}  // namespace parareal
