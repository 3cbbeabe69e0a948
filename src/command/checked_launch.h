// A launch with the checks of docs/restart-checks.md.
#pragma once

#include <functional>

#include "command/launch.h"
#include "restart/file_inspector.h"

namespace parareal {

// An error ends a launch within a second.
using InterruptCheck = std::function<Result<void>()>;

using restart::ExpectedValues;

// Fails with kInvalidArgument unless each template gives a number.
Result<ExpectedValues> render_expected_values(const pb::CommandModel::StateRule& rule,
                                              const TemplateVariables& variables);

// Runs `launch` of `model`, and returns its validated and canonical files, which it has moved to
// the directory of `request`. An error names the steps and quotes the logs.
Result<restart::LaunchFiles> run_checked_launch(Launch& launch, const ModelImage& image,
                                                const pb::CommandModel& model,
                                                const InterruptCheck& check_interrupt,
                                                const restart::LaunchRequest& request,
                                                const restart::FileInspector& inspector);

}  // namespace parareal
