#include "delivery/record_reader.h"

#include <algorithm>

#include "common/parallel_loop.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

// Blobs are read in parallel up to one of these limits.
constexpr int64_t kMaxBatchSizeBytes = int64_t{8} << 20;
constexpr size_t kMaxBatchBlobCount = 8;

}  // namespace

Result<void> RecordReader::read_records(std::span<const pb::Certificate> certificates,
                                        int64_t last_step_index, const ArrayReader& read_array,
                                        const RecordHandler& handle_record) {
  // The caller may have discarded records, and a failure must not keep the assembler's memory.
  std::optional<RecordAssembler> assembler = std::move(mean_assembler_);
  mean_assembler_.reset();
  if (!assembler || assembled_step_index_ != last_step_index) {
    assembled_step_index_ = last_step_index;
    next_slice_index_ = 0;
    while (next_slice_index_ < std::ssize(certificates) &&
           get_end_step_index(problem_, next_slice_index_) <= last_step_index) {
      ++next_slice_index_;
    }
    assembler.emplace(problem_, INT64_MAX, next_slice_index_);
  }
  int end_index = static_cast<int>(certificates.size());
  if (series_ == ResultSeries::kMeans && !keeps_partial_mean_)
    end_index = count_slices_of_whole_means(end_index);

  const auto get_blob = [&](int index) -> const pb::Blob& {
    return series_ == ResultSeries::kStates ? certificates[index].output()
                                            : certificates[index].diagnostics();
  };
  while (next_slice_index_ < end_index) {
    std::vector<std::pair<int, std::vector<double>>> batch;
    for (int64_t size_bytes = 0; next_slice_index_ < end_index && size_bytes < kMaxBatchSizeBytes &&
                                 batch.size() < kMaxBatchBlobCount;
         ++next_slice_index_) {
      if (!needs_slice(next_slice_index_)) continue;
      batch.push_back({next_slice_index_, {}});
      size_bytes += get_blob(next_slice_index_).size_bytes();
    }
    const auto read_slice = [&](int position) -> Result<void> {
      const pb::Blob& blob = get_blob(batch[position].first);
      if (blob.size_bytes() == 0) return {};
      Result<std::vector<double>> values = read_array(blob);
      RETURN_IF_ERROR(values);
      batch[position].second = *std::move(values);
      return {};
    };
    RETURN_IF_ERROR(
        run_parallel_loop(static_cast<int>(batch.size()), kMaxBatchBlobCount, read_slice));
    for (auto& [slice_index, values] : batch) {
      for (OutputRecord& record : assemble_records(*assembler, slice_index, std::move(values))) {
        if (record.period.is_mean != (series_ == ResultSeries::kMeans) ||
            record.period.end_step_index <= assembled_step_index_) {
          continue;
        }
        assembled_step_index_ = record.period.end_step_index;
        RETURN_IF_ERROR(handle_record(std::move(record)));
      }
    }
  }
  if (series_ == ResultSeries::kMeans && keeps_partial_mean_)
    mean_assembler_.emplace(*std::move(assembler));
  return {};
}

int RecordReader::count_slices_of_whole_means(int slice_count) const {
  int count = 0;
  int64_t open_end_step_index = INT64_MAX;
  for (int index = next_slice_index_; index < slice_count; ++index) {
    const int64_t end_step_index = get_end_step_index(problem_, index);
    // The slice in which a period ends need not have a sample of it.
    const auto close_period = [&] {
      if (open_end_step_index > end_step_index) return;
      open_end_step_index = INT64_MAX;
      count = index + 1;
    };
    close_period();
    for (const PlannedRecord& part : list_planned_records(problem_, index)) {
      if (!part.is_mean || part.end_step_index <= assembled_step_index_) continue;
      open_end_step_index = part.end_step_index;
      close_period();
    }
  }
  return count;
}

bool RecordReader::needs_slice(int slice_index) const {
  return series_ != ResultSeries::kSnapshots ||
         std::ranges::any_of(
             list_planned_records(problem_, slice_index), [&](const PlannedRecord& record) {
               return !record.is_mean && record.end_step_index > assembled_step_index_;
             });
}

std::vector<OutputRecord> RecordReader::assemble_records(RecordAssembler& mean_assembler,
                                                         int slice_index,
                                                         std::vector<double> values) const {
  if (series_ == ResultSeries::kMeans) return mean_assembler.add_slice(values);
  if (series_ == ResultSeries::kSnapshots)
    return RecordAssembler(problem_, INT64_MAX, slice_index).add_slice(values);
  std::vector<OutputRecord> records;
  records.push_back(make_snapshot(get_end_step_index(problem_, slice_index), std::move(values)));
  return records;
}

}  // namespace parareal
