#include "protocol/requests/record_creation.h"

#include <memory>

#include "protocol/core/environment.h"
#include "protocol/core/failure.h"
#include "protocol/record/proposal.h"

namespace parareal {
namespace {

constexpr int kMaxProposalCount = 3;
// A change sends the register twice in one message, and may enlarge it.
constexpr size_t kMaxCreatedRegisterSizeBytes = kMaxMessageSizeBytes / 3;

class RecordCreation : public std::enable_shared_from_this<RecordCreation> {
 public:
  RecordCreation(NodeContext& context, pb::Register value, pb::ClientRequest request,
                 Callback handle_abort, ResponseHandler handler)
      : context_(context),
        value_(std::move(value)),
        request_(std::move(request)),
        handle_abort_(std::move(handle_abort)),
        handler_(std::move(handler)) {}

  void propose(uint64_t round) {
    ++proposal_count_;
    Result<CreationQuorum> quorum =
        context_.settled_roster.make_creation_quorum(value_.summary().run_id());
    if (!quorum) return refuse_request(make_error_response(quorum.error()));
    propose_creation(context_, std::move(*quorum), value_, round,
                     std::bind_front(&RecordCreation::handle_outcome, shared_from_this()));
  }

 private:
  void handle_outcome(const ProposalOutcome& outcome) {
    const std::string& run_id = value_.summary().run_id();
    has_sent_value_ |= outcome.has_sent_value;
    if (outcome.decided) {
      route_request(context_, *outcome.decided, request_, handler_);
    } else if (context_.catalog.find(run_id)) {
      route_request(context_, run_id, request_, handler_);
    } else if (proposal_count_ < kMaxProposalCount) {
      propose(outcome.highest_round + 1);
    } else {
      refuse_request(make_unavailable_response(context_.membership, outcome.awaited_summary));
    }
  }

  void refuse_request(pb::ClientResponse response) {
    // Any later proposer may decide a value that one node has accepted.
    if (!has_sent_value_) handle_abort_();
    handler_(std::move(response));
  }

  NodeContext& context_;
  pb::Register value_;
  pb::ClientRequest request_;
  Callback handle_abort_;
  ResponseHandler handler_;
  int proposal_count_ = 0;
  bool has_sent_value_ = false;
};

}  // namespace

void create_record(NodeContext& context, pb::Register value, pb::ClientRequest request,
                   Callback handle_abort, ResponseHandler handler) {
  if (const size_t size_bytes = value.ByteSizeLong(); size_bytes > kMaxCreatedRegisterSizeBytes) {
    handle_abort();
    return handler(make_error_response(
        make_error(ErrorCode::kInvalidArgument,
                   "the record of run_id={} would have size_bytes={}; expected at most {}: use "
                   "shorter names, or fewer keys, parts or files",
                   value.summary().run_id(), size_bytes, kMaxCreatedRegisterSizeBytes)));
  }
  std::make_shared<RecordCreation>(context, std::move(value), std::move(request),
                                   std::move(handle_abort), std::move(handler))
      ->propose(/*round=*/1);
}

}  // namespace parareal
