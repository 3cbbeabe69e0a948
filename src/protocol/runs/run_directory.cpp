#include "protocol/runs/run_directory.h"

#include <algorithm>

#include "common/check.h"
#include "common/limits.h"
#include "protocol/core/hashing.h"
#include "protocol/core/task_properties.h"
#include "protocol/membership/run_control.h"
#include "protocol/placement/cpu_classes.h"
#include "protocol/placement/model_versions.h"
#include "protocol/placement/part_placement.h"
#include "protocol/placement/placement.h"
#include "protocol/placement/state_space.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

constexpr Intervals kRunCacheTime{600};
// The time that a bypass saves. If the late node is alive, each of its slices wastes up to a solve.
constexpr Intervals kMaxBypassSolveTime{kFailureTimeout.count - 1.5};

int64_t get_least_positive(int64_t known, int64_t candidate) {
  return candidate > 0 && (known == 0 || candidate < known) ? candidate : known;
}

}  // namespace

bool is_valid_definition(const pb::RunDefinition& definition) {
  const pb::Problem& problem = definition.job().problem();
  return problem.slice_count() >= 1 && problem.slice_count() <= kMaxSliceCount &&
         problem.step_count() >= problem.slice_count() && problem.step_count() <= kMaxStepCount;
}

uint64_t compute_definition_hash(const pb::RunDefinition& definition) {
  if (definition.job().awaits_predecessor() || needs_cpu_class(definition.job().problem()))
    return 0;
  pb::Job job = definition.job();
  if (job.problem().model().bundle().is_attached())
    job.mutable_problem()->mutable_model()->clear_bundle();
  return compute_hash(job.SerializeAsString()) | 1;
}

std::vector<std::string> get_live_holder_names(
    const Membership& membership,
    const google::protobuf::RepeatedPtrField<pb::NodeReference>& holders, size_t max_count) {
  std::vector<std::string> names;
  for (const bool is_last_resort : {false, true}) {
    for (const pb::NodeReference& holder : holders) {
      if (names.size() == max_count) return names;
      const bool is_avoided =
          membership.needs_replacement(holder) || membership.has_bad_links(holder.name());
      if (membership.is_alive(holder) && is_avoided == is_last_resort) {
        names.push_back(holder.name());
      }
    }
  }
  return names;
}

Run::Run(NodeContext& context, const BlobTable& blobs, BlobExchange& exchange,
         const PartFetcher& parts, std::string run_id)
    : context_(context),
      blobs_(blobs),
      exchange_(exchange),
      parts_(parts),
      run_id_(std::move(run_id)) {}

const Run::SliceNodes& Run::get_slice_nodes(int slice_index) {
  CHECK(definition_, "run_id={} is placed without its definition", run_id_);
  const uint64_t version = context_.get_routing_version();
  if (std::exchange(owner_routing_version_, version) != version) slice_nodes_.clear();
  const auto [entry, is_new] = slice_nodes_.try_emplace(slice_index);
  if (!is_new) return entry->second;
  auto& [placed_name, owner_name] = entry->second;
  placed_name = find_placed_name(context_.membership, run_id_, *definition_, slice_index);
  if (should_bypass(placed_name)) {
    owner_name = find_substitute(context_.membership, run_id_, *definition_, slice_index);
  }
  if (owner_name.empty())
    owner_name = find_slice_owner(context_.membership, run_id_, *definition_, slice_index);
  return entry->second;
}

Precedence Run::get_precedence() const {
  const pb::RunSummary* summary = context_.catalog.find(run_id_);
  return summary ? parareal::get_precedence(*summary, definition_->job())
                 : parareal::get_precedence(definition_->job());
}

std::string Run::get_owner_name(int slice_index) { return get_slice_nodes(slice_index).owner_name; }

std::string Run::get_placed_name(int slice_index) {
  return get_slice_nodes(slice_index).placed_name;
}

double Run::get_steps_per_slice() const {
  return static_cast<double>(get_problem().step_count()) / get_problem().slice_count();
}

void Run::record_task_time(const pb::Task& task, double work, Duration slot_time, bool is_split) {
  const int64_t time_us = std::max<int64_t>(slot_time.count(), 1);
  pb::RunProgress progress;
  if (task.kind() == pb::TASK_KIND_FINE) {
    progress.set_recent_solve_us(time_us);
    progress.set_recent_saved_count(progress_.saved_count());
    if (task.slice_index() == 0 && task.omitted_step_count() == 0)
      progress.set_first_solve_us(time_us);
    if (!is_split) progress.set_fastest_solve_us(time_us);
  }
  if (is_arithmetic(task) || task.kind() == pb::TASK_KIND_SAMPLE) {
    progress.set_startup_us(time_us);
  } else if (work >= 1) {  // The time of less work is mostly overhead.
    progress.set_derived_solve_us(
        static_cast<int64_t>(std::min(time_us * get_steps_per_slice() / work, 1e15)));
  }
  merge_progress(progress);
}

double Run::estimate_fine_solve_us() const {
  return progress_.fastest_solve_us() > 0 ? progress_.fastest_solve_us()
                                          : progress_.derived_solve_us();
}

bool Run::should_bypass(const std::string& name) const {
  const double solve_us = estimate_fine_solve_us();
  return context_.late_nodes.contains(name) && solve_us > 0 &&
         solve_us < context_.runtime.get_duration(kMaxBypassSolveTime).count();
}

std::vector<std::string> Run::get_source_names() const {
  std::vector<std::string> names = get_holder_names();
  if (context_.membership.is_alive(source_name_)) names.insert(names.begin(), source_name_);
  return names;
}

bool Run::fetch_definition(const std::string& source_name, DeferredCall& call) {
  if (!source_name.empty()) source_name_ = source_name;
  if (definition_) return true;
  definition_waiters_.push_back(call.make_requester());
  const std::vector<std::string> names = get_source_names();
  if (!names.empty() && context_.runtime.has_elapsed(queried_at_, kTickPeriod)) {
    query(names[failed_call_count_ % names.size()]);
  }
  return false;
}

bool Run::fetch_job(const std::string& source_name, DeferredCall& call) {
  if (!fetch_definition(source_name, call)) return false;
  record_input_use();
  bool has_inputs = std::ranges::none_of(list_awaited_parts(), [&](const auto& wait) {
    return context_.runtime.has_elapsed(wait.awaited_at, kInputWaitTimeout);
  });
  for (const JobBlob& entry : job_blobs_) {
    if (!entry.is_prefetched) continue;
    has_inputs &=
        exchange_.fetch(entry.blob.digest(), get_source_names(), call) == FetchState::kPresent;
  }
  return prepare_bundle(call) && has_inputs;
}

bool Run::prepare_bundle(DeferredCall& call) {
  if (awaits_model(context_.membership, get_problem())) {
    poll_progress(kRetryPeriod);
    return false;
  }
  if (!get_problem().model().has_bundle()) return true;
  const auto missing_digests = context_.runtime.get_environment().prepare_bundle(
      get_problem().model().bundle(),
      [&runtime = context_.runtime, request_call = call.make_requester()] {
        runtime.process_event(std::cref(request_call));
      });
  if (!missing_digests) return true;
  for (const Digest& digest : *missing_digests) {
    needed_bundle_digests_.insert(digest);
    fetch_bundle_blob(digest, call);
  }
  return false;
}

std::vector<JobBlob> Run::list_needed_blobs() const {
  std::vector<JobBlob> entries;
  std::ranges::copy_if(job_blobs_, std::back_inserter(entries), [&](const JobBlob& entry) {
    return entry.is_prefetched || needed_bundle_digests_.contains(entry.blob.digest());
  });
  return entries;
}

int64_t Run::count_missing_input_bytes() const {
  int64_t size_bytes = 0;
  for (const JobBlob& entry : job_blobs_) {
    if (entry.is_prefetched && !blobs_.contains(entry.blob.digest()))
      size_bytes += entry.blob.size_bytes();
  }
  return size_bytes;
}

bool Run::lacks_space_for_blob(const pb::Blob& blob) const {
  const Environment& environment = context_.runtime.get_environment();
  return !blobs_.contains(blob.digest()) && blob.size_bytes() > environment.get_free_disk_bytes() &&
         !environment.has_blob_file(blob.digest());
}

bool Run::lacks_space_for_input() const {
  return std::ranges::any_of(
             list_needed_blobs(),
             [&](const JobBlob& entry) { return lacks_space_for_blob(entry.blob); }) ||
         std::ranges::any_of(list_awaited_parts(), [&](const auto& wait) {
           return lacks_space_for_blob(wait.part.blob());
         });
}

std::vector<std::string> Run::list_job_blob_sources(const Digest& digest) const {
  std::vector<std::string> names = get_holder_names();
  sort_by_rendezvous_hash(names, context_.runtime.get_name() + digest, std::identity());
  return names;
}

FetchState Run::fetch_bundle_blob(const Digest& digest, DeferredCall& call) {
  return exchange_.fetch(digest, list_job_blob_sources(digest), call, /*can_recompute=*/false);
}

bool Run::has_job_blob(const Digest& digest) const {
  return std::ranges::any_of(job_blobs_,
                             [&](const JobBlob& entry) { return entry.blob.digest() == digest; });
}

void Run::report_unavailable_blob(DeferredCall& call) {
  pb::RecordReport report;
  for (const JobBlob& entry : job_blobs_) {
    if (needed_bundle_digests_.contains(entry.blob.digest()) &&
        fetch_bundle_blob(entry.blob.digest(), call) == FetchState::kExhausted) {
      report.set_awaited_input_name(entry.description);
    }
  }
  const std::vector waits = list_awaited_parts();
  const auto wait = std::ranges::find_if(waits, &PartFetcher::AwaitedPart::is_unavailable);
  for (const pb::ModelInput& input : get_problem().model().inputs()) {
    if (wait == waits.end() || input.blob().digest() != wait->part.input_digest()) continue;
    report.set_awaited_input_name("model.inputs." + input.name());
    if (!has_job_blob(wait->part.blob().digest()))
      report.set_awaited_part_digest(wait->part.blob().digest());
  }
  if (report.awaited_input_name().empty()) return;
  pb::Envelope message = make_envelope(0);
  *message.mutable_record_report() = report;
  for (const std::string& name : get_holder_names()) context_.messenger.send(name, message);
}

void Run::merge_progress(const pb::RunProgress& progress) {
  merge_definition_hash(progress.definition_hash());
  progress_.set_saved_count(std::max(progress_.saved_count(), progress.saved_count()));
  progress_.set_fastest_solve_us(
      get_least_positive(progress_.fastest_solve_us(), progress.fastest_solve_us()));
  progress_.set_derived_solve_us(
      get_least_positive(progress_.derived_solve_us(), progress.derived_solve_us()));
  progress_.set_first_solve_us(
      get_least_positive(progress_.first_solve_us(), progress.first_solve_us()));
  progress_.set_split_check_mask(progress_.split_check_mask() | progress.split_check_mask());
  if (progress.resident_slice_index() > progress_.resident_slice_index()) {
    progress_.set_resident_slice_index(progress.resident_slice_index());
    progress_.set_resident_node_name(progress.resident_node_name());
  }
  progress_.set_startup_us(std::max(progress_.startup_us(), progress.startup_us()));
  if (std::pair(progress.recent_saved_count(), progress.recent_solve_us()) >
      std::pair(progress_.recent_saved_count(), progress_.recent_solve_us())) {
    progress_.set_recent_saved_count(progress.recent_saved_count());
    progress_.set_recent_solve_us(progress.recent_solve_us());
  }
}

void Run::merge_definition_hash(uint64_t hash) {
  is_duplicate_ |= are_different_definitions(progress_.definition_hash(), hash);
  if (progress_.definition_hash() == 0) progress_.set_definition_hash(hash);
}

pb::Envelope Run::make_envelope(int slice_index) const {
  pb::Envelope envelope = parareal::make_envelope(run_id_, slice_index);
  *envelope.mutable_progress() = progress_;
  return envelope;
}

bool Run::is_slice_saved(int slice_index) const {
  return slice_index < progress_.saved_count() || context_.catalog.has_ended(run_id_);
}

bool Run::is_slice_on_demand(int slice_index) const {
  return is_slice_saved(slice_index) || context_.catalog.is_held(run_id_);
}

bool Run::is_slice_obsolete(int slice_index) const { return is_slice_saved(slice_index + 1); }

void Run::poll_progress(Intervals period) {
  if (!context_.runtime.has_elapsed(queried_at_, period)) return;
  const std::vector<std::string> names = get_holder_names(failed_call_count_ + 1);
  if (!names.empty()) query(names[failed_call_count_ % names.size()]);
}

void Run::confirm_progress(DeferredCall& call) {
  progress_waiters_.push_back(call.make_requester());
  if (!context_.runtime.restart_if_elapsed(confirmation_requested_at_, kTickPeriod)) return;
  report({}, guard_.wrap([this](bool is_recorded) {
    for (const Callback& waiter : std::exchange(progress_waiters_, {})) {
      if (is_recorded) waiter();
    }
  }));
}

void Run::report(const pb::RecordReport& report, std::function<void(bool)> handler,
                 int slice_index) {
  const std::vector<std::string> names = get_holder_names(failed_call_count_ + 1);
  if (names.empty()) {
    context_.runtime.defer([handler = std::move(handler)] { handler(false); });
    return;
  }
  pb::Envelope message = make_envelope(slice_index);
  *message.mutable_record_report() = report;
  const auto handle_reply = [this, handler = std::move(handler)](const pb::Envelope* reply) {
    const bool is_recorded = reply && reply->has_record_report();
    if (is_recorded) merge_progress(reply->progress());
    has_confirmed_progress_ |= is_recorded;
    failed_call_count_ += !is_recorded;
    handler(is_recorded);
  };
  context_.messenger.call(names[failed_call_count_ % names.size()], std::move(message),
                          guard_.wrap(handle_reply));
}

const google::protobuf::RepeatedPtrField<pb::NodeReference>& Run::get_holders() const {
  const pb::RunSummary* summary = context_.catalog.find(run_id_);
  return summary ? summary->holders() : holders_;
}

std::vector<std::string> Run::get_holder_names(size_t max_count) const {
  return get_live_holder_names(context_.membership, get_holders(), max_count);
}

void Run::query(const std::string& name) {
  if (std::exchange(is_querying_, true)) return;
  queried_at_ = context_.runtime.get_time();
  pb::Envelope message = make_envelope(0);
  message.mutable_run_query()->set_include_definition(
      !definition_ || awaits_model(context_.membership, get_problem()));
  if (definition_) message.mutable_run_query()->set_submitted_at_ms(definition_->submitted_at_ms());
  context_.messenger.call(name, std::move(message), guard_.wrap([this](const pb::Envelope* reply) {
    is_querying_ = false;
    if (reply) {
      merge_progress(reply->progress());
      adopt_information(reply->run_information());
    }
    failed_call_count_ += !reply || !definition_;
    // Waiters ask again at their next tick.
    definition_waiters_.clear();
  }));
}

void Run::adopt_information(const pb::RunInformation& information) {
  if (information.has_summary()) context_.catalog.merge_unverified(information.summary());
  if (!information.holders().empty()) holders_ = information.holders();
  if (!is_valid_definition(information.definition())) return;
  const uint64_t hash = compute_definition_hash(information.definition());
  if (hash == 0) return;  // The sender has not learned of the queued run's start.
  if (definition_) {
    if (hash != progress_.definition_hash()) return;
    adopt_attached_bundle(information.definition());
    return adopt_placement(information.definition());
  }
  definition_ = std::make_shared<pb::RunDefinition>(information.definition());
  job_blobs_ = list_job_blobs(definition_->job());
  problem_digest_ = compute_problem_digest(get_problem());
  merge_definition_hash(hash);
  progress_.set_definition_hash(hash);
  failed_call_count_ = 0;
  for (const Callback& waiter : definition_waiters_) waiter();
}

void Run::adopt_attached_bundle(const pb::RunDefinition& definition) {
  const pb::ModelSpecification& model = definition.job().problem().model();
  if (get_problem().model().has_bundle() || !model.has_bundle()) return;
  *definition_->mutable_job()->mutable_problem()->mutable_model()->mutable_bundle() =
      model.bundle();
  job_blobs_ = list_job_blobs(definition_->job());
}

void Run::adopt_placement(const pb::RunDefinition& definition) {
  *definition_->mutable_placement() = definition.placement();
  definition_->set_submitted_at_ms(definition.submitted_at_ms());
  slice_nodes_.clear();
}

RunDirectory::RunDirectory(NodeContext& context, BlobTable& blobs, BlobExchange& exchange)
    : context_(context),
      blobs_(blobs),
      exchange_(exchange),
      parts_(context, blobs, exchange, std::bind_front(&RunDirectory::locate_part_copies, this)),
      unused_call_(context.runtime, [] {}) {
  context.messenger.set_run_handler(pb::Envelope::kRunQuery, [this](const pb::Envelope& message) {
    record_loader_(message.run_id(), [this, message] { handle_query(message); });
  });
}

std::shared_ptr<Run> RunDirectory::get_run(const std::string& run_id) {
  context_.catalog.retain(run_id);
  std::shared_ptr<Run>& run = runs_[run_id];
  if (!run) run = std::make_shared<Run>(context_, blobs_, exchange_, parts_, run_id);
  run->used_at_ = context_.runtime.get_time();
  return run;
}

bool RunDirectory::has_record(const std::string& run_id) const {
  pb::Envelope reply;
  return record_reader_(make_envelope(run_id), reply);
}

std::set<int64_t> RunDirectory::get_state_sizes() const {
  std::set<int64_t> sizes_bytes;
  for (const auto& [run_id, run] : runs_) {
    if (run->definition_) sizes_bytes.insert(run->get_problem().state_size_bytes());
  }
  return sizes_bytes;
}

std::vector<std::string> RunDirectory::locate_part_copies(const Digest& problem_digest,
                                                          const Digest& digest) const {
  for (const auto& [run_id, run] : runs_) {
    if (run->problem_digest_ == problem_digest && run.use_count() > 1 && run->has_job_blob(digest))
      return run->list_job_blob_sources(digest);
  }
  return rank_part_nodes(context_.membership, digest);
}

void RunDirectory::maintain() {
  const int64_t free_bytes = context_.runtime.get_environment().get_free_disk_bytes();
  const bool is_space_short = std::ranges::any_of(runs_, [&](const auto& entry) {
    const Run& run = *entry.second;
    return run.definition_ && free_bytes < run.count_missing_input_bytes() +
                                               kAmpleStateCount * run.get_state_size_bytes();
  });
  std::set<Digest> problem_digests;
  std::erase_if(runs_, [&](const auto& entry) {
    Run& run = *entry.second;
    if (entry.second.use_count() > 1) {
      run.used_at_ = context_.runtime.get_time();
    } else if (context_.runtime.has_elapsed(run.used_at_, context_.catalog.has_ended(run.run_id_)
                                                              ? kRetryPeriod
                                                              : kRunCacheTime)) {
      return true;
    }
    context_.catalog.retain(run.run_id_);
    if (run.definition_) {
      // The inputs of the runs that wait must not keep the space from those that could advance.
      const bool keeps_inputs =
          !is_space_short || !context_.runtime.has_elapsed(run.inputs_used_at_, kCallTimeout);
      for (const JobBlob& job_blob : run.job_blobs_) {
        if (keeps_inputs && !job_blob.is_part) blobs_.touch(job_blob.blob.digest());
      }
      run.report_unavailable_blob(unused_call_);
      problem_digests.insert(run.problem_digest_);
    }
    return false;
  });
  parts_.maintain([&](const Digest& digest) { return problem_digests.contains(digest); });
  for (const int64_t size_bytes : get_state_sizes())
    parts_.release_disk_space(kRequiredStateCount * size_bytes);
}

void RunDirectory::handle_query(const pb::Envelope& message) {
  if (!context_.is_ready) return;
  pb::Envelope reply;
  pb::RunInformation& information = *reply.mutable_run_information();
  const pb::RunQuery& query = message.run_query();
  information.set_has_other_roster(query.has_roster_hash() &&
                                   query.roster_hash() != context_.membership.get_roster_hash());
  const auto run = runs_.find(message.run_id());
  if (!record_reader_(message, reply) && run != runs_.end() && run->second->definition_) {
    *reply.mutable_progress() = run->second->progress_;
    *information.mutable_holders() = run->second->holders_;
    if (query.include_definition()) {
      *information.mutable_definition() = *run->second->definition_;
    }
  }
  if (const pb::RunSummary* summary = context_.catalog.find(message.run_id())) {
    *information.mutable_holders() = summary->holders();
    if (message.sender_role() == pb::NODE_ROLE_COMPUTE) *information.mutable_summary() = *summary;
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

}  // namespace parareal
