// The keys of a command model in a job's [model] table; see docs/command-models.md.
#pragma once

#include "job/json_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

inline constexpr const char* kDefaultCommandModelName = "command";

// Whether `command` is an array with a string, which no parameter of another model can be.
bool is_command_table(const nlohmann::json& model_table);

// Reads all keys of `table` but `name` and `inputs`, and refuses any others.
void read_command_model(JsonReader& table, pb::CommandModel& model);
nlohmann::json format_command_model(const pb::CommandModel& model);

}  // namespace parareal
