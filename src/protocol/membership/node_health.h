// What this node fails to do, as published in its roster entry. A declined slice moves to another
// node, which keeps its run alive. A model fault also keeps all other work of that model away.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/membership/catalog.h"
#include "protocol/membership/membership.h"

namespace parareal {

// nullptr unless `member` has declined the slice.
const pb::DeclinedSlice* find_declined_slice(const pb::Member& member, const std::string& run_id,
                                             int slice_index);

class NodeHealth {
 public:
  NodeHealth(Runtime& runtime, Membership& membership, const Catalog& catalog)
      : runtime_(runtime), membership_(membership), catalog_(catalog) {}

  // Repeated deaths are a model fault, unless the run alone may be their cause.
  void record_worker_death(const std::string& run_id, const std::string& model_id,
                           bool has_run_succeeded, const std::string& message);
  void record_fine_solve(const std::string& model_id);
  // The fault ends when a self-test passes, when one is due but the run has ended, or when the run
  // fails. The delay before each self-test doubles.
  void record_model_fault(const std::string& run_id, const std::string& model_id,
                          const std::string& message);
  // The ID of the run to test with, by model ID.
  std::map<std::string, std::string> list_due_self_tests() const;
  void record_self_test(const std::string& model_id, bool has_passed);
  // Replaces the entry of the same slice. It lasts as long as the run.
  void decline_slice(pb::DeclinedSlice slice);
  // As decline_slice, but returns false instead of evicting an entry that a slice may need. Only
  // such declines are removed to make room: those of ended runs, and those of this run for which
  // `is_slice_obsolete` holds. Some entries are reserved for slices that are `is_frontier`.
  bool decline_for_disk_space(pb::DeclinedSlice slice, bool is_frontier,
                              const std::function<bool(int slice_index)>& is_slice_obsolete);
  void handle_tick();

 private:
  struct Model {
    // Since the last successful fine solve.
    int worker_death_count = 0;
    int fault_count = 0;
    std::string last_failed_run_id;
    bool has_failed_in_several_runs = false;
    std::optional<pb::ModelFault> fault;
    Instant retry_time{};
  };
  struct Decline {
    pb::DeclinedSlice slice;
    Instant declined_at;
    bool is_for_disk_space = false;
  };

  void postpone_self_test(Model& model);
  void evict_decline();
  void publish();

  Runtime& runtime_;
  Membership& membership_;
  const Catalog& catalog_;
  std::map<std::string, Model> models_;
  std::vector<Decline> declines_;  // Oldest first.
};

}  // namespace parareal
