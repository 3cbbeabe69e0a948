// The object that reserves a result's keys for one run, and orders the writers of its metadata.
#pragma once

#include <nlohmann/json.hpp>

#include "delivery/object_store.h"
#include "delivery/result_prefix.h"

namespace parareal {

// A restored backup shares the claim with its original, and may have fewer slices.
class ResultClaim {
 public:
  ResultClaim(std::shared_ptr<ObjectStore> store, std::string result_key, const pb::RunStatus& run);

  bool has_definition(const pb::RunStatus& run) const;

  // Reads or creates the claim, and returns whether it existed. Otherwise none of `marker_keys` may
  // exist. The first successful call also tests the store's conditional writes.
  Result<bool> acquire(const std::vector<std::string>& marker_keys);
  // The highest prefix that any writer had announced before `acquire`, if one had.
  std::optional<ResultPrefix> find_prefix() const;
  // Fails with kConflict if the claim has changed since `acquire`.
  Result<void> announce_prefix(const ResultPrefix& prefix);

 private:
  Result<void> create_object(const std::vector<std::string>& marker_keys);
  Result<void> check_conditional_writes() const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string result_key_;
  const std::string key_;
  const nlohmann::json identity_;
  StoredObject object_;
  bool has_checked_store_ = false;
};

}  // namespace parareal
