// The byte format of manifest.h. Integers have a fixed width, so each value has one encoding.
#include <boost/endian/conversion.hpp>
#include <utility>

#include "manifest/manifest.h"

namespace parareal {
namespace {

constexpr std::string_view kHeader = "parareal-manifest-1\n";

class Encoder {
 public:
  void write_bytes(std::string_view bytes) { bytes_ += bytes; }

  template <typename Integer>
  void write_integer(std::type_identity_t<Integer> value) {
    boost::endian::native_to_little_inplace(value);
    write_bytes({reinterpret_cast<const char*>(&value), sizeof(value)});
  }

  void write_string(std::string_view text) {
    write_integer<uint32_t>(text.size());
    write_bytes(text);
  }

  void write_blob(const SizedDigest& blob) {
    write_bytes(blob.digest);
    write_integer<int64_t>(blob.size_bytes);
  }

  void write_attributes(const ManifestAttributes& attributes) {
    write_integer<uint32_t>(attributes.size());
    for (const auto& [key, value] : attributes) {
      write_string(key);
      write_string(value);
    }
  }

  void write_content(const Manifest& manifest) {
    write_bytes(kHeader);
    write_attributes(manifest.attributes);
    write_integer<uint32_t>(manifest.entries.size());
    for (const ManifestEntry& entry : manifest.entries) {
      write_string(entry.path);
      write_integer<uint8_t>(static_cast<uint8_t>(entry.kind));
      write_integer<int64_t>(entry.size_bytes);
      write_integer<uint32_t>(entry.chunk_digests.size());
      for (const Digest& digest : entry.chunk_digests) write_bytes(digest);
      write_string(entry.link_target);
      write_attributes(entry.attributes);
    }
    write_string(manifest.base ? manifest.base->content_digest : "");
  }

  void write_storage(const Manifest& manifest) {
    if (manifest.base) write_blob(manifest.base->blob);
    for (const ManifestPack& pack : manifest.packs) {
      write_blob(pack.blob);
      write_integer<int64_t>(pack.chunk_count);
    }
  }

  std::string take_bytes() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

// After the first error, the input is empty and every read returns a default value.
class Decoder {
 public:
  Decoder(std::string_view bytes, const ManifestLimits& limits) : bytes_(bytes), limits_(limits) {}

  Result<Manifest> read_manifest() {
    Manifest manifest{.attributes = read_attributes()};
    const auto entry_count = read_integer<uint32_t>();
    if (std::cmp_greater(entry_count, limits_.max_entry_count)) {
      set_error(
          fmt::format("has {} entries; expected at most {}", entry_count, limits_.max_entry_count));
    }
    while (!error_ && manifest.entries.size() < entry_count)
      manifest.entries.push_back(read_entry());
    if (Digest digest = read_string(); !digest.empty())
      manifest.base = {std::move(digest), read_blob()};
    while (!bytes_.empty()) manifest.packs.push_back({read_blob(), read_integer<int64_t>()});
    if (error_) return *error_;
    return manifest;
  }

 private:
  void set_error(std::string_view problem) {
    if (!error_) error_ = make_error(ErrorCode::kInvalidArgument, "the manifest {}", problem);
    bytes_ = {};
  }

  std::string read_bytes(size_t size) {
    if (size > bytes_.size()) set_error("is truncated");
    std::string bytes(bytes_.substr(0, size));
    bytes_.remove_prefix(bytes.size());
    return bytes;
  }

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    read_bytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return boost::endian::little_to_native(value);
  }

  std::string read_string() { return read_bytes(read_integer<uint32_t>()); }
  SizedDigest read_blob() { return {read_bytes(kDigestSizeBytes), read_integer<int64_t>()}; }

  ManifestAttributes read_attributes() {
    ManifestAttributes attributes;
    const auto count = read_integer<uint32_t>();
    attribute_count_ += count;
    if (attribute_count_ > kMaxManifestAttributeCount)
      set_error(fmt::format("has more than {} attributes", kMaxManifestAttributeCount));
    while (!error_ && attributes.size() < count) {
      std::string key = read_string();
      if (!attributes.empty() && key <= attributes.rbegin()->first)
        set_error("has attribute keys that are duplicated or not in ascending order");
      attributes.emplace_hint(attributes.end(), std::move(key), read_string());
    }
    return attributes;
  }

  ManifestEntry read_entry() {
    ManifestEntry entry{.path = read_string(),
                        .kind = static_cast<ManifestEntry::Kind>(read_integer<uint8_t>()),
                        .size_bytes = read_integer<int64_t>()};
    const auto chunk_count = read_integer<uint32_t>();
    while (!error_ && entry.chunk_digests.size() < chunk_count)
      entry.chunk_digests.push_back(read_bytes(kDigestSizeBytes));
    entry.link_target = read_string();
    entry.attributes = read_attributes();
    return entry;
  }

  std::string_view bytes_;
  ManifestLimits limits_;
  int64_t attribute_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace

Result<Manifest> parse_manifest(std::string_view bytes, const ManifestLimits& limits) {
  if (std::ssize(bytes) > kMaxManifestSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the manifest has {} bytes; expected at most {}",
                      bytes.size(), kMaxManifestSizeBytes);
  }
  if (!bytes.starts_with(kHeader))
    return make_error(ErrorCode::kInvalidArgument, "the blob is not a manifest of version 1");
  Result<Manifest> manifest = Decoder(bytes.substr(kHeader.size()), limits).read_manifest();
  RETURN_IF_ERROR(manifest);
  RETURN_IF_ERROR(validate_manifest(*manifest, limits));
  return manifest;
}

std::string encode_manifest(const Manifest& manifest) {
  Encoder encoder;
  encoder.write_content(manifest);
  encoder.write_storage(manifest);
  return encoder.take_bytes();
}

Digest compute_content_digest(const Manifest& manifest) {
  Encoder encoder;
  encoder.write_content(manifest);
  return compute_digest(encoder.take_bytes());
}

}  // namespace parareal
