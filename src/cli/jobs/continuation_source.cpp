#include "cli/jobs/continuation_source.h"

#include <boost/algorithm/string/predicate.hpp>

#include "common/limits.h"
#include "job/json_reader.h"
#include "job/slice_selector.h"
#include "scheme/model/model_instance.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using Kind = ContinuationSource::Kind;

constexpr size_t kMaxTextSizeBytes = 4096;

}  // namespace

Result<ContinuationSource> parse_continuation_source(const json& document,
                                                     const std::filesystem::path& job_directory) {
  // The API has these keys, and the client derives them.
  for (const char* key : {"inherited_error_bound", "predecessor_run_id", "predecessor_slice",
                          "predecessor_perturbation", "initial_state_description"}) {
    if (!document.contains(key)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown key {}; a job file takes it from the run or the restart file in "
                      "continue_from",
                      key);
  }
  ContinuationSource source;
  if (!document.contains("continue_from")) return source;
  const json& value = document["continue_from"];
  const bool has_run = continues_run(document);
  if (has_run == value.contains("path") || document.contains("first_step") ||
      document.contains(json::json_pointer("/model/inputs") / kInitialStateInputName)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "continue_from={} is invalid; expected a run ID in quotes, {{ run, slice }} "
                      "or {{ path }}, and neither first_step nor model.inputs.initial_state",
                      format_json(value));
  }
  const json parent{{"continue_from", value.is_string() ? json{{"run", value}} : value}};
  JsonReader reader = JsonReader(parent, "the job").get_object("continue_from");
  source.starts_new_chain = reader.get_boolean("new_chain", false);
  source.allows_unverified = reader.get_boolean("unverified", false);
  if (has_run) {
    source.kind = Kind::kRun;
    source.run_id = reader.get_text("run", kMaxTextSizeBytes);
    source.slice_selector = read_slice_selector(reader, "slice");
  } else {
    source.path = job_directory / reader.get_text("path", kMaxTextSizeBytes);
    const bool is_raw = boost::iequals(source.path.extension().string(), ".f64");
    source.kind = is_raw ? Kind::kRawFile : Kind::kRestartFile;
  }
  if (source.kind == Kind::kRawFile) {
    if (!source.starts_new_chain && value.value("step", json()) != 0) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "continue_from.path={} is a raw file, which has no clock or error bound to continue; "
          "expected a file that `fetch --restart` or `serial --restart` wrote. To start a new "
          "chain "
          "with these values as its exact initial state, set step = 0, or another step and "
          "new_chain = true, in continue_from",
          source.path.string());
    }
    source.raw_step_index = reader.get_integer("step", 0, kMaxStepCount);
    source.starts_new_chain = true;
  }
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  return source;
}

bool continues_run(const json& document) {
  const json value = document.value("continue_from", json());
  return value.is_string() || value.contains("run");
}

}  // namespace parareal::cli
