#include "restart/hdf5_encoder.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace parareal::restart {
namespace {

constexpr size_t kSuperblockSizeBytes = 48;
// It has only a continuation message, so an object has an address before its size is known.
constexpr size_t kObjectHeaderSizeBytes = 33;
constexpr size_t kMinCollectionSizeBytes = 4096;
constexpr size_t kHeapHeaderSizeBytes = 16;  // Of a collection, and of each object in it.
constexpr size_t kChunkIndexFanOut = 64;     // The format's default.
// The library's limit for the links, or the attributes, in a header. It takes cubic time to change
// a header with many more.
constexpr size_t kMaxCompactEntryCount = 8;
constexpr size_t kAttributeOffsetSizeBytes = 5;  // In their fractal heap.
constexpr size_t kLinkOffsetSizeBytes = 4;
constexpr size_t kHeapLengthSizeBytes = 2;

// The types of version 2 B-trees.
constexpr int kHugeObjectIndex = 1;
constexpr int kLinkNameIndex = 5;
constexpr int kLinkOrderIndex = 6;
constexpr int kAttributeNameIndex = 8;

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

std::string encode_link(const EncodedLink& link, size_t creation_index) {
  // It has a creation order, a character set, and a length of two bytes.
  constexpr uint64_t kLinkFlags = 0x15;
  return encode_fields({{1, 1},  // The version.
                        {kLinkFlags, 1},
                        {creation_index, 8},
                        {static_cast<uint64_t>(link.name_character_set), 1},
                        {link.name.size(), 2}}) +
         link.name + encode_fields({{link.address, 8}});
}

bool fits_into_header(std::span<const std::string> bodies) {
  return bodies.size() <= kMaxCompactEntryCount &&
         std::ranges::all_of(
             bodies, [](const std::string& body) { return body.size() <= kMaxMessageSizeBytes; });
}

// Of the object at `index` in write_fractal_heap.
std::string encode_heap_id(size_t index, size_t offset_size_bytes) {
  constexpr uint64_t kHugeObjectIdType = 0x10;
  return encode_fields(
      {{kHugeObjectIdType, 1}, {index + 1, offset_size_bytes + kHeapLengthSizeBytes}});
}

// Returns the hash and the index of each entry, in the order of an index of names.
template <typename Entry>
std::vector<std::pair<uint32_t, size_t>> sort_by_hash(std::span<const Entry> entries) {
  std::vector<std::pair<uint32_t, size_t>> hashes(entries.size());
  for (size_t index = 0; index < entries.size(); ++index)
    hashes[index] = {compute_checksum(entries[index].name), index};
  std::ranges::sort(hashes, {}, [&](const std::pair<uint32_t, size_t>& hash) {
    return std::pair<uint32_t, std::string_view>(hash.first, entries[hash.second].name);
  });
  return hashes;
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

// All objects are "huge" ones, so the heap needs no blocks.
uint64_t Hdf5Encoder::write_fractal_heap(std::span<const std::string> objects,
                                         size_t offset_size_bytes) {
  std::vector<std::string> records(objects.size());
  const uint64_t first_address = end_address_;
  for (size_t index = 0; index < objects.size(); ++index) {
    records[index] = encode_fields(
        {{append_bytes(objects[index]), 8}, {objects[index].size(), 8}, {index + 1, 8}});
  }
  const uint64_t total_size_bytes = end_address_ - first_address;
  const uint64_t object_index_address = write_record_index(kHugeObjectIndex, records);
  // The parameters of blocks apply to the objects that the library adds.
  const std::string heap =
      "FRHP" +
      encode_fields({{0, 1},                                             // The version.
                     {1 + offset_size_bytes + kHeapLengthSizeBytes, 2},  // The size of an ID.
                     {0, 2},                                             // The size of the filters.
                     {2, 1},                                             // Blocks have checksums.
                     {4096, 4},  // The maximum size of an object in a block.
                     {objects.size(), 8},
                     {object_index_address, 8},
                     {0, 8},  // The free space, and its manager.
                     {kUndefinedAddress, 8}}) +
      std::string(32, '\0') +  // The statistics of blocks.
      encode_fields({{total_size_bytes, 8}, {objects.size(), 8}}) +
      std::string(16, '\0') +                     // The statistics of "tiny" objects.
      encode_fields({{4, 2},                      // The width of the doubling table.
                     {1024, 8},                   // The size of the first block.
                     {65536, 8},                  // The maximum size of a block.
                     {8 * offset_size_bytes, 2},  // The bits of an offset.
                     {1, 2},                      // The initial rows of the root.
                     {kUndefinedAddress, 8},
                     {0, 2}});
  return append_bytes(append_checksum(heap));
}

std::vector<HeaderMessage> Hdf5Encoder::write_links(std::span<const EncodedLink> links) {
  std::vector<std::string> bodies(links.size());
  for (size_t index = 0; index < links.size(); ++index)
    bodies[index] = encode_link(links[index], index);
  constexpr uint64_t kIndexesCreationOrder = 3;
  const std::string prefix = encode_fields({{0, 1}, {kIndexesCreationOrder, 1}, {links.size(), 8}});
  std::vector<HeaderMessage> messages = {{MessageType::kGroupInfo, encode_fields({{0, 2}})}};
  if (fits_into_header(bodies)) {
    messages.push_back({MessageType::kLinkInfo, prefix + encode_fields({{kUndefinedAddress, 8},
                                                                        {kUndefinedAddress, 8},
                                                                        {kUndefinedAddress, 8}})});
    for (const std::string& body : bodies) messages.push_back({MessageType::kLink, body});
    return messages;
  }
  std::vector<std::string> name_records;
  std::vector<std::string> order_records;
  for (const auto& [hash, index] : sort_by_hash(links)) {
    name_records.push_back(encode_fields({{hash, 4}}) +
                           encode_heap_id(index, kLinkOffsetSizeBytes));
    const size_t creation_index = order_records.size();
    order_records.push_back(encode_fields({{creation_index, 8}}) +
                            encode_heap_id(creation_index, kLinkOffsetSizeBytes));
  }
  messages.push_back(
      {MessageType::kLinkInfo,
       prefix + encode_fields({{write_fractal_heap(bodies, kLinkOffsetSizeBytes), 8},
                               {write_record_index(kLinkNameIndex, name_records), 8},
                               {write_record_index(kLinkOrderIndex, order_records), 8}})});
  return messages;
}

uint64_t Hdf5Encoder::reserve_object() { return reserve_bytes(kObjectHeaderSizeBytes); }

void Hdf5Encoder::write_object(uint64_t address, std::span<const HeaderMessage> messages,
                               std::span<const EncodedAttribute> attributes) {
  std::string block = "OCHK";
  for (const HeaderMessage& message : messages) block += encode_message(message.type, message.body);
  std::vector<std::string> bodies(attributes.size());
  std::ranges::transform(attributes, bodies.begin(), encode_attribute);
  std::string addresses = encode_fields({{kUndefinedAddress, 8}, {kUndefinedAddress, 8}});
  if (fits_into_header(bodies)) {
    for (size_t index = 0; index < bodies.size(); ++index)
      block += encode_message(MessageType::kAttribute, bodies[index], index);
  } else {
    std::vector<std::string> records;
    for (const auto& [hash, index] : sort_by_hash(attributes)) {
      records.push_back(encode_heap_id(index, kAttributeOffsetSizeBytes) +
                        encode_fields({{0, 1}, {index, 4}, {hash, 4}}));
    }
    addresses = encode_fields({{write_fractal_heap(bodies, kAttributeOffsetSizeBytes), 8},
                               {write_record_index(kAttributeNameIndex, records), 8}});
  }
  constexpr uint64_t kInfoTracksCreationOrder = 1;
  block = append_checksum(
      block + encode_message(
                  MessageType::kAttributeInfo,
                  encode_fields({{0, 1}, {kInfoTracksCreationOrder, 1}, {attributes.size(), 2}}) +
                      addresses));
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
