// The settings and the stored state with which a Node starts.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/limits.h"
#include "protocol/core/environment.h"

namespace parareal {

// Indexed by pb::NodeRole.
inline constexpr std::array<std::string_view, 2> kNodeRoleNames{"storage", "compute"};

struct NodeConfig {
  std::string name;
  pb::NodeRole role = pb::NODE_ROLE_STORAGE;
  std::string address;  // Where other nodes reach this one.
  std::string api_url;
  std::string failure_domain;
  // The only cluster that the node joins. If its disk is in a cluster, it is in this one.
  // A compute node with 0 joins the cluster of the first seed that answers.
  uint64_t cluster_id = 0;
  // A node that knows no member contacts these.
  std::vector<std::string> seed_addresses;
  int solve_slot_count = 1;
  int max_started_run_count = 0;  // 0 derives it from the cluster's solve slots.
  int max_active_run_count = kMaxUnfinishedRunCount;
  // Idle records of ended and queued runs leave the memory beyond this many slices in total.
  int record_cache_slice_count = 32'768;
  std::string cpu_class{};
  int64_t memory_bytes = 0;  // The most that a worker can get; 0 if unknown.
  int64_t input_cache_size_bytes = int64_t{1} << 30;
  // How long a run waits for the repeated import of a data set's lost part.
  Duration import_timeout = std::chrono::hours(12);
  // The get_model_id of each built-in model, and the name of each registered one.
  std::vector<std::string> models;
  std::vector<std::string> bundle_runtimes;  // Each get_bundle_runtime that the node accepts.
  std::vector<std::string> store_names{};    // Those to which the node can deliver.
  // Every protocol timeout is a multiple of this. A silent node is replaced after 6 intervals.
  Duration heartbeat_interval = std::chrono::seconds(1);
  // Must differ at every start. The disk ID and boot ID derive from it.
  uint64_t random_seed = 0;
};

struct StoredState {
  std::map<std::string, std::string> metadata;
  // The blobs in the store, not yet verified.
  std::vector<Digest> blob_digests;
  // As the node last knew it. It is not on the node's disk.
  MemberList member_list = {};
};

}  // namespace parareal
