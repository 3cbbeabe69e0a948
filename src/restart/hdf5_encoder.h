// Writes the structures of the HDF5 File Format Specification 3.0 without the HDF5 library, so that
// their bytes depend on no version of it. HDF5 1.8 and later can read and change the file.
// Any change of the layout changes the results of stored jobs.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/file.h"

namespace parareal::restart {

inline constexpr uint64_t kUndefinedAddress = ~uint64_t{0};
// A count of values, the address of a global heap collection, and an index in it.
inline constexpr size_t kHeapReferenceSizeBytes = 16;
inline constexpr size_t kMaxMessageSizeBytes = 0xffff;
inline constexpr size_t kMaxEntryCount = 0xffff;  // Of the links, or the attributes, of an object.

// A little-endian integer of at most 8 bytes.
struct IntegerField {
  uint64_t value;
  size_t size_bytes;
};
std::string encode_fields(std::initializer_list<IntegerField> fields);

enum class MessageType : uint8_t {
  kDataspace = 0x01,
  kLinkInfo = 0x02,
  kDatatype = 0x03,
  kFillValue = 0x05,
  kLink = 0x06,
  kLayout = 0x08,
  kGroupInfo = 0x0a,
  kFilterPipeline = 0x0b,
  kAttribute = 0x0c,
  kContinuation = 0x10,
  kAttributeInfo = 0x15,
};

struct HeaderMessage {
  MessageType type;
  std::string body;  // At most kMaxMessageSizeBytes.
};

struct EncodedAttribute {
  std::string name;
  int name_character_set;
  std::string datatype;
  std::string dataspace;
  std::string values;
};

struct EncodedLink {
  std::string name;
  int name_character_set;
  uint64_t address;
};

struct StoredChunk {
  std::vector<uint64_t> start;
  uint64_t address;
  uint64_t size_bytes;
  uint32_t filter_mask;
};

// After a failed write, the methods do nothing, and `finish_file` returns the error.
class Hdf5Encoder {
 public:
  // `file` is empty. `path` appears in errors.
  Hdf5Encoder(FileDescriptor file, std::filesystem::path path);

  // Returns their address. The bytes of consecutive calls are adjacent.
  uint64_t append_bytes(std::string_view bytes);
  // Returns the reference to `bytes`, which hold `value_count` values of a variable-length element.
  std::string add_heap_object(std::string_view bytes, size_t value_count);
  // Returns the address of a version 1 B-tree. `chunks` are sorted by their start.
  uint64_t write_chunk_index(std::span<const StoredChunk> chunks,
                             std::span<const uint64_t> chunk_shape, size_t value_size_bytes);

  // Returns the address of an object, for which the caller must call `write_object`.
  uint64_t reserve_object();
  // Returns the messages of a group. `links` are in the order of their creation, and at most
  // kMaxEntryCount.
  std::vector<HeaderMessage> write_links(std::span<const EncodedLink> links);
  // `attributes` are in the order of their creation, and at most kMaxEntryCount.
  void write_object(uint64_t address, std::span<const HeaderMessage> messages,
                    std::span<const EncodedAttribute> attributes);

  Result<void> finish_file(uint64_t root_address);

 private:
  uint64_t reserve_bytes(size_t size_bytes);
  void write_bytes(uint64_t address, std::string_view bytes);
  void flush_heap_collection();
  uint64_t write_record_index(int record_type, std::span<const std::string> records);
  // Returns the address of a fractal heap whose offsets have `offset_size_bytes`.
  uint64_t write_fractal_heap(std::span<const std::string> objects, size_t offset_size_bytes);

  const FileDescriptor file_;
  const std::filesystem::path path_;
  Result<void> status_;
  uint64_t end_address_;

  // The global heap collection that is being filled.
  uint64_t collection_address_ = 0;
  size_t collection_size_bytes_ = 0;
  size_t collection_object_count_ = 0;
  std::string collection_;
};

}  // namespace parareal::restart
