// The service's side of a model instance that lives in a host process.
#pragma once

#include <parareal/model.h>

#include <functional>
#include <memory>

#include "host/gang_relay.h"
#include "host/host_process.h"
#include "scheme/model/model_proxy.h"

namespace parareal::host {

// Tells the user how to give the model `name` a file. It ends each error that a missing file can
// have caused.
std::string format_declaration_hint(std::string_view name);

class HostedInstance final : public ProxyInstance {
 public:
  struct Steps {
    int32_t solver_index = 0;
    int64_t first_step_index = 0;
    int64_t step_count = 0;
  };

  // `process` has loaded the model of `image`, which outlives this object.
  HostedInstance(const ModelImage& image, std::unique_ptr<HostProcess> process)
      : image_(image), process_(std::move(process)) {}
  ~HostedInstance() override { process_->request_exit(); }

  // These return the status of the functions of PararealModel.
  int32_t create(const PararealConfig& config, PararealModelInfo& info);
  int32_t describe_fields(PararealFieldCallback callback, void* context);
  int32_t advance_tile(const PararealGang& gang, Steps steps, double* tile_state, double* work);
  // For the calls that update one state in place. `work` may be null.
  int32_t update_state(MessageKind kind, Steps steps, double* state, double* work);
  // For kRestrictState and kProlongState.
  int32_t convert_state(MessageKind kind, int32_t solver_index, const double* input,
                        double* output);
  // For the calls without a state.
  int32_t query_numbers(MessageKind kind, Steps steps, double* first_result, double* second_result);

  int32_t advance_by_steps(const PararealGang* gang, std::span<double> state,
                           int64_t first_step_index, int64_t step_count,
                           const StepObserver& observe_state) override;
  Error describe_failure(std::string_view function_name, int32_t status) const override;
  bool has_ended() const override { return process_->has_ended(); }
  Result<void> check_files() override;
  void set_has_artificial_cost(bool has_cost) override { has_artificial_cost_ = has_cost; }
  void set_checks_arrays(bool checks_arrays, int64_t first_step_index) override {
    checks_arrays_ = checks_arrays;
    first_checked_step_index_ = first_step_index;
  }

 private:
  // Returns the answer to a callback, or nothing if it is invalid during the call.
  using CallbackHandler = std::function<std::optional<Message>(const Message&)>;

  // Sets `reply_`.
  int32_t execute_call(const Message& call, const CallbackHandler& handle_callback = nullptr);
  // As above, with the arrays in the state buffer. `input` is empty for a call in place.
  int32_t execute_array_call(Message call, std::span<const double> input, std::span<double> output,
                             const CallbackHandler& handle_callback = nullptr);
  // Sets the call's offset and count. Returns the state buffer, which is empty after a failure.
  std::span<double> map_arrays(Message& call, int64_t input_count, int64_t output_count);
  Message make_tile_call(const PararealGang& gang, Steps steps) const;
  CallbackHandler make_gang_handler(const PararealGang& gang);
  std::optional<Message> answer_config_callback(const PararealConfig& config,
                                                const Message& request);
  bool decode_model_info();
  int64_t get_reduced_value_count(int32_t solver_index) const;

  const ModelImage& image_;
  const std::unique_ptr<HostProcess> process_;
  GangRelay gang_relay_;
  bool checks_arrays_ = true;
  int64_t first_checked_step_index_ = 0;
  bool has_artificial_cost_ = false;
  bool has_unchecked_call_ = true;
  PararealConfig config_{};  // Only input_store and its functions stay valid.
  Message reply_;            // The kReturn of the last call.
  PararealModelInfo info_{};
  // What `info_` points to.
  std::vector<std::string> solver_names_;
  std::vector<double> column_costs_;
};

}  // namespace parareal::host
