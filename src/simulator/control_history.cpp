#include "simulator/control_history.h"

#include <fmt/format.h>

#include <algorithm>

namespace parareal::simulator {
namespace {

bool has_values(const pb::RunControl& control, const pb::RunControl& change) {
  return (!change.has_priority() || control.priority() == change.priority()) &&
         (!change.has_deadline_at_ms() || control.deadline_at_ms() == change.deadline_at_ms()) &&
         (!change.has_retention_days() || control.retention_days() == change.retention_days()) &&
         (!change.has_is_held() || control.is_held() == change.is_held());
}

}  // namespace

bool ControlHistory::may_shorten_retention(uint64_t version, double days) const {
  return std::ranges::any_of(changes_, [&](const pb::RunControl& change) {
    return change.version() >= version && change.retention_days() > 0 &&
           change.retention_days() < days;
  });
}

std::string ControlHistory::check_status(const pb::RunStatus& status, uint64_t earlier_version) {
  const pb::RunControl& control = status.control();
  const uint64_t version = control.version();
  if (version < earlier_version)
    return fmt::format("control_version went back from {} to {}", earlier_version, version);
  if (status.state() != pb::RUN_STATE_RUNNING) return control.is_held() ? "it has ended held" : "";
  if (!has_values(control, controls_.try_emplace(version, control).first->second))
    return fmt::format("control_version={} has two values", version);
  if (version == 0) return "";
  const auto previous = controls_.find(version - 1);
  const auto explains_version = [&](const pb::RunControl& change) {
    pb::RunControl expected = previous == controls_.end() ? pb::RunControl() : previous->second;
    expected.MergeFrom(change);
    return change.version() == version - 1 && has_values(control, expected);
  };
  if (std::ranges::any_of(changes_, explains_version)) return "";
  return fmt::format("no request explains control_version={}", version);
}

std::string ControlHistory::check_acknowledgement(const pb::RunControl& change,
                                                  const pb::RunStatus& status) const {
  pb::RunControl expected = change;
  if (status.state() != pb::RUN_STATE_RUNNING) expected.clear_is_held();
  if (status.control().version() > change.version() && has_values(status.control(), expected))
    return "";
  return fmt::format("the acknowledged change of control_version={} is missing", change.version());
}

std::string ControlHistory::check_conflict(const pb::RunControl& change) const {
  const bool has_rival = std::ranges::any_of(changes_, [&](const pb::RunControl& other) {
    return other.version() >= change.version() &&
           other.SerializeAsString() != change.SerializeAsString();
  });
  if (has_rival) return "";
  return fmt::format("the only change of control_version={} is refused", change.version());
}

}  // namespace parareal::simulator
