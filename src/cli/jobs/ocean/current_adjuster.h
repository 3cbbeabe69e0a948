// Gives ocean-heat jobs on a latitude-longitude grid the input velocity_potential, with which their
// currents conserve heat, and split currents the input velocity_rates. The client computes both
// once, instead of each instance of the model. A series of currents was adjusted when it was
// encoded.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/jobs/loaded_job.h"
#include "cli/jobs/ocean/adjustment_limits.h"

namespace parareal::cli {

class CurrentAdjuster {
 public:
  // Updates model.inputs of `document` and `job`, which is parsed from it. `given_document` is the
  // job file, before its inputs and continuation were resolved. An adjustment above its limit adds
  // to job.missing_keys.
  Result<void> adjust_currents(const nlohmann::json& given_document, nlohmann::json& document,
                               LoadedJob& job, std::vector<std::string>& warnings);

 private:
  struct Adjustment {
    nlohmann::json inputs{};  // Entries of model.inputs; null if the currents have no divergence.
    decltype(LoadedJob::arrays) arrays{};
    AdjustmentSummary summary;
  };

  Result<void> set_potential(const nlohmann::json& given_document, nlohmann::json& document,
                             LoadedJob& job, std::vector<std::string>& warnings);
  static Result<Adjustment> compute_adjustment(const PararealConfig& config);

  // By the keys and inputs that determine the currents.
  std::map<nlohmann::json, Adjustment> adjustments_;
};

}  // namespace parareal::cli
