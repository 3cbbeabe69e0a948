// What `cluster recover` has found, and what is lost.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/recovery/recovery_plan.h"

namespace parareal::cli {

nlohmann::json make_node_report(const pb::NodeInventory& inventory);
nlohmann::json make_recovery_report(const RecoveryPlan& plan,
                                    const std::vector<pb::NodeInventory>& inventories);

// `nodes` is an array of node reports.
std::string format_directory_table(const nlohmann::json& nodes);
// Lists only the runs that are active or have lost something.
std::string format_recovery_report(const nlohmann::json& report);

}  // namespace parareal::cli
