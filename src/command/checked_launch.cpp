#include "command/checked_launch.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "restart/canonical_file.h"
#include "restart/hang_detector.h"
#include "restart/launch_logs.h"
#include "restart/state_validation.h"

namespace parareal {
namespace {

using restart::LaunchFile;
using restart::LaunchFiles;

std::vector<LaunchFile> list_logs(const Launch& launch) {
  std::vector<LaunchFile> logs;
  for (const ArchiveSource& log : launch.list_log_files()) logs.push_back({log.name, log.path});
  return logs;
}

Result<void> check_state_patterns(const pb::CommandModel& model, const Launch& launch) {
  for (int index = 0; index < model.state_size(); ++index) {
    const std::string& pattern = launch.get_plan().state_patterns[index];
    const auto count = std::ranges::count_if(launch.list_state_files(), [&](const StateFile& file) {
      return find_matching_pattern({pattern}, file.name).has_value();
    });
    if (count == 0) {
      return make_error(ErrorCode::kModelFailure,
                        "the command wrote no regular file that matches {:?} of model.state",
                        pattern);
    }
    if (const std::string& read = model.state(index).read();
        count > 1 && !read.empty() && read.find('*') == std::string::npos) {
      return make_error(ErrorCode::kModelFailure,
                        "the command wrote {} files that match {:?} of model.state; expected one, "
                        "because read={:?} has no *",
                        count, pattern, read);
    }
  }
  return {};
}

Result<void> run_monitored_command(Launch& launch, const pb::CommandModel& model,
                                   const InterruptCheck& check_interrupt,
                                   const std::string& time_zone) {
  const restart::HangDetector::Duration progress_timeout(model.progress_timeout_s() > 0
                                                             ? model.progress_timeout_s()
                                                             : restart::kDefaultProgressTimeoutS);
  std::optional<restart::HangDetector> detector;
  const auto monitor = [&](pid_t process_id) -> Result<void> {
    RETURN_IF_ERROR(check_interrupt());
    if (!detector) detector.emplace(process_id, launch.get_scratch_directory(), progress_timeout);
    return detector->check_progress();
  };
  return launch.run(monitor, time_zone);
}

Result<LaunchFiles> check_files(const Launch& launch, const pb::CommandModel& model) {
  RETURN_IF_ERROR(restart::check_success_text(list_logs(launch), model.success()));
  RETURN_IF_ERROR(check_state_patterns(model, launch));
  LaunchFiles files;
  for (const StateFile& file : launch.list_state_files()) {
    const Result<ExpectedValues> values =
        render_expected_values(*file.rule, launch.get_variables());
    RETURN_IF_ERROR(values);
    files.state.push_back({file.name, file.path, file.rule->type()});
    RETURN_IF_ERROR(restart::validate_state_file(files.state.back(), *values));
  }
  for (const ArchiveSource& file : launch.list_output_files()) {
    LaunchFile& output = files.outputs.emplace_back(LaunchFile{file.name, file.path});
    for (int index = 0; index < model.outputs_size(); ++index) {
      if (find_matching_pattern({launch.get_plan().output_patterns[index]}, file.name))
        output.patterns.push_back(model.outputs(index));
    }
  }
  const std::vector attributes(model.volatile_attributes().begin(),
                               model.volatile_attributes().end());
  for (const std::vector<LaunchFile>* list : {&files.state, &files.outputs}) {
    for (const LaunchFile& file : *list)
      RETURN_IF_ERROR(restart::canonicalize_file(file, attributes));
  }
  return files;
}

}  // namespace

Result<ExpectedValues> render_expected_values(const pb::CommandModel::StateRule& rule,
                                              const TemplateVariables& variables) {
  ExpectedValues values;
  for (const pb::CommandModel::NamedTemplate& entry : rule.expected()) {
    const Result<std::string> text = variables.render(entry.text());
    if (text &&
        boost::conversion::try_lexical_convert(boost::trim_copy(*text), values[entry.name()]))
      continue;
    return make_error(ErrorCode::kInvalidArgument, "expected.{} of model.state: {}", entry.name(),
                      text ? fmt::format("{:?} is not a number", *text) : text.error().message);
  }
  return values;
}

Result<LaunchFiles> run_checked_launch(Launch& launch, const ModelImage& image,
                                       const pb::CommandModel& model,
                                       const InterruptCheck& check_interrupt,
                                       const std::string& time_zone) {
  RETURN_IF_ERROR(image.check_files());
  const Result<void> outcome = run_monitored_command(launch, model, check_interrupt, time_zone);
  RETURN_IF_ERROR(check_interrupt());
  RETURN_IF_ERROR(image.check_files());
  Result<LaunchFiles> files = outcome ? check_files(launch, model) : outcome.error();
  if (files) return files;
  const StepRange steps = launch.get_steps();
  return restart::append_log_excerpt(
      make_error(files.error().code, "in the launch from step {} to {}, {}", steps.first_step_index,
                 steps.first_step_index + steps.step_count, files.error().message),
      list_logs(launch));
}

}  // namespace parareal
