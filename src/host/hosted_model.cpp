#include "host/hosted_model.h"

#include <mutex>

#include "common/utf8.h"
#include "host/hosted_instance.h"
#include "host/stack_size.h"

namespace parareal {
namespace host {
namespace {

struct LoadedHost {
  std::unique_ptr<HostProcess> process;
  Message description;  // Its kModelLoaded.
};

Result<LoadedHost> start_host(const ModelImage& image) {
  RETURN_IF_ERROR(image.check_file_status());
  // Unlike the other failures to start, an invalid variable of the bundle recurs on every host.
  RETURN_IF_ERROR(choose_stack_size_bytes(image.variables));
  Result<std::unique_ptr<HostProcess>> process = HostProcess::start(image);
  Result<Message> message = process ? (*process)->receive_message()
                                    : Error{ErrorCode::kUnavailable, process.error().message};
  if (!message) RETURN_IF_ERROR(check_isolation(image.isolation));
  if (!process) return message.error();
  const std::string hint = format_declaration_hint(image.name);
  if (!message) {
    return make_error(ErrorCode::kModelFailure, "{} while it was loaded; {}",
                      message.error().message, hint);
  }
  if (message->kind != MessageKind::kModelLoaded) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the model {}: {}{}", image.name,
                      escape_invalid_utf8(message->get_text(0)),
                      message->get_integer(0) != 0 ? "; " + hint : "");
  }
  if (image.name != message->get_text(0)) {
    return make_error(ErrorCode::kInvalidArgument, "{}.so declares name={:?}; expected {:?}",
                      image.name, message->get_text(0), image.name);
  }
  return LoadedHost{*std::move(process), *std::move(message)};
}

HostedInstance& get_instance(void* instance) {
  return static_cast<HostedInstance&>(*static_cast<ProxyInstance*>(instance));
}

class HostedModel final : public ModelProxy {
 public:
  HostedModel(ModelImage image, LoadedHost host)
      : image_(std::move(image)),
        version_(escape_invalid_utf8(host.description.get_text(1))),
        coarse_version_(escape_invalid_utf8(host.description.get_text(2))),
        unused_process_(std::move(host.process)) {
    name = image_.name.c_str();
    version = version_.c_str();
    coarse_version = coarse_version_.c_str();
    set_required_functions();
    set_optional_functions(host.description.get_integer(0));
  }

  Result<std::unique_ptr<ProxyInstance>> start_instance() const override {
    std::unique_ptr<HostProcess> process = take_unused_process();
    if (process == nullptr || !process->is_own_child()) {
      Result<LoadedHost> host = start_host(image_);
      RETURN_IF_ERROR(host);
      process = std::move(host->process);
    }
    return {std::make_unique<HostedInstance>(image_, std::move(process))};
  }

 private:
  std::unique_ptr<HostProcess> take_unused_process() const {
    const std::lock_guard lock(mutex_);
    return std::move(unused_process_);
  }

  void set_required_functions() {
    create = [](const PararealConfig* config, PararealModelInfo* info, void** self) {
      return get_instance(*self).create(*config, *info);
    };
    write_initial_state = [](void* self, double* state) {
      return get_instance(self).update_state(MessageKind::kWriteInitialState, {}, state, nullptr);
    };
    advance_fine = [](void* self, double* state, int64_t step_index, int64_t step_count) {
      return get_instance(self).update_state(MessageKind::kAdvanceFine, {0, step_index, step_count},
                                             state, nullptr);
    };
  }

  void set_optional_functions(int64_t function_mask) {
    using enum MessageKind;
    const auto set_function = [function_mask](MessageKind kind, auto& member, auto function) {
      if ((function_mask & get_function_bit(kind)) != 0) member = function;
    };
    set_function(kAdvanceCoarse, advance_coarse,
                 [](void* self, int32_t solver_index, double* state, int64_t step_index,
                    int64_t step_count, double* work) {
                   return get_instance(self).update_state(
                       kAdvanceCoarse, {solver_index, step_index, step_count}, state, work);
                 });
    set_function(kGetErrorBounds, get_error_bounds,
                 [](void* self, int64_t step_index, int64_t step_count, double* lipschitz_bound,
                    double* rounding_bound) {
                   return get_instance(self).query_numbers(kGetErrorBounds,
                                                           {0, step_index, step_count},
                                                           lipschitz_bound, rounding_bound);
                 });
    set_function(kRestrictState, restrict_state,
                 [](void* self, int32_t solver_index, const double* input, double* output) {
                   return get_instance(self).convert_state(kRestrictState, solver_index, input,
                                                           output);
                 });
    set_function(kProlongState, prolong_state,
                 [](void* self, int32_t solver_index, const double* input, double* output) {
                   return get_instance(self).convert_state(kProlongState, solver_index, input,
                                                           output);
                 });
    set_function(kDescribeFields, describe_fields,
                 [](void* self, PararealFieldCallback callback, void* context) {
                   return get_instance(self).describe_fields(callback, context);
                 });
    set_function(kAdvanceTile, advance_tile,
                 [](void* self, const PararealGang* gang, int32_t solver_index, double* state,
                    int64_t step_index, int64_t step_count, double* work) {
                   return get_instance(self).advance_tile(
                       *gang, {solver_index, step_index, step_count}, state, work);
                 });
    set_function(kEstimateCoarse, estimate_coarse,
                 [](void* self, int32_t solver_index, int64_t step_index, int64_t step_count,
                    double* work, double* defect) {
                   return get_instance(self).query_numbers(
                       kEstimateCoarse, {solver_index, step_index, step_count}, work, defect);
                 });
  }

  const ModelImage image_;
  const std::string version_;
  const std::string coarse_version_;
  mutable std::mutex mutex_;
  // The host that has described the model serves its first instance.
  mutable std::unique_ptr<HostProcess> unused_process_;
};

}  // namespace
}  // namespace host

Result<std::unique_ptr<ModelProxy>> load_hosted_model(ModelImage image) {
  Result<host::LoadedHost> host = host::start_host(image);
  RETURN_IF_ERROR(host);
  return {std::make_unique<host::HostedModel>(std::move(image), *std::move(host))};
}

}  // namespace parareal
