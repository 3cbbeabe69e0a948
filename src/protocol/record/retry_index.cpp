#include "protocol/record/retry_index.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <vector>

#include "common/run_id.h"
#include "protocol/core/failure.h"
#include "protocol/queue/index_entry.h"
#include "scheme/certificate/disproof.h"

namespace parareal {
namespace {

bool has_indexed_outcome(const pb::RunSummary& summary) {
  return !is_active(summary) && summary.has_index_entry() && !lacks_failure_code(summary);
}

}  // namespace

RetryIndex::RetryIndex(Catalog& catalog) : catalog_(catalog) {
  for (const auto& [run_id, summary] : catalog.get_table().get_entries()) add_summary(summary);
  catalog.add_listener(std::bind_front(&RetryIndex::add_summary, this));
}

void RetryIndex::add_summary(const pb::RunSummary& summary) {
  const pb::RetrySource& source = summary.index_entry().retry_source();
  if (source.reused_slice_count() > 0 &&
      (summary.state() == pb::RUN_STATE_FAILED || summary.state() == pb::RUN_STATE_CANCELLED)) {
    retry_ids_[source.run_id()].insert(summary.run_id());
  }
  if (!summary.deleted_retry_source_id().empty())
    retry_ids_[summary.deleted_retry_source_id()].insert(summary.run_id());
}

std::string RetryIndex::find_source_id(const std::string& run_id) const {
  const pb::RunSummary* summary = catalog_.find(run_id);
  if (summary == nullptr) return "";
  const pb::RetrySource& source = summary->index_entry().retry_source();
  return source.reused_slice_count() > 0 ? source.run_id() : summary->deleted_retry_source_id();
}

std::set<std::string> RetryIndex::list_ended_retries(const std::string& run_id,
                                                     const pb::RetrySource& source) const {
  std::set<std::string> source_ids = {run_id};
  std::string id = source.reused_slice_count() > 0 ? source.run_id() : find_source_id(run_id);
  while (!id.empty() && source_ids.insert(id).second) id = find_source_id(id);
  std::set<std::string> run_ids;
  for (const std::string& source_id : source_ids) {
    if (const auto entry = retry_ids_.find(source_id); entry != retry_ids_.end())
      run_ids.insert(entry->second.begin(), entry->second.end());
    // A tombstone of format 5 names no source, but the default request ID of a retry does.
    for (const pb::RunSummary* retry =
             catalog_.find(compute_run_id(format_retry_request_id(source_id)));
         retry != nullptr;
         retry = catalog_.find(compute_run_id(format_retry_request_id(retry->run_id())))) {
      if (!retry->disproving_failure_code().empty()) run_ids.insert(retry->run_id());
    }
  }
  return run_ids;
}

void RetryIndex::add_ended_retries(pb::RunStatus& run) const {
  if (run.state() == pb::RUN_STATE_COMPLETE || run.accepted_count() == 0) return;
  std::set<std::string> run_ids = list_ended_retries(run.run_id(), run.retry_source());
  run_ids.erase(run.run_id());
  for (const std::string& run_id : run_ids) {
    pb::UnfinishedAncestor& retry = *run.add_unfinished_ancestors();
    retry.set_run_id(run_id);
    retry.set_error_bound(1);
    retry.set_is_retry_source(true);
  }
}

std::string RetryIndex::find_retry_failure_code(const std::string& run_id) const {
  std::vector<std::string> source_ids = {run_id};
  // The tombstone may not have reached this node yet.
  if (const pb::RunSummary* summary = catalog_.find(run_id)) {
    if (summary->state() == pb::RUN_STATE_COMPLETE) return "";
    if (!summary->deleted_retry_source_id().empty())
      source_ids.push_back(summary->deleted_retry_source_id());
  }
  std::string result;
  std::set<std::string> visited_ids = {run_id};
  for (size_t index = 0; index < source_ids.size(); ++index) {
    for (const std::string& retry_id : list_ended_retries(source_ids[index], {})) {
      const pb::RunSummary* retry = catalog_.find(retry_id);
      if (retry == nullptr || !visited_ids.insert(retry_id).second) continue;
      source_ids.push_back(retry_id);
      const std::string& code = retry->is_deleted()
                                    ? retry->disproving_failure_code()
                                    : retry->index_entry().disproving_failure_code();
      // duplicate_run concerns the retry's request ID, not its slices.
      if (!code.empty() && code != make_duplicate_run_failure().code() &&
          !disproves_bound(result, /*error_bound=*/0)) {
        result = code;
      }
    }
  }
  return result;
}

std::optional<std::string> RetryIndex::find_disproof(const pb::UnfinishedAncestor& ancestor) const {
  struct Link {
    std::string run_id;
    bool is_retry_source;
    // Of the slice on which the bounds rest. Absent if they may not rest on this run.
    std::optional<double> min_error_bound;
    auto operator<=>(const Link&) const = default;
  };
  std::vector<Link> pending_links = {
      {ancestor.run_id(), ancestor.is_retry_source(), ancestor.error_bound()}};
  std::set<Link> visited_links;
  bool is_decided = true;
  while (!pending_links.empty()) {
    const auto [link, is_new] = visited_links.insert(std::move(pending_links.back()));
    pending_links.pop_back();
    if (!is_new || link->run_id.empty()) continue;
    const pb::RunSummary* summary = catalog_.find(link->run_id);
    if (summary == nullptr || (!summary->is_deleted() && !has_indexed_outcome(*summary))) {
      is_decided = false;
      continue;
    }
    for (const std::string& code : list_failure_codes(*summary)) {
      if (!disproves_bound(code, ancestor.error_bound()) ||
          (link->is_retry_source && code == make_duplicate_run_failure().code())) {
        continue;
      }
      if (link->min_error_bound && disproves_bound(code, *link->min_error_bound)) return code;
      is_decided = false;
    }
    if (summary->is_deleted()) continue;
    // The catalog lacks a run's inherited bound, which is at most that of any of its slices.
    const pb::RunIndexEntry& entry = summary->index_entry();
    pending_links.push_back({entry.predecessor_run_id(), /*is_retry_source=*/false,
                             link->min_error_bound ? std::optional(0.0) : std::nullopt});
    if (summary->state() == pb::RUN_STATE_COMPLETE) continue;
    const pb::RetrySource& source = entry.retry_source();
    pending_links.push_back(
        {source.run_id(), /*is_retry_source=*/true,
         source.reused_slice_count() > 0 ? link->min_error_bound : std::nullopt});
    for (const std::string& retry_id : list_ended_retries(link->run_id, source))
      pending_links.push_back({retry_id, /*is_retry_source=*/true, link->min_error_bound});
  }
  return is_decided ? std::optional(std::string()) : std::nullopt;
}

std::vector<std::string> RetryIndex::list_failure_codes(const pb::RunSummary& summary) const {
  if (summary.is_deleted())
    return {summary.disproving_failure_code(), find_retry_failure_code(summary.run_id())};
  if (summary.state() == pb::RUN_STATE_COMPLETE) return {};
  const pb::RunIndexEntry& entry = summary.index_entry();
  return {entry.disproving_failure_code(), entry.retry_source().disproving_failure_code()};
}

}  // namespace parareal
