// The rounds with which a majority of the roster orders the changes of a node's mode.
//
// They are the phases of Paxos, with Member.mode_version as the ballot, except that gossip spreads
// every write. Invariants:
// - A version is written only after a majority has promised it, so it exceeds every version that
//   was promised before its reservation began. A delayed write therefore supersedes no later one.
// - A write is acknowledged only if a majority has stored it before promising a higher version.
//   Every reservation of a higher version therefore sees it, or a later write.
// - A majority is one of both the caller's roster and the settled one, so any two intersect even if
//   nodes join during a partition.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/record/record_service.h"

namespace parareal {

using NodeNames = std::set<std::string>;
template <typename Value>
using ResultHandler = std::function<void(const Result<Value>& result)>;

struct ModeAnswers {
  std::vector<pb::NodeReference> nodes;
  std::vector<pb::RunSummary> unpublished_runs;  // As in ModeExchange.
};

struct ModeExchangeOptions {
  bool merges_catalogs = false;
  // A condition that the answers must meet besides being a majority.
  std::function<Result<void>(const ModeAnswers& answers)> check_answers = nullptr;
};

void serve_mode_exchanges(NodeContext& context, const RecordService& records);

// In the functions below, `handler` runs once. A compute node among `names` may be forgotten at any
// time, but must be a member at the call of write_modes.

// Merges the entries of `names` with those of a majority, in both directions, and learns of every
// drain that this majority has stored.
void exchange_modes(NodeContext& context, const NodeNames& names,
                    ResultHandler<ModeAnswers> handler, ModeExchangeOptions options = {});
// Has a majority promise a new version. This node's entries of `names` are then current.
void reserve_mode_version(NodeContext& context, const NodeNames& names,
                          const ResultHandler<uint64_t>& handler);
// Gives `names` the mode, reserved mode_version and is_fenced of `value`. After an error, that may
// still take effect.
void write_modes(NodeContext& context, const NodeNames& names, const pb::Member& value,
                 const ResultHandler<void>& handler);

}  // namespace parareal
