// The group of nodes that decides a run's creation and holds its record. It takes one node from
// each failure domain in turn, so a cluster with few domains has several members in each.
#pragma once

#include <string>
#include <vector>

#include "common/limits.h"
#include "protocol/placement/placement.h"

namespace parareal {

// The number of nodes in each failure domain.
using DomainSizes = std::vector<int>;

// Up to this size, a bare majority of a group decides a creation if all its nodes have caught up.
inline constexpr int kMaxSmallGroupSize = 5;

struct GroupLimits {
  int max_size = kMaxRecordHolderCount;
  // A group need not tolerate the loss of more failure domains than this.
  int max_lost_domain_count = kMaxRecordHolderCount;
  // By how many members the survivors of such a loss outnumber the lost ones.
  int min_margin = 2;
};

// How many of `domain_count` failure domains a group with one member in each can lose.
int count_tolerated_domains(int domain_count);

// How many members of a group remain after it loses its `lost_domain_count` largest domains.
int count_surviving_members(DomainSizes sizes, int group_size, int lost_domain_count);

// The size of the largest group that tolerates the loss of as many domains as one with a single
// member in each. For a given number of domains, it never decreases when a domain grows.
int choose_group_size(const DomainSizes& sizes, GroupLimits limits = {});

// `candidates` are in order of preference.
Members choose_group(const Members& candidates, GroupLimits limits = {});

// The run's group under the current roster, dead members included.
pb::RunSummary choose_first_holders(const Membership& membership, const std::string& run_id);

}  // namespace parareal
