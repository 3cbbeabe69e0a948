#include "result/zarr_file.h"

#include <fmt/ranges.h>
#include <zlib.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <nlohmann/json.hpp>

#include "common/large_blob.h"
#include "common/parallel_loop.h"

namespace parareal {
namespace {

using nlohmann::json;

// Of a variable without define_record_storage. Opening a data set reads every chunk of `time`.
constexpr size_t kChunkRecordCount = 1024;
// Chunks are compressed and written in parallel once they reach one of these limits. All open
// files of the process share the first.
constexpr size_t kMaxBatchSizeBytes = size_t{48} << 20;
constexpr size_t kMaxBatchChunkCount = 256;
constexpr int kWriterThreadCount = 8;
// Of the chunks into which a large record is divided.
constexpr size_t kMaxDividedChunkValueCount = size_t{1} << 20;
// Of the ranges in which an undivided chunk is read from a stream.
constexpr size_t kStreamRangeValueCount = size_t{1} << 17;

std::atomic<size_t> open_file_count = 0;

template <typename Value>
std::string encode_values(std::span<const double> values) {
  std::string bytes(values.size() * sizeof(Value), '\0');
  for (char* position = bytes.data(); const double value : values) {
    const auto converted = static_cast<Value>(value);
    std::memcpy(position, &converted, sizeof(Value));
    position += sizeof(Value);
  }
  return bytes;
}

struct Encoding {
  const char* data_type;
  size_t value_size_bytes;
  std::string (*encode)(std::span<const double>);
};

// By ValueType.
constexpr Encoding kEncodings[] = {{"<f8", sizeof(double), encode_values<double>},
                                   {"<i8", sizeof(int64_t), encode_values<int64_t>},
                                   {"|i1", sizeof(int8_t), encode_values<int8_t>},
                                   {"<f4", sizeof(float), encode_values<float>}};

Result<void> shuffle_and_deflate(std::string& bytes, size_t value_size_bytes) {
  const size_t value_count = bytes.size() / value_size_bytes;
  std::vector<Bytef> shuffled(bytes.size());
  for (size_t byte_index = 0; byte_index < value_size_bytes; ++byte_index) {
    for (size_t index = 0; index < value_count; ++index)
      shuffled[byte_index * value_count + index] = bytes[index * value_size_bytes + byte_index];
  }
  uLongf size_bytes = compressBound(shuffled.size());
  bytes.resize(size_bytes);
  const int status = compress2(reinterpret_cast<Bytef*>(bytes.data()), &size_bytes, shuffled.data(),
                               shuffled.size(), Z_BEST_SPEED);
  if (status != Z_OK) return make_error(ErrorCode::kIo, "compress2: {}", zError(status));
  bytes.resize(size_bytes);
  return {};
}

size_t multiply_extents(std::span<const size_t> shape) {
  return std::reduce(shape.begin(), shape.end(), size_t{1}, std::multiplies());
}

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Divides a large array along its leading axes, so that each chunk is one range of its values.
std::vector<size_t> choose_chunk_shape(std::vector<size_t> shape) {
  if (!is_large_blob(static_cast<int64_t>(multiply_extents(shape) * sizeof(double)))) return shape;
  for (size_t axis = 0; multiply_extents(shape) > kMaxDividedChunkValueCount; ++axis) {
    const size_t max_extent = std::max<size_t>(
        kMaxDividedChunkValueCount / multiply_extents(std::span(shape).subspan(axis + 1)), 1);
    shape[axis] = divide_rounding_up(shape[axis], divide_rounding_up(shape[axis], max_extent));
  }
  return shape;
}

struct Dimension {
  std::string name;
  size_t length;
};

struct Variable {
  std::string name;
  const Encoding* encoding;
  std::vector<int> dimensions;
  std::vector<size_t> chunk_shape{};
  bool is_compressed = false;
  json fill_value{};
  json attributes = json::object();
  std::map<size_t, std::vector<double>> growing_chunks{};  // Those with several records.

  bool is_divided = false;  // A record, or the variable if it has none, has several chunks.

  // `chunk_index` counts along the first dimension.
  ZarrObject encode_chunk(size_t chunk_index, std::span<const double> values) const {
    std::vector<size_t> indexes(std::max<size_t>(dimensions.size(), 1));
    indexes.front() = chunk_index;
    return encode_chunk(indexes, values);
  }
  ZarrObject encode_chunk(const std::vector<size_t>& indexes,
                          std::span<const double> values) const {
    return {fmt::format("{}/{}", name, fmt::join(indexes, ".")), encoding->encode(values)};
  }
};

class ZarrFile final : public ArrayFile {
 public:
  explicit ZarrFile(std::shared_ptr<ZarrDestination> destination)
      : destination_(std::move(destination)) {
    ++open_file_count;
  }
  ~ZarrFile() override { --open_file_count; }

  const Result<void>& get_status() const override { return status_; }

  int define_dimension(const std::string& name, size_t length) override {
    const auto index = std::ranges::find(dimensions_, name, &Dimension::name) - dimensions_.begin();
    if (index == std::ssize(dimensions_)) dimensions_.push_back({name, length});
    return static_cast<int>(index);
  }

  int define_variable(const std::string& name, ValueType type, const std::vector<int>& dimensions,
                      TextAttributes attributes) override {
    const int index = static_cast<int>(variables_.size());
    Variable variable{name, &kEncodings[static_cast<int>(type)], dimensions};
    json& dimension_names = variable.attributes["_ARRAY_DIMENSIONS"] = json::array();
    for (const int dimension : dimensions) {
      const size_t length = dimensions_[dimension].length;
      dimension_names.push_back(dimensions_[dimension].name);
      variable.chunk_shape.push_back(length == kUnlimitedLength ? kChunkRecordCount : length);
    }
    if (dimensions.empty() || dimensions_[dimensions.front()].length != kUnlimitedLength)
      divide_chunks(variable);
    variables_.push_back(std::move(variable));
    set_text_attributes(index, attributes);
    return index;
  }

  void define_record_storage(int variable, std::span<const int64_t> /*record_shape*/) override {
    variables_[variable].chunk_shape.front() = 1;
    divide_chunks(variables_[variable]);
  }
  void enable_compression(int variable) override { variables_[variable].is_compressed = true; }
  void set_fill_value(int variable, double value) override {
    variables_[variable].fill_value = value;
  }

  void set_text_attributes(int variable, TextAttributes attributes) override {
    for (const auto& [name, text] : attributes) {
      if (!text.empty()) get_attributes(variable)[name] = text;
    }
  }
  void set_array_attribute(int variable, const char* name,
                           std::span<const double> values) override {
    set_attribute(variable, name, values);
  }
  void set_array_attribute(int variable, const char* name,
                           std::span<const int64_t> values) override {
    set_attribute(variable, name, values);
  }
  void set_array_attribute(int variable, const char* name,
                           std::span<const std::string> values) override {
    set_attribute(variable, name, values);
  }

  void write_values(int variable, std::span<const double> values) override {
    write_chunks(variable, 0, values);
  }

  void write_record(int variable, size_t record_index, std::span<const int64_t> /*record_shape*/,
                    std::span<const double> values) override {
    record_count_ = std::max(record_count_, record_index + 1);
    if (variables_[variable].chunk_shape.front() == 1)
      return write_chunks(variable, record_index, values);
    std::vector<double>& chunk =
        variables_[variable].growing_chunks[record_index / kChunkRecordCount];
    chunk.resize(kChunkRecordCount * values.size());
    std::ranges::copy(values, &chunk[record_index % kChunkRecordCount * values.size()]);
  }

  Result<void> write_stream(int variable, std::optional<size_t> record_index,
                            std::span<const int64_t> /*shape*/,
                            const ValueReader& read_values) override {
    if (record_index) record_count_ = std::max(record_count_, *record_index + 1);
    variables_[variable].is_divided
        ? write_divided_chunks(variable, record_index.value_or(0), read_values)
        : write_undivided_chunk(variable, record_index.value_or(0), read_values);
    return status_;
  }

  Result<void> close_file() override {
    write_batch();
    RETURN_IF_ERROR(status_);
    destination_->set_stored_record_count(record_count_);
    return destination_->write_metadata(list_metadata());
  }

  Result<void> commit() override { return destination_->commit(); }

 private:
  struct PendingChunk {
    int variable;
    ZarrObject object;  // Not yet compressed.
  };

  json& get_attributes(int variable) {
    return variable == kGlobalAttributes ? global_attributes_ : variables_[variable].attributes;
  }

  // As in NetCDF, a single value is a scalar.
  template <typename Value>
  void set_attribute(int variable, const char* name, std::span<const Value> values) {
    get_attributes(variable)[name] = values.size() == 1 ? json(values.front()) : json(values);
  }

  static void divide_chunks(Variable& variable) {
    const std::vector<size_t> shape = variable.chunk_shape;
    variable.chunk_shape = choose_chunk_shape(shape);
    variable.is_divided = variable.chunk_shape != shape;
  }

  // `record_index` is 0 for a variable without records.
  void write_chunks(int variable, size_t record_index, std::span<const double> values) {
    if (!variables_[variable].is_divided)
      return add_chunk(variable, variables_[variable].encode_chunk(record_index, values));
    write_divided_chunks(variable, record_index,
                         [values](int64_t first_index, std::span<double> range) {
                           std::copy_n(values.data() + first_index, range.size(), range.data());
                           return Result<void>();
                         });
  }

  // Holds only one range of the values beside the chunk.
  void write_undivided_chunk(int variable_index, size_t record_index,
                             const ValueReader& read_values) {
    const Variable& variable = variables_[variable_index];
    const size_t value_count = multiply_extents(variable.chunk_shape);
    ZarrObject chunk = variable.encode_chunk(record_index, {});
    chunk.content.reserve(value_count * variable.encoding->value_size_bytes);
    for (size_t index = 0; index < value_count && status_; index += kStreamRangeValueCount) {
      std::vector<double> values(std::min(value_count - index, kStreamRangeValueCount));
      status_ = read_values(static_cast<int64_t>(index), values);
      chunk.content += variable.encoding->encode(values);
    }
    add_chunk(variable_index, std::move(chunk));
  }

  void write_divided_chunks(int variable_index, size_t record_index,
                            const ValueReader& read_values) {
    const Variable& variable = variables_[variable_index];
    std::vector<size_t> shape;
    shape.reserve(variable.dimensions.size());
    for (const int dimension : variable.dimensions)
      shape.push_back(std::max<size_t>(dimensions_[dimension].length, 1));
    std::vector<double> values(multiply_extents(variable.chunk_shape));
    for (size_t first_index = 0; first_index < multiply_extents(shape) && status_;) {
      std::vector<size_t> indexes(shape.size());
      size_t value_count = 1;
      for (size_t axis = shape.size(), outer_index = first_index; axis-- > 0;
           outer_index /= shape[axis]) {
        const size_t index = outer_index % shape[axis];
        indexes[axis] = index / variable.chunk_shape[axis];
        value_count *= std::min(variable.chunk_shape[axis], shape[axis] - index);
      }
      indexes.front() += record_index;
      status_ =
          read_values(static_cast<int64_t>(first_index), std::span(values).first(value_count));
      // Zarr pads a chunk that extends past the array.
      std::ranges::fill(std::span(values).subspan(value_count), 0.0);
      add_chunk(variable_index, variable.encode_chunk(indexes, values));
      first_index += value_count;
    }
  }

  void add_chunk(int variable, ZarrObject chunk) {
    if (!status_) return;
    batch_.push_back({variable, std::move(chunk)});
    const size_t size_bytes = batch_.back().object.content.size();
    batch_size_bytes_ += size_bytes;
    // The next chunk probably has the same size.
    if (batch_size_bytes_ + size_bytes > kMaxBatchSizeBytes / open_file_count ||
        batch_.size() == kMaxBatchChunkCount)
      write_batch();
  }

  void write_batch() {
    if (batch_.empty()) return;
    const auto write_chunk = [this](int index) -> Result<void> {
      const Variable& variable = variables_[batch_[index].variable];
      ZarrObject chunk = std::move(batch_[index].object);
      if (variable.is_compressed)
        RETURN_IF_ERROR(shuffle_and_deflate(chunk.content, variable.encoding->value_size_bytes));
      return destination_->write_chunk(chunk);
    };
    status_ = run_parallel_loop(static_cast<int>(batch_.size()), kWriterThreadCount, write_chunk);
    // The last record may have further variables.
    if (status_ && record_count_ > 0) destination_->set_stored_record_count(record_count_ - 1);
    batch_.clear();
    batch_size_bytes_ = 0;
  }

  json describe_array(const Variable& variable) const {
    json array{{"zarr_format", 2},
               {"shape", json::array()},
               {"chunks", variable.chunk_shape},
               {"dtype", variable.encoding->data_type},
               {"order", "C"},
               {"fill_value", variable.fill_value},
               {"compressor", nullptr},
               {"filters", nullptr}};
    for (const int dimension : variable.dimensions) {
      const size_t length = dimensions_[dimension].length;
      array["shape"].push_back(length == kUnlimitedLength ? record_count_ : length);
    }
    if (variable.is_compressed) {
      array["compressor"] = {{"id", "zlib"}, {"level", Z_BEST_SPEED}};
      array["filters"].push_back(
          {{"id", "shuffle"}, {"elementsize", variable.encoding->value_size_bytes}});
    }
    return array;
  }

  std::vector<ZarrObject> list_metadata() const {
    std::vector<ZarrObject> objects;
    for (const Variable& variable : variables_) {
      for (const auto& [index, values] : variable.growing_chunks)
        objects.push_back(variable.encode_chunk(index, values));
    }
    json consolidated{{"zarr_consolidated_format", 1}};
    const auto add_document = [&](const std::string& key, const json& document) {
      objects.push_back({key, format_zarr_metadata(document)});
      consolidated["metadata"][key] = document;
    };
    for (const Variable& variable : variables_) {
      add_document(variable.name + "/.zattrs", variable.attributes);
      add_document(variable.name + "/.zarray", describe_array(variable));
    }
    add_document(".zattrs", global_attributes_);
    add_document(".zgroup", {{"zarr_format", 2}});
    objects.push_back({".zmetadata", format_zarr_metadata(consolidated)});
    return objects;
  }

  std::shared_ptr<ZarrDestination> destination_;
  std::vector<Dimension> dimensions_;
  std::vector<Variable> variables_;
  json global_attributes_ = json::object();
  size_t record_count_ = 0;
  std::vector<PendingChunk> batch_;
  size_t batch_size_bytes_ = 0;
  Result<void> status_;
};

}  // namespace

// Readers decode the metadata as ASCII.
std::string format_zarr_metadata(const json& document) {
  return document.dump(-1, ' ', /*ensure_ascii=*/true, json::error_handler_t::replace);
}

std::unique_ptr<ArrayFile> create_zarr_file(std::shared_ptr<ZarrDestination> destination) {
  return std::make_unique<ZarrFile>(std::move(destination));
}

}  // namespace parareal
