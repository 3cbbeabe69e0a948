#include "protocol/requests/node_removal.h"

#include <algorithm>
#include <memory>

#include "protocol/core/failure.h"
#include "protocol/requests/departure_service.h"
#include "protocol/requests/mode_outcome.h"
#include "protocol/requests/mode_request.h"
#include "protocol/requests/removal_check.h"

namespace parareal {
namespace {

class NodeRemoval : public std::enable_shared_from_this<NodeRemoval> {
  // The handler of a round, which calls `next_step` with its value if the removal may continue.
  template <typename Value, typename Step>
  ResultHandler<Value> continue_with(Step next_step) {
    return [this, self = shared_from_this(), next_step](const Result<Value>& result) {
      if (!result) return send_error(result.error());
      const Result<void> precondition =
          check_mode_request(membership_, request_, /*has_read_majority=*/true);
      if (!precondition) return send_conflict(precondition.error());
      // A concurrent request may have removed some of the nodes.
      if (std::ranges::any_of(names_, std::bind_front(&NodeRemoval::is_removed, this))) {
        return select_nodes();
      }
      if constexpr (std::is_invocable_v<Step, NodeRemoval*>) {
        std::invoke(next_step, this);
      } else {
        std::invoke(next_step, this, *result);
      }
    };
  }

 public:
  NodeRemoval(NodeContext& context, pb::ClientRequest::SetNodeMode request, ResponseHandler handler)
      : context_(context), request_(std::move(request)), handler_(std::move(handler)) {}

  void select_nodes() {
    NodeNames silent_names;
    NodeNames running_names;
    for (const std::string& name : list_node_names(request_)) {
      if (!is_removed(name))
        (membership_.is_alive(name) ? running_names : silent_names).insert(name);
    }
    are_silent_ = !silent_names.empty();
    names_ = are_silent_ ? silent_names : running_names;
    if (names_.empty()) return acknowledge_removal();
    // While a node is absent, the quorum may suffice only once the roster has shrunk.
    const auto is_dead = [this](const pb::Member* member) {
      return !membership_.is_alive(*member);
    };
    if (!are_silent_ && std::ranges::any_of(membership_.get_roster(), is_dead)) {
      names_ = {*running_names.begin()};
    }
    exchange_modes(context_, list_node_names(request_),
                   continue_with<ModeAnswers>(&NodeRemoval::start_removal),
                   make_exchange_options());
  }

 private:
  bool is_removed(const std::string& name) const {
    return membership_.find(name)->mode() == pb::NODE_MODE_REMOVED;
  }

  ModeExchangeOptions make_exchange_options() const {
    const auto check = are_silent_ ? check_silent_removal_quorum : check_running_removal_quorum;
    return {.merges_catalogs = true,
            .check_answers = std::bind_front(check, std::cref(context_), names_)};
  }

  void start_removal(const ModeAnswers& answers) {
    const Result<void> safety = are_silent_ ? check_holder_majorities(context_, names_, answers)
                                            : check_remaining_domains(context_, names_);
    if (!safety) return send_error(safety.error());
    has_started_ = true;
    request_.clear_expected_versions();
    for (const std::string& name : list_node_names(request_)) {
      auto& expected = *request_.add_expected_versions();
      expected.set_node_name(name);
      expected.set_mode_version(membership_.find(name)->mode_version());
    }
    if (are_silent_) return await_first_check();
    // At an equal version, NODE_MODE_DRAINING wins. The client's expected versions stay valid, and
    // every later change supersedes this one.
    for (const std::string& name : names_) {
      pb::Member member = *membership_.find(name);
      member.set_mode(pb::NODE_MODE_DRAINING);
      membership_.merge(member, /*is_rumor=*/true);
    }
    error_prefix_ = "";
    // Of two concurrent removals, at least one checks the quorum with the other's drain.
    exchange_modes(context_, names_, continue_with<ModeAnswers>(&NodeRemoval::await_first_check),
                   make_exchange_options());
  }

  void await_check(void (NodeRemoval::*next_step)()) {
    const auto handle_status = [next_step](NodeRemoval* self, const pb::DepartureStatus& status) {
      if (status.remaining_count() == 0) return (self->*next_step)();
      self->handler_(make_mode_error_response(
          kPendingRemovalPrefix, make_error(ErrorCode::kUnavailable, "{} copies or records: {}",
                                            status.remaining_count(), status.obstacle())));
    };
    query_departure(context_, {names_, /*is_removal=*/true, are_silent_},
                    continue_with<pb::DepartureStatus>(handle_status));
  }

  void await_first_check() { await_check(&NodeRemoval::reserve_fence_version); }

  void reserve_fence_version() {
    reserve_mode_version(context_, names_, continue_with<uint64_t>(&NodeRemoval::write_fence));
  }

  void write_fence(uint64_t version) {
    pb::Member value;
    value.set_mode(pb::NODE_MODE_DRAINING);
    value.set_mode_version(version);
    value.set_is_fenced(true);
    error_prefix_ = "";
    write_modes(context_, names_, value, continue_with<void>(&NodeRemoval::await_final_check));
  }

  void await_final_check() { await_check(&NodeRemoval::write_removal); }

  void write_removal() {
    for (const std::string& name : names_) {
      CHECK(membership_.find(name)->is_fenced(), "node {} is removed without a fence", name);
      membership_.set_mode(name, pb::NODE_MODE_REMOVED);
    }
    select_nodes();
  }

  void acknowledge_removal() {
    exchange_modes(context_, list_node_names(request_),
                   [handler = handler_](const Result<ModeAnswers>& answers) {
                     handler(answers
                                 ? pb::ClientResponse()
                                 : make_mode_error_response(kUncertainModePrefix, answers.error()));
                   });
  }

  void send_error(const Error& error) { handler_(make_mode_error_response(error_prefix_, error)); }

  // A client repeats a request whose versions were outdated, but not one that was cancelled.
  void send_conflict(const Error& error) {
    if (!has_started_) return handler_(make_error_response(error));
    handler_(make_error_response(make_error(
        ErrorCode::kConflict, "a node was resumed or drained during the check of its removal")));
  }

  NodeContext& context_;
  Membership& membership_ = context_.membership;
  pb::ClientRequest::SetNodeMode request_;
  const ResponseHandler handler_;
  // The nodes that are being removed together.
  NodeNames names_;
  bool are_silent_ = false;
  bool has_started_ = false;
  std::string_view error_prefix_ = kUnchangedModePrefix;
};

}  // namespace

void remove_nodes(NodeContext& context, const pb::ClientRequest::SetNodeMode& request,
                  ResponseHandler handler) {
  if (list_node_names(request).contains(context.runtime.get_name())) {
    return handler(make_error_response(make_error(
        ErrorCode::kUnavailable, "node {} cannot acknowledge its own removal; ask another node",
        context.runtime.get_name())));
  }
  std::make_shared<NodeRemoval>(context, request, std::move(handler))->select_nodes();
}

}  // namespace parareal
