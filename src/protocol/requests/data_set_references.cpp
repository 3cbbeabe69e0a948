#include "protocol/requests/data_set_references.h"

#include <algorithm>
#include <memory>
#include <set>

#include "common/run_id.h"
#include "protocol/core/failure.h"
#include "protocol/record/data_set_record.h"

namespace parareal {
namespace {

using DataSetIds = google::protobuf::RepeatedPtrField<std::string>;

constexpr int kMaxConcurrentLookupCount = 64;
// A submission normally creates its run within this time after it has stored its reference.
constexpr Intervals kCreationDelay{2};

void add_references(NodeContext& context, DataSetIds data_set_ids, const std::string& run_id,
                    bool is_confirmed, const ResponseHandler& handler) {
  if (data_set_ids.empty()) return handler({});
  const std::string data_set_id = *data_set_ids.rbegin();
  data_set_ids.RemoveLast();
  pb::ClientRequest request;
  request.mutable_data_set()->mutable_add_reference()->set_run_id(run_id);
  request.mutable_data_set()->mutable_add_reference()->set_is_confirmed(is_confirmed);
  route_request(context, data_set_id, request, [=, &context](pb::ClientResponse response) {
    if (response.run().has_data_set())
      return add_references(context, data_set_ids, run_id, is_confirmed, handler);
    if (response.error_code() != 0 && !has_error(response, ErrorCode::kNotFound))
      return handler(std::move(response));
    handler(make_error_response(
        make_error(ErrorCode::kConflict,
                   "the job's data_set_id={} is unknown, deleted or lost; import it again{}",
                   data_set_id, is_confirmed ? ", and submit with a new request ID" : "")));
  });
}

void confirm_references(NodeContext& context, const ResponseHandler& handler,
                        const pb::ClientResponse& submitted) {
  const std::string& run_id = submitted.run().run_id();
  const auto handle_confirmation = [=, &context](const pb::ClientResponse& confirmation) {
    if (confirmation.error_code() == 0) return handler(submitted);
    if (!has_error(confirmation, ErrorCode::kConflict)) return handler(confirmation);
    // A deletion has overtaken the creation. The run would otherwise fail with input_lost.
    pb::ClientRequest request;
    request.mutable_cancel_run()->set_run_id(run_id);
    route_request(context, run_id, request,
                  [=](const pb::ClientResponse&) { handler(confirmation); });
  };
  add_references(context, submitted.run().data_set_ids(), run_id, /*is_confirmed=*/true,
                 handle_confirmation);
}

class Deletion : public std::enable_shared_from_this<Deletion> {
 public:
  Deletion(NodeContext& context, std::string data_set_id, const pb::DataSet& data_set,
           bool is_dry_run, ResponseHandler handler)
      : context_(context),
        data_set_id_(std::move(data_set_id)),
        data_set_(data_set),
        is_dry_run_(is_dry_run),
        references_(data_set.references().begin(), data_set.references().end()),
        handler_(std::move(handler)) {
    request_.set_reference_version(data_set.reference_version());
  }

  void advance_lookups() {
    while (!references_.empty() && pending_count_ < kMaxConcurrentLookupCount) {
      const pb::DataSetReference reference = std::move(references_.back());
      references_.pop_back();
      ++pending_count_;
      pb::ClientRequest request;
      request.mutable_get_run();
      route_request(context_, reference.run_id(), request,
                    std::bind_front(&Deletion::handle_run, shared_from_this(), reference));
    }
    if (pending_count_ > 0 || !handler_) return;
    if (!unknown_references_.empty()) {
      ++pending_count_;
      return context_.messenger.start_timer(
          kCreationDelay, std::bind_front(&Deletion::repeat_lookups, shared_from_this()));
    }
    const ResponseHandler handler = std::exchange(handler_, nullptr);
    // A holder could execute the request after the last of these runs has been deleted.
    if (const Result<void> checked = check_references_are_stale(data_set_, request_); !checked)
      return handler(make_error_response(checked.error()));
    if (!is_dry_run_) return send_data_set_deletion(context_, data_set_id_, request_, handler);
    pb::ClientResponse response;
    *response.mutable_run()->mutable_data_set()->mutable_data_set() = data_set_;
    handler(std::move(response));
  }

 private:
  void repeat_lookups() {
    --pending_count_;
    has_waited_ = true;
    references_ = std::exchange(unknown_references_, {});
    advance_lookups();
  }

  void handle_run(const pb::DataSetReference& reference, const pb::ClientResponse& response) {
    --pending_count_;
    const bool is_absent = has_error(response, ErrorCode::kNotFound);
    if (is_absent && !response.is_run_deleted() && !reference.is_confirmed() && !has_waited_) {
      unknown_references_.push_back(reference);
    } else if (is_absent ||
               (response.has_run() && !may_need_data_set(response.run(), data_set_id_))) {
      *request_.add_stale_references() = reference;
    }
    context_.runtime.defer([self = shared_from_this()] { self->advance_lookups(); });
  }

  NodeContext& context_;
  const std::string data_set_id_;
  const pb::DataSet data_set_;
  const bool is_dry_run_;
  std::vector<pb::DataSetReference> references_;          // Those that are not looked up yet.
  std::vector<pb::DataSetReference> unknown_references_;  // Their runs may be in creation.
  bool has_waited_ = false;
  ResponseHandler handler_;
  pb::DataSetRequest::Delete request_;
  int pending_count_ = 0;
};

}  // namespace

bool may_need_data_set(const pb::RunStatus& run, const std::string& data_set_id) {
  // Only a status that comes from the run's job has a slice_count.
  return run.is_unavailable() || run.slice_count() == 0 ||
         std::ranges::count(run.data_set_ids(), data_set_id) > 0;
}

void submit_with_references(NodeContext& context, const pb::ClientRequest::Submit& request,
                            const std::function<void(ResponseHandler)>& submit,
                            const ResponseHandler& handler) {
  const std::string run_id = compute_run_id(request.request_id());
  const auto handle_references = [=, &context](const pb::ClientResponse& response) {
    if (response.error_code() != 0) return handler(response);
    submit(std::bind_front(confirm_references, std::ref(context), handler));
  };
  // A run that exists keeps the data sets with which it was created.
  add_references(context,
                 context.catalog.find(run_id) ? DataSetIds() : request.job().data_set_ids(), run_id,
                 /*is_confirmed=*/false, handle_references);
}

void add_unreferenced_runs(const Catalog& catalog, const std::string& data_set_id,
                           pb::DataSet& data_set) {
  if (!data_set.has_unreferenced_runs()) return;
  std::set<std::string> run_ids;
  for (const pb::DataSetReference& reference : data_set.references())
    run_ids.insert(reference.run_id());
  for (const auto& [run_id, summary] : catalog.get_table().get_entries()) {
    if (std::ranges::count(summary.index_entry().data_set_ids(), data_set_id) > 0 &&
        !run_ids.contains(run_id))
      data_set.add_references()->set_run_id(run_id);
  }
}

void delete_data_set(NodeContext& context, RunLister& lister, const std::string& data_set_id,
                     const pb::DataSet& data_set, const ResponseHandler& handler, bool is_dry_run) {
  const auto look_up_runs = [&context, data_set_id, is_dry_run, handler](const pb::DataSet& value) {
    std::make_shared<Deletion>(context, data_set_id, value, is_dry_run, handler)->advance_lookups();
  };
  if (!data_set.has_unreferenced_runs()) return look_up_runs(data_set);
  pb::ClientRequest::ListRuns request;
  request.mutable_filter()->set_data_set_id(data_set_id);
  request.set_is_brief(true);
  request.set_asks_all_nodes(true);
  lister.list_runs(request, [=, &context](pb::ClientResponse list) {
    if (list.error_code() != 0) return handler(std::move(list));
    if (list.has_cluster()) {
      return handler(make_error_response(make_error(ErrorCode::kUnavailable,
                                                    "the nodes that do not answer may know of runs "
                                                    "that need data set {:?}; start or remove them",
                                                    data_set.name())));
    }
    pb::DataSet complete = data_set;
    add_unreferenced_runs(context.catalog, data_set_id, complete);
    for (const pb::RunStatus& run : list.runs()) {
      if (!context.catalog.find(run.run_id())) complete.add_references()->set_run_id(run.run_id());
    }
    look_up_runs(complete);
  });
}

void send_data_set_deletion(NodeContext& context, const std::string& data_set_id,
                            const pb::DataSetRequest::Delete& deletion,
                            const ResponseHandler& handler) {
  pb::ClientRequest request;
  *request.mutable_data_set()->mutable_delete_data_set() = deletion;
  route_request(context, data_set_id, request, [handler](const pb::ClientResponse& response) {
    handler(response.is_run_deleted() ? pb::ClientResponse() : response);
  });
}

}  // namespace parareal
