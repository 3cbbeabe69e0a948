#include "protocol/membership/node_health.h"

#include <algorithm>
#include <set>

namespace parareal {
namespace {

constexpr int kMaxWorkerDeathCount = 3;
constexpr Intervals kFirstRetryDelay{60};
constexpr int kMaxRetryDelayDoublingCount = 5;
constexpr size_t kMaxDeclinedSliceCount = 64;
// A decline for lack of disk space is added only below these sizes of the list.
constexpr size_t kMaxCountForLaterSlice = 32;
constexpr size_t kMaxCountForFrontier = 56;
// A run that has ended still replays slices whose outputs are lost.
constexpr Intervals kMinDeclineLifetime{600};

}  // namespace

const pb::DeclinedSlice* find_declined_slice(const pb::Member& member, const std::string& run_id,
                                             int slice_index) {
  for (const pb::DeclinedSlice& slice : member.process().declined_slices()) {
    if (slice.slice_index() == slice_index && slice.run_id() == run_id) return &slice;
  }
  return nullptr;
}

void NodeHealth::record_worker_death(const std::string& run_id, const std::string& model_id,
                                     bool has_run_succeeded, const std::string& message) {
  Model& model = models_[model_id];
  model.has_failed_in_several_runs |=
      model.worker_death_count > 0 && model.last_failed_run_id != run_id;
  model.last_failed_run_id = run_id;
  if (++model.worker_death_count >= kMaxWorkerDeathCount &&
      (has_run_succeeded || model.has_failed_in_several_runs)) {
    record_model_fault(run_id, model_id, message);
  }
}

void NodeHealth::record_fine_solve(const std::string& model_id) {
  const auto model = models_.find(model_id);
  if (model != models_.end() && !model->second.fault) models_.erase(model);
}

void NodeHealth::record_model_fault(const std::string& run_id, const std::string& model_id,
                                    const std::string& message) {
  // The signal that ends a node may also reach its workers.
  if (membership_.get_self().process().is_leaving()) return;
  Model& model = models_[model_id];
  model.last_failed_run_id = run_id;
  if (model.fault) return;
  pb::ModelFault& fault = model.fault.emplace();
  fault.set_model_id(model_id);
  fault.set_message(message);
  runtime_.write_log(LogLevel::kError, "taking no work of model={}: {}", model_id, message);
  postpone_self_test(model);
}

std::map<std::string, std::string> NodeHealth::list_due_self_tests() const {
  std::map<std::string, std::string> run_ids;
  for (const auto& [model_id, model] : models_) {
    if (model.fault && runtime_.get_time() >= model.retry_time)
      run_ids[model_id] = model.last_failed_run_id;
  }
  return run_ids;
}

void NodeHealth::record_self_test(const std::string& model_id, bool has_passed) {
  const auto model = models_.find(model_id);
  if (model == models_.end() || !model->second.fault) return;
  if (!has_passed) return postpone_self_test(model->second);
  runtime_.write_log(LogLevel::kInfo, "passed the self-test of model={}", model_id);
  models_.erase(model);
  publish();
}

void NodeHealth::postpone_self_test(Model& model) {
  const Duration delay = runtime_.get_duration(kFirstRetryDelay) *
                         (int64_t{1} << std::min(model.fault_count++, kMaxRetryDelayDoublingCount));
  model.retry_time = runtime_.get_time() + delay;
  model.fault->set_retry_at_ms(
      runtime_.get_environment().get_wall_time_ms() +
      std::chrono::duration_cast<std::chrono::milliseconds>(delay).count());
  publish();
}

void NodeHealth::decline_slice(pb::DeclinedSlice slice) {
  std::erase_if(declines_, [&](const Decline& decline) {
    return decline.slice.slice_index() == slice.slice_index() &&
           decline.slice.run_id() == slice.run_id();
  });
  declines_.push_back({std::move(slice), runtime_.get_time()});
  if (declines_.size() > kMaxDeclinedSliceCount) evict_decline();
  publish();
}

bool NodeHealth::decline_for_disk_space(
    pb::DeclinedSlice slice, bool is_frontier,
    const std::function<bool(int slice_index)>& is_slice_obsolete) {
  if (catalog_.has_ended(slice.run_id())) return false;
  const auto is_obsolete = [&](const Decline& decline) {
    return decline.is_for_disk_space && (catalog_.has_ended(decline.slice.run_id()) ||
                                         (decline.slice.run_id() == slice.run_id() &&
                                          is_slice_obsolete(decline.slice.slice_index())));
  };
  const size_t needed_count = declines_.size() - std::ranges::count_if(declines_, is_obsolete);
  if (needed_count >= (is_frontier ? kMaxCountForFrontier : kMaxCountForLaterSlice)) return false;
  if (declines_.size() >= kMaxCountForLaterSlice) std::erase_if(declines_, is_obsolete);
  decline_slice(std::move(slice));
  declines_.back().is_for_disk_space = true;
  return true;
}

// A run fails only when several nodes list one of its slices together. However many runs are
// failing, all nodes therefore keep the same ones: the first by run ID.
void NodeHealth::evict_decline() {
  const auto get_key = [](const Decline& decline) {
    return std::pair<std::string_view, int>(decline.slice.run_id(), decline.slice.slice_index());
  };
  const auto has_ended = [&](const Decline& decline) {
    return catalog_.has_ended(decline.slice.run_id());
  };
  std::set<std::pair<std::string_view, int>> retained_keys;
  for (const Decline& decline : declines_) {
    if (decline.slice.has_worker_died() && !has_ended(decline) &&
        !catalog_.is_held(decline.slice.run_id()))
      retained_keys.insert(get_key(decline));
    if (retained_keys.size() > kMaxDeclinedSliceCount / 2)
      retained_keys.erase(std::prev(retained_keys.end()));
  }
  declines_.erase(std::ranges::find_if(declines_, [&](const Decline& decline) {
    return !retained_keys.contains(get_key(decline));
  }));
}

void NodeHealth::handle_tick() {
  size_t removed_count = std::erase_if(declines_, [&](const Decline& decline) {
    return runtime_.has_elapsed(decline.declined_at, kMinDeclineLifetime) &&
           catalog_.has_ended(decline.slice.run_id());
  });
  for (auto& [model_id, model] : models_) {
    const pb::RunSummary* run = catalog_.find(model.last_failed_run_id);
    if (run && run->state() == pb::RUN_STATE_FAILED) {
      removed_count += std::exchange(model, {}).fault.has_value();
    } else if (runtime_.get_time() >= model.retry_time &&
               catalog_.has_ended(model.last_failed_run_id)) {
      removed_count += std::exchange(model.fault, std::nullopt).has_value();
    }
  }
  if (removed_count > 0) publish();
}

void NodeHealth::publish() {
  membership_.update_own_process([&](pb::Member::Process& process) {
    process.clear_model_faults();
    for (const auto& [model_id, model] : models_) {
      if (model.fault) *process.add_model_faults() = *model.fault;
    }
    process.clear_declined_slices();
    for (const Decline& decline : declines_) *process.add_declined_slices() = decline.slice;
  });
}

}  // namespace parareal
