// Brings a store up to date with one run; see docs/internals/delivery.md.
#pragma once

#include <list>

#include "delivery/command_delivery.h"
#include "delivery/record_reader.h"
#include "delivery/result_claim.h"
#include "delivery/stored_data_set.h"
#include "protocol/client.pb.h"

namespace parareal {

class RunDelivery {
 public:
  // `run` has its job and is not queued. `keeps_partial_mean` is as in RecordReader.
  RunDelivery(std::shared_ptr<ObjectStore> store, const pb::RunStatus& run,
              bool keeps_partial_mean);
  RunDelivery(const RunDelivery&) = delete;
  RunDelivery& operator=(const RunDelivery&) = delete;

  // Whether `run` has the definition with which this was created.
  bool has_definition(const pb::RunStatus& run) const { return claim_.has_definition(run); }

  // Publishes the slices of `run`, unless the store has a higher prefix. If the run
  // has ended, success means that the store has confirmed every object. A command
  // model needs `open_blob` in place of `read_array`, and a large state needs `open_array`. Blocks.
  Result<void> publish_slices(const pb::RunStatus& run, const ArrayReader& read_array,
                              const BlobOpener& open_blob = nullptr,
                              const ArrayOpener& open_array = nullptr);

  // Of the last successful publish_slices.
  const pb::DeliveryProgress& get_progress() const { return progress_; }

 private:
  struct SeriesDelivery {
    ResultSeries series;
    RecordReader reader;
    std::shared_ptr<StoredDataSet> data_set;
    std::vector<PreparedRecord> stored_records{};  // Without their values.
  };

  // Also starts anew if the claim was absent.
  Result<void> claim_data_sets();
  // Announces `prefix` and returns true, unless the store has a higher one.
  Result<bool> raise_prefix(const ResultPrefix& prefix);
  // Both return the size of the result in the store.
  Result<int64_t> publish_files(const pb::RunStatus& run, const BlobOpener& open_blob);
  Result<int64_t> publish_data_sets(const pb::RunStatus& run, bool is_superseded,
                                    const ArrayReader& read_array, const ArrayOpener& open_array);
  Result<void> publish_series(SeriesDelivery& delivery,
                              std::span<const pb::Certificate> certificates,
                              const pb::RunStatus& run, const ArrayReader& read_array,
                              const ArrayOpener& open_array) const;
  // Appends the states after those in `records` without holding one in memory.
  Result<void> stream_states(std::span<const pb::Certificate> certificates,
                             const ArrayOpener& open_array, ResultWriter& writer,
                             std::vector<PreparedRecord>& records) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string run_id_;
  const pb::Job job_;
  const std::string key_;  // Of the first series.
  ResultClaim claim_;
  const bool keeps_partial_mean_;
  std::list<SeriesDelivery> series_;
  CommandDelivery command_delivery_{store_, key_};
  pb::DeliveryProgress progress_;
};

}  // namespace parareal
