// Selects a page of runs from the catalog, without reading a record.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "protocol/context/node_context.h"
#include "protocol/queue/run_queue.h"

namespace parareal {

// Fails unless `cursor` is empty or a next_cursor.
Result<void> check_list_cursor(const std::string& cursor);

class RunIndex {
 public:
  RunIndex(NodeContext& context, RunQueue& queue);

  // The runs of the catalog that `request` may cover, and whose records must be read first because
  // an earlier release decided their summaries.
  std::vector<std::string> list_unindexed_runs(const pb::ClientRequest::ListRuns& request);
  // Remembers the index entry of such a run.
  void add_entry(const pb::RunStatus& status);

  // Sets the page's brief statuses, and the other fields of a list. `read_statuses`, by run ID,
  // stand for the runs that the catalog lacks.
  void select_page(const pb::ClientRequest::ListRuns& request,
                   const std::map<std::string, pb::RunStatus>& read_statuses,
                   pb::ClientResponse& response);

 private:
  // What a list needs of every run, whose summary is scattered over the heap.
  struct Row {
    std::pair<int64_t, std::string_view> key;  // The submission time and the run ID.
    const pb::RunSummary* summary;
    const pb::RunIndexEntry* entry;
    std::string_view state_name;
    bool is_indexed;
  };

  Row make_row(const pb::RunSummary& summary) const;
  // Does nothing while `rows_` is outdated.
  void update_row(const std::string& run_id);
  // The runs or data sets that `request` covers, before its filter. The result is either `rows_` or
  // `buffer`, and is valid during the event.
  const std::vector<Row>& list_rows(const pb::ClientRequest::ListRuns& request,
                                    std::vector<Row>& buffer);

  NodeContext& context_;
  RunQueue& queue_;
  std::map<std::string, pb::RunIndexEntry> added_entries_;  // By run ID.
  std::vector<Row> rows_;  // Of all runs that are not deleted, in no order.
  std::unordered_map<const pb::RunSummary*, size_t> row_indexes_;
  uint64_t roster_view_version_ = 0;  // Of `rows_`, since the state of a lost record depends on it.
};

}  // namespace parareal
