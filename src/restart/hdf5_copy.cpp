#include "restart/hdf5_copy.h"

#include <fcntl.h>

#include <algorithm>
#include <numeric>

#include "restart/binary_file.h"
#include "restart/chunk_copy.h"
#include "restart/hdf5_datatype.h"

namespace parareal::restart {
namespace {

// Stands for content that the encoder cannot store. It never leaves this file.
constexpr ErrorCode kUnsupported = ErrorCode::kInvalidArgument;
constexpr size_t kBlockSizeBytes = size_t{4} << 20;

// The source's names the versions of the model's libraries, which have not written the copy.
constexpr std::string_view kProvenanceName = "_NCProperties";
constexpr std::string_view kProvenance = "version=2,parareal=1";
// These describe NetCDF's dimensions and format, so a job cannot declare them volatile.
constexpr std::string_view kStructureAttributes[] = {
    "CLASS",         "DIMENSION_LIST", "NAME", "REFERENCE_LIST", "_Netcdf4Coordinates",
    "_Netcdf4Dimid", "_nc3_strict"};

// A link of a group, or an attribute.
struct NamedEntry {
  std::string name;
  int64_t creation_index;
  int character_set;
};

struct SourceObject {
  std::string path;
  uint64_t address;  // In the copy.
  bool is_group;
  std::vector<HeaderMessage> messages{};
};

struct Dataspace {
  std::vector<hsize_t> extent;
  size_t value_count;
  std::string message;
};

class Hdf5Copier {
 public:
  Hdf5Copier(const LaunchFile& file, const NamePredicate& is_volatile, Hdf5Encoder& encoder)
      : file_(file), is_volatile_(is_volatile), encoder_(encoder) {}

  Result<void> copy_file() {
    // An attribute may refer to any object, so all get their addresses first.
    RETURN_IF_ERROR(add_object(""));
    for (SourceObject& object : objects_) {
      const Hdf5Handle source(open_object(object.path));
      if (!object.is_group) RETURN_IF_ERROR(copy_dataset(source, object.messages));
      const Result<std::vector<EncodedAttribute>> attributes = copy_attributes(source, object);
      RETURN_IF_ERROR(attributes);
      RETURN_IF_ERROR(
          check_support(attributes->size() <= kMaxEntryCount &&
                        std::ranges::all_of(object.messages, [](const HeaderMessage& message) {
                          return message.body.size() <= kMaxMessageSizeBytes;
                        })));
      encoder_.write_object(object.address, object.messages, *attributes);
    }
    return encoder_.finish_file(objects_.front().address);
  }

 private:
  Result<void> check_call(int64_t status) const {
    if (status >= 0) return {};
    return make_error(ErrorCode::kIo, "cannot copy {} without model.volatile_attributes: HDF error",
                      file_.name);
  }
  static Result<void> check_support(bool is_supported) {
    return is_supported ? Result<void>() : Error{kUnsupported, ""};
  }
  hid_t open_object(const std::string& path) const {
    return H5Oopen(root_.get(), path.empty() ? "/" : path.c_str(), H5P_DEFAULT);
  }

  // The library lists by name, which is also the order of an object that tracks no creation order.
  template <typename Info>
  static herr_t append_entry(hid_t, const char* name, const Info* info, void* entries) {
    static_cast<std::vector<NamedEntry>*>(entries)->push_back(
        {name, info->corder_valid ? static_cast<int64_t>(info->corder) : 0, info->cset});
    return 0;
  }

  // Returns the object's address in the copy.
  Result<uint64_t> add_object(const std::string& path) {
    const Hdf5Handle object(open_object(path));
    H5O_info_t information{};
    RETURN_IF_ERROR(check_call(H5Oget_info2(object.get(), &information, H5O_INFO_BASIC)));
    const uint64_t address = addresses_[information.addr] = encoder_.reserve_object();
    const size_t object_index = objects_.size();
    objects_.push_back({path, address, information.type == H5O_TYPE_GROUP});
    if (!objects_.back().is_group) return address;

    std::vector<NamedEntry> links;
    RETURN_IF_ERROR(check_call(H5Literate(object.get(), H5_INDEX_NAME, H5_ITER_INC, nullptr,
                                          append_entry<H5L_info_t>, &links)));
    std::ranges::stable_sort(links, {}, &NamedEntry::creation_index);
    RETURN_IF_ERROR(check_support(links.size() <= kMaxEntryCount));
    std::vector<EncodedLink> encoded_links;
    for (const NamedEntry& link : links) {
      RETURN_IF_ERROR(check_support(link.name.size() <= kMaxMessageSizeBytes));
      const Result<uint64_t> target_address = add_object(path + "/" + link.name);
      RETURN_IF_ERROR(target_address);
      encoded_links.push_back({link.name, link.character_set, *target_address});
    }
    objects_[object_index].messages = encoder_.write_links(encoded_links);
    return address;
  }

  Result<Hdf5Datatype> describe_type(const Hdf5Handle& type) const {
    RETURN_IF_ERROR(check_call(type.get()));
    const std::optional<Hdf5Datatype> datatype = Hdf5Datatype::describe_type(type);
    RETURN_IF_ERROR(check_support(datatype && datatype->message.size() <= kMaxMessageSizeBytes));
    return *datatype;
  }

  Result<Dataspace> describe_space(const Hdf5Handle& space) const {
    Hdf5Shape extent{};
    Hdf5Shape max_extent{};
    const int rank = H5Sget_simple_extent_dims(space.get(), extent.data(), max_extent.data());
    RETURN_IF_ERROR(check_call(rank));
    std::string message =
        encode_fields({{2, 1},  // The version.
                       {static_cast<uint64_t>(rank), 1},
                       {rank > 0, 1},  // It has a maximum extent.
                       {static_cast<uint64_t>(H5Sget_simple_extent_type(space.get())), 1}});
    for (const auto* lengths : {&extent, &max_extent}) {
      for (int axis = 0; axis < rank; ++axis) message += encode_fields({{(*lengths)[axis], 8}});
    }
    return Dataspace{{extent.begin(), extent.begin() + rank},
                     static_cast<size_t>(H5Sget_simple_extent_npoints(space.get())),
                     message};
  }

  // `read_values` fills the buffer that it gets, and returns the library's status.
  template <typename Read>
  Result<std::string> copy_values(const Hdf5Datatype& datatype, size_t count,
                                  const Read& read_values) {
    if (count == 0) return std::string();
    RETURN_IF_ERROR(check_support(count <= PTRDIFF_MAX / 2 / datatype.memory_size_bytes));
    std::vector<char> values(count * datatype.memory_size_bytes);
    RETURN_IF_ERROR(check_call(read_values(values.data())));
    std::string bytes = datatype.encode_values(values.data(), count, addresses_, encoder_);
    datatype.free_values(values.data(), count);
    return bytes;
  }

  Result<std::vector<EncodedAttribute>> copy_attributes(const Hdf5Handle& object,
                                                        const SourceObject& source) {
    std::vector<NamedEntry> entries;
    RETURN_IF_ERROR(check_call(H5Aiterate2(object.get(), H5_INDEX_NAME, H5_ITER_INC, nullptr,
                                           append_entry<H5A_info_t>, &entries)));
    // Otherwise the index is a position in the header, which depends on the stamps' lengths.
    const Hdf5Handle properties(source.is_group ? H5Gget_create_plist(object.get())
                                                : H5Dget_create_plist(object.get()));
    unsigned order_flags = 0;
    RETURN_IF_ERROR(check_call(H5Pget_attr_creation_order(properties.get(), &order_flags)));
    if ((order_flags & H5P_CRT_ORDER_TRACKED) != 0)
      std::ranges::stable_sort(entries, {}, &NamedEntry::creation_index);
    std::vector<EncodedAttribute> attributes;
    if (source.path.empty()) {
      attributes.push_back({std::string(kProvenanceName), H5T_CSET_ASCII,
                            encode_fields({{0x10 | H5T_STRING, 4}, {kProvenance.size(), 4}}),
                            encode_fields({{2, 4}}),  // A scalar.
                            std::string(kProvenance)});
    }
    for (const NamedEntry& entry : entries) {
      if (entry.name == kProvenanceName ||
          (is_volatile_(entry.name) && std::ranges::count(kStructureAttributes, entry.name) == 0))
        continue;
      const Hdf5Handle attribute(H5Aopen(object.get(), entry.name.c_str(), H5P_DEFAULT));
      const Hdf5Handle type(H5Aget_type(attribute.get()));
      const Result<Hdf5Datatype> datatype = describe_type(type);
      RETURN_IF_ERROR(datatype);
      const Result<Dataspace> space = describe_space(Hdf5Handle(H5Aget_space(attribute.get())));
      RETURN_IF_ERROR(space);
      const Result<std::string> values =
          copy_values(*datatype, space->value_count,
                      [&](char* buffer) { return H5Aread(attribute.get(), type.get(), buffer); });
      RETURN_IF_ERROR(values);
      attributes.push_back(
          {entry.name, entry.character_set, datatype->message, space->message, *values});
    }
    return attributes;
  }

  struct Dataset {
    const Hdf5Handle& handle;
    const Hdf5Handle& type;
    const Hdf5Handle& properties;
    const Hdf5Datatype& datatype;
    const Dataspace& space;
    H5D_fill_value_t fill_status;
  };

  Result<void> copy_dataset(const Hdf5Handle& source, std::vector<HeaderMessage>& messages) {
    const Hdf5Handle type(H5Dget_type(source.get()));
    const Hdf5Handle properties(H5Dget_create_plist(source.get()));
    const Result<Hdf5Datatype> datatype = describe_type(type);
    RETURN_IF_ERROR(datatype);
    const Result<Dataspace> space = describe_space(Hdf5Handle(H5Dget_space(source.get())));
    RETURN_IF_ERROR(space);
    Dataset dataset{source, type, properties, *datatype, *space, H5D_FILL_VALUE_ERROR};
    RETURN_IF_ERROR(check_call(H5Pfill_value_defined(properties.get(), &dataset.fill_status)));
    const bool is_chunked = H5Pget_layout(properties.get()) == H5D_CHUNKED;
    const Result<std::string> fill_value = encode_fill_value(dataset, is_chunked);
    RETURN_IF_ERROR(fill_value);
    const Result<std::string> layout = is_chunked ? copy_chunks(dataset) : copy_array(dataset);
    RETURN_IF_ERROR(layout);
    messages = {{MessageType::kDataspace, space->message},
                {MessageType::kDatatype, datatype->message},
                {MessageType::kFillValue, *fill_value},
                {MessageType::kLayout, *layout}};
    // The chunks of strings hold only references, which the copy replaces.
    if (const ChunkFormat format(source);
        is_chunked && !format.filters.empty() && !datatype->has_variable_length()) {
      messages.push_back({MessageType::kFilterPipeline, encode_filters(format)});
    }
    return {};
  }

  static std::string encode_filters(const ChunkFormat& format) {
    std::string message = encode_fields({{2, 1}, {format.filters.size(), 1}});
    for (size_t index = 0; index < format.filters.size(); ++index) {
      const std::vector<unsigned>& filter = format.filters[index];
      const size_t name_length_size_bytes = filter.back() >= H5Z_FILTER_RESERVED ? 2 : 0;
      message += encode_fields({{filter.back(), 2},
                                {0, name_length_size_bytes},
                                {format.filter_flags[index], 2},
                                {filter.size() - 1, 2}});
      for (const unsigned parameter : std::span(filter).first(filter.size() - 1))
        message += encode_fields({{parameter, 4}});
    }
    return message;
  }

  Result<std::string> encode_fill_value(const Dataset& dataset, bool is_chunked) {
    H5D_fill_time_t fill_time = H5D_FILL_TIME_IFSET;
    RETURN_IF_ERROR(check_call(H5Pget_fill_time(dataset.properties.get(), &fill_time)));
    const bool has_value = dataset.fill_status == H5D_FILL_VALUE_USER_DEFINED;
    const uint64_t flags = (is_chunked ? H5D_ALLOC_TIME_INCR : H5D_ALLOC_TIME_LATE) |
                           fill_time << 2 | (dataset.fill_status == H5D_FILL_VALUE_UNDEFINED) << 4 |
                           has_value << 5;
    const Result<std::string> value = copy_values(dataset.datatype, has_value, [&](char* buffer) {
      return H5Pget_fill_value(dataset.properties.get(), dataset.type.get(), buffer);
    });
    RETURN_IF_ERROR(value);
    return encode_fields({{3, 1}, {flags, 1}, {value->size(), has_value ? 4U : 0U}}) + *value;
  }

  // Returns the layout message, as `copy_chunks` does.
  Result<std::string> copy_array(const Dataset& dataset) {
    const uint64_t size_bytes =
        dataset.space.value_count * dataset.datatype.get_stored_size_bytes();
    H5D_space_status_t allocation = H5D_SPACE_STATUS_ERROR;
    RETURN_IF_ERROR(check_call(H5Dget_space_status(dataset.handle.get(), &allocation)));
    uint64_t address = kUndefinedAddress;
    if (size_bytes == 0 || allocation == H5D_SPACE_STATUS_NOT_ALLOCATED) {
      // It has no values.
    } else if (dataset.datatype.has_variable_length() || size_bytes <= kBlockSizeBytes) {
      const Result<std::string> values =
          copy_values(dataset.datatype, dataset.space.value_count, [&](char* buffer) {
            return H5Dread(dataset.handle.get(), dataset.type.get(), H5S_ALL, H5S_ALL, H5P_DEFAULT,
                           buffer);
          });
      RETURN_IF_ERROR(values);
      address = encoder_.append_bytes(*values);
    } else {
      const auto source_address = static_cast<int64_t>(H5Dget_offset(dataset.handle.get()));
      RETURN_IF_ERROR(check_call(source_address));
      address = encoder_.append_bytes("");
      for (uint64_t offset = 0; offset < size_bytes; offset += kBlockSizeBytes) {
        const size_t block_size_bytes = std::min(kBlockSizeBytes, size_bytes - offset);
        const Result<std::string> bytes =
            read_file_range(file_, source_address + static_cast<int64_t>(offset), block_size_bytes);
        RETURN_IF_ERROR(bytes);
        RETURN_IF_ERROR(check_call(bytes->size() == block_size_bytes ? 0 : -1));
        encoder_.append_bytes(*bytes);
      }
    }
    return encode_fields({{3, 1}, {H5D_CONTIGUOUS, 1}, {address, 8}, {size_bytes, 8}});
  }

  // Outside the extent, the chunk has the fill value, which a later extension exposes.
  Result<std::string> copy_string_chunk(const Dataset& dataset, std::span<const hsize_t> start,
                                        std::span<const uint64_t> shape) {
    const std::vector<hsize_t> chunk_shape(shape.begin(), shape.end());
    std::vector<hsize_t> count = chunk_shape;
    for (size_t axis = 0; axis < count.size(); ++axis)
      count[axis] = std::min(count[axis], dataset.space.extent[axis] - start[axis]);
    const std::vector<hsize_t> origin(count.size());
    const Hdf5Handle file_space(H5Dget_space(dataset.handle.get()));
    const Hdf5Handle memory_space(
        H5Screate_simple(static_cast<int>(count.size()), chunk_shape.data(), nullptr));
    for (const auto& [space, offsets] : {std::pair(file_space.get(), start.data()),
                                         std::pair(memory_space.get(), origin.data())}) {
      RETURN_IF_ERROR(check_call(
          H5Sselect_hyperslab(space, H5S_SELECT_SET, offsets, nullptr, count.data(), nullptr)));
    }
    char* fill_text = nullptr;
    if (dataset.fill_status == H5D_FILL_VALUE_USER_DEFINED) {
      RETURN_IF_ERROR(check_call(H5Pget_fill_value(dataset.properties.get(), dataset.type.get(),
                                                   static_cast<void*>(&fill_text))));
    }
    std::vector<char*> texts(
        std::accumulate(shape.begin(), shape.end(), size_t{1}, std::multiplies()), fill_text);
    RETURN_IF_ERROR(
        check_call(H5Dread(dataset.handle.get(), dataset.type.get(), memory_space.get(),
                           file_space.get(), H5P_DEFAULT, static_cast<void*>(texts.data()))));
    std::string bytes = dataset.datatype.encode_values(reinterpret_cast<const char*>(texts.data()),
                                                       texts.size(), addresses_, encoder_);
    for (char* const text : texts) {
      if (text != fill_text) H5free_memory(text);
    }
    H5free_memory(fill_text);
    return bytes;
  }

  Result<std::string> copy_chunks(const Dataset& dataset) {
    const ChunkFormat format(dataset.handle);
    RETURN_IF_ERROR(check_call(format.rank));
    const std::vector<uint64_t> shape(format.shape.begin(), format.shape.begin() + format.rank);
    // The only option leaves partial chunks unfiltered, which needs a later layout.
    unsigned options = 0;
    RETURN_IF_ERROR(check_call(H5Pget_chunk_opts(dataset.properties.get(), &options)));
    RETURN_IF_ERROR(
        check_support(options == 0 &&
                      std::ranges::all_of(format.filters, [](const std::vector<unsigned>& filter) {
                        return filter.size() <= kMaxFilterParameterCount;
                      })));
    std::vector<StoredChunk> chunks;
    Result<void> status;
    const auto copy_chunk = [&](const hsize_t* start, std::string_view bytes, uint32_t mask) {
      Result<std::string> references = std::string();
      if (dataset.datatype.has_variable_length()) {
        references = copy_string_chunk(dataset, {start, shape.size()}, shape);
        if (!references) return bool(status = references.error());
        bytes = *references;
        mask = 0;
      }
      chunks.push_back(
          {{start, start + shape.size()}, encoder_.append_bytes(bytes), bytes.size(), mask});
      return bool(status = check_support(bytes.size() <= UINT32_MAX));
    };
    const bool is_complete = visit_stored_chunks(dataset.handle, copy_chunk);
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(check_call(is_complete ? 0 : -1));
    const size_t value_size_bytes = dataset.datatype.get_stored_size_bytes();
    std::string message =
        encode_fields({{3, 1},  // The version.
                       {H5D_CHUNKED, 1},
                       {shape.size() + 1, 1},
                       {encoder_.write_chunk_index(chunks, shape, value_size_bytes), 8}});
    for (const uint64_t length : shape) message += encode_fields({{length, 4}});
    return message + encode_fields({{value_size_bytes, 4}});
  }

  const LaunchFile& file_;
  const NamePredicate& is_volatile_;
  Hdf5Encoder& encoder_;
  const Hdf5Handle root_{H5Fopen(file_.path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT)};
  std::vector<SourceObject> objects_;  // The root is the first.
  AddressMap addresses_;
};

}  // namespace

Result<bool> write_hdf5_copy(const LaunchFile& file, const std::filesystem::path& path,
                             const NamePredicate& is_volatile) {
  Result<FileDescriptor> descriptor = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  RETURN_IF_ERROR(descriptor);
  Hdf5Encoder encoder(*std::move(descriptor), file.name);
  const Result<void> status = Hdf5Copier(file, is_volatile, encoder).copy_file();
  if (!status && status.error().code == kUnsupported) return false;
  RETURN_IF_ERROR(status);
  return true;
}

}  // namespace parareal::restart
