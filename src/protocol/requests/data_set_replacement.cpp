#include "protocol/requests/data_set_replacement.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "protocol/core/failure.h"

namespace parareal {
namespace {

// Reads the job's data sets and, if one is lost, their contents and those of all the others.
class DataSetSearch : public std::enable_shared_from_this<DataSetSearch> {
 public:
  DataSetSearch(NodeContext& context, pb::Job job, std::function<void(Result<pb::Job>)> handler)
      : context_(context),
        job_(std::move(job)),
        handler_(std::move(handler)),
        unread_ids_(job_.data_set_ids().begin(), job_.data_set_ids().end()) {}

  void read_next_data_set() {
    if (is_searching_ && missing_digests_.empty()) {
      job_.mutable_data_set_ids()->Assign(found_ids_.begin(), found_ids_.end());
      return handler_(job_);
    }
    if (unread_ids_.empty()) return error_ ? handler_(*error_) : handler_(job_);
    pb::ClientRequest request;
    request.mutable_data_set()->mutable_get()->set_include_blobs(is_searching_);
    const std::string data_set_id = std::move(unread_ids_.front());
    unread_ids_.pop_front();
    route_request(context_, data_set_id, request,
                  std::bind_front(&DataSetSearch::handle_data_set, shared_from_this()));
  }

 private:
  void handle_data_set(const pb::ClientResponse& response) {
    if (is_searching_ && has_error(response, ErrorCode::kUnavailable))
      error_ = {ErrorCode::kUnavailable, response.error_message()};
    if (!is_searching_ && response.run().has_failure()) begin_search();
    for (const pb::Blob& blob : response.run().data_set().data_set().content().blobs()) {
      if (missing_digests_.erase(blob.digest()) > 0) found_ids_.insert(response.run().run_id());
    }
    context_.runtime.defer([self = shared_from_this()] { self->read_next_data_set(); });
  }

  // A data set's content has the index of each of its series.
  void begin_search() {
    is_searching_ = true;
    for (const pb::ModelInput& input : job_.problem().model().inputs()) {
      if (input.is_series()) missing_digests_.insert(input.blob().digest());
    }
    unread_ids_.assign(job_.data_set_ids().begin(), job_.data_set_ids().end());
    for (const auto& [id, summary] : context_.catalog.get_table().get_entries()) {
      if (summary.is_data_set() && !summary.is_deleted()) unread_ids_.push_back(id);
    }
  }

  NodeContext& context_;
  pb::Job job_;
  const std::function<void(Result<pb::Job>)> handler_;
  std::deque<std::string> unread_ids_;
  bool is_searching_ = false;
  std::set<Digest> missing_digests_;
  std::set<std::string> found_ids_;
  std::optional<Error> error_;  // Of a data set that may be the replacement.
};

}  // namespace

void replace_lost_data_sets(NodeContext& context, pb::Job job,
                            std::function<void(Result<pb::Job> job)> handler) {
  std::make_shared<DataSetSearch>(context, std::move(job), std::move(handler))
      ->read_next_data_set();
}

}  // namespace parareal
