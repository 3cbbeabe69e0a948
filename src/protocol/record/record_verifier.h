// Withholds each record that was stored without checksums, until the other holders have confirmed
// or outvoted it. Meanwhile, the record neither votes nor answers.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"
#include "protocol/record/record_election.h"

namespace parareal {

class RecordVerifier {
 public:
  // Receives a verified record and the rows of its slices, which are already written.
  using Handler = std::function<void(pb::StoredRecord, const StoredState&)>;

  RecordVerifier(NodeContext& context, Handler handler)
      : context_(context), handler_(std::move(handler)) {}

  void add_record(const pb::StoredRecord& stored, const StoredState& stored_state);
  bool contains(const std::string& run_id) const { return records_.contains(run_id); }
  std::vector<pb::RunSummary> list_summaries() const;
  // Names the holders and, only for a comparison, the content. `contains` holds for the run.
  void answer_query(const pb::Envelope& query, pb::RunInformation& information) const;
  // Calls `callback` once the record is verified, unless later calls displace it. `contains` holds.
  void defer_call(const std::string& run_id, Callback callback);
  void handle_tick() { start_rounds(); }

 private:
  // Its destruction discards the outstanding replies.
  struct Round {
    std::vector<RecordContent> replicas;
    int answer_count = 1;  // With this node.
    int pending_count = 0;
    CallbackGuard guard;
  };
  struct Record {
    RecordContent content;
    pb::AcceptorState acceptor;
    std::vector<Callback> deferred_calls;
    Instant started_at = kDistantPast;  // Of its latest round.
  };

  void start_rounds();
  void start_round(const std::string& run_id);
  void handle_reply(const std::string& run_id, const pb::Envelope* reply);
  void evaluate_round(const std::string& run_id);
  void release_record(const std::string& run_id, const RecordContent& content);

  NodeContext& context_;
  Handler handler_;
  std::map<std::string, Record> records_;
  std::map<std::string, Round> rounds_;
  std::string last_run_id_;  // The records get their rounds in turn.
};

}  // namespace parareal
