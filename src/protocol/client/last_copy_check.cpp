#include "protocol/client/last_copy_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <memory>

#include "protocol/client/mode_outcome.h"
#include "protocol/client/request_router.h"
#include "protocol/core/failure.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

constexpr size_t kMaxConcurrentRunCount = 64;

class RunCopyCheck : public std::enable_shared_from_this<RunCopyCheck> {
 public:
  RunCopyCheck(NodeContext& context, std::string run_id, std::set<std::string> leaving_names,
               OutcomeHandler handler)
      : context_(context),
        run_id_(std::move(run_id)),
        leaving_names_(std::move(leaving_names)),
        handler_(std::move(handler)) {}

  void read_record() {
    pb::ClientRequest request;
    request.mutable_get_run()->set_include_job(true);
    request.mutable_get_run()->set_include_slices(true);
    route_request(context_, run_id_, request,
                  std::bind_front(&RunCopyCheck::handle_record, shared_from_this()));
  }

 private:
  void handle_record(const pb::ClientResponse& response) {
    if (has_error(response, ErrorCode::kNotFound)) return send_outcome({});
    if (response.error_code() != 0) return send_outcome(make_read_error(response));
    const pb::RunStatus& run = response.run();
    if (run.record_holder_names().empty()) return send_outcome({});  // The record is lost.
    for (const pb::SavedSlice& slice : run.slices()) {
      for (const BlobRole role : list_blob_roles(slice.certificate())) {
        if (!loses_last_copy(get_copies(slice, role))) continue;
        return send_refusal(fmt::format("an array of slice {}", slice.certificate().slice_index()));
      }
    }
    for (const pb::ModelInput& input : run.job().problem().model().inputs()) {
      missing_input_names_[input.blob().digest()] = input.name();
    }
    saved_count_ = run.accepted_count();
    query_holders(run);
  }

  Error make_read_error(const pb::ClientResponse& response) const {
    std::vector<std::string> absent_names;
    for (const pb::Member* member : context_.membership.get_roster()) {
      if (!context_.membership.is_alive(*member)) absent_names.push_back(member->name());
    }
    return make_error(ErrorCode::kUnavailable,
                      "run {} cannot be read, and its last copies may be on {}. {}", run_id_,
                      fmt::join(leaving_names_, ", "),
                      absent_names.empty()
                          ? response.error_message()
                          : fmt::format("{}{}", kAbsentNodesAdvice, fmt::join(absent_names, " ")));
  }

  bool loses_last_copy(const Copies& copies) const {
    bool has_leaving_copy = false;
    for (const pb::NodeReference& copy : copies) {
      const bool is_leaving = leaving_names_.contains(copy.name());
      if (!is_leaving && is_confirmed_copy(context_.membership, copy)) return false;
      has_leaving_copy |= is_leaving;
    }
    return has_leaving_copy;
  }

  // A RecordSync without a register or slices changes no record. With the highest revisions, its
  // reply omits the slices.
  void query_holders(const pb::RunStatus& run) {
    pb::Envelope message = make_envelope(run_id_);
    message.mutable_record_sync()->mutable_revisions()->Resize(run.slice_count(), UINT32_MAX);
    for (const std::string& name : run.record_holder_names()) {
      ++pending_count_;
      context_.messenger.call(
          name, message, std::bind_front(&RunCopyCheck::handle_holder, shared_from_this(), name));
    }
  }

  void handle_holder(const std::string& name, const pb::Envelope* reply) {
    if (!handler_) return;
    --pending_count_;
    if (reply && reply->record_sync().has_decided() && reply->sender().name() == name) {
      add_holder_state(name, reply->record_sync());
    }
    if (has_remaining_record_ && missing_input_names_.empty()) return send_outcome({});
    if (pending_count_ > 0) return;
    if (!has_remaining_record_) return send_refusal("the record");
    check_missing_inputs();
  }

  void add_holder_state(const std::string& name, const pb::RecordSync& state) {
    const bool is_leaving = leaving_names_.contains(name);
    answering_names_.insert(name);
    has_remaining_record_ |=
        !is_leaving &&
        std::ranges::find(state.revisions(), 0) - state.revisions().begin() >= saved_count_;
    const auto& inputs = state.decided().definition().job().problem().model().inputs();
    const std::set<int> missing_indexes(state.missing_input_indexes().begin(),
                                        state.missing_input_indexes().end());
    for (int index = 0; index < inputs.size(); ++index) {
      if (missing_indexes.contains(index)) continue;
      if (is_leaving) {
        leaving_digests_.insert(inputs[index].blob().digest());
      } else {
        missing_input_names_.erase(inputs[index].blob().digest());
      }
    }
  }

  // An input that the leaving nodes lack too does not prevent their removal. One that is no holder
  // may have a spare or former copy, which a CopyRequest without sources finds.
  void check_missing_inputs() {
    for (const auto& [digest, input_name] : missing_input_names_) {
      const std::string subject = "model.inputs." + input_name;
      if (leaving_digests_.contains(digest)) return send_refusal(subject);
      pb::Envelope message = make_envelope(run_id_);
      message.mutable_copy_request()->set_digest(digest);
      for (const std::string& name : leaving_names_) {
        if (answering_names_.contains(name)) continue;
        ++pending_count_;
        context_.messenger.call(
            name, message,
            std::bind_front(&RunCopyCheck::handle_copy_result, shared_from_this(), subject));
      }
    }
    if (pending_count_ == 0) send_outcome({});
  }

  void handle_copy_result(const std::string& subject, const pb::Envelope* reply) {
    if (!handler_) return;
    if (!reply || !reply->has_copy_result() || reply->copy_result().is_stored()) {
      return send_refusal(subject);
    }
    if (--pending_count_ == 0) send_outcome({});
  }

  void send_refusal(const std::string& subject) {
    send_outcome(make_error(
        ErrorCode::kUnavailable,
        "without {}, no live node is known to have {} of run {}. Drain the node first, or repeat "
        "the removal with a longer --retry-timeout: after a restart or another removal, verifying "
        "and copying many runs takes minutes. A new copy needs an active node with disk space",
        fmt::join(leaving_names_, ", "), subject, run_id_));
  }

  void send_outcome(const Result<void>& outcome) { std::exchange(handler_, nullptr)(outcome); }

  NodeContext& context_;
  const std::string run_id_;
  const std::set<std::string> leaving_names_;
  OutcomeHandler handler_;
  int saved_count_ = 0;
  bool has_remaining_record_ = false;                  // With `saved_count_` certificates.
  std::map<Digest, std::string> missing_input_names_;  // No remaining holder has reported them.
  std::set<Digest> leaving_digests_;                   // Of the inputs on leaving holders.
  std::set<std::string> answering_names_;
  size_t pending_count_ = 0;
};

// Checks a bounded number of runs at a time, until the first error.
class CatalogCopyCheck : public std::enable_shared_from_this<CatalogCopyCheck> {
 public:
  CatalogCopyCheck(NodeContext& context, std::set<std::string> leaving_names,
                   OutcomeHandler handler)
      : context_(context), leaving_names_(std::move(leaving_names)), handler_(std::move(handler)) {
    for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
      if (!summary.is_deleted()) run_ids_.push_back(run_id);
    }
  }

  void advance_checks() {
    while (handler_ && started_count_ < run_ids_.size() &&
           pending_count_ < kMaxConcurrentRunCount) {
      ++pending_count_;
      std::make_shared<RunCopyCheck>(
          context_, run_ids_[started_count_++], leaving_names_,
          std::bind_front(&CatalogCopyCheck::handle_outcome, shared_from_this()))
          ->read_record();
    }
    if (handler_ && pending_count_ == 0) std::exchange(handler_, nullptr)({});
  }

 private:
  void handle_outcome(const Result<void>& outcome) {
    if (!handler_) return;
    if (!outcome) return std::exchange(handler_, nullptr)(outcome);
    --pending_count_;
    context_.runtime.defer([self = shared_from_this()] { self->advance_checks(); });
  }

  NodeContext& context_;
  const std::set<std::string> leaving_names_;
  OutcomeHandler handler_;
  std::vector<std::string> run_ids_;
  size_t started_count_ = 0;
  size_t pending_count_ = 0;
};

}  // namespace

void check_last_copies(NodeContext& context, std::set<std::string> leaving_names,
                       OutcomeHandler handler) {
  std::make_shared<CatalogCopyCheck>(context, std::move(leaving_names), std::move(handler))
      ->advance_checks();
}

}  // namespace parareal
