#include "command/template.h"

#include <gmock/gmock.h>

#include "command/launch_plan.h"
#include "scheme/problem/parameter_reader.h"

namespace parareal {
namespace {

using testing::HasSubstr;

pb::Problem make_problem() {
  pb::Problem problem;
  pb::CommandModel& model = *problem.mutable_model()->mutable_command();
  model.set_dt_s(1200);
  model.set_start_date("0004-02-28 00:00:00");
  model.set_calendar(Calendar::kNoLeap);
  *model.add_variables()->mutable_value() = make_text_parameter("name", "{{slots}}");
  *model.add_variables()->mutable_value() = make_number_parameter("rate", 2.5e-7);
  return problem;
}

Result<std::string> render(std::string_view text) {
  return TemplateVariables(make_problem(), {72, 37}).render(text);
}

TEST(TemplateTest, RendersExpressionsAndFormats) {
  for (const auto& [text, expected] : std::vector<std::pair<const char*, const char*>>{
           {"a {b} }}\r\n", "a {b} }}\r\n"},
           {"{{ start_step + 1 }},{{end_step:010}},{{slots}}", "73,0000000109,1"},
           {"{{2+3*4}} {{(2+3)*4}} {{8-2-1}} {{-2*-3}} {{0*-1}}", "14 20 5 6 0"},
           {"{{7/2}} {{6/2}} {{7//2}} {{-7//2}} {{-7%2}}", "3.5 3 3 -4 1"},
           {"{{dt_s:.1f}} {{dt_s:.2E}} {{rate}} {{1e15}} {{dt_s:>6 }}",
            "1200.0 1.20E+03 2.5e-07 1000000000000000   1200"},
           {"{{name}}", "{{slots}}"},
           {"{{start_date:%Y%m%d/%j}} {{end_date:%H:%M:%S}}", "00040301/060 12:20:00"}}) {
    EXPECT_EQ(*render(text), expected);
  }
}

TEST(TemplateTest, RefusesInvalidPlaceholders) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, const char*>>{
           {"{{steps}}", "steps is not defined here; expected one of dt_s, end_date"},
           {"{{}}", "expected a number or a name"},
           {"{{slots", "expected }}"},
           {"{{slots\n}}", "expected }}"},
           {"{{" + std::string(100'000, '(') + "}}", "expected }}"},
           {"{{(1}}", "expected ')'"},
           {"{{1 2}}", "expected one of +"},
           {"{{1/0}}", "is not finite"},
           {"{{name+1}}", "expected numbers"},
           {"{{rate:d}}", "does not fit the value"},
           {"{{slots:999999999}}", "the format '999999999' is invalid"},
           {"{{end_date:%}}", "expected %Y"}}) {
    EXPECT_THAT(render(text).error().message, HasSubstr(expected));
  }
}

TEST(StateNamesTest, WildcardKeepsTheMatchedText) {
  pb::Problem problem = make_problem();
  pb::CommandModel& model = *problem.mutable_model()->mutable_command();
  pb::CommandModel::StateRule& rule = *model.add_state();
  rule.set_write("EXP_{{end_step:04}}_restart*.nc");
  rule.set_read("in/restart*.nc");
  const auto variables = TemplateVariables::create_for_state(problem, 72);
  const StateNames names = *StateNames::create(model, variables);
  EXPECT_EQ(*names.get_read_name("EXP_0072_restart_01.nc"), "in/restart_01.nc");
  EXPECT_EQ(*names.get_read_name("EXP_0072_restart.nc"), "in/restart.nc");
  EXPECT_FALSE(names.get_read_name("EXP_0036_restart.nc"));
  rule.set_write("*_restart*.nc");
  EXPECT_FALSE(StateNames::create(model, variables));
}

TEST(StepMultipleTest, SlicesPartitionTheStepsAtMultiples) {
  pb::Problem problem = make_problem();
  problem.set_first_step_index(12);
  for (const int multiple : {2, 3, 5, 12, 13}) {
    problem.set_step_multiple(multiple);
    for (int step_count = 1; step_count < 40; ++step_count) {
      problem.set_step_count(step_count);
      for (problem.set_slice_count(1); validate_problem(problem);
           problem.set_slice_count(problem.slice_count() + 1)) {
        int64_t step_index = 12;
        for (int index = 0; index < problem.slice_count(); ++index) {
          const StepRange steps = get_step_range(problem, index);
          ASSERT_EQ(steps.first_step_index, step_index);
          ASSERT_TRUE(index == 0 || step_index % multiple == 0);
          ASSERT_GT(steps.step_count, 0);
          for (; step_index < steps.first_step_index + steps.step_count; ++step_index)
            ASSERT_EQ(find_slice_index(problem, step_index), index);
        }
        ASSERT_EQ(step_index, 12 + step_count);
      }
      EXPECT_EQ(problem.slice_count() - 1, (12 % multiple + step_count + multiple - 1) / multiple);
    }
  }
}

}  // namespace
}  // namespace parareal
