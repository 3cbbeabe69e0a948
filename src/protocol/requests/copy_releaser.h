// Unpins this node's copies of ended runs' slices once other nodes have replaced them.
//
// Safety does not depend on the record being current. It follows from two conditions:
// - This node has not confirmed the copy under its current boot ID. No revision of the record,
//   including a minority's or a future one, therefore counts the copy without a new CopyRequest.
// - Nodes in two failure domains have confirmed theirs, in reply to calls made under that boot ID.
//   By the first condition, that aborts their own releases.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/blobs/blob_table.h"

namespace parareal {

class CopyReleaser {
 public:
  CopyReleaser(NodeContext& context, BlobTable& blobs) : context_(context), blobs_(blobs) {}

  void handle_tick();

 private:
  using CopiesByName = std::map<std::string, pb::NodeReference>;
  struct Verification {
    CopiesByName replacements;
    size_t pending_count;
    Instant started_at;
    bool has_failed = false;
  };
  // Its destruction discards the outstanding replies.
  struct RunCheck {
    explicit RunCheck(std::string id) : run_id(std::move(id)) {}

    std::string run_id;
    std::map<Digest, CopiesByName> queued_replacements;
    std::map<Digest, Verification> verifications;
    bool should_retry = false;
    CallbackGuard guard;
  };

  void enqueue_runs(bool was_drained);
  void check_next_run();
  void find_surplus_copies(const pb::RunStatus& run);
  void advance_check();
  void handle_verification(const Digest& digest, const pb::NodeReference& copy,
                           const pb::Envelope* reply);

  NodeContext& context_;
  BlobTable& blobs_;
  // Of this node, at the last enqueue_runs.
  uint64_t boot_id_ = 0;
  uint64_t mode_version_ = context_.membership.get_self().mode_version();
  // The runs to check, and for each whether this process was drained since its last check.
  std::map<std::string, bool> pending_runs_;
  // A pass visits `pending_runs_` in order. Empty before its first run.
  std::string last_run_id_;
  Instant next_check_time_ = kDistantPast;
  Intervals pass_delay_{};
  bool has_pass_failed_ = false;
  bool should_revoke_confirmations_ = false;
  Instant revoked_at_ = kDistantPast;
  std::optional<RunCheck> check_;
};

}  // namespace parareal
