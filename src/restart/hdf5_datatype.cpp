#include "restart/hdf5_datatype.h"

#include <cstring>

namespace parareal::restart {
namespace {

using Kind = Hdf5Datatype::Kind;

// Version 1 of the message. The library's enumerations have the values of the format.
std::string encode_header(H5T_class_t type_class, uint64_t flags, size_t size_bytes) {
  return encode_fields({{0x10U | type_class, 1}, {flags, 3}, {size_bytes, 4}});
}

std::optional<std::string> encode_number_type(hid_t type, size_t size_bytes) {
  const H5T_order_t order = H5Tget_order(type);
  if ((order != H5T_ORDER_LE && order != H5T_ORDER_BE) || H5Tget_precision(type) != 8 * size_bytes)
    return std::nullopt;
  const std::string precision = encode_fields({{0, 2}, {8 * size_bytes, 2}});
  if (H5Tget_class(type) == H5T_INTEGER)
    return encode_header(H5T_INTEGER, order | H5Tget_sign(type) << 3, size_bytes) + precision;
  size_t sign_offset = 0;
  size_t exponent_offset = 0;
  size_t exponent_bit_count = 0;
  size_t mantissa_offset = 0;
  size_t mantissa_bit_count = 0;
  if (H5Tget_fields(type, &sign_offset, &exponent_offset, &exponent_bit_count, &mantissa_offset,
                    &mantissa_bit_count) < 0 ||
      H5Tget_norm(type) != H5T_NORM_IMPLIED) {
    return std::nullopt;
  }
  constexpr uint64_t kImpliedBitFlag = 0x20;
  return encode_header(H5T_FLOAT, order | kImpliedBitFlag | sign_offset << 8, size_bytes) +
         precision +
         encode_fields({{exponent_offset, 1},
                        {exponent_bit_count, 1},
                        {mantissa_offset, 1},
                        {mantissa_bit_count, 1},
                        {H5Tget_ebias(type), 4}});
}

Hdf5Datatype describe_string(hid_t type, size_t size_bytes) {
  const uint64_t flags = H5Tget_strpad(type) | H5Tget_cset(type) << 4;
  if (H5Tis_variable_str(type) <= 0)
    return {Kind::kFixed, size_bytes, encode_header(H5T_STRING, flags, size_bytes)};
  return {Kind::kText, size_bytes,
          encode_header(H5T_VLEN, 1 | flags << 4, kHeapReferenceSizeBytes) +
              encode_header(H5T_INTEGER, 0, 1) + encode_fields({{0, 2}, {8, 2}})};
}

std::optional<Hdf5Datatype> describe_member(hid_t type) {
  const Hdf5Handle handle(type);
  if (H5Tget_class(type) == H5T_COMPOUND) return std::nullopt;
  std::optional<Hdf5Datatype> member = Hdf5Datatype::describe_type(handle);
  return member && !member->has_variable_length() ? member : std::nullopt;
}

// Keeps the offsets, since some versions of the library read REFERENCE_LIST without a conversion.
std::optional<Hdf5Datatype> describe_compound(hid_t type, size_t size_bytes) {
  const int member_count = H5Tget_nmembers(type);
  Hdf5Datatype compound{Kind::kCompound, size_bytes,
                        encode_header(H5T_COMPOUND, member_count, size_bytes)};
  for (int index = 0; index < member_count; ++index) {
    std::optional<Hdf5Datatype> member = describe_member(H5Tget_member_type(type, index));
    if (!member) return std::nullopt;
    member->offset_bytes = H5Tget_member_offset(type, index);
    if (member->offset_bytes + member->memory_size_bytes > size_bytes) return std::nullopt;
    char* const text = H5Tget_member_name(type, index);
    std::string name = text == nullptr ? "" : text;
    H5free_memory(text);
    name.resize(name.size() / 8 * 8 + 8);
    constexpr size_t kArrayFieldsSizeBytes = 28;
    compound.message += name + encode_fields({{member->offset_bytes, 4}}) +
                        std::string(kArrayFieldsSizeBytes, '\0') + member->message;
    compound.members.push_back(*std::move(member));
  }
  return compound;
}

template <typename Value>
Value load_value(const char* bytes) {
  Value value{};
  std::memcpy(static_cast<void*>(&value), bytes, sizeof(Value));
  return value;
}

}  // namespace

std::optional<Hdf5Datatype> Hdf5Datatype::describe_type(const Hdf5Handle& type) {
  const size_t size_bytes = H5Tget_size(type.get());
  switch (H5Tget_class(type.get())) {
    case H5T_INTEGER:
    case H5T_FLOAT: {
      const std::optional<std::string> message = encode_number_type(type.get(), size_bytes);
      if (!message) return std::nullopt;
      return Hdf5Datatype{Kind::kFixed, size_bytes, *message};
    }
    case H5T_STRING:
      return describe_string(type.get(), size_bytes);
    case H5T_REFERENCE:
      if (size_bytes != sizeof(hobj_ref_t)) return std::nullopt;
      return Hdf5Datatype{Kind::kReference, size_bytes,
                          encode_header(H5T_REFERENCE, 0, size_bytes)};
    case H5T_VLEN: {
      const std::optional<Hdf5Datatype> member = describe_member(H5Tget_super(type.get()));
      if (!member) return std::nullopt;
      return Hdf5Datatype{Kind::kSequence,
                          size_bytes,
                          encode_header(H5T_VLEN, 0, kHeapReferenceSizeBytes) + member->message,
                          {*member}};
    }
    case H5T_COMPOUND:
      return describe_compound(type.get(), size_bytes);
    default:
      return std::nullopt;
  }
}

std::string Hdf5Datatype::encode_values(const char* values, size_t count,
                                        const AddressMap& addresses, Hdf5Encoder& encoder) const {
  if (kind == Kind::kFixed) return {values, count * memory_size_bytes};
  std::string bytes;
  for (size_t index = 0; index < count; ++index) {
    const char* const value = values + index * memory_size_bytes;
    // Zeros are a null value, and the padding of a compound.
    std::string stored(get_stored_size_bytes(), '\0');
    if (kind == Kind::kReference) {
      if (const auto entry = addresses.find(load_value<uint64_t>(value)); entry != addresses.end())
        stored = encode_fields({{entry->second, 8}});
    } else if (kind == Kind::kText) {
      if (const char* const text = load_value<const char*>(value); text != nullptr)
        stored = encoder.add_heap_object(text, std::strlen(text));
    } else if (kind == Kind::kSequence) {
      if (const auto sequence = load_value<hvl_t>(value); sequence.len > 0) {
        stored = encoder.add_heap_object(
            members.front().encode_values(static_cast<const char*>(sequence.p), sequence.len,
                                          addresses, encoder),
            sequence.len);
      }
    } else {
      for (const Hdf5Datatype& member : members) {
        stored.replace(member.offset_bytes, member.memory_size_bytes,
                       member.encode_values(value + member.offset_bytes, 1, addresses, encoder));
      }
    }
    bytes += stored;
  }
  return bytes;
}

void Hdf5Datatype::free_values(const char* values, size_t count) const {
  for (size_t index = 0; index < count && has_variable_length(); ++index) {
    const char* const value = values + index * memory_size_bytes;
    H5free_memory(kind == Kind::kText ? load_value<void*>(value) : load_value<hvl_t>(value).p);
  }
}

}  // namespace parareal::restart
