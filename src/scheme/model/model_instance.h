// A model of include/parareal/model.h, created for one Problem.
#pragma once

#include <parareal/model.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/certificate/certificate.h"
#include "scheme/model/input_store.h"
#include "scheme/model/model_proxy.h"
#include "scheme/problem/model_field.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// An input with this name replaces the model's initial state, to continue an earlier run.
inline constexpr const char* kInitialStateInputName = "initial_state";
// Stored jobs of Python models may have this key, which no model reads.
inline constexpr const char* kDataFilesDigestKey = "data_files_digest";

struct CoarseEstimate {
  double work;  // In fine steps.
  std::optional<double> defect;
};

// Calls `visit` with the config that the model's `create` would receive. Fails if `visit` fails or
// reads an invalid value.
Result<void> visit_model_config(const pb::Problem& problem, const InputValues& inputs,
                                const std::function<Result<void>(const PararealConfig&)>& visit);

class ModelInstance {
 public:
  // The values of `inputs.arrays` must outlive the instance.
  // Fails with kInvalidArgument if the model refuses the job or does not read one of its keys.
  static Result<std::unique_ptr<ModelInstance>> create(const PararealModel& model,
                                                       const pb::Problem& problem,
                                                       const InputValues& inputs);
  // As above, but those are needed only during the call, and `reader` serves read_input. It also
  // supplies each input whose span is empty, if the model asks for it.
  static Result<std::unique_ptr<ModelInstance>> create(const PararealModel& model,
                                                       const pb::Problem& problem,
                                                       const InputValues& inputs,
                                                       InputReader reader);
  ~ModelInstance();
  ModelInstance(const ModelInstance&) = delete;
  ModelInstance& operator=(const ModelInstance&) = delete;

  const PararealModelInfo& get_info() const;
  // The declared range, or that of all finite values.
  ValueRange get_value_range() const;
  // The state's variables come first, in order. There is one even if the model describes none.
  Result<std::vector<ModelField>> describe_fields();
  Result<void> write_initial_state(std::span<double> state);
  Result<void> advance_fine(std::span<double> state, int64_t first_step_index, int64_t step_count);
  // As advance_fine or, with a `gang`, advance_tile with the fine solver. With `observe_state`, the
  // model gets one call per step.
  Result<void> advance_observed(const PararealGang* gang, std::span<double> state,
                                int64_t first_step_index, int64_t step_count,
                                const StepObserver& observe_state);
  // As advance_fine, and fails if the output is not finite.
  Result<void> advance_fine_checked(std::span<double> state, int64_t first_step_index,
                                    int64_t step_count);

  // The next solves cover `steps`, in ascending order. It affects only which parts are prefetched.
  void expect_steps(StepRange steps) { input_store_.expect_steps(steps); }
  bool has_record_steps() const { return input_store_.has_record_steps(); }
  const std::string& get_undeclared_read() const { return input_store_.get_undeclared_read(); }

  // Includes the accuracy levels.
  int get_coarse_solver_count() const {
    return info_.coarse_solver_count + info_.accuracy_level_count;
  }
  // 0 for a solver of the full state.
  int64_t get_reduced_value_count(int solver_index) const;
  // The model's prediction or, if it makes none, the declared cost without a defect.
  Result<CoarseEstimate> estimate_coarse(int solver_index, int64_t first_step_index,
                                         int64_t step_count);
  // `state` is the solver's reduced state if it has one. Returns the cost in fine steps.
  Result<double> advance_coarse(int solver_index, std::span<double> state, int64_t first_step_index,
                                int64_t step_count);
  Result<std::vector<double>> restrict_state(int solver_index, std::span<const double> state);
  Result<std::vector<double>> prolong_state(int solver_index,
                                            std::span<const double> reduced_state);
  // `solver_index` may be any integer, and PARAREAL_FINE_SOLVER_INDEX selects the fine solver.
  bool can_split_solver(int solver_index) const;
  // Requires can_split_solver(solver_index). Returns the unsplit solve's cost in fine steps.
  Result<double> advance_tile(const PararealGang& gang, int solver_index,
                              std::span<double> tile_state, int64_t first_step_index,
                              int64_t step_count);
  // Requires get_model().get_error_bounds. The Lipschitz bound returned is at least 1.
  Result<GrowthBound> get_growth_bound(int64_t first_step_index, int64_t step_count);

  // Whatever was computed from the calls since the last check, their failures included, counts only
  // if this succeeds. It fails after a fault, which is any failure or non-finite output of a
  // plug-in except PARAREAL_REJECTED or a failed read of an input, and if the plug-in's files have
  // changed.
  Result<void> check_results();
  // The same without reading the files, for calls that a later check_results covers.
  Result<void> check_calls();
  // Whether a plug-in's process has ended, so that all calls fail.
  bool has_ended() const { return proxy_instance_ && proxy_instance_->has_ended(); }
  // Whether time can elapse in the report_work of later gangs. The default is false.
  void set_has_artificial_cost(bool has_cost) {
    if (proxy_instance_) proxy_instance_->set_has_artificial_cost(has_cost);
  }

  // Whether a function of the model has ever returned a failure status.
  bool has_failed_call() const { return has_failed_call_; }
  // Whether the latest call has returned PARAREAL_REJECTED.
  bool is_last_call_rejected() const { return is_last_call_rejected_; }
  const PararealModel& get_model() const { return model_; }
  // The values in effect, defaults included, sorted by key.
  ParameterList get_parameters() const { return reader_.get_values_in_effect(); }
  std::vector<std::string> list_omitted_defaults() const { return reader_.list_omitted_defaults(); }
  // The ModelSpecification.optional_keys that `create` did not read.
  const std::set<std::string>& get_unread_keys() const { return unread_keys_; }

 private:
  ModelInstance(const PararealModel& model, const pb::Problem& problem);
  Result<void> validate_info() const;
  Result<void> validate_tiling() const;
  Result<void> accept_initial_state(const PararealArray& state);
  Result<void> check_status(int32_t status, std::string_view function_name,
                            std::span<const double> output = {});
  void check_output(std::string_view function_name, std::span<const double> output);
  // Returns `error`.
  Error record_fault(Error error);
  Result<double> validate_work(double work, std::string_view function_name);

  const PararealModel& model_;
  // Owns the strings that get_text returned, which the model may keep.
  ParameterReader reader_;
  InputStore input_store_;
  std::set<std::string> unread_keys_;
  PararealModelInfo info_{};
  bool has_initial_state_input_ = false;
  std::function<void()> solver_check_ = [] {};
  std::unique_ptr<ProxyInstance> proxy_instance_;  // Null if the model runs in this process.
  std::optional<Error> fault_;
  void* instance_ = nullptr;
  bool is_created_ = false;
  bool has_failed_call_ = false;
  bool is_last_call_rejected_ = false;
};

}  // namespace parareal
