// Applies one operation to each run that a command selects.
#pragma once

#include <functional>

#include "cli/client/connection.h"
#include "cli/client/run_selector.h"

namespace parareal::cli {

struct SelectedRuns {
  using Operation = std::function<Result<nlohmann::json>(const RemoteRun& run)>;
  using Printer = std::function<void(const nlohmann::json& answer)>;

  Connection connection;
  RunSelector selector;

  void add_options(Command& command);

  // An error for one run does not stop the others. `print` gets the answers in the order of the
  // selection, and the exit code is that of the first error. With `repeats_conflicts`, an operation
  // that fails with kConflict is applied again after all others.
  Result<ExitCode> apply_operation(const Operation& operation, const Printer& print,
                                   bool repeats_conflicts = false);
};

// The Printer for an operation that answers with a status.
// Applies RunSelector::remove_unknown_prefixes and prints its errors. Returns their exit code.
Result<std::optional<ExitCode>> report_unknown_prefixes(RunSelector& selector,
                                                        ClusterClient& client);

void print_run_summary(const nlohmann::json& status);

}  // namespace parareal::cli
