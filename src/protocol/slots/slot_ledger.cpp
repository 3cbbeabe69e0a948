#include "protocol/slots/slot_ledger.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>
#include <tuple>

#include "common/limits.h"
#include "protocol/core/task_properties.h"
#include "protocol/slots/run_demands.h"
#include "protocol/slots/slot_pools.h"

namespace parareal {
namespace {

// A heartbeat carries about this many periodic publications.
constexpr double kDemandCountPerHeartbeat = 10;
// A demand is forgotten after this many missed publications.
constexpr double kExpiryPeriodCount = 10;
// A run with less work than this would wait longer for the part of a gang than it computes.
constexpr Intervals kMaxShortRunTime{15};

bool is_valid_demand(const pb::SlotDemand& demand) {
  const auto is_amount = [](float value) { return std::isfinite(value) && value >= 0; };
  const auto is_index = [](int value) { return value >= 0 && value <= kMaxSliceCount; };
  const pb::GangUsage& usage = demand.gang_usage();
  const pb::GangRole& role = demand.role();
  return is_valid_run_id(demand.run_id()) && demand.max_gang_size() >= 0 &&
         role.begin_index() < std::max(role.end_index(), 1) &&
         std::ranges::all_of(
             std::array{demand.fine_solve_us(), demand.gang_work(), demand.task_work(),
                        demand.unsaved_task_work(), usage.wasted_slot_us(),
                        usage.slot_us_per_work(), usage.mean_size(), usage.solve_cost_ratio()},
             is_amount) &&
         std::ranges::all_of(std::array{role.begin_index(), role.end_index(), demand.saved_count(),
                                        demand.claim_slice_index(), demand.open_task_count()},
                             is_index);
}

auto get_order(const pb::SlotDemand& demand) {
  return std::tuple(demand.epoch(), -demand.claim_slice_index(),
                    std::string_view(demand.leader_name()), demand.sequence());
}

}  // namespace

template <typename Function>
void SlotLedger::RunEntries::visit_grants(Function visit) const {
  auto segment_count = grants.segment_slot_counts.begin();
  for (const auto& [range, entry] : entries) {
    const int chain_count = is_chain(entry.demand) ? grants.chain_slot_count : 0;
    visit(entry.demand, is_active_segment(entry.demand) ? *segment_count++ : chain_count);
  }
}

SlotLedger::SlotLedger(NodeContext& context, const Neighbours& neighbours)
    : context_(context),
      neighbours_(neighbours),
      send_call_(context.runtime, [this] { send_urgent_changes(); }) {
  context.messenger.set_handler(pb::Envelope::kSlotDemands, [this](const pb::Envelope& message) {
    for (const pb::SlotDemand& demand : message.slot_demands().demands())
      merge(demand, /*is_urgent=*/!message.slot_demands().is_release_notice());
    if (!message.slot_demands().is_release_notice()) return;
    view_.reset();
    listener_();
  });
  context.catalog.add_listener([this](const pb::RunSummary&) { swept_at_ = kDistantPast; });
}

const pb::SlotDemand* SlotLedger::find(const GangKey& key) const {
  const auto run = runs_.find(key.run_id);
  if (run == runs_.end()) return nullptr;
  const auto entry = run->second.entries.find({key.begin_index, key.end_index});
  return entry == run->second.entries.end() ? nullptr : &entry->second.demand;
}

std::vector<const pb::SlotDemand*> SlotLedger::list_demands(const std::string& run_id) const {
  std::vector<const pb::SlotDemand*> demands;
  if (const auto run = runs_.find(run_id); run != runs_.end()) {
    demands.reserve(run->second.entries.size());
    for (const auto& [range, entry] : run->second.entries) demands.push_back(&entry.demand);
  }
  return demands;
}

bool SlotLedger::is_obsolete(const GangKey& key) const {
  const pb::SlotDemand* chain = key.is_chain() ? nullptr : find(GangKey(key.run_id));
  return (chain && key.end_index <= chain->saved_count()) ||
         context_.catalog.has_ended(key.run_id) || context_.catalog.is_held(key.run_id);
}

void SlotLedger::merge(const pb::SlotDemand& demand, bool is_urgent) {
  if (!is_valid_demand(demand)) return;
  const GangKey key(demand.run_id(), demand.role());
  const pb::SlotDemand* known = find(key);
  if ((known && get_order(demand) <= get_order(*known)) || is_obsolete(key)) return;
  if (known) count_entry(*known, -1);
  count_entry(demand, 1);
  RunEntries& run = runs_[key.run_id];
  Entry& entry = run.entries[{key.begin_index, key.end_index}];
  occupancy_.replace_members(entry.demand, demand);
  entry.demand = demand;
  entry.changed_at = context_.runtime.get_time();
  mark_changed(run);
  if (key.is_chain()) remove_saved_segments(run, demand.saved_count());
  if (std::exchange(entry.is_announced, false)) unannounced_entries_.push_back(&entry);
  if (!is_urgent) return;
  // Within one priority, a segment takes its slots from the other gangs of its run.
  if (key.is_chain() || entry_counts_by_rank_.size() > 1) view_.reset();
  *urgent_demands_.add_demands() = demand;
  send_call_.request();
}

void SlotLedger::send_demand(const GangKey& key, const std::string& node_name,
                             bool is_release_notice) const {
  const pb::SlotDemand* demand = find(key);
  if (!demand) return;
  pb::Envelope message;
  *message.mutable_slot_demands()->add_demands() = *demand;
  message.mutable_slot_demands()->set_is_release_notice(is_release_notice);
  context_.messenger.send(node_name, std::move(message));
}

void SlotLedger::announce_release(const GangKey& key) {
  refresh_view();
  std::set<std::string> leader_names;
  for (const auto& [run_id, run] : runs_) {
    run.visit_grants([&](const pb::SlotDemand& demand, int grant) {
      if (grant > demand.member_node_hashes_size()) leader_names.insert(demand.leader_name());
    });
  }
  for (const std::string& name : leader_names) send_demand(key, name, /*is_release_notice=*/true);
}

Intervals SlotLedger::get_publication_period() const {
  return {std::max(2.0, entry_count_ / kDemandCountPerHeartbeat)};
}

int SlotLedger::get_grant(const GangKey& key) {
  const pb::SlotDemand* own_demand = find(key);
  int own_grant = 0;
  if (!own_demand || own_demand->max_gang_size() == 0) return own_grant;
  find_allocated_run(key.run_id)->visit_grants([&](const pb::SlotDemand& demand, int grant) {
    if (&demand == own_demand) own_grant = grant;
  });
  return own_grant;
}

int SlotLedger::get_slot_limit(const std::string& run_id, uint32_t node_hash) const {
  const auto run = runs_.find(run_id);
  const NodeSlotCounts* limits =
      run == runs_.end() ? nullptr : run->second.grants.slot_limits.get();
  return limits && limits->contains(node_hash) ? limits->at(node_hash)
                                               : std::numeric_limits<int>::max();
}

double SlotLedger::get_task_share(const std::string& run_id) {
  const RunEntries* run = find_allocated_run(run_id);
  return run ? run->grants.share.task_slot_count : 0;
}

bool SlotLedger::has_slots_to_split_tasks(const std::string& run_id) {
  const RunEntries* run = find_allocated_run(run_id);
  const double idle_slot_count = get_view().idle_slot_count;
  if (!run || !run->requests) return idle_slot_count >= 1;
  const RunRequests& requests = *run->requests;
  const double open_task_count = requests.tasks.max_count + requests.segments.size();
  const double task_work = std::max(requests.tasks.work, get_segment_work(requests));
  return run->grants.share.segment_slot_count + run->grants.share.task_slot_count +
             run->grants.idle_slot_count >=
         std::max(std::min(open_task_count, task_work / kTailSolveCount), 1.0);
}

bool SlotLedger::has_rank_above(int rank) const {
  return entry_count_ > 0 && entry_counts_by_rank_.begin()->first < rank;
}

bool SlotLedger::needs_task_reports(const pb::Job& job, int rank) const {
  return entry_count_ > 0 && entry_counts_by_rank_.rbegin()->first > rank && !has_split_chain(job);
}

bool SlotLedger::has_unmet_grant_above(int rank) {
  if (!has_rank_above(rank)) return false;
  refresh_view();
  double used_count = 0;
  double total_missing_count = 0;
  int min_free_count = std::numeric_limits<int>::max();
  for (const auto& [run_id, run] : runs_) {
    const SlotShare& share = run.grants.share;
    const double previous_used_count = used_count;
    int held_count = 0;
    run.visit_grants([&](const pb::SlotDemand& demand, int grant) {
      const bool is_above = get_rank(demand) < rank;
      used_count += is_above ? grant : demand.member_node_hashes_size();
      if (is_above && is_chain(demand))
        used_count += share.task_slot_count + demand.is_chain_unsplit() * share.chain_slot_count;
      held_count += demand.member_node_hashes_size();
    });
    const double missing_count = used_count - previous_used_count - held_count;
    total_missing_count += missing_count;
    if (missing_count > kShareTolerance &&
        (run.grants.slot_limits || (run.requests && is_restricted(*run.requests))))
      min_free_count = std::min(min_free_count, count_free_pool_slots(run));
  }
  // Pools can overlap, so all missing slots may be taken from the pool with the fewest free ones.
  return used_count > get_view().slot_count ||
         total_missing_count - kShareTolerance > min_free_count;
}

int SlotLedger::count_free_pool_slots(const RunEntries& run) const {
  const std::string& run_id = run.entries.begin()->second.demand.run_id();
  int free_count = 0;
  for (const pb::Member* member : list_free_nodes()) {
    const uint32_t hash = compute_short_hash(member->name());
    if (context_.membership.is_eligible(member->name()) && run.requests &&
        !is_node_excluded(*run.requests, hash))
      free_count += std::min(count_free_slots(*member), get_slot_limit(run_id, hash));
  }
  return free_count;
}

int SlotLedger::count_slots_for_short_run(const GangKey& key, bool has_reclaimed_member) {
  const pb::SlotDemand* own_demand = find(key);
  get_view();
  for (const auto& [run_id, run] : runs_) {
    if (!own_demand || run_id == key.run_id || !run.requests ||
        run.requests->precedence.get_rank() != get_rank(*own_demand) ||
        !is_blocked_short_run(run)) {
      continue;
    }
    // The node of a plain task chooses the gang itself.
    const bool has_gang_grant =
        std::reduce(run.grants.segment_slot_counts.begin(), run.grants.segment_slot_counts.end(),
                    run.grants.chain_slot_count) > 0;
    if (has_gang_grant ? find_yielding_gang(*run.requests) == own_demand : has_reclaimed_member)
      return run.requests->slots_per_solve;
  }
  return 0;
}

bool SlotLedger::is_blocked_short_run(const RunEntries& run) const {
  const RunRequests& requests = *run.requests;
  const double work =
      requests.chain.work + std::max(requests.tasks.work, get_segment_work(requests));
  const auto has_member = [](const auto& entry) {
    return !entry.second.demand.member_node_hashes().empty();
  };
  const auto has_enough_slots = [&](const pb::Member* member) {
    return count_free_slots(*member) >= requests.slots_per_solve &&
           context_.membership.is_eligible(member->name()) &&
           !is_node_excluded(requests, compute_short_hash(member->name()));
  };
  return work * requests.fine_solve_us < context_.runtime.get_duration(kMaxShortRunTime).count() &&
         std::ranges::none_of(run.entries, has_member) &&
         std::ranges::none_of(list_free_nodes(), has_enough_slots);
}

const pb::SlotDemand* SlotLedger::find_yielding_gang(const RunRequests& waiting) const {
  const pb::SlotDemand* smallest = nullptr;
  for (const auto& [run_id, run] : runs_) {
    if (!run.requests || run.requests->precedence.get_rank() != waiting.precedence.get_rank())
      continue;
    run.visit_grants([&](const pb::SlotDemand& demand, int grant) {
      const int size = demand.member_node_hashes_size();
      if (grant < size && (!smallest || size < smallest->member_node_hashes_size()) &&
          !std::ranges::all_of(
              demand.member_node_hashes(),
              [&](uint32_t hash) { return is_node_excluded(waiting, hash); })) {
        smallest = &demand;
      }
    });
  }
  return smallest;
}

std::string SlotLedger::find_blocking_run(const std::string& run_id, int rank) const {
  std::string best_id;
  std::pair best_order(rank, 1);
  for (const auto& [other_id, run] : runs_) {
    for (const auto& [range, entry] : run.entries) {
      const std::pair order(get_rank(entry.demand), -entry.demand.member_node_hashes_size());
      if (order >= best_order || other_id == run_id) continue;
      best_order = order;
      best_id = other_id;
    }
  }
  return best_id;
}

CostSnapshot SlotLedger::make_cost_snapshot(const LoadTable& loads) const {
  CostSnapshot snapshot;
  snapshot.wall_time_ms = context_.runtime.get_environment().get_wall_time_ms();
  for (const auto& [run_id, run] : runs_) {
    for (const auto& [range, entry] : run.entries) {
      if (is_chain(entry.demand)) {
        snapshot.demands.emplace(run_id, entry.demand);
      } else {
        snapshot.segment_demands[run_id].push_back(entry.demand);
      }
    }
  }
  snapshot.transfer_bytes_per_s = context_.transfer_rate.get_bytes_per_s();
  double slot_count = 0;
  double total_speed = 0;
  for (const pb::Member* member : context_.membership.get_nodes()) {
    const NodeSize size{member->process().solve_slot_count(), member->process().memory_bytes()};
    if (!context_.membership.is_eligible(member->name()) || size.slot_count <= 0) continue;
    ++snapshot.node_counts[size];
    const double ratio = loads.get_sample(*member).solve_time_ratio();
    if (!std::isfinite(ratio) || ratio < 1) continue;
    slot_count += size.slot_count;
    total_speed += size.slot_count / ratio;
  }
  if (total_speed > 0) snapshot.mean_solve_time_ratio = slot_count / total_speed;
  return snapshot;
}

void SlotLedger::write_heartbeat(pb::Heartbeat& heartbeat) {
  if (context_.runtime.restart_if_elapsed(heartbeat_time_, kRetryPeriod)) {
    heartbeat_demands_.Clear();
    std::string& bytes = *heartbeat_demands_.mutable_concatenation();
    for (Entry* entry : std::exchange(unannounced_entries_, {})) {
      entry->is_announced = true;
      const size_t offset = bytes.size();
      entry->demand.AppendToString(&bytes);
      heartbeat_demands_.add_sizes_bytes(bytes.size() - offset);
      heartbeat_demands_.add_hashes(compute_short_hash(std::string_view(bytes).substr(offset)));
    }
  }
  if (!heartbeat_demands_.hashes().empty()) *heartbeat.mutable_demands() = heartbeat_demands_;
}

void SlotLedger::read_heartbeat(const pb::Heartbeat& heartbeat) {
  const pb::SerializedDemands& demands = heartbeat.demands();
  std::string_view bytes = demands.concatenation();
  pb::SlotDemand demand;
  for (int index = 0; index < std::min(demands.hashes_size(), demands.sizes_bytes_size());
       ++index) {
    const size_t size_bytes = demands.sizes_bytes(index);
    if (size_bytes > bytes.size()) return;
    const uint32_t hash = demands.hashes(index);
    if (std::exchange(received_hashes_[hash % received_hashes_.size()], hash) != hash &&
        demand.ParseFromArray(bytes.data(), size_bytes)) {
      merge(demand, /*is_urgent=*/false);
    }
    bytes.remove_prefix(size_bytes);
  }
}

void SlotLedger::handle_tick() {
  if (context_.runtime.restart_if_elapsed(swept_at_, get_publication_period()))
    remove_expired_entries();
  const uint64_t version = context_.membership.get_view_version();
  if (std::exchange(membership_version_, version) != version ||
      (view_ && view_->is_stale &&
       context_.runtime.has_elapsed(view_->computed_at, kRetryPeriod))) {
    view_.reset();
  }
}

SlotLedger::Entries::iterator SlotLedger::remove_entry(RunEntries& run, Entries::iterator entry) {
  count_entry(entry->second.demand, -1);
  occupancy_.replace_members(entry->second.demand, pb::SlotDemand::default_instance());
  std::erase(unannounced_entries_, &entry->second);
  mark_changed(run);
  return run.entries.erase(entry);
}

void SlotLedger::remove_saved_segments(RunEntries& run, int saved_count) {
  for (auto entry = run.entries.upper_bound({0, 0});
       entry != run.entries.end() && entry->first.first < saved_count;) {
    entry = entry->first.second <= saved_count ? remove_entry(run, entry) : std::next(entry);
  }
}

void SlotLedger::remove_expired_entries() {
  const Intervals lifetime{kExpiryPeriodCount * get_publication_period().count};
  for (auto& [run_id, run] : runs_) {
    const bool is_stopped = context_.catalog.has_ended(run_id) || context_.catalog.is_held(run_id);
    for (auto entry = run.entries.begin(); entry != run.entries.end();) {
      const bool has_expired =
          is_stopped || context_.runtime.has_elapsed(entry->second.changed_at, lifetime);
      entry = has_expired ? remove_entry(run, entry) : std::next(entry);
    }
  }
  if (std::erase_if(runs_, [](const auto& run) { return run.second.entries.empty(); }) > 0)
    view_.reset();
}

const SlotLedger::View& SlotLedger::get_view() {
  if (view_) return *view_;
  std::vector<RunRequests> requests;
  requests.reserve(runs_.size());
  const double wall_time_ms = context_.runtime.get_environment().get_wall_time_ms();
  for (auto& [run_id, run] : runs_) {
    requests.push_back(run.requests ? *std::move(run.requests)
                                    : make_run_requests(list_demands(run_id)));
    requests.back().time_to_deadline_us =
        1e3 * (static_cast<double>(requests.back().precedence.deadline_at_ms) - wall_time_ms);
  }
  int slot_count = get_slot_count();
  std::vector<RunGrants> grants;
  if (std::ranges::any_of(requests, is_restricted)) {
    grants = allocate_pool_slots(requests, occupancy_.get_usable_nodes());
    slot_count -= count_excluded_slots(requests, occupancy_.get_usable_nodes());
  } else {
    grants = allocate_slots(requests, slot_count);
  }
  const std::vector<double> times_us = compute_work_times_us(requests);
  View& view = view_.emplace(View{context_.runtime.get_time(), slot_count});
  view.idle_slot_count = slot_count;
  view.horizon_us = std::reduce(times_us.begin(), times_us.end()) / std::max(slot_count, 1);
  for (size_t index = 0; auto& [run_id, run] : runs_) {
    view.idle_slot_count -= grants[index].share.get_total();
    run.grants = std::move(grants[index]);
    run.requests = std::move(requests[index++]);
  }
  return view;
}

void SlotLedger::refresh_view() {
  if (view_ && view_->is_stale) view_.reset();
  get_view();
}

const SlotLedger::RunEntries* SlotLedger::find_allocated_run(const std::string& run_id) {
  const auto run = runs_.find(run_id);
  if (run == runs_.end()) return nullptr;
  if (!run->second.requests) view_.reset();
  get_view();
  return &run->second;
}

void SlotLedger::mark_changed(RunEntries& run) {
  run.requests.reset();
  if (view_) view_->is_stale = true;
}

void SlotLedger::count_entry(const pb::SlotDemand& demand, int increment) {
  const int rank = get_rank(demand);
  entry_count_ += increment;
  entry_counts_by_rank_[rank] += increment;
  if (entry_counts_by_rank_[rank] == 0) entry_counts_by_rank_.erase(rank);
}

void SlotLedger::send_urgent_changes() {
  pb::Envelope message;
  *message.mutable_slot_demands() = std::exchange(urgent_demands_, {});
  for (const std::string& name : neighbours_.get_broadcast_names())
    context_.messenger.send(name, message);
  listener_();
}

}  // namespace parareal
