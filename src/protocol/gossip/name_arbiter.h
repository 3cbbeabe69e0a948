// Decides between two running processes that have one node name.
//
// Invariant: of two that reach each other, only the one with the smaller claim stops. That is the
// one whose disk is not in the cluster yet, or else the one that started later. A retired disk has
// no claim: it stops anyway.
#pragma once

#include <set>
#include <string>

#include "protocol/gossip/cluster_identity.h"

namespace parareal {

// Why the later of two processes stops.
std::string describe_duplicate_name(const std::string& name, const std::string& original_address);

class NameArbiter {
 public:
  NameArbiter(NodeContext& context, ClusterIdentity& identity);

  // Exchanges claims with the process at `address`, if it has this node's name.
  void claim_name(const std::string& address);
  // The latest address at which claim_name has found no such process.
  const std::string& get_vacated_address() const { return vacated_address_; }

 private:
  uint64_t get_uptime_us() const;
  pb::Envelope make_claim() const;
  // Stops this node if it loses. Returns whether the sender has its name.
  bool compare_claims(const pb::Envelope& message);

  NodeContext& context_;
  ClusterIdentity& identity_;
  const Instant started_at_ = context_.runtime.get_time();
  std::set<std::string> called_addresses_;
  std::string vacated_address_;
};

}  // namespace parareal
