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

std::optional<SortKey> parse_cursor(std::string_view cursor) {
  int64_t time_ms = 0;
  const auto [end, error] = std::from_chars(cursor.data(), cursor.data() + cursor.size(), time_ms);
  cursor.remove_prefix(end - cursor.data());
  if (error != std::errc() || !cursor.starts_with('-') || !is_valid_run_id(cursor.substr(1)))
    return std::nullopt;
  return SortKey(time_ms, cursor.substr(1));
}

using OmittedGroups = std::map<Precedence, pb::QueueStatus::OmittedGroup>;

void add_omitted_run(const pb::RunSummary& summary, const pb::RunIndexEntry& entry, bool is_blocked,
                     OmittedGroups& groups) {
  const Precedence precedence = get_precedence(summary, entry);
  pb::QueueStatus::OmittedGroup& group = groups[precedence];
  set_precedence(precedence, group);
  group.set_run_count(group.run_count() + 1);
  group.set_blocked_count(group.blocked_count() + is_blocked);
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

pb::RunStatus make_brief_status(const Membership& membership, const pb::RunSummary& summary,
                                const pb::RunIndexEntry& entry) {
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

RunIndex::RunIndex(NodeContext& context, RunQueue& queue) : context_(context), queue_(queue) {
  context.catalog.add_summary_listener(
      [this](const pb::RunSummary& summary) { update_row(summary.run_id()); });
}

RunIndex::Row RunIndex::make_row(const pb::RunSummary& summary) const {
  const auto added =
      summary.has_index_entry() ? added_entries_.end() : added_entries_.find(summary.run_id());
  const pb::RunIndexEntry& entry =
      added == added_entries_.end() ? summary.index_entry() : added->second;
  return {.key = {entry.submitted_at_ms(), summary.run_id()},
          .summary = &summary,
          .entry = &entry,
          .state_name = is_record_lost(context_.membership, summary)
                            ? "failed"
                            : get_state_name(summary, entry),
          .is_indexed = summary.has_index_entry() || added != added_entries_.end()};
}

void RunIndex::update_row(const std::string& run_id) {
  if (roster_view_version_ != context_.membership.get_roster_view_version()) return;
  const pb::RunSummary& summary = *context_.catalog.find(run_id);
  if (const auto index = row_indexes_.extract(&summary)) {
    rows_[index.mapped()] = rows_.back();
    rows_.pop_back();
    if (index.mapped() < rows_.size())
      row_indexes_.at(rows_[index.mapped()].summary) = index.mapped();
  }
  if (summary.is_deleted() || summary.is_data_set()) return;
  row_indexes_[&summary] = rows_.size();
  rows_.push_back(make_row(summary));
}

const std::vector<RunIndex::Row>& RunIndex::list_rows(const pb::ClientRequest::ListRuns& request,
                                                      std::vector<Row>& buffer) {
  Catalog& catalog = context_.catalog;
  if (request.omit_ended_runs()) {
    for (const std::string& run_id : catalog.get_active_run_ids())
      buffer.push_back(make_row(*catalog.find(run_id)));
    return buffer;
  }
  const std::string& prefix = request.filter().run_id_prefix();
  const auto& summaries = catalog.get_table().get_entries();
  // Only a compute node erases summaries.
  if (prefix.empty() && !request.lists_data_sets() && !context_.runtime.is_compute_node()) {
    const uint64_t version = context_.membership.get_roster_view_version();
    if (std::exchange(roster_view_version_, version) == version) return rows_;
    rows_.clear();
    row_indexes_.clear();
    for (const auto& [run_id, summary] : summaries) update_row(run_id);
    return rows_;
  }
  for (auto item = summaries.lower_bound(prefix);
       item != summaries.end() && item->first.starts_with(prefix); ++item) {
    const pb::RunSummary& summary = item->second;
    if (!summary.is_deleted() && summary.is_data_set() == request.lists_data_sets())
      buffer.push_back(make_row(summary));
  }
  return buffer;
}

std::vector<std::string> RunIndex::list_unindexed_runs(const pb::ClientRequest::ListRuns& request) {
  std::vector<std::string> run_ids;
  std::vector<Row> buffer;
  for (const Row& row : list_rows(request, buffer)) {
    if (!row.is_indexed) run_ids.push_back(row.summary->run_id());
  }
  return run_ids;
}

void RunIndex::add_entry(const pb::RunStatus& status) {
  const pb::RunSummary* summary = context_.catalog.find(status.run_id());
  if (!status.has_index_entry() || summary == nullptr || summary->has_index_entry()) return;
  added_entries_[status.run_id()] = status.index_entry();
  update_row(status.run_id());
}

void RunIndex::select_page(const pb::ClientRequest::ListRuns& request,
                           const std::map<std::string, pb::RunStatus>& read_statuses,
                           pb::ClientResponse& response) {
  *response.mutable_queue() = queue_.get_status();
  const std::vector<std::string> first_runs = queue_.list_first_runs(request.max_queued_count());
  const std::set<std::string_view> first_ids(first_runs.begin(), first_runs.end());
  const auto precedes = [&](const SortKey& first, const SortKey& second) {
    return request.is_newest_first() ? second < first : first < second;
  };
  const std::optional<SortKey> cursor = parse_cursor(request.cursor());

  pb::RunFilter entry_filter = request.filter();
  entry_filter.clear_states();
  const bool has_entry_filter = entry_filter.ByteSizeLong() > 0;

  std::vector<const Row*> rows;
  std::map<std::string_view, int> state_counts;
  OmittedGroups omitted_groups;
  const auto add_row = [&](const Row& row) {
    if (!matches_state(request.filter(), row.state_name) ||
        (has_entry_filter && !matches_filter(entry_filter, row.summary->run_id(), *row.entry))) {
      return;
    }
    ++state_counts[row.state_name];
    if (request.has_max_queued_count() && awaits_queue(*row.summary) &&
        !first_ids.contains(row.key.second)) {
      if (!is_held(*row.summary)) {
        add_omitted_run(*row.summary, *row.entry, queue_.is_start_blocked(*row.summary),
                        omitted_groups);
      }
      return;
    }
    if (!cursor || precedes(*cursor, row.key)) rows.push_back(&row);
  };
  std::vector<Row> buffer;
  std::ranges::for_each(list_rows(request, buffer), add_row);
  std::deque<pb::RunSummary> unpublished_summaries;
  std::deque<Row> unpublished_rows;
  for (const auto& [run_id, status] : read_statuses) {
    if (context_.catalog.find(run_id)) continue;
    const pb::RunSummary& summary = unpublished_summaries.emplace_back(make_summary(status));
    if (!request.omit_ended_runs() || is_active(summary))
      add_row(unpublished_rows.emplace_back(make_row(summary)));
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
    const auto& [time_ms, run_id] = rows[row_count - 1]->key;
    response.set_next_cursor(fmt::format("{}-{}", time_ms, run_id));
  }
  rows.resize(row_count);
  for (const Row* row : rows) {
    pb::RunStatus& status = *response.add_runs() =
        make_brief_status(context_.membership, *row->summary, *row->entry);
    queue_.describe_position(status);
    if (status.state() == pb::RUN_STATE_RUNNING && !row->summary->holders().empty() &&
        !can_change_register(context_.membership, *row->summary)) {
      status.set_is_blocked(true);
    }
  }
}

}  // namespace parareal
