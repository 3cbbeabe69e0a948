#include "restart/hdf5_encoder.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <tuple>

namespace parareal::restart {
namespace {

constexpr size_t kSuperblockSizeBytes = 48;
// It has only a continuation message, so an object has an address before its size is known.
constexpr size_t kObjectHeaderSizeBytes = 33;
constexpr size_t kMinCollectionSizeBytes = 4096;
constexpr size_t kHeapHeaderSizeBytes = 16;  // Of a collection, and of each object in it.
constexpr size_t kChunkIndexFanOut = 64;     // The format's default.

// Jenkins's lookup3, which the format specifies for checksums and for the hashes of names.
uint32_t compute_checksum(std::string_view bytes) {
  std::array<uint32_t, 3> state{};
  state.fill(0xdeadbeef + static_cast<uint32_t>(bytes.size()));
  while (!bytes.empty()) {
    std::array<uint32_t, 3> words{};
    const size_t size_bytes = std::min(bytes.size(), sizeof(words));
    std::memcpy(words.data(), bytes.data(), size_bytes);
    bytes.remove_prefix(size_bytes);
    for (size_t index = 0; index < 3; ++index) state[index] += words[index];
    if (bytes.empty()) {
      for (size_t index = 2; const int shift : {14, 11, 25, 16, 4, 14, 24}) {
        const uint32_t previous = state[(index + 2) % 3];
        state[index % 3] = (state[index % 3] ^ previous) - std::rotl(previous, shift);
        ++index;
      }
      break;
    }
    for (size_t index = 0; const int shift : {4, 6, 8, 16, 19, 4}) {
      uint32_t& previous = state[(index + 2) % 3];
      state[index % 3] = (state[index % 3] - previous) ^ std::rotl(previous, shift);
      previous += state[++index % 3];
    }
  }
  return state[2];
}

std::string append_checksum(const std::string& bytes) {
  return bytes + encode_fields({{compute_checksum(bytes), 4}});
}

std::string encode_message(MessageType type, const std::string& body, size_t creation_index = 0) {
  return encode_fields(
             {{static_cast<uint8_t>(type), 1}, {body.size(), 2}, {0, 1}, {creation_index, 2}}) +
         body;
}

std::string encode_attribute(const EncodedAttribute& attribute) {
  return encode_fields({{3, 1},  // The version.
                        {0, 1},
                        {attribute.name.size() + 1, 2},
                        {attribute.datatype.size(), 2},
                        {attribute.dataspace.size(), 2},
                        {static_cast<uint64_t>(attribute.name_character_set), 1}}) +
         attribute.name + '\0' + attribute.datatype + attribute.dataspace + attribute.values;
}

std::string encode_chunk_key(const StoredChunk& chunk, uint64_t value_offset_bytes) {
  std::string key = encode_fields({{chunk.size_bytes, 4}, {chunk.filter_mask, 4}});
  for (const uint64_t offset : chunk.start) key += encode_fields({{offset, 8}});
  return key + encode_fields({{value_offset_bytes, 8}});
}

}  // namespace

std::string encode_fields(std::initializer_list<IntegerField> fields) {
  std::string bytes;
  for (const IntegerField& field : fields) {
    for (size_t index = 0; index < field.size_bytes; ++index)
      bytes.push_back(static_cast<char>(field.value >> 8 * index));
  }
  return bytes;
}

Hdf5Encoder::Hdf5Encoder(FileDescriptor file, std::filesystem::path path)
    : file_(std::move(file)), path_(std::move(path)), end_address_(kSuperblockSizeBytes) {}

uint64_t Hdf5Encoder::reserve_bytes(size_t size_bytes) {
  return std::exchange(end_address_, end_address_ + size_bytes);
}

void Hdf5Encoder::write_bytes(uint64_t address, std::string_view bytes) {
  if (status_ && (lseek(file_.get(), static_cast<off_t>(address), SEEK_SET) < 0 ||
                  !write_exactly(file_.get(), std::as_bytes(std::span(bytes))))) {
    status_ = make_errno_error("write", path_);
  }
}

uint64_t Hdf5Encoder::append_bytes(std::string_view bytes) {
  const uint64_t address = reserve_bytes(bytes.size());
  write_bytes(address, bytes);
  return address;
}

std::string Hdf5Encoder::add_heap_object(std::string_view bytes, size_t value_count) {
  const size_t size_bytes = kHeapHeaderSizeBytes + (bytes.size() + 7) / 8 * 8;
  if (collection_.size() + size_bytes > collection_size_bytes_) {
    flush_heap_collection();
    collection_size_bytes_ = std::max(kMinCollectionSizeBytes, kHeapHeaderSizeBytes + size_bytes);
    collection_address_ = reserve_bytes(collection_size_bytes_);
    collection_object_count_ = 0;
    collection_ = "GCOL" + encode_fields({{1, 4}, {collection_size_bytes_, 8}});
  }
  const size_t end_offset = collection_.size() + size_bytes;
  collection_ += encode_fields({{++collection_object_count_, 8}, {bytes.size(), 8}});
  collection_.append(bytes).resize(end_offset);
  return encode_fields({{value_count, 4}, {collection_address_, 8}, {collection_object_count_, 4}});
}

void Hdf5Encoder::flush_heap_collection() {
  // The object with the index 0 is the free space.
  if (const size_t free_size_bytes = collection_size_bytes_ - collection_.size();
      free_size_bytes >= kHeapHeaderSizeBytes) {
    collection_ += encode_fields({{0, 8}, {free_size_bytes, 8}});
  }
  collection_.resize(collection_size_bytes_);
  write_bytes(collection_address_, collection_);
}

uint64_t Hdf5Encoder::write_chunk_index(std::span<const StoredChunk> chunks,
                                        std::span<const uint64_t> chunk_shape,
                                        size_t value_size_bytes) {
  if (chunks.empty()) return kUndefinedAddress;
  StoredChunk upper_bound{chunks.back().start, 0, 0, 0};
  for (size_t axis = 0; axis < chunk_shape.size(); ++axis)
    upper_bound.start[axis] += chunk_shape[axis];
  const std::string end_key = encode_chunk_key(upper_bound, value_size_bytes);
  const size_t node_size_bytes = 24 + kChunkIndexFanOut * (end_key.size() + 8) + end_key.size();
  // Those of an upper level have the key of their first chunk, and the address of a node.
  std::vector<StoredChunk> children(chunks.begin(), chunks.end());
  for (uint64_t level = 0; level == 0 || children.size() > 1; ++level) {
    std::vector<StoredChunk> nodes;
    for (size_t first_index = 0; first_index < children.size(); first_index += kChunkIndexFanOut) {
      const size_t end_index = std::min(first_index + kChunkIndexFanOut, children.size());
      const bool is_last = end_index == children.size();
      std::string node =
          "TREE" +
          encode_fields({{1, 1},  // The type for chunks.
                         {level, 1},
                         {end_index - first_index, 2},
                         {first_index == 0 ? kUndefinedAddress : end_address_ - node_size_bytes, 8},
                         {is_last ? kUndefinedAddress : end_address_ + node_size_bytes, 8}});
      for (size_t index = first_index; index < end_index; ++index) {
        node +=
            encode_chunk_key(children[index], 0) + encode_fields({{children[index].address, 8}});
      }
      node += is_last ? end_key : encode_chunk_key(children[end_index], 0);
      node.resize(node_size_bytes);
      nodes.emplace_back(children[first_index]).address = append_bytes(node);
    }
    children = std::move(nodes);
  }
  return children.front().address;
}

// A version 2 B-tree with one leaf. `records` are sorted, and have equal sizes.
uint64_t Hdf5Encoder::write_record_index(int record_type, std::span<const std::string> records) {
  constexpr size_t kMinNodeSizeBytes = 512;
  const std::string prefix = encode_fields({{0, 1}, {static_cast<uint64_t>(record_type), 1}});
  std::string leaf = "BTLF" + prefix;
  for (const std::string& record : records) leaf += record;
  leaf = append_checksum(leaf);
  leaf.resize(std::max(leaf.size(), kMinNodeSizeBytes));
  const uint64_t leaf_address = append_bytes(leaf);
  return append_bytes(append_checksum("BTHD" + prefix +
                                      encode_fields({{leaf.size(), 4},
                                                     {records.front().size(), 2},
                                                     {0, 2},    // The depth.
                                                     {100, 1},  // The percentages that split
                                                     {40, 1},   // and that merge a node.
                                                     {leaf_address, 8},
                                                     {records.size(), 2},
                                                     {records.size(), 8}})));
}

// Each attribute is a "huge" object of the heap, which thus needs no blocks.
std::string Hdf5Encoder::write_dense_attributes(std::span<const EncodedAttribute> attributes) {
  constexpr int kHugeObjectRecordType = 1;
  constexpr int kAttributeNameRecordType = 8;
  constexpr uint64_t kHugeObjectIdType = 0x10;
  std::vector<std::string> object_records;
  std::vector<std::tuple<uint32_t, std::string, size_t>> hashed_names;
  const uint64_t first_address = end_address_;
  for (size_t index = 0; index < attributes.size(); ++index) {
    const std::string body = encode_attribute(attributes[index]);
    object_records.push_back(
        encode_fields({{append_bytes(body), 8}, {body.size(), 8}, {index + 1, 8}}));
    hashed_names.emplace_back(compute_checksum(attributes[index].name), attributes[index].name,
                              index);
  }
  const uint64_t total_size_bytes = end_address_ - first_address;
  std::ranges::sort(hashed_names);
  std::vector<std::string> name_records;
  name_records.reserve(hashed_names.size());
  for (const auto& [hash, name, index] : hashed_names) {
    name_records.push_back(
        encode_fields({{kHugeObjectIdType, 1}, {index + 1, 7}, {0, 1}, {index, 4}, {hash, 4}}));
  }
  const uint64_t object_index_address = write_record_index(kHugeObjectRecordType, object_records);
  // The parameters are those of the library's heaps of attributes.
  const std::string heap = "FRHP" +
                           encode_fields({{0, 1},     // The version.
                                          {8, 2},     // The size of an ID.
                                          {0, 2},     // The size of the filters.
                                          {2, 1},     // Blocks have checksums.
                                          {4096, 4},  // The maximum size of an object in a block.
                                          {attributes.size(), 8},
                                          {object_index_address, 8},
                                          {0, 8},  // The free space, and its manager.
                                          {kUndefinedAddress, 8}}) +
                           std::string(32, '\0') +  // The statistics of blocks.
                           encode_fields({{total_size_bytes, 8}, {attributes.size(), 8}}) +
                           std::string(16, '\0') +     // The statistics of "tiny" objects.
                           encode_fields({{4, 2},      // The width of the doubling table.
                                          {1024, 8},   // The size of the first block.
                                          {65536, 8},  // The maximum size of a block.
                                          {40, 2},     // The bits of an offset.
                                          {1, 2},      // The initial rows of the root.
                                          {kUndefinedAddress, 8},
                                          {0, 2}});
  return encode_fields({{append_bytes(append_checksum(heap)), 8},
                        {write_record_index(kAttributeNameRecordType, name_records), 8}});
}

uint64_t Hdf5Encoder::reserve_object() { return reserve_bytes(kObjectHeaderSizeBytes); }

void Hdf5Encoder::write_object(uint64_t address, std::span<const HeaderMessage> messages,
                               std::span<const EncodedAttribute> attributes) {
  std::string block = "OCHK";
  for (const HeaderMessage& message : messages) block += encode_message(message.type, message.body);
  std::string attribute_messages;
  bool is_dense = false;
  for (size_t index = 0; index < attributes.size() && !is_dense; ++index) {
    const std::string body = encode_attribute(attributes[index]);
    is_dense = body.size() > kMaxMessageSizeBytes;
    attribute_messages += encode_message(MessageType::kAttribute, body, index);
  }
  constexpr uint64_t kInfoTracksCreationOrder = 1;
  block += encode_message(
      MessageType::kAttributeInfo,
      encode_fields({{0, 1}, {kInfoTracksCreationOrder, 1}, {attributes.size(), 2}}) +
          (is_dense ? write_dense_attributes(attributes)
                    : encode_fields({{kUndefinedAddress, 8}, {kUndefinedAddress, 8}})));
  block = append_checksum(is_dense ? block : block + attribute_messages);
  const std::string continuation = encode_message(
      MessageType::kContinuation, encode_fields({{append_bytes(block), 8}, {block.size(), 8}}));
  constexpr uint64_t kHeaderTracksCreationOrder = 4;
  const std::string prefix =
      encode_fields({{2, 1}, {kHeaderTracksCreationOrder, 1}, {continuation.size(), 1}});
  write_bytes(address, append_checksum("OHDR" + prefix + continuation));
}

Result<void> Hdf5Encoder::finish_file(uint64_t root_address) {
  flush_heap_collection();
  write_bytes(0, append_checksum("\x89HDF\r\n\x1a\n" +
                                 encode_fields({{2, 1},  // The version.
                                                {8, 1},  // The sizes of addresses and of lengths.
                                                {8, 1},
                                                {0, 1},                  // The flags.
                                                {0, 8},                  // The base address.
                                                {kUndefinedAddress, 8},  // The extension.
                                                {end_address_, 8},
                                                {root_address, 8}})));
  return status_;
}

}  // namespace parareal::restart
