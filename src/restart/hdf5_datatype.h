// The datatypes of NetCDF-4 files, and their values, as Hdf5Encoder stores them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "restart/hdf5_encoder.h"
#include "restart/hdf5_file.h"

namespace parareal::restart {

// From the addresses of the source's objects to those of the copy's.
using AddressMap = std::map<uint64_t, uint64_t>;

struct Hdf5Datatype {
  enum class Kind { kFixed, kText, kSequence, kReference, kCompound };

  // Returns nothing unless `type` is a number, a string, a reference to an object, or a sequence or
  // compound of those with a fixed size. It reads no file, so an I/O error cannot be the cause.
  static std::optional<Hdf5Datatype> describe_type(const Hdf5Handle& type);

  // `values` are as the library has read them. A reference that `addresses` lacks becomes null.
  std::string encode_values(const char* values, size_t count, const AddressMap& addresses,
                            Hdf5Encoder& encoder) const;
  // Frees what the library has allocated for them.
  void free_values(const char* values, size_t count) const;
  bool has_variable_length() const { return kind == Kind::kText || kind == Kind::kSequence; }
  size_t get_stored_size_bytes() const {
    return has_variable_length() ? kHeapReferenceSizeBytes : memory_size_bytes;
  }

  Kind kind = Kind::kFixed;
  size_t memory_size_bytes = 0;
  std::string message{};
  std::vector<Hdf5Datatype> members{};  // A sequence has the type of its values.
  size_t offset_bytes = 0;              // In the enclosing compound.
};

}  // namespace parareal::restart
