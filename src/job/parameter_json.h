// The JSON form of one value of a model's table.
#pragma once

#include "job/json_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Requires that `table` has `key`.
void read_parameter(JsonReader& table, const std::string& key, pb::ModelParameter& parameter);
nlohmann::json format_parameter(const pb::ModelParameter& parameter);
// Writes 200 rather than 200.0, as the user did.
nlohmann::json format_number(double number);

}  // namespace parareal
