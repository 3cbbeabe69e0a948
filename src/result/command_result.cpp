#include "result/command_result.h"

#include "job/bundle_json.h"
#include "job/certificate_json.h"
#include "job/inherited_keys.h"
#include "job/job_json.h"
#include "scheme/certificate/disproof.h"
#include "scheme/problem/command_versions.h"
#include "scheme/problem/problem.h"

namespace parareal {

using nlohmann::json;

std::string format_slice_directory_name(int slice_index) {
  return fmt::format("slice_{:05}", slice_index);
}

Digest compute_description_digest(json description) {
  description.erase(kDescriptionDigestKey);
  description.erase("bounds_disproved_by");
  return compute_digest(format_description_file(description));
}

json format_slice_description(const pb::Job& job, int64_t end_step_index,
                              const pb::Certificate& certificate) {
  json keys = format_inherited_keys(job.problem());
  keys[kModelBundleKey] = format_model_bundle(job.problem().model().bundle().digest(), "");
  keys["model"] = format_job(job).at("model");
  keys["model"].erase("inputs");
  json description{{"step", end_step_index},
                   {"sha256", format_hex(certificate.output().digest())},
                   {"state_description", format_hex(job.state_description().SerializeAsString())},
                   {"job", keys}};
  if (certificate.has_diagnostics())
    description["outputs_sha256"] = format_hex(certificate.diagnostics().digest());
  // The delivered descriptions of earlier versions keep their bytes.
  if (const std::string& version = job.problem().model().version();
      version != kFirstCommandModelVersion && version != kSecondCommandModelVersion) {
    description["model_version"] = version;
    description[kDescriptionDigestKey] = format_hex(compute_description_digest(description));
  }
  return description;
}

json format_run_description(const pb::Job& job, const std::string& run_id,
                            std::span<const pb::Certificate> certificates, bool is_partial,
                            std::string_view failure_code) {
  json description{{"partial", is_partial},
                   {"job", format_job(job)},
                   {"problem_sha256", format_hex(compute_problem_digest(job.problem()))},
                   {"slices", json::array()}};
  if (!run_id.empty()) description["run_id"] = run_id;
  description.update(format_bundle_status(job.problem().model().bundle()));
  if (!failure_code.empty()) description["bounds_disproved_by"] = failure_code;
  for (const pb::Certificate& certificate : certificates) {
    json& slice = description["slices"].emplace_back(format_certificate(certificate));
    slice["error_bound"] = get_valid_bound(failure_code, certificate.error_bound());
  }
  return description;
}

std::string format_description_file(const json& description) {
  return description.dump(2, ' ', false, json::error_handler_t::replace) + '\n';
}

}  // namespace parareal
