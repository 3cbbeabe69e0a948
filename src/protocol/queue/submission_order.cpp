#include "protocol/queue/submission_order.h"

#include <algorithm>
#include <optional>

#include "protocol/core/precedence.h"
#include "protocol/core/task_properties.h"
#include "protocol/membership/run_control.h"

namespace parareal {

void SubmissionOrder::reload_runs(const Catalog& catalog) {
  latest_time_ms_ = 0;
  next_rounds_by_owner_.clear();
  std::array<std::optional<int64_t>, kFailingRunRank> first_rounds;
  for (const std::string& run_id : catalog.get_active_run_ids()) {
    const pb::RunSummary& summary = *catalog.find(run_id);
    const pb::RunIndexEntry& entry = summary.index_entry();
    add_run(summary);
    if (!summary.awaits_start() || is_held(summary) || entry.awaits_predecessor()) continue;
    std::optional<int64_t>& round = first_rounds[get_priority_rank(entry.priority())];
    round = std::min(round.value_or(entry.queue_round()), entry.queue_round());
  }
  std::ranges::transform(first_rounds, current_rounds_.begin(), [](const auto& round) {
    return std::max<int64_t>(round.value_or(0) - 1, 0);
  });
}

void SubmissionOrder::add_run(const pb::RunSummary& summary) {
  if (!awaits_start(summary)) return;
  const pb::RunIndexEntry& entry = summary.index_entry();
  latest_time_ms_ = std::max(latest_time_ms_, get_queue_time_ms(entry));
  // The owner's other runs do not wait for a held one.
  if (is_held(summary)) return;
  int64_t& round = next_rounds_by_owner_[{get_priority_rank(entry.priority()), entry.owner()}];
  round = std::max(round, entry.queue_round() + 1);
}

void SubmissionOrder::assign_position(pb::RunDefinition& definition) {
  // Equal times are left alone, so that the offsets stay 0 while the clocks are right.
  if (definition.submitted_at_ms() < latest_time_ms_)
    definition.set_queue_offset_ms(++latest_time_ms_ - definition.submitted_at_ms());
  const int rank = get_priority_rank(definition.job().priority());
  int64_t& next_round = next_rounds_by_owner_[{rank, definition.job().owner()}];
  definition.set_queue_round(std::max(current_rounds_[rank], next_round));
  next_round = definition.queue_round() + 1;
}

}  // namespace parareal
