// Keeps one gang's entry in the slot ledger up to date.
#pragma once

#include "protocol/runs/run_directory.h"
#include "protocol/slots/slot_ledger.h"

namespace parareal {

class DemandPublisher {
 public:
  // Claims the gang for this node, for the sake of `slice_index`. The demand keeps the failures
  // and the usage of the previous leader's.
  DemandPublisher(const Runtime& runtime, SlotLedger& ledger, const Run& run, const GangKey& key,
                  int slice_index);

  // False once the gang is obsolete or another node has taken over.
  bool is_current() const;
  pb::SlotDemand& get_demand() { return demand_; }
  // Publishes the demand if it has changed by much, or the last publication is old.
  void publish_changes();

 private:
  bool must_spread_at_once() const;

  const Runtime& runtime_;
  SlotLedger& ledger_;
  const GangKey& key_;
  pb::SlotDemand demand_;
  pb::SlotDemand published_;
  Instant published_at_ = kDistantPast;
};

}  // namespace parareal
