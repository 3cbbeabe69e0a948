#include "protocol/queue/run_queue.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <ranges>

#include "protocol/core/hashing.h"
#include "protocol/core/task_properties.h"
#include "protocol/membership/run_control.h"
#include "protocol/placement/failed_nodes.h"
#include "protocol/placement/model_versions.h"
#include "protocol/placement/placement.h"
#include "protocol/placement/state_space.h"
#include "protocol/queue/index_entry.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// An update takes time in proportion to the active runs, and so does the pause after it.
constexpr Intervals kUpdateDelayPerRun{2e-5};
constexpr Intervals kMinUpdateDelay{0.01};
// With this many runs that await a lost part, no further run on their data sets starts.
constexpr int kMaxStalledCountPerDataSet = 32;
// One failing run per this many started runs is tried again beside them.
constexpr int kStartedRunsPerRetrial = 32;
constexpr StartPool kBlockedPool{.id = 0, .limit = 0};
constexpr StartPool kWholeCluster{.id = 1, .limit = std::numeric_limits<int>::max() / 2};

// The time that orders the runs of one owner.
int64_t get_queue_time_ms(const pb::RunIndexEntry& entry) {
  return entry.submitted_at_ms() + entry.queue_offset_ms();
}

bool has_surviving_holder(const Membership& membership, const pb::RunSummary& summary) {
  return std::ranges::any_of(summary.holders(),
                             [&](const auto& holder) { return !membership.is_retired(holder); });
}

int count_started_runs(const Catalog& catalog) {
  return static_cast<int>(
      std::ranges::count_if(catalog.get_active_table().get_entries(),
                            [](const auto& entry) { return !entry.second.awaits_resume(); }));
}

int count_queued_runs(const Catalog& catalog) {
  return static_cast<int>(catalog.get_active_run_ids().size()) - count_started_runs(catalog);
}

Intervals get_update_delay(const Catalog& catalog) {
  return {kMinUpdateDelay.count +
          kUpdateDelayPerRun.count * static_cast<double>(catalog.get_active_run_ids().size())};
}

// Returns the nodes' disk IDs if the run is stalled until `member`'s kSoleFailureTimeout ends or
// another node joins, and does not rank last for that yet.
DiskIds list_new_failed_disks(const NodeContext& context, const pb::Member& member,
                              const pb::DeclinedSlice& decline) {
  const Membership& membership = context.membership;
  if (!decline.has_sole_failure_at_ms() || decline.decline_count() < kMinRequeueDeclineCount ||
      !membership.is_alive(member)) {
    return {};
  }
  const pb::RunSummary* summary = context.catalog.find(decline.run_id());
  pb::Problem problem;
  if (!summary || !is_active(*summary) || context.catalog.is_held(decline.run_id()) ||
      has_only_failed_nodes(membership, *summary) ||
      !problem.ParseFromString(summary->index_entry().requirements())) {
    return {};
  }
  const auto failed_names =
      confirm_slice_failure(membership, member, decline.run_id(), problem, decline.slice_index());
  DiskIds disk_ids;
  for (const std::string& name : failed_names.value_or(std::vector<std::string>()))
    disk_ids.push_back(membership.find(name)->process().disk_id());
  return disk_ids;
}

}  // namespace

bool can_change_register(const Membership& membership, const pb::RunSummary& summary) {
  int margin = 0;
  for (const pb::NodeReference& holder : summary.holders()) {
    if (!membership.is_retired(holder)) margin += membership.is_alive(holder) ? 1 : -1;
  }
  return margin > 0;
}

bool requeue_failing_run(pb::Register& value, const DiskIds& disk_ids) {
  pb::RunSummary& summary = *value.mutable_summary();
  if (!is_active(summary) || awaits_queue(summary) ||
      std::ranges::is_permutation(summary.failed_disk_ids(), disk_ids)) {
    return false;
  }
  summary.mutable_failed_disk_ids()->Assign(disk_ids.begin(), disk_ids.end());
  summary.set_awaits_resume(true);
  return true;
}

int64_t count_reserved_disk_bytes(const NodeContext& context) {
  int64_t size_bytes = 0;
  for (const std::string& run_id : context.catalog.get_active_run_ids()) {
    const pb::RunSummary& summary = *context.catalog.find(run_id);
    if (has_surviving_holder(context.membership, summary)) size_bytes += summary.storage_bytes();
  }
  return size_bytes;
}

RunQueue::RunQueue(NodeContext& context) : context_(context) {
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
    turns_.add_run(summary);
    record_queue_time(summary);
  }
  context.catalog.add_summary_listener([this](const pb::RunSummary& summary) {
    turns_.add_run(summary);
    record_queue_time(summary);
    is_stale_ = true;
    update_call_.request();
  });
}

Result<bool> RunQueue::begin_submission(const std::string& run_id) {
  std::erase_if(submissions_, [&](const auto& entry) {
    return context_.catalog.find(entry.first) != nullptr ||
           (entry.second.attempt_count == 0 &&
            context_.runtime.has_elapsed(entry.second.possibly_created_at, kUnpublishedRunTimeout));
  });
  const auto other_count = static_cast<int>(submissions_.size() - submissions_.count(run_id));
  const pb::QueueStatus status = get_status();
  const int active_count = status.queued_count() + status.started_count() + other_count;
  if (active_count >= status.active_limit()) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the cluster has {} started or queued runs; the limit is max_active_runs={}",
                      active_count, status.active_limit());
  }
  ++submissions_[run_id].attempt_count;
  return active_count >= status.started_limit();
}

void RunQueue::end_submission(const std::string& run_id, bool may_exist) {
  const auto entry = submissions_.find(run_id);
  if (entry == submissions_.end()) return;
  --entry->second.attempt_count;
  if (may_exist) entry->second.possibly_created_at = context_.runtime.get_time();
}

void RunQueue::assign_position(pb::Register& value) {
  pb::RunSummary& summary = *value.mutable_summary();
  if (!summary.awaits_start()) {
    update_index_entry(value);
    return turns_.assign_start_turn(summary);
  }
  turns_.assign_submission_turn(summary);
  pb::RunDefinition& definition = *value.mutable_definition();
  // Equal times are left alone, so that the offsets stay 0 while the clocks are right.
  if (definition.submitted_at_ms() < latest_queue_time_ms_)
    definition.set_queue_offset_ms(++latest_queue_time_ms_ - definition.submitted_at_ms());
}

void RunQueue::record_queue_time(const pb::RunSummary& summary) {
  if (!awaits_start(summary)) return;
  latest_queue_time_ms_ = std::max(latest_queue_time_ms_, get_queue_time_ms(summary.index_entry()));
}

pb::QueueStatus RunQueue::get_status() const {
  pb::QueueStatus status;
  status.set_queued_count(count_queued_runs(context_.catalog));
  status.set_started_count(count_started_runs(context_.catalog));
  status.set_started_limit(get_started_limit());
  status.set_active_limit(context_.runtime.get_config().max_active_run_count);
  return status;
}

std::vector<std::string> RunQueue::list_first_runs(int count) {
  update_if_stale();
  std::vector<std::string> run_ids;
  for (const int index : position_indexes_ | std::views::take(std::max(count, 0)))
    run_ids.push_back(positions_[index].run_id);
  return run_ids;
}

bool RunQueue::is_start_blocked(const pb::RunSummary& summary) const {
  return is_blocked_by_predecessor(summary.index_entry()) || is_blocked_by_lost_part(summary);
}

void RunQueue::describe_position(pb::RunStatus& status) const {
  if (const pb::RunSummary* summary = context_.catalog.find(status.run_id());
      summary && is_active(*summary)) {
    // A predecessor that computes may have ended without this catalog's knowledge.
    const pb::RunIndexEntry& entry = summary->index_entry();
    const pb::RunSummary* predecessor = context_.catalog.find(entry.predecessor_run_id());
    status.set_is_blocked(is_blocked_by_lost_part(*summary) ||
                          (is_blocked_by_predecessor(entry) &&
                           (is_held(*predecessor) || awaits_queue(*predecessor))));
    if (status.awaits_start() && !status.control().is_held() && awaits_other_node(*summary)) {
      status.clear_awaits_start();
      status.set_stall_cause(
          fmt::format("the run's workers have died on every node that tried it, so it waits for "
                      "the other queued runs, or for the earlier runs with such deaths{}{}",
                      status.stall_cause().empty() ? "" : "; ", status.stall_cause()));
    }
  }
  if (!status.awaits_start()) return;
  const auto position =
      std::ranges::lower_bound(positions_, status.run_id(), {}, &Position::run_id);
  if (position == positions_.end() || position->run_id != status.run_id()) return;
  status.set_queue_position(position->rank);
  status.set_nominal_work_ahead(position->nominal_work_ahead);
}

void RunQueue::handle_tick() {
  if (view_version_ != context_.membership.get_view_version() || !due_times_.empty())
    is_stale_ = true;
  update_if_stale();
}

int RunQueue::get_started_limit() const {
  if (const int count = context_.runtime.get_config().max_started_run_count; count > 0)
    return count;
  int slot_count = 0;
  for (const pb::Member* member : context_.membership.get_nodes()) {
    if (context_.membership.is_eligible(member->name()))
      slot_count += member->process().solve_slot_count();
  }
  return compute_started_limit(slot_count);
}

// The catalog never shows the end of a predecessor whose record is lost.
bool RunQueue::is_blocked_by_predecessor(const pb::RunIndexEntry& entry) const {
  if (!entry.awaits_predecessor()) return false;
  const pb::RunSummary* predecessor = context_.catalog.find(entry.predecessor_run_id());
  return predecessor != nullptr && is_active(*predecessor) &&
         has_surviving_holder(context_.membership, *predecessor);
}

// Stalled runs count against no limit, so without the second condition a whole ensemble would
// start.
bool RunQueue::is_blocked_by_lost_part(const pb::RunSummary& summary) const {
  if (!awaits_queue(summary)) return summary.awaits_lost_part();
  return std::ranges::any_of(summary.index_entry().data_set_ids(), [&](const std::string& id) {
    const auto entry = stalled_counts_.find(id);
    return entry != stalled_counts_.end() && entry->second >= kMaxStalledCountPerDataSet;
  });
}

StartPool RunQueue::find_pool(const pb::RunSummary& summary) {
  if (!can_change_register(context_.membership, summary)) return kBlockedPool;
  const std::string& requirements = summary.index_entry().requirements();
  const auto [pool, is_new] = pools_by_requirements_.try_emplace(requirements);
  if (is_new) pool->second = compute_pool(requirements);
  return pool->second;
}

StartPool RunQueue::compute_pool(const std::string& requirements) const {
  const Membership& membership = context_.membership;
  pb::Problem problem;
  if (requirements.empty() || !problem.ParseFromString(requirements)) return kWholeCluster;
  const auto get_free_bytes = [](const pb::Member& member) {
    return member.process().initial_free_disk_bytes();
  };
  if (!has_copy_space(membership.get_roster(), problem, get_free_bytes)) return kBlockedPool;
  StartPool pool;
  for (const pb::Member* member : list_capable_nodes(membership, problem)) {
    pool.id = compute_hash(member->name(), pool.id);
    pool.limit += kStartedRunsPerSlot * member->process().solve_slot_count();
  }
  const bool excludes_slots =
      std::ranges::any_of(membership.get_nodes(), [&](const pb::Member* member) {
        return member->process().solve_slot_count() > 0 && membership.is_eligible(member->name()) &&
               !has_resources(*member, problem);
      });
  if (pool.limit > 0) return excludes_slots ? pool : kWholeCluster;
  // Only a started run fails with version_changed.
  return find_version_failure(membership, problem) ? kWholeCluster : kBlockedPool;
}

void RunQueue::update_if_stale() {
  if (is_stale_ && context_.runtime.has_elapsed(updated_at_, get_update_delay(context_.catalog)))
    update();
}

void RunQueue::update() {
  if (!context_.is_ready) return;
  is_stale_ = false;
  updated_at_ = context_.runtime.get_time();
  const uint64_t view_version = context_.membership.get_view_version();
  if (std::exchange(view_version_, view_version) != view_version) pools_by_requirements_.clear();
  position_indexes_.clear();
  positions_.clear();
  const Catalog& catalog = context_.catalog;
  latest_queue_time_ms_ = 0;
  due_failed_disks_.clear();
  stalled_counts_.clear();
  for (const auto& [run_id, summary] : catalog.get_active_table().get_entries()) {
    if (!summary.awaits_lost_part() || awaits_queue(summary)) continue;
    for (const std::string& id : summary.index_entry().data_set_ids()) ++stalled_counts_[id];
  }
  if (count_queued_runs(catalog) == 0) {
    pools_by_requirements_.clear();
    return due_times_.clear();
  }

  std::vector<const pb::RunSummary*> summaries;
  std::vector<StartCandidate> candidates;
  std::vector<StartCandidate> failing_runs;  // With their own priorities.
  std::vector<int> blocked_indexes;
  bool has_untried_run = false;
  for (const std::string& run_id : catalog.get_active_run_ids()) {
    const pb::RunSummary& summary = *catalog.find(run_id);
    const pb::RunIndexEntry& entry = summary.index_entry();
    record_queue_time(summary);
    if (is_held(summary)) continue;
    const auto index = static_cast<int>(summaries.size());
    summaries.push_back(&summary);
    positions_.push_back({run_id, 0, 0});
    if (is_start_blocked(summary)) {
      if (awaits_queue(summary)) blocked_indexes.push_back(index);
      continue;
    }
    const bool is_failing = has_only_failed_nodes(context_.membership, summary);
    has_untried_run |= awaits_queue(summary) && !is_failing;
    const Precedence precedence = get_precedence(summary, entry);
    candidates.push_back({.run_id = run_id,
                          .owner = entry.owner(),
                          .priority_rank = get_priority_rank(precedence.priority),
                          .deadline_at_ms = precedence.deadline_at_ms,
                          .is_deadline_infeasible = precedence.is_deadline_infeasible,
                          .submitted_at_ms = entry.submitted_at_ms(),
                          .queue_offset_ms = entry.queue_offset_ms(),
                          .latest_turn = turns_.get_latest_turn(summary),
                          .serial_time_ms = 1e-3 * entry.nominal_work(),
                          .is_started = !awaits_queue(summary),
                          .index = index});
    if (!is_failing) continue;
    failing_runs.push_back(candidates.back());
    candidates.back().priority_rank = kFailingRunRank;
  }
  promote_long_runs(candidates, get_started_limit() / 2);
  sort_candidates(candidates);
  for (const StartCandidate& run : candidates) {
    if (!run.is_started) position_indexes_.push_back(run.index);
  }
  std::ranges::stable_sort(blocked_indexes, {}, [&](int index) {
    return get_queue_time_ms(summaries[index]->index_entry());
  });
  position_indexes_.insert(position_indexes_.end(), blocked_indexes.begin(), blocked_indexes.end());
  double work = 0;
  for (int rank = 0; const int index : position_indexes_) {
    positions_[index].rank = ++rank;
    positions_[index].nominal_work_ahead = work;
    work += summaries[index]->index_entry().nominal_work();
  }

  const auto get_pool = [&](const StartCandidate& run) { return find_pool(*summaries[run.index]); };
  std::vector<std::string_view> due_ids =
      select_due_runs(candidates, get_started_limit(), get_pool);
  for (const std::string_view run_id :
       select_due_runs(list_awaited_runs(candidates, summaries), get_started_limit(), get_pool))
    due_ids.push_back(run_id);
  // Only another attempt shows whether the workers' deaths were transient.
  sort_candidates(failing_runs);
  const int retrial_limit = std::max(get_started_limit() / kStartedRunsPerRetrial, 1);
  std::ranges::copy(select_due_runs(failing_runs, retrial_limit, get_pool),
                    std::back_inserter(due_ids));
  if (has_untried_run) find_failing_runs();
  for (const auto& [run_id, disk_ids] : due_failed_disks_) due_ids.push_back(run_id);
  std::map<std::string, Instant> due_times;
  for (const std::string_view run_id : due_ids) {
    const auto known = due_times_.find(std::string(run_id));
    due_times.emplace(run_id, known == due_times_.end() ? updated_at_ : known->second);
  }
  due_times_ = std::move(due_times);
  for (const auto& [run_id, due_at] : due_times_) start_handler_(run_id, due_at);
}

std::vector<StartCandidate> RunQueue::list_awaited_runs(
    const std::vector<StartCandidate>& candidates,
    const std::vector<const pb::RunSummary*>& summaries) {
  if (!may_delay_command_run()) return {};
  std::map<std::string_view, bool> command_flags;
  const auto has_command = [&](const StartCandidate& run) {
    const std::string& requirements = summaries[run.index]->index_entry().requirements();
    const auto [entry, is_new] = command_flags.try_emplace(requirements);
    if (pb::Problem problem; is_new && problem.ParseFromString(requirements))
      entry->second = has_command_model(problem);
    return entry->second;
  };
  std::vector<StartCandidate> runs = candidates;
  std::erase_if(runs, has_command);
  return runs;
}

DiskIds RunQueue::get_due_failed_disks(const std::string& run_id) const {
  const auto entry = due_failed_disks_.find(run_id);
  return entry == due_failed_disks_.end() ? DiskIds() : entry->second;
}

// They return to the queue, so that the others start and the started runs stay within their limit.
void RunQueue::find_failing_runs() {
  for (const pb::Member* member : context_.membership.get_nodes()) {
    for (const pb::DeclinedSlice& decline : member->process().declined_slices()) {
      DiskIds disk_ids = list_new_failed_disks(context_, *member, decline);
      if (!disk_ids.empty()) due_failed_disks_.emplace(decline.run_id(), std::move(disk_ids));
    }
  }
}

}  // namespace parareal
