// Submission and planning.
#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "api/deadline_admission.h"
#include "api/endpoints.h"
#include "api/limits.h"
#include "api/plan.h"
#include "api/predecessor.h"
#include "api/predecessor_slice.h"
#include "api/status_json.h"
#include "common/input_parts.h"
#include "common/limits.h"
#include "common/run_id.h"
#include "job/ensemble_json.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "job/job_warnings.h"
#include "job/json_reader.h"
#include "job/own_parts.h"
#include "protocol/core/precedence.h"
#include "protocol/placement/delivering_node.h"
#include "protocol/requests/run_retry.h"

namespace parareal::api {
namespace {

using nlohmann::json;

struct Submission {
  std::string request_id;
  pb::ModelSpecification submitted_model;
  bool has_default_cpu_class;
  std::optional<double> predecessor_error_bound;
  bool inherits_currents;
  Responder respond;
  // That of the CompletedProblem, once the job is validated.
  std::shared_ptr<std::vector<std::string>> omitted_defaults =
      std::make_shared<std::vector<std::string>>();
};

// An earlier release may have admitted the predecessor with divergent currents.
bool inherits_currents(const pb::Job& job, const pb::Job& predecessor) {
  const auto list_current_inputs = [](const pb::Job& source) {
    std::map<std::string, Digest> digests;
    for (const pb::ModelInput& input : source.problem().model().inputs()) {
      for (const char* name : {"eastward_velocity", "northward_velocity", "velocity_potential",
                               "boundary_temperature"}) {
        if (remove_part_suffix(input.name()) == name) digests[input.name()] = input.blob().digest();
      }
    }
    return digests;
  };
  return list_current_inputs(job) == list_current_inputs(predecessor);
}

// Calls `proceed` if `checked` is a success, or if the request ID has a run: its predecessor or the
// model may have changed since, and is_same_job decides.
void refuse_new_run(Service& service, const Submission& submission, const Result<void>& checked,
                    const std::function<void()>& proceed) {
  if (checked) return proceed();
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(compute_run_id(submission.request_id));
  const auto handle_answer = [checked, proceed,
                              respond = submission.respond](const Result<pb::ClientResponse>& run) {
    if (run) return proceed();
    respond(run.error().code == ErrorCode::kNotFound ? checked.error() : run.error());
  };
  send_node_request(service.backend, request, handle_answer);
}

void submit_complete_job(Service& service, const Submission& submission, pb::Job job,
                         const DeadlineVerdict& verdict) {
  job.set_is_deadline_infeasible(verdict.is_infeasible);
  job.set_sampled_step_s(verdict.sampled_step_s);
  const Responder& respond = submission.respond;
  pb::ClientRequest request;
  request.mutable_submit()->set_request_id(submission.request_id);
  request.mutable_submit()->set_has_default_cpu_class(submission.has_default_cpu_class);
  if (submission.predecessor_error_bound)
    request.mutable_submit()->set_predecessor_error_bound(*submission.predecessor_error_bound);
  *request.mutable_submit()->mutable_job() = job;
  if (!job.predecessor_run_id().empty() && !job.awaits_predecessor()) {
    request.mutable_submit()->mutable_job()->set_predecessor_error_bound(
        submission.predecessor_error_bound.value_or(0));
  }
  for (const pb::ModelParameter& parameter : job.problem().model().parameters()) {
    if (std::ranges::count(submission.submitted_model.parameters(), parameter.key(),
                           &pb::ModelParameter::key) == 0) {
      request.mutable_submit()->add_defaulted_parameter_keys(parameter.key());
    }
  }
  request.mutable_submit()->set_has_default_bundle(!submission.submitted_model.has_bundle());
  for (const std::string& assignment : *submission.omitted_defaults)
    request.mutable_submit()->add_defaulted_parameter_keys(assignment);
  const auto handle_answer = [&service, job, verdict, respond](pb::ClientResponse answer) {
    pb::RunStatus& run = *answer.mutable_run();
    if (!run.has_job()) *run.mutable_job() = job;
    std::vector<std::string> warnings = get_job_warnings(job);
    // A resubmission keeps the deadline and the verdict of the first one.
    if (is_active(run) && get_precedence(run) == get_precedence(job))
      std::ranges::copy(verdict.warnings, std::back_inserter(warnings));
    respond_with_run(service, run, {{"warnings", warnings}}, respond);
  };
  send_run_request(service, request, forward_errors<pb::ClientResponse>(respond, handle_answer));
}

void validate_and_submit_job(Service& service, const Submission& submission, const pb::Job& job,
                             bool has_run = false) {
  const auto divergence_error = std::make_shared<std::string>();
  const auto handle_jobs = [&service, submission, divergence_error](std::vector<pb::Job> jobs) {
    Result<void> checked = consume_job_conditions(jobs.front());
    if (checked) checked = check_own_parts(jobs.front(), jobs.front().input_parts_size());
    if (checked && !divergence_error->empty() && !submission.inherits_currents)
      checked = make_error(ErrorCode::kInvalidArgument, "{}", *divergence_error);
    refuse_new_run(service, submission, checked, [&service, submission, jobs] {
      admit_deadline(
          service.workload,
          {.job = jobs.front(),
           .run_id = compute_run_id(submission.request_id),
           .queue_position = kLastQueuePosition},
          std::bind_front(submit_complete_job, std::ref(service), submission, jobs.front()));
    });
  };
  const auto handle_result = [&service, submission, job, has_run,
                              handle_jobs](Result<std::vector<pb::Job>> jobs) {
    if (jobs) return handle_jobs(*std::move(jobs));
    if (has_run || !jobs.error().message.starts_with(kSlotsErrorPrefix))
      return submission.respond(jobs.error());
    // The nodes that could solve an existing run may have left since.
    refuse_new_run(service, submission, jobs.error(), [&service, submission, job] {
      validate_and_submit_job(service, submission, job, /*has_run=*/true);
    });
  };
  service.validator.complete_jobs(
      {job}, handle_result,
      [defaults = submission.omitted_defaults, divergence_error](const CompletedProblem& problem) {
        *divergence_error = problem.divergence_error;
        *defaults = problem.omitted_defaults;
      },
      /*checks_slots=*/!has_run);
}

void submit_job(Service& service, const std::string& request_id, const pb::Job& given_job,
                const Responder& respond) {
  using OptionalRun = std::optional<pb::RunStatus>;
  const auto handle_predecessor = [&service, request_id, given_job,
                                   respond](const OptionalRun& predecessor) {
    pb::Job bounded_job = given_job;
    apply_predecessor(predecessor, bounded_job);
    // Only its start raises a queued job's bound, so that a repeat matches without the predecessor.
    if (given_job.awaits_predecessor())
      bounded_job.set_inherited_error_bound(given_job.inherited_error_bound());
    const Submission submission{
        request_id,
        given_job.problem().model(),
        given_job.problem().cpu_class().empty(),
        predecessor ? find_predecessor_bound(given_job, *predecessor) : std::nullopt,
        predecessor && inherits_currents(given_job, predecessor->job()),
        respond};
    Result<void> checked = check_reserved_id(request_id, /*retried_run_id=*/"");
    if (checked) checked = check_initial_state(given_job, predecessor);
    refuse_new_run(service, submission, checked, [&service, submission, bounded_job] {
      validate_and_submit_job(service, submission, bounded_job);
    });
  };
  service.predecessors.read_predecessor(given_job.predecessor_run_id(),
                                        forward_errors<OptionalRun>(respond, handle_predecessor));
}

// A repeated ensemble names a member whose first run is deleted by the request ID of its retry.
void adopt_retry_source(Service& service, const std::string& request_id, pb::Job job,
                        const Callback<pb::Job>& callback) {
  if (!job.has_ensemble() || check_reserved_id(request_id, /*retried_run_id=*/""))
    return callback(std::move(job));
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(compute_run_id(request_id));
  request.mutable_get_run()->set_include_job(true);
  const auto handle_run = [job, callback](const Result<pb::ClientResponse>& answer) mutable {
    if (!answer && answer.error().code != ErrorCode::kNotFound) return callback(answer.error());
    if (answer && answer->run().ensemble().ensemble_id() == job.ensemble().ensemble_id()) {
      const pb::Job& retry = answer->run().job();
      *job.mutable_retry_source() = retry.retry_source();
      job.set_priority(retry.priority());
      job.set_retention_days(retry.retention_days());
    }
    callback(std::move(job));
  };
  send_node_request(service.backend, request, handle_run);
}

// Completes one job at a time, so that a plan holds only one complete job and one predecessor.
class PlanValidation : public std::enable_shared_from_this<PlanValidation> {
 public:
  PlanValidation(Service& service, std::vector<pb::Job> jobs, const PlanOptions& options,
                 const Responder& respond)
      : service_(service),
        jobs_(std::move(jobs)),
        respond_(respond),
        checks_nodes_(!options.includes_jobs && !options.solve_slot_count),
        plan_(std::make_shared<Plan>(service, options, respond)) {}

  void start_validation(const pb::ClusterStatus& cluster) {
    for (const pb::MemberStatus& member : cluster.members())
      store_names_.insert(member.store_names().begin(), member.store_names().end());
    resolve_next_job();
  }

 private:
  using OptionalRun = std::optional<pb::RunStatus>;

  void resolve_next_job() {
    if (job_index_ == jobs_.size()) return plan_->complete_plan();
    pb::Job job = std::move(jobs_[job_index_]);
    if (!job.has_predecessor_slice()) return read_predecessor(std::move(job));
    resolve_predecessor_slice(
        service_.backend, job, /*request_id=*/"",
        std::bind_front(&PlanValidation::read_predecessor, shared_from_this()));
  }

  void read_predecessor(Result<pb::Job> job) {
    if (!job) return refuse_job(job.error());
    // The members of an ensemble are adjacent.
    if (job->predecessor_run_id() == predecessor_id_) return validate_job(*std::move(job));
    predecessor_id_ = job->predecessor_run_id();
    const auto handle_run = [self = shared_from_this(), job = *std::move(job)](OptionalRun run) {
      self->predecessor_ = std::move(run);
      self->validate_job(job);
    };
    service_.predecessors.read_predecessor(predecessor_id_,
                                           forward_errors<OptionalRun>(respond_, handle_run));
  }

  void validate_job(pb::Job job) {
    apply_predecessor(predecessor_, job);
    service_.validator.complete_jobs({std::move(job)},
                                     std::bind_front(&PlanValidation::add_job, shared_from_this()));
  }

  void add_job(Result<std::vector<pb::Job>> jobs) {
    if (!jobs) return refuse_job(jobs.error());
    pb::Job& job = jobs->front();
    Result<void> checked = consume_job_conditions(job);
    if (checked) checked = check_store(store_names_, job);
    if (!checked || !checks_nodes_) return accept_job(std::move(job), checked);
    pb::ClientRequest request;
    request.mutable_submit()->set_is_dry_run(true);
    *request.mutable_submit()->mutable_job() = job;
    send_node_request(service_.backend, request,
                      [self = shared_from_this(), job](const Result<pb::ClientResponse>& answer) {
                        self->accept_job(job, answer ? Result<void>() : answer.error());
                      });
  }

  void accept_job(pb::Job job, Result<void> checked) {
    if (checked) checked = plan_->add_job(std::move(job));
    if (!checked) return refuse_job(checked.error());
    ++job_index_;
    resolve_next_job();
  }

  void refuse_job(const Error& error) { respond_(add_job_index(error, job_index_, jobs_.size())); }

  Service& service_;
  std::vector<pb::Job> jobs_;
  const Responder respond_;
  // False if the client asks for another fleet, or only for the complete jobs.
  const bool checks_nodes_;
  const std::shared_ptr<Plan> plan_;
  std::set<std::string> store_names_;
  size_t job_index_ = 0;
  std::string predecessor_id_;
  OptionalRun predecessor_;
};

std::vector<std::string> read_input_report(JsonReader& reader) {
  const json* report = reader.get_value("input_report");
  if (report == nullptr) return {};
  if (report->is_array() && std::ranges::all_of(*report, &json::is_string))
    return report->get<std::vector<std::string>>();
  reader.refuse_value("input_report", "an array of strings");
  return {};
}

struct PlanRequest {
  std::vector<pb::Job> jobs;
  PlanOptions options;
};

Result<PlanRequest> parse_plan_request(const json& body) {
  constexpr int kMaxPlannedSlotCount = 1'000'000;
  JsonReader reader(body, "the request body");
  const json* documents = reader.get_value("jobs");
  if (documents == nullptr || !documents->is_array() || documents->empty() ||
      documents->size() > kMaxUnfinishedRunCount) {
    reader.refuse_value("jobs", fmt::format("an array of 1 to {} jobs", kMaxUnfinishedRunCount));
  }
  const json* durations = reader.get_value("peer_serial_durations_s");
  const auto is_duration = [](const json& value) {
    return value.is_number() && value >= 1e-12 && value <= 1e18;
  };
  if (durations != nullptr &&
      !(durations->is_array() && std::ranges::all_of(*durations, is_duration))) {
    reader.refuse_value("peer_serial_durations_s", "an array of numbers from 1e-12 to 1e18");
  }
  PlanOptions options;
  options.deadline_ms = read_deadline_ms(reader);
  if (reader.get_value("solve_slots") != nullptr)
    options.solve_slot_count = reader.get_integer("solve_slots", 1, kMaxPlannedSlotCount);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());

  std::vector<pb::Job> jobs;
  for (const json& document : *documents) {
    Result<pb::Job> job = parse_job(document);
    if (!job) return add_job_index(job.error(), jobs.size(), documents->size());
    jobs.push_back(*std::move(job));
  }
  if (durations) durations->get_to(options.peer_serial_durations_s);
  return PlanRequest{std::move(jobs), std::move(options)};
}

}  // namespace

Result<void> submit_run(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const std::string request_id = reader.get_text("request_id", kMaxRequestIdSizeBytes);
  if (request_id.empty()) reader.refuse_value("request_id", "a non-empty string");
  const Digest overrides_digest =
      reader.get_value("overrides_sha256") ? reader.get_digest("overrides_sha256") : Digest();
  const json* document = reader.get_value("job");
  if (document == nullptr) reader.refuse_value("job", "an object");
  const std::vector<std::string> report = read_input_report(reader);
  std::optional<pb::EnsembleMember> member;
  if (reader.get_value("ensemble")) member = read_ensemble_member(reader.get_object("ensemble"));
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  Result<pb::Job> job = parse_job(*document);
  RETURN_IF_ERROR(job);
  job->set_owner(request.principal.assign_owner(job->owner()));
  job->set_overrides_digest(overrides_digest);
  if (member) {
    const Result<json> settings = parse_json(member->settings_json());
    member->set_has_varied_owner(request.principal.token_name.empty() && settings &&
                                 settings->contains("owner"));
    *job->mutable_ensemble() = *member;
  }
  job->mutable_input_report()->Assign(report.begin(), report.end());

  const auto handle_job = [&service, request_id, respond](const pb::Job& resolved_job) {
    submit_job(service, request_id, resolved_job, respond);
  };
  const auto resolve_job = [&service, request_id, respond, handle_job](const pb::Job& given_job) {
    resolve_predecessor_slice(service.backend, given_job, request_id,
                              forward_errors<pb::Job>(respond, handle_job));
  };
  adopt_retry_source(service, request_id, *std::move(job),
                     forward_errors<pb::Job>(respond, resolve_job));
  return {};
}

Result<void> renew_uploads(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const json* digests = reader.get_value("sha256s");
  if (digests == nullptr || !digests->is_array())
    reader.refuse_value("sha256s", "an array of digests");
  const bool searches_cluster = reader.get_boolean("search", false);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  pb::ClientRequest node_request;
  pb::ClientRequest::RenewUploads& renewal = *node_request.mutable_renew_uploads();
  renewal.set_searches_cluster(searches_cluster);
  renewal.set_is_guaranteed(request.guarantees_uploads);
  for (const json& digest : *digests) {
    const json entry{{"sha256s", digest}};
    JsonReader entry_reader(entry, "the request body");
    renewal.add_digests(entry_reader.get_digest("sha256s"));
    RETURN_IF_ERROR(entry_reader.get_result());
  }
  const auto handle_answer = [respond](const pb::ClientResponse& answer) {
    json missing_digests = json::array();
    for (const Digest& digest : answer.missing_digests())
      missing_digests.push_back(format_hex(digest));
    respond(make_json_response({{"missing", std::move(missing_digests)}}));
  };
  send_node_request(service.backend, node_request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> get_upload_status(Service& service, const Request& request, const Responder& respond) {
  JsonReader path(request.path_parameters, "the path");
  const Digest digest = path.get_digest("sha256");
  RETURN_IF_ERROR(path.get_result());
  respond(make_json_response(
      {{"received_size_bytes", service.backend.get_received_size_bytes(digest)}}));
  return {};
}

Result<void> download_upload(Service& service, const Request& request, const Responder& respond) {
  JsonReader path(request.path_parameters, "the path");
  const Digest digest = path.get_digest("sha256");
  RETURN_IF_ERROR(path.get_result());
  pb::ClientRequest node_request;
  node_request.mutable_renew_uploads()->add_digests(digest);
  const auto handle_content = [respond](Result<BlobContent> content) {
    if (!content) return respond(Error{ErrorCode::kUnavailable, content.error().message});
    respond(Response{200, "application/octet-stream", {}, *std::move(content)});
  };
  const auto handle_answer = [&service, digest, respond,
                              handle_content](const pb::ClientResponse& answer) {
    if (answer.missing_digests().empty())
      return service.backend.read_blob(digest, kMaxStreamedBlobSizeBytes, handle_content);
    respond(
        make_error(ErrorCode::kNotFound, "this node has no blob sha256={}", format_hex(digest)));
  };
  send_node_request(service.backend, node_request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> plan_jobs(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  Result<PlanRequest> plan = parse_plan_request(*body);
  RETURN_IF_ERROR(plan);
  for (pb::Job& job : plan->jobs) job.set_owner(request.principal.assign_owner(job.owner()));
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  PlanOptions options = plan->options;
  options.samples_solvers = query.get_integer("sample", 0, 1, 1) == 1;
  options.includes_jobs = query.get_integer("job", 0, 1, 0) == 1;
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());

  const auto validation =
      std::make_shared<PlanValidation>(service, std::move(plan->jobs), options, respond);
  get_cluster_status(service.backend,
                     forward_errors<pb::ClusterStatus>(
                         respond, std::bind_front(&PlanValidation::start_validation, validation)));
  return {};
}

}  // namespace parareal::api
