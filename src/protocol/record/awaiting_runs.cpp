#include "protocol/record/awaiting_runs.h"

#include <algorithm>
#include <functional>

namespace parareal {
namespace {

// A further run relies on gossip only if all of these end before its summary has spread.
constexpr int kMaxAwaitingRunCount = 16;

bool may_await_predecessor(const Catalog& catalog, const std::string& run_id) {
  const pb::RunSummary* summary = catalog.find(run_id);
  return summary == nullptr || (is_active(*summary) && summary->index_entry().awaits_predecessor());
}

}  // namespace

bool add_awaiting_run(pb::Register& value, const std::string& run_id, const Catalog& catalog) {
  if (value.summary().is_deleted() || std::ranges::count(value.awaiting_run_ids(), run_id) > 0)
    return false;
  google::protobuf::RepeatedPtrField<std::string> run_ids;
  for (const std::string& id : value.awaiting_run_ids()) {
    if (may_await_predecessor(catalog, id)) *run_ids.Add() = id;
  }
  if (run_ids.size() >= kMaxAwaitingRunCount) return false;
  *run_ids.Add() = run_id;
  *value.mutable_awaiting_run_ids() = std::move(run_ids);
  return true;
}

bool has_awaiting_run(const pb::Register& value, const Catalog& catalog) {
  return catalog.has_awaiting_continuation(value.summary().run_id()) ||
         std::ranges::any_of(value.awaiting_run_ids(),
                             std::bind_front(may_await_predecessor, std::cref(catalog)));
}

}  // namespace parareal
