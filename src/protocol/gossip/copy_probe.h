// Tells a node that has moved to another address from a copy whose original cluster still runs.
#pragma once

#include <map>
#include <set>
#include <string>

#include "common/result.h"
#include "protocol/core/node_config.h"
#include "protocol/wire.pb.h"

namespace parareal {

// It runs before the Node exists, so that neither side merges or stores anything.
class CopyProbe {
 public:
  CopyProbe(const NodeConfig& config, const StoredState& stored_state);

  // Where to send make_request. Empty unless the data directory was last used at another address.
  const std::set<std::string>& get_unanswered_addresses() const { return unanswered_addresses_; }
  std::string make_request(const std::string& address) const;
  void handle_message(std::string_view bytes);

  // Fails with kConflict if the answers so far show a running original.
  Result<void> check_answers() const;

 private:
  const NodeConfig& config_;
  pb::ClusterIdentity identity_;
  std::string former_address_;
  std::map<std::string, uint64_t> start_numbers_by_name_;
  std::set<std::string> unanswered_addresses_;
  // Of the original, or of a member that knows a start of any node that the directory lacks.
  std::string member_address_;
  bool has_original_answered_ = false;
  // Another seed is in the stored roster, or has answered as a node of this directory's cluster.
  bool has_member_seed_ = false;
};

}  // namespace parareal
