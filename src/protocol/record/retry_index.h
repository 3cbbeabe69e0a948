// The retries that have imported a run's slices and have not completed. Their failures disprove
// those slices in every run that has them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "protocol/membership/catalog.h"

namespace parareal {

class RetryIndex {
 public:
  explicit RetryIndex(Catalog& catalog);
  RetryIndex(const RetryIndex&) = delete;

  // Unless the run is complete, adds those of it and of its own source to its unfinished_ancestors.
  void add_ended_retries(pb::RunStatus& run) const;
  // Returns the code of a failure that disproves the ancestor's bound, "" if that run and each one
  // on which its bounds may rest have ended without one, or nothing if the catalog does not decide
  // that. An outcome is final, so an outdated catalog can only miss a retry.
  std::optional<std::string> find_disproof(const pb::UnfinishedAncestor& ancestor) const;
  // The failure of a retry that disproves the slices of a deleted, incomplete run, or "".
  std::string find_retry_failure_code(const std::string& run_id) const;

 private:
  // The run whose slices this one has reused, or an empty string.
  std::string find_source_id(const std::string& run_id) const;
  // Of the run, of `source`, which is its own source, and of the earlier ones. May include the run.
  std::set<std::string> list_ended_retries(const std::string& run_id,
                                           const pb::RetrySource& source) const;
  // Those that may disprove the slices of an ended run. Any may be empty.
  std::vector<std::string> list_failure_codes(const pb::RunSummary& summary) const;
  void add_summary(const pb::RunSummary& summary);

  const Catalog& catalog_;
  std::map<std::string, std::set<std::string>> retry_ids_;  // By the source's run ID.
};

}  // namespace parareal
