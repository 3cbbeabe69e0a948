// Finds the failure of an earlier run on which a run's bounds rest.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "api/backend.h"

namespace parareal::api {

class AncestorReader {
 public:
  explicit AncestorReader(Backend& backend) : backend_(backend) {}

  // Sets disproving_failure_code if one of the run's unfinished_ancestors, or of theirs, has such a
  // failure, also if that run is deleted. Otherwise fails if neither its record nor the
  // catalog shows the outcome of one of them.
  void add_ancestor_failure(pb::RunStatus run, const Callback<pb::RunStatus>& callback);

 private:
  using Ancestors = google::protobuf::RepeatedPtrField<pb::UnfinishedAncestor>;
  struct Search;

  void continue_search(const std::shared_ptr<Search>& search);
  void handle_ancestor(const std::shared_ptr<Search>& search,
                       const pb::UnfinishedAncestor& ancestor, const pb::ClientResponse& response);

  Backend& backend_;
  // Of complete runs, by run ID. Without it, a list would take a number of requests that is
  // quadratic in the length of a chain.
  std::map<std::string, Ancestors> final_ancestors_;
};

}  // namespace parareal::api
