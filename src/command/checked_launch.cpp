#include "command/checked_launch.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <cctype>
#include <cstdio>

#include "restart/binary_file.h"
#include "restart/hang_detector.h"
#include "restart/launch_logs.h"
#include "restart/output_kinds.h"

namespace parareal {
namespace {

using restart::LaunchFile;
using restart::LaunchFiles;

std::vector<LaunchFile> list_logs(const Launch& launch) {
  std::vector<LaunchFile> logs;
  for (const ArchiveSource& log : launch.list_log_files()) logs.push_back({log.name, log.path});
  return logs;
}

bool reads_one_file(const pb::CommandModel::StateRule& rule) {
  return !rule.read().empty() && rule.read().find('*') == std::string::npos;
}

std::vector<StateFile> select_state_files(const pb::CommandModel& model, const Launch& launch,
                                          const restart::NamePredicate& is_final) {
  std::vector<StateFile> files = launch.list_state_files();
  if (!is_final) return files;
  std::erase_if(files, [&](const StateFile& file) {
    const std::optional<int> index =
        find_matching_pattern(launch.get_plan().state_patterns, file.name);
    return index && reads_one_file(model.state(*index)) && !is_final(file.name);
  });
  return files;
}

Result<void> check_state_rule(const pb::CommandModel& model, const Launch& launch,
                              std::span<const StateFile> files, int index) {
  const std::string& pattern = launch.get_plan().state_patterns[index];
  const StateNames& names = launch.get_end_state_names();
  int count = 0;
  bool is_read_name_used = false;
  for (const StateFile& file : files) {
    if (file.is_carried || !find_matching_pattern({pattern}, file.name)) continue;
    ++count;
    is_read_name_used |= *names.get_read_name(file.name) == names.apply_rule(index, file.name);
  }
  if (count == 0) {
    return make_error(ErrorCode::kModelFailure,
                      "the command wrote no regular file that matches {:?} of model.state",
                      pattern);
  }
  const std::string& read = model.state(index).read();
  if (read.empty()) return {};
  if (count > 1 && reads_one_file(model.state(index))) {
    return make_error(ErrorCode::kModelFailure,
                      "the command wrote {} files that match {:?} of model.state; expected one, "
                      "because read={:?} has no *",
                      count, pattern, read);
  }
  if (is_read_name_used) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "read={:?} of model.state applies to no file, because an earlier rule renames "
                    "each file that {:?} matches; expected this rule before that one",
                    read, pattern);
}

Result<bool> is_text_file(const LaunchFile& file) {
  constexpr size_t kSampleSizeBytes = 4096;
  const Result<std::string> bytes = restart::read_file_range(file, 0, kSampleSizeBytes);
  RETURN_IF_ERROR(bytes);
  return !bytes->empty() && std::ranges::all_of(*bytes, [](unsigned char byte) {
    return std::isprint(byte) || std::isspace(byte);
  });
}

// Every rule that matches applies, and the first `type`. A text file has that of its first rule.
Result<LaunchFile> describe_state_file(const pb::CommandModel& model, const Launch& launch,
                                       const StateFile& state_file) {
  LaunchFile file{.name = state_file.name, .path = state_file.path};
  file.is_carried = state_file.is_carried;
  if (file.is_carried) return file;  // The launch that wrote it has checked it, for another step.
  const std::vector<std::string>& patterns = launch.get_plan().state_patterns;
  const std::optional<int> first_index = find_matching_pattern(patterns, file.name);
  for (int index = 0; index < model.state_size(); ++index) {
    if (!find_matching_pattern({patterns[index]}, file.name)) continue;
    const pb::CommandModel::StateRule& rule = model.state(index);
    if (file.type.empty() && !rule.type().empty()) {
      const Result<bool> is_exempt = index == first_index ? false : is_text_file(file);
      RETURN_IF_ERROR(is_exempt);
      if (!*is_exempt) file.type = rule.type();
    }
    const Result<ExpectedValues> values = render_expected_values(rule, launch.get_variables());
    RETURN_IF_ERROR(values);
    file.expected_values.insert(values->begin(), values->end());
  }
  return file;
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

// The new names have nothing that a library could interpret, and outlive the launch.
Result<void> move_files(LaunchFiles& files, const std::filesystem::path& directory) {
  int file_count = 0;
  for (std::vector<LaunchFile>* list : {&files.state, &files.outputs}) {
    for (LaunchFile& file : *list) {
      const std::filesystem::path source =
          std::exchange(file.path, directory / std::to_string(file_count++));
      if (std::rename(source.c_str(), file.path.c_str()) != 0)
        return make_errno_error("rename", source);
    }
  }
  return {};
}

Result<LaunchFiles> check_files(const Launch& launch, const pb::CommandModel& model,
                                const restart::LaunchRequest& request,
                                const restart::FileInspector& inspector) {
  RETURN_IF_ERROR(restart::check_success_text(list_logs(launch), model.success()));
  const std::vector<StateFile> state_files =
      select_state_files(model, launch, request.overrides.is_final);
  for (int index = 0; index < model.state_size(); ++index)
    RETURN_IF_ERROR(check_state_rule(model, launch, state_files, index));
  LaunchFiles files;
  files.start_files = launch.get_staged_files().start_files;
  files.newest_start_file_count = launch.get_staged_files().newest_start_file_count;
  for (const StateFile& state_file : state_files) {
    const Result<LaunchFile> file = describe_state_file(model, launch, state_file);
    RETURN_IF_ERROR(file);
    files.state.push_back(*file);
  }
  for (const ArchiveSource& file : launch.list_output_files()) {
    LaunchFile& output = files.outputs.emplace_back(LaunchFile{file.name, file.path});
    output.start_step = request.start_step;
    for (int index = 0; index < model.outputs_size(); ++index) {
      if (find_matching_pattern({launch.get_plan().output_patterns[index]}, file.name))
        output.patterns.push_back(model.outputs(index));
    }
  }
  for (std::vector<LaunchFile>* list : {&files.state, &files.outputs}) {
    for (LaunchFile& file : *list) {
      file.converts_hdf5 = launch.is_first_version();
      file.uses_library_encoder = launch.uses_library_encoder();
      file.drops_hdf5_objects = request.overrides.drops_hdf5_objects;
    }
  }
  restart::assign_output_kinds(files.outputs, [&](const std::string& placeholder) {
    const Result<std::string> text = launch.get_variables().render(placeholder);
    return text ? *text : "*";
  });
  RETURN_IF_ERROR(move_files(files, request.directory));
  const std::vector attributes(model.volatile_attributes().begin(),
                               model.volatile_attributes().end());
  RETURN_IF_ERROR(inspector.prepare_files(request.directory, attributes, files));
  return files;
}

}  // namespace

Result<ExpectedValues> render_expected_values(const pb::CommandModel::StateRule& rule,
                                              const TemplateVariables& variables) {
  ExpectedValues values;
  for (const pb::CommandModel::NamedTemplate& entry : rule.expected()) {
    const Result<std::string> text = variables.render(entry.text());
    if (double value = 0;
        text && boost::conversion::try_lexical_convert(boost::trim_copy(*text), value)) {
      values.emplace(entry.name(), value);
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument, "expected.{} of model.state: {}", entry.name(),
                      text ? fmt::format("{:?} is not a number", *text) : text.error().message);
  }
  return values;
}

Result<LaunchFiles> run_checked_launch(Launch& launch, const ModelImage& image,
                                       const pb::CommandModel& model,
                                       const InterruptCheck& check_interrupt,
                                       const restart::LaunchRequest& request,
                                       const restart::FileInspector& inspector) {
  RETURN_IF_ERROR(image.check_file_status());
  const Result<void> outcome =
      run_monitored_command(launch, model, check_interrupt, request.time_zone);
  RETURN_IF_ERROR(check_interrupt());
  RETURN_IF_ERROR(image.check_files());
  Result<LaunchFiles> files =
      outcome ? check_files(launch, model, request, inspector) : outcome.error();
  if (files) return files;
  const StepRange steps = launch.get_steps();
  return restart::append_log_excerpt(
      make_error(files.error().code, "in the launch from step {} to {}, {}", steps.first_step_index,
                 steps.first_step_index + steps.step_count, files.error().message),
      list_logs(launch));
}

}  // namespace parareal
