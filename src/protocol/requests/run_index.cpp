#include "protocol/requests/run_index.h"

#include <algorithm>
#include <charconv>
#include <deque>
#include <set>

#include "protocol/membership/run_control.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/record_state.h"

namespace parareal {
namespace {

// The submission time and the run ID.
using SortKey = std::pair<int64_t, std::string_view>;

struct Row {
  SortKey key;
  const pb::RunSummary* summary;
  const pb::RunIndexEntry* entry;
};

std::optional<SortKey> parse_cursor(std::string_view cursor) {
  int64_t time_ms = 0;
  const auto [end, error] = std::from_chars(cursor.data(), cursor.data() + cursor.size(), time_ms);
  cursor.remove_prefix(end - cursor.data());
  if (error != std::errc() || !cursor.starts_with('-') || !is_valid_run_id(cursor.substr(1)))
    return std::nullopt;
  return SortKey(time_ms, cursor.substr(1));
}

using OmittedGroups = std::map<Precedence, pb::QueueStatus::OmittedGroup>;

void add_omitted_run(const pb::RunSummary& summary, const pb::RunIndexEntry& entry,
                     OmittedGroups& groups) {
  const Precedence precedence = get_precedence(summary, entry);
  pb::QueueStatus::OmittedGroup& group = groups[precedence];
  set_precedence(precedence, group);
  group.set_run_count(group.run_count() + 1);
  group.set_nominal_work(group.nominal_work() + entry.nominal_work());
}

pb::RunSummary make_summary(const pb::RunStatus& status) {
  pb::RunSummary summary;
  summary.set_run_id(status.run_id());
  summary.set_state(status.state());
  summary.set_awaits_start(status.awaits_start());
  *summary.mutable_control() = status.control();
  *summary.mutable_index_entry() = status.index_entry();
  return summary;
}

bool is_record_lost(const Membership& membership, const pb::RunSummary& summary) {
  return !summary.holders().empty() &&
         std::ranges::all_of(summary.holders(),
                             [&](const auto& holder) { return membership.is_retired(holder); });
}

pb::RunStatus make_brief_status(const Membership& membership, const Row& row) {
  const pb::RunSummary& summary = *row.summary;
  const pb::RunIndexEntry& entry = *row.entry;
  pb::RunStatus status;
  status.set_run_id(summary.run_id());
  status.set_name(entry.name());
  status.set_owner(entry.owner());
  set_precedence(get_precedence(summary, entry), status);
  status.set_submitted_at_ms(entry.submitted_at_ms());
  status.set_predecessor_run_id(entry.predecessor_run_id());
  status.set_state(is_record_lost(membership, summary) ? pb::RUN_STATE_FAILED : summary.state());
  if (status.state() == pb::RUN_STATE_RUNNING) {
    status.set_awaits_start(awaits_queue(summary));
    status.set_is_queued(entry.awaits_predecessor());
  }
  *status.mutable_control() = summary.control();
  status.mutable_control()->set_is_held(is_held(summary));
  if (entry.has_ensemble()) *status.mutable_ensemble() = entry.ensemble();
  if (entry.has_retry_source()) *status.mutable_retry_source() = entry.retry_source();
  *status.mutable_index_entry() = entry;
  status.mutable_index_entry()->clear_requirements();
  return status;
}

}  // namespace

Result<void> check_list_cursor(const std::string& cursor) {
  if (cursor.empty() || parse_cursor(cursor)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cursor=\"{:.80}\" is invalid; expected the next_cursor of a list", cursor);
}

template <typename Function>
void RunIndex::visit_summaries(const pb::ClientRequest::ListRuns& request, Function visit) const {
  Catalog& catalog = context_.catalog;
  if (request.omit_ended_runs()) {
    for (const std::string& run_id : catalog.get_active_run_ids()) visit(*catalog.find(run_id));
    return;
  }
  const std::string& prefix = request.filter().run_id_prefix();
  const auto& summaries = catalog.get_table().get_entries();
  for (auto item = summaries.lower_bound(prefix);
       item != summaries.end() && item->first.starts_with(prefix); ++item) {
    const pb::RunSummary& summary = item->second;
    if (!summary.is_deleted() && summary.is_data_set() == request.lists_data_sets()) visit(summary);
  }
}

std::vector<std::string> RunIndex::list_unindexed_runs(
    const pb::ClientRequest::ListRuns& request) const {
  std::vector<std::string> run_ids;
  visit_summaries(request, [&](const pb::RunSummary& summary) {
    if (!summary.has_index_entry() && !added_entries_.contains(summary.run_id()))
      run_ids.push_back(summary.run_id());
  });
  return run_ids;
}

void RunIndex::add_entry(const pb::RunStatus& status) {
  const pb::RunSummary* summary = context_.catalog.find(status.run_id());
  if (status.has_index_entry() && summary != nullptr && !summary->has_index_entry())
    added_entries_[status.run_id()] = status.index_entry();
}

const pb::RunIndexEntry& RunIndex::get_entry(const pb::RunSummary& summary) const {
  if (summary.has_index_entry()) return summary.index_entry();
  const auto added = added_entries_.find(summary.run_id());
  return added == added_entries_.end() ? summary.index_entry() : added->second;
}

void RunIndex::select_page(const pb::ClientRequest::ListRuns& request,
                           const std::map<std::string, pb::RunStatus>& read_statuses,
                           pb::ClientResponse& response) {
  const Membership& membership = context_.membership;
  *response.mutable_queue() = queue_.get_status();
  const std::vector<std::string> first_runs = queue_.list_first_runs(request.max_queued_count());
  const std::set<std::string_view> first_ids(first_runs.begin(), first_runs.end());
  const auto precedes = [&](const SortKey& first, const SortKey& second) {
    return request.is_newest_first() ? second < first : first < second;
  };
  const std::optional<SortKey> cursor = parse_cursor(request.cursor());

  std::vector<Row> rows;
  std::map<std::string_view, int> state_counts;
  OmittedGroups omitted_groups;
  const auto add_row = [&](const pb::RunSummary& summary) {
    const pb::RunIndexEntry& entry = get_entry(summary);
    if (!matches_filter(request.filter(), summary.run_id(), entry)) return;
    const std::string_view state =
        is_record_lost(membership, summary) ? "failed" : get_state_name(summary, entry);
    if (!matches_state(request.filter(), state)) return;
    ++state_counts[state];
    if (request.has_max_queued_count() && awaits_queue(summary) &&
        !first_ids.contains(summary.run_id())) {
      if (!is_held(summary)) add_omitted_run(summary, entry, omitted_groups);
      return;
    }
    const SortKey key(entry.submitted_at_ms(), summary.run_id());
    if (!cursor || precedes(*cursor, key)) rows.push_back({key, &summary, &entry});
  };
  visit_summaries(request, add_row);
  std::deque<pb::RunSummary> unpublished_summaries;
  for (const auto& [run_id, status] : read_statuses) {
    if (context_.catalog.find(run_id)) continue;
    const pb::RunSummary& summary = unpublished_summaries.emplace_back(make_summary(status));
    if (!request.omit_ended_runs() || is_active(summary)) add_row(summary);
  }
  for (const auto& [key, group] : omitted_groups)
    *response.mutable_queue()->add_omitted_groups() = group;
  for (const auto& [state, count] : state_counts)
    (*response.mutable_state_counts())[std::string(state)] = count;

  const int64_t row_count = request.max_count() > 0
                                ? std::min<int64_t>(request.max_count(), std::ssize(rows))
                                : std::ssize(rows);
  std::ranges::partial_sort(rows, rows.begin() + row_count, precedes, &Row::key);
  if (row_count < std::ssize(rows)) {
    const auto& [time_ms, run_id] = rows[row_count - 1].key;
    response.set_next_cursor(fmt::format("{}-{}", time_ms, run_id));
  }
  rows.resize(row_count);
  for (const Row& row : rows) {
    pb::RunStatus& status = *response.add_runs() = make_brief_status(membership, row);
    queue_.describe_position(status);
  }
}

}  // namespace parareal
