// Refuses the removal of live nodes that may have the last copy of a run's record, input or saved
// blob. The catalog lists no copies, and a new holder lacks the inputs for as long as their
// transfer takes, so this reads every run's record and asks its holders.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "common/result.h"
#include "protocol/context/node_context.h"

namespace parareal {

using OutcomeHandler = std::function<void(const Result<void>& outcome)>;

// `handler` runs once, perhaps before the function returns. An error names the run.
void check_last_copies(NodeContext& context, std::set<std::string> leaving_names,
                       OutcomeHandler handler);

}  // namespace parareal
