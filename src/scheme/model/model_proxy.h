// A model whose functions forward to another process. src/host implements it.
#pragma once

#include <parareal/model.h>

#include <limits>
#include <memory>
#include <span>
#include <string_view>

#include "common/result.h"
#include "scheme/output/step_observer.h"

namespace parareal {

// The `instance` of a ModelProxy's functions, and `*instance` on entry to its `create`.
class ProxyInstance {
 public:
  virtual ~ProxyInstance() = default;

  // As one call per step of advance_fine or, with a `gang`, of advance_tile with the fine solver.
  // Returns the first nonzero status.
  virtual int32_t advance_by_steps(const PararealGang* gang, std::span<double> state,
                                   int64_t first_step_index, int64_t step_count,
                                   const StepObserver& observe_state) = 0;
  // Describes the last call, which has returned the nonzero `status`.
  virtual Error describe_failure(std::string_view function_name, int32_t status) const = 0;
  // Whether its process has ended, so that all calls fail.
  virtual bool has_ended() const = 0;
  // Fails if the model's files may have changed since its process started.
  virtual Result<void> check_files() = 0;
  // Without it, the model need not wait for PararealGang::report_work.
  virtual void set_has_artificial_cost(bool has_cost) = 0;
  // Sets SchemeParameters.checks_model_arrays and first_checked_step_index, before `create`.
  virtual void set_checks_arrays(bool checks_arrays, int64_t first_step_index) = 0;
};

class ModelProxy : public PararealModel {
 public:
  ModelProxy() : PararealModel{} { abi_version = kAbiVersion; }
  ModelProxy(const ModelProxy&) = delete;
  virtual ~ModelProxy() = default;

  // Returns null if `model` runs in this process.
  static const ModelProxy* find_proxy(const PararealModel& model) {
    return model.abi_version == kAbiVersion ? static_cast<const ModelProxy*>(&model) : nullptr;
  }

  virtual Result<std::unique_ptr<ProxyInstance>> start_instance() const = 0;

 private:
  static constexpr int32_t kAbiVersion = std::numeric_limits<int32_t>::max();
};

}  // namespace parareal
