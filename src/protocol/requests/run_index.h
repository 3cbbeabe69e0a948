// Selects a page of runs from the catalog, without reading a record.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"
#include "protocol/queue/run_queue.h"

namespace parareal {

// Fails unless `cursor` is empty or a next_cursor.
Result<void> check_list_cursor(const std::string& cursor);

class RunIndex {
 public:
  RunIndex(NodeContext& context, RunQueue& queue) : context_(context), queue_(queue) {}

  // The runs of the catalog that `request` may cover, and whose records must be read first because
  // an earlier release decided their summaries.
  std::vector<std::string> list_unindexed_runs(const pb::ClientRequest::ListRuns& request) const;
  // Remembers the index entry of such a run.
  void add_entry(const pb::RunStatus& status);

  // Sets the page's brief statuses, and the other fields of a list. `read_statuses`, by run ID,
  // stand for the runs that the catalog lacks.
  void select_page(const pb::ClientRequest::ListRuns& request,
                   const std::map<std::string, pb::RunStatus>& read_statuses,
                   pb::ClientResponse& response);

 private:
  const pb::RunIndexEntry& get_entry(const pb::RunSummary& summary) const;
  // Calls `visit(summary)` for each run or data set that `request` covers, before its filter.
  template <typename Function>
  void visit_summaries(const pb::ClientRequest::ListRuns& request, Function visit) const;

  NodeContext& context_;
  RunQueue& queue_;
  std::map<std::string, pb::RunIndexEntry> added_entries_;  // By run ID.
};

}  // namespace parareal
