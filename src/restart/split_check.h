// Checks that restarting a command model changes neither its state nor its outputs, and that a
// repeated launch writes the same bytes. docs/restart-checks.md describes the check.
#pragma once

#include <cstdint>
#include <string>

#include "common/result.h"
#include "restart/check_context.h"
#include "restart/launch_file.h"
#include "restart/output_kinds.h"

namespace parareal::restart {

// What each slice passes to the next.
struct CheckedScope {
  OutputKinds output_kinds{};  // Later launches may write only these.
  std::string evidence{};      // A serialized RestartEvidence.
};

struct SplitCheckResult {
  LaunchFiles first_slice;  // The caller need not launch it again.
  std::string summary;      // Which launches were compared.
  CheckedScope scope;
};

// Checks the run's first slice. A difference is kInvalidArgument, with the remedy. An error of
// `launch` keeps its code. The launches are a function of the job alone.
Result<SplitCheckResult> check_split(const SplitCheckContext& context);

// Likewise for a later slice, or its steps up to `end_step`, which has written `files` under the
// scratch directory. Unless `scope` covers its start, repeats the slice and its predecessor as one
// launch. Returns the new evidence, which may cover the next slice's start.
Result<std::string> check_later_slice(const SplitCheckContext& context, int slice_index,
                                      int64_t end_step, const LaunchFiles& files,
                                      const CheckedScope& scope);

}  // namespace parareal::restart
