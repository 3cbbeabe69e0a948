#include "delivery/run_delivery.h"

#include <ranges>

#include "common/large_blob.h"
#include "job/delivery_target.h"
#include "result/command_result.h"
#include "result/job_result.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// Smaller states are read in parallel batches, which need several times their size.
bool is_streamed_size(int64_t size_bytes) { return size_bytes > int64_t{1} << 20; }

}  // namespace

RunDelivery::RunDelivery(std::shared_ptr<ObjectStore> store, const pb::RunStatus& run,
                         bool keeps_partial_mean)
    : store_(std::move(store)),
      run_id_(run.run_id()),
      job_(run.job()),
      key_(format_delivery_key(job_.deliver_to(), job_.name(), run_id_,
                               has_command_model(job_.problem()))),
      claim_(store_, key_, run),
      keeps_partial_mean_(keeps_partial_mean) {}

Result<void> RunDelivery::publish_slices(const pb::RunStatus& run, const ArrayReader& read_array,
                                         const BlobOpener& open_blob,
                                         const ArrayOpener& open_array) {
  if (count_deliverable_slices(run) == 0) return {};
  Result<bool> is_highest = true;
  if (!has_command_model(job_.problem())) {
    RETURN_IF_ERROR(claim_data_sets());
    is_highest = raise_prefix(get_result_prefix(run));
    RETURN_IF_ERROR(is_highest);
  }
  if (!*is_highest && run.state() == pb::RUN_STATE_RUNNING) return {};
  const Result<int64_t> size_bytes =
      has_command_model(job_.problem())
          ? publish_files(run, open_blob)
          : publish_data_sets(run, !*is_highest, read_array, open_array);
  RETURN_IF_ERROR(size_bytes);
  progress_.set_url(store_->get_url(key_));
  progress_.set_slice_count(count_deliverable_slices(run));
  progress_.set_size_bytes(*size_bytes);
  return {};
}

Result<int64_t> RunDelivery::publish_files(const pb::RunStatus& run, const BlobOpener& open_blob) {
  const Result<bool> was_claimed = claim_.acquire(
      {fmt::format("{}/{}/{}", key_, format_slice_directory_name(0), kSliceDescriptionName),
       fmt::format("{}/{}", key_, kRunDescriptionName)});
  RETURN_IF_ERROR(was_claimed);
  if (!*was_claimed) command_delivery_.forget_objects();
  return command_delivery_.publish_slices(run, open_blob);
}

Result<int64_t> RunDelivery::publish_data_sets(const pb::RunStatus& run, bool is_superseded,
                                               const ArrayReader& read_array,
                                               const ArrayOpener& open_array) {
  std::vector<pb::Certificate> certificates(run.slices_size());
  std::ranges::transform(run.slices(), certificates.begin(), &pb::SavedSlice::certificate);
  int64_t size_bytes = 0;
  // The first data set is labelled complete only after the second.
  for (SeriesDelivery& delivery : std::views::reverse(series_)) {
    if (run.state() != pb::RUN_STATE_RUNNING) delivery.data_set->require_confirmation();
    delivery.data_set->set_covered_prefix(is_superseded ? std::optional(get_result_prefix(run))
                                                        : std::nullopt);
    const Result<void> outcome =
        publish_series(delivery, certificates, run, read_array, open_array);
    if (!outcome && outcome.error().code == ErrorCode::kNotFound) series_.clear();
    RETURN_IF_ERROR(outcome);
    size_bytes += delivery.data_set->get_size_bytes();
  }
  return size_bytes;
}

Result<void> RunDelivery::claim_data_sets() {
  const std::vector<ResultSeries> series_list = list_default_series(job_.problem());
  const std::array<std::string, 2> keys{key_, get_second_path(key_)};
  std::vector<std::string> marker_keys{keys[0] + "/.zgroup", keys[1] + "/.zgroup"};
  marker_keys.resize(series_list.size());
  const Result<bool> is_claimed = claim_.acquire(marker_keys);
  RETURN_IF_ERROR(is_claimed);
  if (!*is_claimed) series_.clear();
  if (!series_.empty()) return {};
  for (const ResultSeries series : series_list) {
    series_.push_back(
        {series, RecordReader(job_.problem(), series, keeps_partial_mean_),
         std::make_shared<StoredDataSet>(store_, keys.at(series_.size()), *is_claimed)});
  }
  return {};
}

Result<bool> RunDelivery::raise_prefix(const ResultPrefix& prefix) {
  const std::optional<ResultPrefix> announced_prefix = claim_.find_prefix();
  if (announced_prefix > prefix) return false;
  // The claims of release 0.5.0 have no prefix.
  for (size_t index = 0; !announced_prefix && index < series_.size(); ++index) {
    const Result<ResultPrefix> stored_prefix =
        read_data_set_prefix(*store_, index == 0 ? key_ : get_second_path(key_).string());
    RETURN_IF_ERROR(stored_prefix);
    if (*stored_prefix > prefix) return false;
  }
  RETURN_IF_ERROR(claim_.announce_prefix(prefix));
  return true;
}

// The writer holds the model's fields, each up to 32 MiB or a region, so it lasts for one call
// only.
Result<void> RunDelivery::publish_series(SeriesDelivery& delivery,
                                         std::span<const pb::Certificate> certificates,
                                         const pb::RunStatus& run, const ArrayReader& read_array,
                                         const ArrayOpener& open_array) const {
  if (!job_.has_model_description())
    return make_error(ErrorCode::kDataLoss, "run_id={} has no description of its model", run_id_);
  const bool has_states = delivery.series == ResultSeries::kStates;
  const auto is_deferred = has_states ? is_streamed_size : is_large_blob;
  const bool is_large = is_deferred(job_.problem().state_size_bytes());
  Result<ModelDescription> model =
      is_large ? open_model_description(job_.model_description(), open_array, is_deferred)
               : decode_model_description(job_.model_description(), read_array,
                                          /*includes_initial_state=*/false);
  RETURN_IF_ERROR(model);
  Result<ResultDescription> description = describe_result(
      job_, run_id_, delivery.series, std::move(model->fields), model->step_duration_s);
  RETURN_IF_ERROR(description);
  description->is_partial = run.state() != pb::RUN_STATE_COMPLETE;
  const auto created_writer =
      ResultWriter::create(create_zarr_file(delivery.data_set), *std::move(description));
  RETURN_IF_ERROR(created_writer);
  ResultWriter& writer = **created_writer;

  std::vector<PreparedRecord>& records = delivery.stored_records;
  const size_t stored_count = records.size();
  for (const PreparedRecord& record : records) RETURN_IF_ERROR(writer.append_stored_record(record));
  const auto append_record = [&](OutputRecord source) {
    const PreparedRecord record = writer.prepare_record(std::move(source));
    records.push_back({record.summary, {}, record.integrals});
    return writer.append_record(record);
  };
  Result<void> outcome =
      is_large && has_states
          ? stream_states(certificates, open_array, writer, records)
          : delivery.reader.read_records(
                certificates, records.empty() ? -1 : records.back().summary.period.end_step_index,
                read_array, append_record);
  if (outcome) {
    outcome = writer.finish(
        certify_slices(job_, certificates, job_.problem(), run.disproving_failure_code()));
  }
  // The chunks of the later records may not have been written.
  if (!outcome)
    records.resize(std::max(stored_count, delivery.data_set->get_stored_record_count()));
  return outcome;
}

Result<void> RunDelivery::stream_states(std::span<const pb::Certificate> certificates,
                                        const ArrayOpener& open_array, ResultWriter& writer,
                                        std::vector<PreparedRecord>& records) const {
  while (records.size() < certificates.size()) {
    const pb::Certificate& certificate = certificates[records.size()];
    const Result<ValueReader> read_values = open_array(certificate.output());
    RETURN_IF_ERROR(read_values);
    Result<PreparedRecord> record = writer.append_streamed_state(
        get_end_step_index(job_.problem(), certificate.slice_index()), *read_values);
    RETURN_IF_ERROR(record);
    records.push_back(*std::move(record));
  }
  return {};
}

}  // namespace parareal
