// Reads the record's entries of one slice and of its predecessor. It needs no majority: any
// holder's entry is correct, and an outdated answer only repeats work.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/runs/run_directory.h"

namespace parareal {

class RecordLookup {
 public:
  // `change_call` is requested whenever there is a new answer.
  RecordLookup(NodeContext& context, Run& run, int slice_index, DeferredCall& change_call)
      : context_(context), run_(run), slice_index_(slice_index), change_call_(change_call) {}

  // Level-triggered: asks the live holders if that is due, and returns whether there is a recent
  // answer. The run has its definition.
  bool poll_answer();
  // Makes poll_answer wait for a new answer.
  void expire_answer();

  // The remaining functions describe the latest answer.
  bool has_slice(int slice_index) const { return answer_.slices.contains(slice_index); }
  // Whether a holder has the entry, or one that has caught up lacks it.
  bool is_conclusive(int slice_index) const {
    return has_slice(slice_index) || answer_.has_caught_up_holder;
  }
  // Whether the record has saved the slice with another start state or other outputs.
  bool contradicts(const pb::Certificate& certificate) const;
  // Absent without a checkpoint.
  std::optional<pb::LinkHistory> find_predecessor_history() const;
  std::vector<std::string> list_copy_names(const Digest& digest) const;

 private:
  struct Answer {
    std::map<int, pb::SavedSlice> slices;  // By slice index.
    bool has_caught_up_holder = false;
  };
  // Its destruction discards the outstanding replies.
  struct Round {
    Answer answer;
    size_t pending_count = 0;
    int missing_reply_count = 0;  // For a majority.
    CallbackGuard guard;
  };

  void start_round();
  void handle_reply(const pb::Envelope* reply);
  void finish_round();

  NodeContext& context_;
  Run& run_;
  const int slice_index_;
  DeferredCall& change_call_;
  std::unique_ptr<Round> round_;
  Answer answer_;
  Instant answered_at_ = kDistantPast;
};

}  // namespace parareal
