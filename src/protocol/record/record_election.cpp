#include "protocol/record/record_election.h"

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

namespace parareal {
namespace {

template <typename Row>
using Votes = std::vector<const Row*>;

// `get_part` selects the message that is compared. The winner's whole row replaces `own`.
template <typename Row, typename Projection>
ElectionOutcome elect_part(Row& own, Votes<Row> votes, Projection get_part) {
  votes.push_back(&own);
  std::map<std::string, Votes<Row>> votes_by_value;
  for (const Row* row : votes)
    votes_by_value[std::invoke(get_part, *row).SerializeAsString()].push_back(row);
  const auto count_votes = [](const auto& entry) { return entry.second.size(); };
  const Votes<Row>& winners = std::ranges::max_element(votes_by_value, {}, count_votes)->second;
  if (std::ranges::count(votes_by_value, winners.size(), count_votes) > 1)
    return ElectionOutcome::kTied;
  if (winners.back() != &own) own = *winners.back();
  return winners.size() > 1 ? ElectionOutcome::kConfirmed : ElectionOutcome::kUncontested;
}

template <typename Row, typename Projection, typename VersionProjection>
ElectionOutcome elect_row(Row& own, Votes<Row> votes, Projection get_constant_part,
                          VersionProjection get_version) {
  const ElectionOutcome outcome = elect_part(own, votes, get_constant_part);
  std::erase_if(votes, [&](const Row* row) {
    return std::invoke(get_version, *row) != std::invoke(get_version, own);
  });
  return std::max(outcome, elect_part(own, std::move(votes), std::identity()));
}

}  // namespace

ElectionOutcome elect_record(RecordContent& own, std::span<const RecordContent> others) {
  Votes<pb::Register> register_votes;
  std::map<int, Votes<pb::SavedSlice>> slice_votes;
  for (const RecordContent& other : others) {
    for (int count = other.is_verified ? 2 : 1; count > 0; --count) {
      register_votes.push_back(&other.value);
      for (const auto& [index, slice] : other.slices) slice_votes[index].push_back(&slice);
    }
  }
  ElectionOutcome outcome =
      elect_row(own.value, register_votes, &pb::Register::definition,
                [](const pb::Register& value) { return value.summary().version(); });
  for (auto& [index, slice] : own.slices) {
    outcome = std::max(outcome, elect_row(slice, slice_votes[index], &pb::SavedSlice::certificate,
                                          &pb::SavedSlice::revision));
  }
  return outcome;
}

}  // namespace parareal
