#include "protocol/requests/input_distribution.h"

#include <deque>
#include <memory>

#include "common/large_blob.h"
#include "protocol/record/record_state.h"

namespace parareal {
namespace {

constexpr Intervals kInputCopyTimeout{10};
// How many holders copy from the submitting node at once, and from each holder that is complete.
constexpr int kFirstFanout = 4;
constexpr int kFanout = 3;
// A holder is asked for further inputs while less than this is outstanding, so that the timeout
// bounds the transfer of a few blobs and not of all.
constexpr int64_t kCopyWindowBytes = 24 << 20;

class InputDistribution : public std::enable_shared_from_this<InputDistribution> {
 public:
  InputDistribution(NodeContext& context, const pb::Register& value,
                    std::function<void(bool)> handler, uint64_t submission_id)
      : context_(context),
        summary_(value.summary()),
        submission_id_(submission_id),
        handler_(std::move(handler)) {
    for (const JobBlob& input : list_job_blobs(value.definition().job())) {
      blobs_.push_back(input.blob);
    }
    for (const pb::NodeReference& holder : summary_.holders()) {
      if (context.membership.is_alive(holder)) waiting_holders_.push_back(holder);
    }
  }

  void start() {
    if (blobs_.empty()) complete_count_ = std::exchange(waiting_holders_, {}).size();
    start_copies(context_.runtime.get_name(), kFirstFanout);
  }

 private:
  struct Copy {
    pb::NodeReference holder;
    std::string source_name;
    int64_t outstanding_bytes = 0;
    size_t request_count = 0;
    size_t reply_count = 0;
    size_t stored_count = 0;
  };

  void start_copies(const std::string& source_name, int count) {
    for (; count > 0 && !waiting_holders_.empty(); --count) {
      const auto copy = std::make_shared<Copy>(std::move(waiting_holders_.front()), source_name);
      waiting_holders_.pop_front();
      ++pending_count_;
      request_blobs(copy);
    }
    const bool is_on_majority = complete_count_ >= get_quorum_size(context_, summary_);
    if (handler_ && (is_on_majority || pending_count_ == 0)) {
      std::exchange(handler_, nullptr)(is_on_majority);
    }
  }

  void request_blobs(const std::shared_ptr<Copy>& copy) {
    while (copy->request_count < blobs_.size() && copy->outstanding_bytes < kCopyWindowBytes) {
      const pb::Blob& blob = blobs_[copy->request_count++];
      copy->outstanding_bytes += blob.size_bytes();
      request_blob(copy, blob);
    }
  }

  void request_blob(const std::shared_ptr<Copy>& copy, const pb::Blob& blob) {
    pb::Envelope message = make_envelope(summary_.run_id());
    pb::CopyRequest& request = *message.mutable_copy_request();
    request.set_digest(blob.digest());
    request.set_submission_id(submission_id_);
    if (is_large_blob(blob.size_bytes())) {
      request.set_size_bytes(blob.size_bytes());
      request.set_accepts_progress(true);
    }
    if (copy->source_name != context_.runtime.get_name())
      request.add_source_names(copy->source_name);
    request.add_source_names(context_.runtime.get_name());
    context_.messenger.call(
        copy->holder.name(), std::move(message),
        std::bind_front(&InputDistribution::handle_reply, shared_from_this(), copy, blob),
        kInputCopyTimeout);
  }

  void handle_reply(const std::shared_ptr<Copy>& copy, const pb::Blob& blob,
                    const pb::Envelope* reply) {
    if (reply && reply->copy_result().is_in_progress()) return request_blob(copy, blob);
    copy->outstanding_bytes -= blob.size_bytes();
    copy->stored_count +=
        reply && reply->copy_result().is_stored() && is_same_disk(reply->sender(), copy->holder);
    if (++copy->reply_count == copy->stored_count) request_blobs(copy);
    if (copy->reply_count < copy->request_count) return;
    --pending_count_;
    if (copy->stored_count < blobs_.size()) {
      // Asking all the others at once bounds the time until the client gets its answer.
      return start_copies(context_.runtime.get_name(), kMaxRecordHolderCount);
    }
    ++complete_count_;
    start_copies(copy->holder.name(), kFanout);
  }

  NodeContext& context_;
  const pb::RunSummary summary_;
  const uint64_t submission_id_;
  std::function<void(bool)> handler_;
  std::vector<pb::Blob> blobs_;
  std::deque<pb::NodeReference> waiting_holders_;
  int pending_count_ = 0;
  int complete_count_ = 0;
};

}  // namespace

void distribute_inputs(NodeContext& context, const pb::Register& value,
                       std::function<void(bool)> handler, uint64_t submission_id) {
  std::make_shared<InputDistribution>(context, value, std::move(handler), submission_id)->start();
}

void release_inputs(NodeContext& context, const pb::Register& value, uint64_t submission_id) {
  if (list_job_blobs(value.definition().job()).empty()) return;
  pb::Envelope message = make_envelope(value.summary().run_id());
  message.mutable_submission_abort()->set_submission_id(submission_id);
  for (const pb::NodeReference& holder : value.summary().holders()) {
    context.messenger.send(holder.name(), message);
  }
}

pb::Job extract_stored_job(const pb::ClientRequest& request) {
  pb::Job job = request.submit().job();
  if (request.has_dequeue_run()) {
    *job.mutable_problem() = request.dequeue_run().problem();
    *job.mutable_model_description() = request.dequeue_run().model_description();
  } else if (request.has_attach_model()) {
    *job.mutable_problem()->mutable_model()->mutable_bundle() = request.attach_model().bundle();
  }
  return job;
}

}  // namespace parareal
