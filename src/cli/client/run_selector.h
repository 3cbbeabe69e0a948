// The operands and options with which a command selects several runs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/cluster_client.h"
#include "cli/support/command_line.h"

namespace parareal::cli {

// A run is selected if it has one of the IDs, unless there are none, and matches every option.
class RunSelector {
 public:
  // Adds RUN, --name, --owner, --state and --ensemble.
  void add_options(Command& command);

  bool is_empty() const { return id_prefixes_.empty() && !has_filter(); }
  const std::optional<std::string>& get_states() const { return states_; }

  struct ListOptions {
    bool is_brief = false;  // As in GET /v1/runs.
    std::optional<int> newest_count;
  };

  // The statuses of the selected runs, oldest first. An empty selector selects all. Fails if a
  // prefix matches no run or several.
  Result<nlohmann::json> list_runs(ClusterClient& client, const ListOptions& options) const;

  // The IDs in the order of the members, of the operands, or else of submission. Fails if the
  // selector is empty or selects no run. With `omits_retried_runs`, options select no run whose
  // retry they select too, and only the latest retry of an ensemble's member.
  Result<std::vector<std::string>> select_run_ids(ClusterClient& client,
                                                  bool omits_retried_runs = false) const;

  // Removes the prefixes that match no run and returns their errors, so that they stop no other
  // run. Fails instead if none would remain.
  Result<std::vector<Error>> remove_unknown_prefixes(ClusterClient& client);

  // The members without a run, if the selector names a whole ensemble. Otherwise 0.
  Result<int> count_missing_members(ClusterClient& client) const;

 private:
  bool has_filter() const { return name_glob_ || owner_ || states_ || ensemble_; }
  std::string format_query() const;
  Result<std::vector<std::string>> resolve_ids(ClusterClient& client) const;
  // Replaces `ensemble_` by the ID of the only ensemble that has that name or ID, and any `owner_`.
  Result<void> resolve_ensemble(ClusterClient& client);

  std::vector<std::string> id_prefixes_;
  std::optional<std::string> name_glob_;
  std::optional<std::string> owner_;
  std::optional<std::string> states_;
  std::optional<std::string> ensemble_;
};

// Returns the complete ID of the only run whose ID begins with `prefix`, in any letter case.
Result<std::string> resolve_run_id(ClusterClient& client, const std::string& prefix);

}  // namespace parareal::cli
