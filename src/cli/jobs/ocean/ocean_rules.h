// The client's part of an ocean-heat job. Other directories include only this header.
#pragma once

#include "cli/jobs/model_rules.h"

namespace parareal::cli {

std::unique_ptr<ModelRules> make_ocean_rules();

}  // namespace parareal::cli
