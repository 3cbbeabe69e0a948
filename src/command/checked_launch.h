// A launch with the checks of docs/restart-checks.md.
#pragma once

#include <functional>

#include "command/launch.h"
#include "restart/launch_file.h"

namespace parareal {

// An error ends a launch within a second.
using InterruptCheck = std::function<Result<void>()>;

using ExpectedValues = std::map<std::string, double>;

// Fails with kInvalidArgument unless each template gives a number.
Result<ExpectedValues> render_expected_values(const pb::CommandModel::StateRule& rule,
                                              const TemplateVariables& variables);

// Runs `launch` of `model`, and returns its validated and canonical files. An error names the steps
// and quotes the logs. `time_zone` is as for Launch::run.
Result<restart::LaunchFiles> run_checked_launch(Launch& launch, const ModelImage& image,
                                                const pb::CommandModel& model,
                                                const InterruptCheck& check_interrupt,
                                                const std::string& time_zone);

}  // namespace parareal
