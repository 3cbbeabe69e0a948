#include "cli/jobs/resubmission.h"

#include <set>

#include "common/run_id.h"
#include "job/json_reader.h"

namespace parareal::cli {

using nlohmann::json;

namespace {

// Whether the run is one of `run_ids`, or a retry of one with any request ID.
Result<bool> is_or_retries_any(Connection& connection, std::string run_id,
                               const std::set<std::string>& run_ids) {
  for (std::set<std::string> visited_ids{""}; visited_ids.insert(run_id).second;) {
    if (run_ids.contains(run_id)) return true;
    const Result<RemoteRun> run = connection.get_run(run_id);
    RETURN_IF_ERROR(run);
    const Result<json> status = run->get_status();
    RETURN_IF_ERROR(status);
    run_id = status->value("retried_run_id", "");
  }
  return false;
}

}  // namespace

Digest compute_overrides_digest(json document, const json& given_document) {
  document.erase("inherits_edges");
  document.erase("deadline");
  // Without the predecessor, omitted edges are those of the submitted run, which may have set them.
  if (given_document.contains(json::json_pointer("/model/inputs/boundary_temperature/edges")))
    document["overrides_edges"] = true;
  return compute_digest(format_json(document));
}

Digest add_perturbation_digest(const Digest& overrides_digest, const Perturbation& perturbation) {
  return compute_digest(overrides_digest +
                        format_json({perturbation.amplitude, perturbation.variable_amplitudes,
                                     perturbation.seed, perturbation.realization_index}));
}

Result<json> find_submitted_continuation(Connection& connection, const std::string& request_id,
                                         const std::string& predecessor_id) {
  std::string run_id = compute_run_id(request_id);
  // The retry of a continuation awaits the same run, or that one's retry.
  std::set<std::string> predecessor_ids{predecessor_id};
  for (std::string latest_id = predecessor_id;;) {
    const Result<RemoteRun> run = connection.get_run(run_id);
    RETURN_IF_ERROR(run);
    Result<json> status = run->get_status("?job=1");
    if (!status && status.error().message.ends_with("was deleted")) {
      run_id = compute_run_id(format_retry_request_id(run_id));
      latest_id = compute_run_id(format_retry_request_id(latest_id));
      predecessor_ids.insert(latest_id);
      continue;
    }
    RETURN_IF_ERROR(status);
    const bool is_retry = predecessor_ids.size() > 1;
    const std::string awaited_id = status->value("predecessor_run_id", "");
    if (!is_retry && awaited_id == predecessor_id) return status;
    if (is_retry && status->contains("ensemble")) {
      const Result<bool> is_match = is_or_retries_any(connection, awaited_id, predecessor_ids);
      RETURN_IF_ERROR(is_match);
      if (*is_match) return status;
    }
    return make_error(ErrorCode::kNotFound, "run {} does not continue run {}", run_id,
                      predecessor_id);
  }
}

Result<void> match_submitted_run(Connection& connection, const std::string& request_id,
                                 LoadedJob& job) {
  if (!job.predecessor_error) return {};
  const Error error = job.attribute_error(*job.predecessor_error);
  const Result<json> details =
      find_submitted_continuation(connection, request_id, job.job.predecessor_run_id());
  if (!details) return details.error().code == ErrorCode::kNotFound ? error : details.error();
  const Result<RemoteRun> run = connection.get_run(details->at("run_id"));
  RETURN_IF_ERROR(run);
  if (details->value("overrides_sha256", "") != format_hex(job.overrides_digest) ||
      details->at("name") != job.job.name()) {
    return make_error(ErrorCode::kConflict,
                      "{}, and request_id={:?} belongs to run_id={}, which is not known to be this "
                      "job",
                      error.message, request_id, run->get_id());
  }
  Result<json> status = run->get_status();
  RETURN_IF_ERROR(status);
  job.submitted_status = *std::move(status);
  return {};
}

}  // namespace parareal::cli
