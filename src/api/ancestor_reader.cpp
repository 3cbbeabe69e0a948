#include "api/ancestor_reader.h"

#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "protocol/core/failure.h"
#include "scheme/certificate/disproof.h"

namespace parareal::api {

struct AncestorReader::Search {
  pb::RunStatus run;
  Callback<pb::RunStatus> callback;
  std::vector<pb::UnfinishedAncestor> pending_ancestors{};
  std::set<std::tuple<std::string, bool, bool>> visited_keys{};
  std::optional<Error> error{};  // Of an undecided ancestor, which another's disproof overrides.

  void report_disproof(const std::string& code) {
    run.set_disproving_failure_code(code);
    callback(std::move(run));
  }

  // `error_bound` is that of the slice through which the run rests on the owner of `ancestors`.
  void add_ancestors(const Ancestors& ancestors, double error_bound) {
    for (pb::UnfinishedAncestor ancestor : ancestors) {
      if (ancestor.is_retry_source()) ancestor.set_error_bound(error_bound);
      if (visited_keys
              .emplace(ancestor.run_id(), ancestor.error_bound() > 0, ancestor.is_retry_source())
              .second) {
        pending_ancestors.push_back(std::move(ancestor));
      }
    }
  }
};

void AncestorReader::add_ancestor_failure(pb::RunStatus run,
                                          const Callback<pb::RunStatus>& callback) {
  const auto search = std::make_shared<Search>(std::move(run), callback);
  search->add_ancestors(search->run.unfinished_ancestors(), /*error_bound=*/1);
  continue_search(search);
}

void AncestorReader::continue_search(const std::shared_ptr<Search>& search) {
  while (!search->pending_ancestors.empty()) {
    const pb::UnfinishedAncestor ancestor = std::move(search->pending_ancestors.back());
    search->pending_ancestors.pop_back();
    if (const auto entry = final_ancestors_.find(ancestor.run_id());
        entry != final_ancestors_.end()) {
      search->add_ancestors(entry->second, ancestor.error_bound());
      continue;
    }
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(ancestor.run_id());
    return backend_.send_request(
        request, std::bind_front(&AncestorReader::handle_ancestor, this, search, ancestor));
  }
  if (search->error) return search->callback(*search->error);
  search->callback(std::move(search->run));
}

void AncestorReader::handle_ancestor(const std::shared_ptr<Search>& search,
                                     const pb::UnfinishedAncestor& ancestor,
                                     const pb::ClientResponse& response) {
  if (response.error_code() != 0 && !has_error(response, ErrorCode::kNotFound)) {
    pb::ClientRequest request;
    *request.mutable_confirm_bounds() = ancestor;
    const Error error{static_cast<ErrorCode>(response.error_code()), response.error_message()};
    return backend_.send_request(request, [this, search, error](const pb::ClientResponse& answer) {
      if (answer.error_code() != 0) search->error = error;
      const std::string& code = answer.disproving_failure_code();
      code.empty() ? continue_search(search) : search->report_disproof(code);
    });
  }
  const pb::RunStatus& run = response.run();
  const std::string& code =
      response.has_run() ? run.disproving_failure_code() : response.disproving_failure_code();
  // The request ID of a retry removes the cause of duplicate_run.
  const bool is_resolved =
      ancestor.is_retry_source() && code == make_duplicate_run_failure().code();
  if (!is_resolved && disproves_bound(code, ancestor.error_bound()))
    return search->report_disproof(code);
  if (run.state() == pb::RUN_STATE_COMPLETE)
    final_ancestors_[ancestor.run_id()] = run.unfinished_ancestors();
  search->add_ancestors(run.unfinished_ancestors(), ancestor.error_bound());
  continue_search(search);
}

}  // namespace parareal::api
