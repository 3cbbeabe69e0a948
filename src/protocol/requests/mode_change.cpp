#include "protocol/requests/mode_change.h"

#include <algorithm>

#include "protocol/core/failure.h"
#include "protocol/requests/compute_node_modes.h"
#include "protocol/requests/mode_outcome.h"
#include "protocol/requests/mode_request.h"
#include "protocol/requests/node_removal.h"

namespace parareal {

void ModeChanger::change_modes(const pb::ClientRequest::SetNodeMode& request,
                               ResponseHandler handler) {
  const Result<void> validity =
      check_mode_request(context_.membership, request, /*has_read_majority=*/false);
  if (!validity) return handler(make_error_response(validity.error()));
  if (request.mode() == pb::NODE_MODE_REMOVED) return start_removal(request, std::move(handler));
  changes_.push_back({request, std::move(handler)});
  if (changes_.size() == 1) start_first_change();
}

void ModeChanger::start_removal(const pb::ClientRequest::SetNodeMode& request,
                                ResponseHandler handler) {
  const NodeNames names = list_node_names(request);
  if (std::ranges::all_of(names,
                          std::bind_front(&Membership::is_storage_node, &context_.membership)))
    return remove_nodes(context_, request, std::move(handler));
  // A majority knows of any later command than this one.
  exchange_modes(context_, names, [this, request, handler](const Result<ModeAnswers>& answers) {
    if (!answers) return handler(make_mode_error_response(kUnchangedModePrefix, answers.error()));
    const Result<void> precondition =
        check_mode_request(context_.membership, request, /*has_read_majority=*/true);
    if (!precondition) return handler(make_error_response(precondition.error()));
    const auto storage_request = remove_compute_nodes(context_, request);
    if (storage_request.node_name().empty()) return handler({});
    remove_nodes(context_, storage_request, handler);
  });
}

void ModeChanger::start_first_change() {
  reserve_mode_version(context_, list_node_names(changes_.front().request),
                       std::bind_front(&ModeChanger::write_first_change, this));
}

void ModeChanger::write_first_change(const Result<uint64_t>& version) {
  if (!version)
    return end_first_change(make_mode_error_response(kUnchangedModePrefix, version.error()));
  const pb::ClientRequest::SetNodeMode& request = changes_.front().request;
  const Result<void> precondition =
      check_mode_request(context_.membership, request, /*has_read_majority=*/true);
  if (!precondition) return end_first_change(make_error_response(precondition.error()));
  pb::Member value;
  value.set_mode(request.mode());
  value.set_mode_version(*version);
  write_modes(context_, list_node_names(request), value, [this](const Result<void>& outcome) {
    announce_compute_node_modes(context_, changes_.front().request);
    end_first_change(outcome ? pb::ClientResponse()
                             : make_mode_error_response(kUncertainModePrefix, outcome.error()));
  });
}

void ModeChanger::end_first_change(pb::ClientResponse response) {
  changes_.front().handler(std::move(response));
  changes_.pop_front();
  if (!changes_.empty()) start_first_change();
}

}  // namespace parareal
