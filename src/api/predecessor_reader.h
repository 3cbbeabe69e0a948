// Reads the runs that jobs continue, and derives what an earlier release did not store in them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "api/ancestor_reader.h"
#include "api/backend.h"

namespace parareal::api {

// Asks for the run's job and slices.
pb::ClientRequest make_predecessor_request(const std::string& run_id);

class PredecessorReader {
 public:
  explicit PredecessorReader(Backend& backend) : backend_(backend) {}

  // Applies complete_predecessor to the run. Empty if `run_id` is empty or names no run.
  void read_predecessor(const std::string& run_id,
                        const Callback<std::optional<pb::RunStatus>>& callback);
  // Adds the inherited_error_bound and the state_description to an answer to
  // make_predecessor_request, if its job lacks them and they can be derived.
  void complete_predecessor(pb::RunStatus run, const Callback<pb::RunStatus>& callback);
  // Adds the inherited error to the bounds and the job of a continuation that was stored without
  // it. If it is unknown, the job stays as it is, and the bounds become the largest finite double.
  // Also applies AncestorReader::add_ancestor_failure.
  void add_inherited_error(pb::RunStatus run, const Callback<pb::RunStatus>& callback);
  // Applies add_inherited_error to each of the list's runs. One for which it fails is unavailable.
  void add_inherited_errors(const std::shared_ptr<pb::ClientResponse>& list,
                            const std::function<void()>& callback, int first_index = 0);

 private:
  using OptionalBound = std::optional<double>;

  void add_unknown_initial_error(pb::RunStatus run, const Callback<pb::RunStatus>& callback);
  // `run` has its job. Only the built-in model is known to be the one that solved it.
  void add_state_description(pb::RunStatus run, const Callback<pb::RunStatus>& callback);
  // `run` has its job.
  void derive_inherited_bound(const pb::RunStatus& run, const Callback<OptionalBound>& callback);
  void derive_state_description(const pb::RunStatus& run, const pb::Problem& problem,
                                int input_index, const Callback<pb::RunStatus>& callback);

  Backend& backend_;
  AncestorReader ancestors_{backend_};
  // By run ID. Without it, a list would take time quadratic in the length of a chain.
  std::map<std::string, OptionalBound> derived_bounds_;
};

}  // namespace parareal::api
