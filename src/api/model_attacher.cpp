#include "api/model_attacher.h"

#include <nlohmann/json.hpp>

#include "api/node_client.h"
#include "api/predecessor_reader.h"
#include "job/job_json.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

Result<void> check_attachable_run(const pb::RunStatus& run) {
  const pb::ModelSpecification& model = run.job().problem().model();
  if (model.has_bundle()) {
    return make_error(ErrorCode::kConflict, "run {} already has the bundle sha256={}", run.run_id(),
                      format_hex(model.bundle().digest()));
  }
  if (has_proved_model(run.job().problem())) {
    return make_error(ErrorCode::kConflict, "run {} uses the built-in model, which has no bundle",
                      run.run_id());
  }
  if (run.is_queued() || !run.slices().empty()) return {};
  return make_error(ErrorCode::kConflict,
                    "run {} has no saved slice with which to check a model; cancel it, and submit "
                    "its job with a new request ID",
                    run.run_id());
}

class Attachment : public std::enable_shared_from_this<Attachment> {
 public:
  Attachment(Backend& backend, pb::ModelBundle bundle, Callback<pb::RunStatus> callback)
      : backend_(backend), bundle_(std::move(bundle)), callback_(std::move(callback)) {}

  void start(const std::string& run_id) {
    send_node_request(backend_, make_predecessor_request(run_id),
                      bind_step(&Attachment::check_run));
  }

 private:
  // Returns a callback that passes a value to `step`, and ends the attempt on an error.
  template <typename Value>
  Callback<Value> bind_step(void (Attachment::*step)(const Value&)) {
    return [self = shared_from_this(), step](const Result<Value>& value) {
      if (!value) return self->callback_(value.error());
      (*self.*step)(*value);
    };
  }

  const pb::Certificate& get_last_certificate() const {
    return run_.slices().rbegin()->certificate();
  }

  void check_run(const pb::ClientResponse& answer) {
    run_ = answer.run();
    pb::ModelSpecification model = run_.job().problem().model();
    if (model.has_bundle() &&
        (bundle_.digest().empty() || bundle_.digest() == model.bundle().digest()))
      return callback_(run_);
    if (const Result<void> checked = check_attachable_run(run_); !checked)
      return callback_(checked.error());
    *model.mutable_bundle() = bundle_;
    backend_.resolve_bundle(model, bind_step(&Attachment::handle_bundle));
  }

  void handle_bundle(const pb::ModelBundle& bundle) {
    bundle_ = bundle;
    bundle_.set_is_attached(true);
    if (run_.is_queued()) return store_bundle();
    *run_.mutable_job()->mutable_problem()->mutable_model()->mutable_bundle() = bundle_;
    unfetched_digests_ = {get_last_certificate().start_state().digest()};
    for (const pb::ModelInput& input : run_.job().problem().model().inputs())
      unfetched_digests_.push_back(input.blob().digest());
    fetch_next_blob({});
  }

  void fetch_next_blob(const pb::ClientResponse& /*previous_answer*/) {
    if (unfetched_digests_.empty()) return validate_job();
    pb::ClientRequest request;
    request.mutable_fetch_blob()->set_run_id(run_.run_id());
    request.mutable_fetch_blob()->set_digest(unfetched_digests_.back());
    request.mutable_fetch_blob()->set_is_retained(true);
    unfetched_digests_.pop_back();
    send_node_request(backend_, request, bind_step(&Attachment::fetch_next_blob));
  }

  // Only the iteration needs the coarse solvers, which a fine solve does not test.
  void validate_job() {
    if (run_.state() != pb::RUN_STATE_RUNNING) return solve_last_slice();
    Result<pb::Job> job = parse_job(format_submittable_job(run_.job()));
    if (!job) return callback_(job.error());
    *job->mutable_problem()->mutable_model()->mutable_bundle() = bundle_;
    backend_.complete_problem(job->problem(), bind_step(&Attachment::check_coarse_version));
  }

  void check_coarse_version(const CompletedProblem& completed) {
    const std::string& version = completed.problem.model().coarse_version();
    const std::string expected_version = get_declared_coarse_version(run_.job().problem());
    if (version == expected_version) return solve_last_slice();
    callback_(make_error(ErrorCode::kConflict,
                         "the model has coarse_version={:?}; expected {:?}, as run {} has", version,
                         expected_version, run_.run_id()));
  }

  void solve_last_slice() {
    const pb::Certificate& certificate = get_last_certificate();
    backend_.solve_task(run_.job(),
                        make_fine_task(certificate.slice_index(), certificate.start_state()),
                        bind_step(&Attachment::check_output));
  }

  void check_output(const pb::TaskResult& result) {
    const pb::Certificate& certificate = get_last_certificate();
    const auto has_output = [&](int index, const pb::Blob& blob) {
      return index < result.outputs_size() && result.outputs(index).digest() == blob.digest();
    };
    if (has_output(0, certificate.output()) &&
        (!certificate.has_diagnostics() || has_output(1, certificate.diagnostics()))) {
      return store_bundle();
    }
    callback_(make_error(ErrorCode::kConflict,
                         "the model does not reproduce slice_index={} of run {}: {}; expected the "
                         "files, libraries and variables with which the run began",
                         certificate.slice_index(), run_.run_id(),
                         result.failure().empty() ? "it gives other bits" : result.failure()));
  }

  void store_bundle() {
    pb::ClientRequest request;
    request.mutable_attach_model()->set_run_id(run_.run_id());
    *request.mutable_attach_model()->mutable_bundle() = bundle_;
    send_node_request(backend_, request, bind_step(&Attachment::finish_attempt));
  }

  // A concurrent request may have attached another bundle.
  void finish_attempt(const pb::ClientResponse& answer) {
    const Digest& digest = answer.run().model_bundle().digest();
    if (digest == bundle_.digest()) return callback_(answer.run());
    callback_(make_error(ErrorCode::kConflict, "run {} already has the bundle sha256={}",
                         run_.run_id(), format_hex(digest)));
  }

  Backend& backend_;
  pb::ModelBundle bundle_;
  const Callback<pb::RunStatus> callback_;
  pb::RunStatus run_;
  std::vector<Digest> unfetched_digests_;
};

}  // namespace

std::optional<Result<pb::RunStatus>> ModelAttacher::poll_attachment(const std::string& run_id,
                                                                    const pb::ModelBundle& bundle) {
  const auto [entry, is_new] = outcomes_.try_emplace(run_id + bundle.SerializeAsString());
  if (is_new) {
    const auto store_outcome = [&outcome = entry->second](Result<pb::RunStatus> run) {
      outcome = std::move(run);
    };
    std::make_shared<Attachment>(backend_, bundle, store_outcome)->start(run_id);
  }
  return entry->second ? outcomes_.extract(entry).mapped() : std::nullopt;
}

}  // namespace parareal::api
