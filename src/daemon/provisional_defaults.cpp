#include "daemon/provisional_defaults.h"

#include <algorithm>
#include <memory>
#include <optional>

#include "api/node_client.h"
#include "common/input_parts.h"
#include "scheme/model/model_instance.h"
#include "scheme/model/state_description.h"

namespace parareal {
namespace {

// Returns the result of format_assignment, or an empty text if the problem lacks the key.
std::string find_assignment(const pb::Problem& problem, const std::string& key) {
  const auto& parameters = problem.model().parameters();
  const auto parameter = std::ranges::find(parameters, key, &pb::ModelParameter::key);
  return parameter == parameters.end() ? "" : format_assignment(*parameter);
}

class DefaultSearch : public std::enable_shared_from_this<DefaultSearch> {
 public:
  DefaultSearch(api::Backend& backend, api::JobValidator& validator,
                const pb::RunStatus& queued_run, pb::Job started_job, std::vector<std::string> keys,
                api::Callback<std::string> callback)
      : backend_(backend),
        validator_(validator),
        run_id_(queued_run.run_id()),
        queued_job_(queued_run.job()),
        started_job_(std::move(started_job)),
        keys_(std::move(keys)),
        callback_(std::move(callback)) {}

  void check_next_key() {
    if (keys_.empty()) return callback_(std::string());
    key_ = std::move(keys_.back());
    keys_.pop_back();
    compute_default(started_job_, &DefaultSearch::handle_final_default);
  }

 private:
  // `handle_default` gets an empty text if the model needs the key, or does not read it.
  void compute_default(pb::Job job, void (DefaultSearch::*handle_default)(const std::string&)) {
    auto& parameters = *job.mutable_problem()->mutable_model()->mutable_parameters();
    parameters.erase(std::ranges::find(parameters, key_, &pb::ModelParameter::key));
    const auto handle_jobs = [self = shared_from_this(),
                              handle_default](const Result<std::vector<pb::Job>>& jobs) {
      if (!jobs && (jobs.error().code != ErrorCode::kInvalidArgument ||
                    jobs.error().message.ends_with(kMissingInputDescription)))
        return self->callback_(jobs.error());
      (*self.*handle_default)(jobs ? find_assignment(jobs->front().problem(), self->key_) : "");
    };
    validator_.complete_jobs({std::move(job)}, handle_jobs);
  }

  void handle_final_default(const std::string& assignment) {
    if (assignment.empty() || assignment == find_assignment(started_job_.problem(), key_))
      return check_next_key();
    final_assignment_ = assignment;
    const pb::Blob* placeholder = find_initial_state(queued_job_.problem());
    if (placeholder == nullptr) return compute_provisional_default();
    pb::ClientRequest request;
    request.mutable_fetch_blob()->set_run_id(run_id_);
    request.mutable_fetch_blob()->set_digest(placeholder->digest());
    request.mutable_fetch_blob()->set_is_retained(true);
    api::send_node_request(
        backend_, request, [self = shared_from_this()](const Result<pb::ClientResponse>& answer) {
          answer ? self->compute_provisional_default()
                 : self->callback_(Error{ErrorCode::kUnavailable, answer.error().message});
        });
  }

  void compute_provisional_default() {
    pb::Job job = started_job_;
    job.set_awaits_predecessor(true);
    *job.mutable_problem()->mutable_model()->mutable_inputs() =
        queued_job_.problem().model().inputs();
    compute_default(std::move(job), &DefaultSearch::handle_provisional_default);
  }

  void handle_provisional_default(const std::string& assignment) {
    if (assignment != find_assignment(started_job_.problem(), key_)) return check_next_key();
    callback_(fmt::format(
        "an earlier release queued the run with the model key {}, and did not record whether the "
        "job gave it or it was a provisional default; the default for the predecessor's final "
        "state is {}; submit the job again with a new request ID",
        assignment, final_assignment_));
  }

  api::Backend& backend_;
  api::JobValidator& validator_;
  const std::string run_id_;
  const pb::Job queued_job_;
  const pb::Job started_job_;
  std::vector<std::string> keys_;  // Those that remain.
  const api::Callback<std::string> callback_;
  std::string key_;
  std::string final_assignment_;
};

}  // namespace

void find_provisional_default(api::Backend& backend, api::JobValidator& validator,
                              const pb::RunStatus& queued_run, const pb::Job& predecessor_job,
                              const pb::Job& started_job, api::Callback<std::string> callback) {
  // A job file has inherited, and so gives, every key of its predecessor. A job over HTTP has not.
  const bool inherits_keys = !queued_run.job().overrides_digest().empty();
  std::vector<std::string> keys;
  for (const pb::ModelParameter& parameter : started_job.problem().model().parameters()) {
    if (parameter.key() != kDataFilesDigestKey &&
        (!inherits_keys || find_assignment(predecessor_job.problem(), parameter.key()).empty())) {
      keys.push_back(parameter.key());
    }
  }
  std::make_shared<DefaultSearch>(backend, validator, queued_run, started_job, std::move(keys),
                                  std::move(callback))
      ->check_next_key();
}

}  // namespace parareal
