#include "scheme/model/series_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace parareal {

SeriesReader::SeriesReader(Digest index_digest, const InputSeries& series)
    : index_digest_(std::move(index_digest)),
      blobs_(series.list_blobs()),
      next_blob_index_(blobs_.size()),
      end_blob_index_(blobs_.size()) {
  for (const SizedDigest& blob : blobs_) {
    first_value_indexes_.push_back(first_value_indexes_.back() +
                                   blob.size_bytes / int64_t{sizeof(double)});
  }
  record_value_count_ = first_value_indexes_.back() / series.count_records();
}

Result<SeriesReader> SeriesReader::open(const pb::ModelInput& input, const PartReader& read_part) {
  pb::InputDemand demand;
  *demand.mutable_awaited_part()->mutable_blob() = input.blob();
  demand.mutable_awaited_part()->set_input_digest(input.blob().digest());
  std::string index(input.blob().size_bytes(), '\0');
  RETURN_IF_ERROR(read_part(demand, std::as_writable_bytes(std::span(index))));
  const Result<InputSeries> series = parse_series(index);
  if (!series) {
    return make_error(ErrorCode::kInvalidArgument, "model.inputs.{}: {}", input.name(),
                      series.error().message);
  }
  if (!std::ranges::equal(series->get_shape(), input.shape())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{} has shape=[{}]; expected {} from its index", input.name(),
                      fmt::join(input.shape(), ", "), series->get_shape());
  }
  return SeriesReader(input.blob().digest(), *series);
}

Result<void> SeriesReader::read_range(int64_t first_value_index, std::span<double> values,
                                      const PartReader& read_part) {
  for (size_t index = find_blob_index(first_value_index); !values.empty(); ++index) {
    const size_t blob_value_count = first_value_indexes_[index + 1] - first_value_indexes_[index];
    const size_t offset = std::max<int64_t>(first_value_index - first_value_indexes_[index], 0);
    const std::span<double> range =
        values.first(std::min(values.size(), blob_value_count - offset));
    values = values.subspan(range.size());
    next_blob_index_ = index + 1;
    if (loaded_blob_index_ != index) {
      pb::InputDemand demand;
      *demand.mutable_awaited_part() = describe_part(index);
      if (range.size() == blob_value_count) {
        RETURN_IF_ERROR(read_part(demand, std::as_writable_bytes(range)));
        continue;
      }
      loaded_blob_index_.reset();
      loaded_values_.resize(blob_value_count);
      RETURN_IF_ERROR(read_part(demand, std::as_writable_bytes(std::span(loaded_values_))));
      loaded_blob_index_ = index;
    }
    std::copy_n(&loaded_values_[offset], range.size(), range.data());
  }
  return {};
}

void SeriesReader::expect_records(int64_t first_record_index, int64_t end_record_index) {
  next_blob_index_ = find_blob_index(first_record_index * record_value_count_);
  if (next_blob_index_ == loaded_blob_index_) ++next_blob_index_;
  end_blob_index_ = first_record_index < end_record_index
                        ? find_blob_index(end_record_index * record_value_count_ - 1) + 1
                        : 0;
}

std::optional<pb::InputDemand::Part> SeriesReader::find_upcoming_part(size_t skipped_count) const {
  if (next_blob_index_ + skipped_count >= end_blob_index_) return std::nullopt;
  return describe_part(next_blob_index_ + skipped_count);
}

size_t SeriesReader::find_blob_index(int64_t value_index) const {
  return std::ranges::upper_bound(first_value_indexes_, value_index) -
         first_value_indexes_.begin() - 1;
}

pb::InputDemand::Part SeriesReader::describe_part(size_t blob_index) const {
  pb::InputDemand::Part part;
  part.mutable_blob()->set_digest(blobs_[blob_index].digest);
  part.mutable_blob()->set_size_bytes(blobs_[blob_index].size_bytes);
  part.set_input_digest(index_digest_);
  part.set_first_record_index(first_value_indexes_[blob_index] / record_value_count_);
  return part;
}

}  // namespace parareal
