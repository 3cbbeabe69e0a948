// The JSON forms of the node's answers.
#pragma once

#include <array>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>

#include "api/backend.h"
#include "protocol/client.pb.h"

namespace parareal::api {

// Indexed by pb::NodeMode.
inline constexpr std::array<std::string_view, 3> kNodeModeNames{"active", "draining", "removed"};

bool is_active(const pb::RunStatus& run);
std::string_view format_run_state(const pb::RunStatus& run);
std::string format_task_kind(pb::TaskKind kind);

// Adds what `update`, `hold`, `retry` and an ensemble contribute to a run's status.
void format_run_control(const pb::RunStatus& run, nlohmann::json& document);
// The fields that need no record.
nlohmann::json format_brief_run(const pb::RunStatus& run);
// The fields that every answer about a run has.
nlohmann::json format_run(const pb::RunStatus& run);
nlohmann::json format_delivery(const pb::RunStatus& run);
// The fields that describe `job`, which is complete.
nlohmann::json format_job_details(const pb::Job& job);
nlohmann::json format_activity(const pb::RunStatus& run);
nlohmann::json format_gang_usage(const pb::SlotDemand& chain,
                                 std::span<const pb::SlotDemand> segments);
// `cluster` supplies the URLs of the live holders.
nlohmann::json format_slice_list(const pb::RunStatus& run, const pb::ClusterStatus& cluster);
nlohmann::json format_cluster(const pb::ClusterStatus& cluster);
// In the Chrome trace event format.
nlohmann::json format_trace(const std::string& node_name, std::span<const TaskSpan> spans);

}  // namespace parareal::api
