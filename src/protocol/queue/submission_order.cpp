#include "protocol/queue/submission_order.h"

#include <algorithm>
#include <iterator>
#include <optional>

#include "protocol/core/precedence.h"
#include "protocol/core/task_properties.h"
#include "protocol/membership/run_control.h"

namespace parareal {

SubmissionOrder::Owner SubmissionOrder::get_owner(const pb::RunIndexEntry& entry) {
  return {get_priority_rank(entry.priority()), entry.owner()};
}

void SubmissionOrder::reload_runs(const Catalog& catalog) {
  latest_time_ms_ = 0;
  next_rounds_by_owner_.clear();
  unused_rounds_.clear();
  std::vector<const pb::RunIndexEntry*> startable_entries;
  for (const std::string& run_id : catalog.get_active_run_ids()) {
    const pb::RunSummary& summary = *catalog.find(run_id);
    const pb::RunIndexEntry& entry = summary.index_entry();
    if (!summary.awaits_start()) continue;
    add_run(summary);
    if (is_held(summary) || entry.awaits_predecessor()) {
      unused_rounds_[get_owner(entry)].push_back(entry.queue_round());
    } else {
      startable_entries.push_back(&entry);
    }
  }
  // The owner's next runs get the rounds after its last remaining one again.
  std::erase_if(cancelled_rounds_,
                [&](const auto& item) { return !next_rounds_by_owner_.contains(item.first); });
  for (auto& [owner, rounds] : cancelled_rounds_) {
    const int64_t next_round = next_rounds_by_owner_.at(owner);
    std::erase_if(rounds, [&](int64_t round) { return round >= next_round; });
    std::ranges::copy(rounds, std::back_inserter(unused_rounds_[owner]));
  }
  for (auto& [owner, rounds] : unused_rounds_) std::ranges::sort(rounds);
  std::array<std::optional<int64_t>, kFailingRunRank> first_rounds;
  for (const pb::RunIndexEntry* entry : startable_entries) {
    std::optional<int64_t>& round = first_rounds[get_priority_rank(entry->priority())];
    round = std::min(round.value_or(INT64_MAX), get_effective_round(*entry));
  }
  std::ranges::transform(first_rounds, current_rounds_.begin(), [](const auto& round) {
    return std::max<int64_t>(round.value_or(0) - 1, 0);
  });
}

void SubmissionOrder::add_run(const pb::RunSummary& summary) {
  if (!awaits_start(summary)) {
    const auto queued = queued_rounds_.extract(summary.run_id());
    if (queued && summary.state() == pb::RUN_STATE_CANCELLED)
      cancelled_rounds_[queued.mapped().first].push_back(queued.mapped().second);
    return;
  }
  const pb::RunIndexEntry& entry = summary.index_entry();
  const Owner owner = get_owner(entry);
  queued_rounds_.try_emplace(summary.run_id(), owner, entry.queue_round());
  latest_time_ms_ = std::max(latest_time_ms_, get_queue_time_ms(entry));
  // The owner's other runs do not wait for a held one.
  if (is_held(summary)) return;
  int64_t& round = next_rounds_by_owner_[owner];
  round = std::max(round, entry.queue_round() + 1);
}

int64_t SubmissionOrder::get_effective_round(const pb::RunIndexEntry& entry) const {
  const auto unused = unused_rounds_.find(get_owner(entry));
  if (unused == unused_rounds_.end()) return entry.queue_round();
  const std::vector<int64_t>& rounds = unused->second;
  return entry.queue_round() -
         (std::ranges::lower_bound(rounds, entry.queue_round()) - rounds.begin());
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
