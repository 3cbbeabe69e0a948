// Which [model] keys and inputs of an earlier run a continuation inherits, and which it may change.
#pragma once

#include <set>

#include "cli/jobs/model_rules.h"

namespace parareal::cli {

// Keys of a [model] table. That of an input is "inputs.NAME".
using KeySet = std::set<std::string>;

// Without `name`.
KeySet list_model_keys(const nlohmann::json& table);

// Adds the entries of `earlier_table` that `table` lacks, and returns the keys that differ.
KeySet merge_tables(const nlohmann::json& earlier_table, nlohmann::json& table);

Error refuse_keys(const KeySet& keys, const LoadedJob& earlier_job, std::string_view property);

// For the job of a restart file, which has no arrays to inherit. Fails unless the table `inputs`
// gives each input of `earlier_job` again, and removes the derived ones that it lacks.
Result<void> keep_repeated_inputs(const ModelRules& rules, const nlohmann::json& inputs,
                                  LoadedJob& earlier_job);

// Adds the keys and inputs of `earlier_job` that `document` lacks, and their arrays to `job`. Fails
// on a key or input that changes the state's grid, its mask or its model time.
Result<void> inherit_model(const ModelRules& rules, const LoadedJob& earlier_job,
                           nlohmann::json& document, LoadedJob& job);

}  // namespace parareal::cli
