#include "cli/client/run_checks.h"

#include "job/command_json.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "scheme/certificate/certificate.h"
#include "scheme/model/model_instance.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

// The certificate that slice 0 continues. Only the model knows an initial state that is no input.
pb::Certificate make_initial_certificate(const pb::Problem& problem, const pb::Certificate& first) {
  pb::Certificate certificate;
  certificate.set_slice_index(-1);
  certificate.mutable_output()->set_digest(first.predecessor_output_digest());
  for (const pb::ModelInput& input : problem.model().inputs()) {
    if (input.name() == kInitialStateInputName) *certificate.mutable_output() = input.blob();
  }
  return certificate;
}

// Returns null if `certificate` is consistent.
const char* find_inconsistent_field(const pb::Problem& problem, const pb::Certificate& predecessor,
                                    const pb::Certificate& certificate) {
  const int slice_index = certificate.slice_index();
  const Digest& predecessor_digest = predecessor.output().digest();
  if (slice_index != predecessor.slice_index() + 1 || slice_index >= problem.slice_count()) {
    return "slice_index";
  }
  if (certificate.predecessor_output_digest() != predecessor_digest) return "predecessor_sha256";
  if ((certificate.jump() == 0) != (certificate.start_state().digest() == predecessor_digest)) {
    return "jump";
  }
  if (certificate.error_bound() > problem.tolerance()) return "error_bound";
  if (!problem.has_scheme()) return nullptr;
  if (has_command_model(problem))
    return certificate.jump() == 0 && certificate.error_bound() == 0 ? nullptr : "error_bound";
  if (certificate.output().size_bytes() != problem.state_size_bytes()) return "size_bytes";
  if (certificate.diagnostics().size_bytes() != get_diagnostics_size_bytes(problem, slice_index)) {
    return "diagnostics_size_bytes";
  }
  const double error_bound = compute_error_bound(get_growth_bound(problem, slice_index),
                                                 predecessor.error_bound(), certificate.jump());
  return certificate.error_bound() == error_bound ? nullptr : "error_bound";
}

// Adds what serialize_canonical_problem omits from the bundle of `model`.
void restore_bundle(const pb::ModelBundle& listed_bundle, const nlohmann::json& status,
                    pb::ModelSpecification& model) {
  if (listed_bundle.digest().empty()) return;
  pb::ModelBundle& bundle = *model.mutable_bundle();
  bundle.set_is_attached(bundle.digest().empty());
  if (bundle.is_attached()) bundle.set_digest(listed_bundle.digest());
  *bundle.mutable_blobs() = listed_bundle.blobs();
  if (status.value("isolation", "") == kIsolationNames[pb::ISOLATION_NONE])
    bundle.set_isolation(pb::ISOLATION_NONE);
}

}  // namespace

Result<pb::Job> parse_stored_job(const nlohmann::json& status) {
  nlohmann::json document = status.at("job");
  // The model's defaults may exceed the limits of a user's keys, and `problem` has them too.
  if (status.contains("problem") && !is_command_table(document.at("model")))
    document["model"] = {{"name", document.at("model").at("name")}};
  Result<pb::Job> job = parse_job(document);
  RETURN_IF_ERROR(job);
  job->set_is_sampling_explicit(status.value("explicit_sampling", false));
  for (const std::string& section : status.value("input_report", std::vector<std::string>()))
    job->add_input_report(section);
  // The details of a plan have no run ID.
  const std::string source =
      status.contains("run_id") ? "run " + status.at("run_id").get<std::string>() : "the plan";
  if (status.contains("state_description") &&
      !parse_hex_message(status.at("state_description"), *job->mutable_state_description())) {
    return make_error(ErrorCode::kDataLoss, "the state_description of {} is invalid", source);
  }
  if (status.contains("model_description") &&
      !parse_hex_message(status.at("model_description"), *job->mutable_model_description())) {
    return make_error(ErrorCode::kDataLoss, "the model_description of {} is invalid", source);
  }
  if (status.contains("given_keys") &&
      !parse_hex_message(status.at("given_keys"), *job->mutable_given_keys())) {
    return make_error(ErrorCode::kDataLoss, "the given_keys of {} are invalid", source);
  }
  pb::Problem& problem = *job->mutable_problem();
  problem.mutable_model()->set_version(status.at("model_version"));
  if (!status.contains("problem")) return job;

  nlohmann::json listed_job = format_job(*job);
  listed_job["model"] = status.at("job").at("model");
  const pb::Problem listed_problem = problem;
  const bool is_parsed = parse_hex_message(status.at("problem"), problem);
  copy_unhashed_keys(listed_problem, problem);
  restore_bundle(listed_problem.model().bundle(), status, *problem.mutable_model());
  const std::string digest = status.at("problem_sha256");
  if (is_parsed && format_hex(compute_problem_digest(problem)) == digest &&
      format_json(format_job(*job)) == format_json(listed_job)) {
    return job;
  }
  return make_error(ErrorCode::kDataLoss, "the job of {} does not have problem_sha256={}", source,
                    digest);
}

Result<std::vector<SavedSlice>> list_checked_slices(const RemoteRun& run,
                                                    const pb::Problem& problem, bool is_complete) {
  Result<SliceList> list = run.list_slices(0);
  RETURN_IF_ERROR(list);
  std::vector<SavedSlice> slices = std::move(list->slices);
  pb::Certificate predecessor = make_initial_certificate(
      problem, slices.empty() ? pb::Certificate() : slices.front().certificate);
  if (!slices.empty() &&
      slices.front().certificate.predecessor_output_digest() != predecessor.output().digest()) {
    // The input may have surplus bytes, which the certificate does not cover.
    const Result<std::vector<double>> values = run.download_blob(predecessor.output());
    RETURN_IF_ERROR(values);
    predecessor.mutable_output()->set_digest(compute_digest(*values));
  }
  for (const SavedSlice& slice : slices) {
    if (const char* field = find_inconsistent_field(problem, predecessor, slice.certificate)) {
      return make_error(ErrorCode::kDataLoss,
                        "slice_index={}: the certificate's {} contradicts the job or the preceding "
                        "certificate",
                        predecessor.slice_index() + 1, field);
    }
    predecessor = slice.certificate;
  }
  if (is_complete && std::ssize(slices) != problem.slice_count()) {
    return make_error(ErrorCode::kDataLoss, "run {} is complete but lists {} of {} slices",
                      run.get_id(), slices.size(), problem.slice_count());
  }
  return slices;
}

}  // namespace parareal::cli
