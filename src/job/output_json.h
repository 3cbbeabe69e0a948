// The [output] table of a job. docs/output.md lists its keys.
#pragma once

#include "job/json_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

pb::OutputRequest read_output_request(JsonReader table);
nlohmann::json format_output_request(const pb::OutputRequest& request);

}  // namespace parareal
