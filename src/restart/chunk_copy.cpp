#include "restart/chunk_copy.h"

#include <algorithm>

#include "common/digest.h"

namespace parareal::restart {
namespace {

// NetCDF renames the dataset of a variable that has a dimension's name but is not its coordinate.
hid_t open_variable(const Hdf5Handle& file, const std::string& name) {
  const std::string renamed = std::string(name).insert(name.rfind('/') + 1, "_nc4_non_coord_");
  const hid_t id = H5Dopen2(file.get(), renamed.c_str(), H5P_DEFAULT);
  return id >= 0 ? id : H5Dopen2(file.get(), name.c_str(), H5P_DEFAULT);
}

// Returns a negative value after a failure, as HDF5 does.
htri_t has_equal_chunk_format(const Hdf5Handle& source, const Hdf5Handle& target) {
  if (source.get() < 0 || target.get() < 0) return -1;
  if (const ChunkFormat format(source); format.rank < 1 || format != ChunkFormat(target)) return 0;
  return H5Tequal(Hdf5Handle(H5Dget_type(source.get())).get(),
                  Hdf5Handle(H5Dget_type(target.get())).get());
}

bool copy_dataset(const Hdf5Handle& source, const Hdf5Handle& target) {
  Hdf5Shape extent{};
  return H5Sget_simple_extent_dims(Hdf5Handle(H5Dget_space(source.get())).get(), extent.data(),
                                   nullptr) >= 0 &&
         H5Dset_extent(target.get(), extent.data()) >= 0 &&
         visit_stored_chunks(
             source, [&](const hsize_t* start, std::string_view bytes, uint32_t filter_mask) {
               return H5Dwrite_chunk(target.get(), H5P_DEFAULT, filter_mask, start, bytes.size(),
                                     bytes.data()) >= 0;
             });
}

// Of the dataset's extent, and of each chunk that a lookup finds.
std::optional<Digest> compute_chunk_digest(const Hdf5Handle& dataset) {
  Hdf5Shape extent{};
  const int rank = H5Sget_simple_extent_dims(Hdf5Handle(H5Dget_space(dataset.get())).get(),
                                             extent.data(), nullptr);
  DigestBuilder builder;
  builder.append(std::as_bytes(std::span(extent)));
  const auto add_chunk = [&](const hsize_t* start, std::string_view bytes, uint32_t filter_mask) {
    const std::array<uint64_t, 2> header{filter_mask, bytes.size()};
    builder.append(std::as_bytes(std::span(start, rank)));
    builder.append(std::as_bytes(std::span(header)));
    builder.append(std::as_bytes(std::span(bytes)));
    return true;
  };
  if (rank < 0 || !visit_stored_chunks(dataset, add_chunk)) return std::nullopt;
  return builder.finish();
}

}  // namespace

ChunkFormat::ChunkFormat(const Hdf5Handle& dataset) {
  const Hdf5Handle properties(H5Dget_create_plist(dataset.get()));
  rank = H5Pget_chunk(properties.get(), H5S_MAX_RANK, shape.data());
  for (int index = 0; index < H5Pget_nfilters(properties.get()); ++index) {
    std::vector<unsigned>& filter = filters.emplace_back(kMaxFilterParameterCount);
    size_t count = filter.size();
    const int id = H5Pget_filter2(properties.get(), index, &filter_flags.emplace_back(), &count,
                                  filter.data(), 0, nullptr, nullptr);
    filter.resize(std::min(count, filter.size()));
    filter.push_back(id);
  }
}

bool visit_stored_chunks(const Hdf5Handle& dataset, const ChunkVisitor& visit) {
  const ChunkFormat format(dataset);
  const Hdf5Handle space(H5Dget_space(dataset.get()));
  Hdf5Shape extent{};
  hsize_t remaining_count = 0;
  if (H5Sget_simple_extent_dims(space.get(), extent.data(), nullptr) < 0 ||
      H5Dget_num_chunks(dataset.get(), space.get(), &remaining_count) < 0) {
    return false;
  }
  std::string bytes;
  for (Hdf5Shape start{}; remaining_count > 0;) {
    // It fails for a chunk that was never written.
    if (hsize_t size_bytes = 0;
        H5Dget_chunk_storage_size(dataset.get(), start.data(), &size_bytes) >= 0 &&
        size_bytes > 0) {
      bytes.resize(size_bytes);
      uint32_t filter_mask = 0;
      if (H5Dread_chunk(dataset.get(), H5P_DEFAULT, start.data(), &filter_mask, bytes.data()) < 0 ||
          !visit(start.data(), bytes, filter_mask)) {
        return false;
      }
      --remaining_count;
    }
    int axis = format.rank - 1;
    while (axis >= 0 && (start[axis] += format.shape[axis]) >= extent[axis]) start[axis--] = 0;
    if (axis < 0) break;
  }
  return remaining_count == 0;
}

ChunkCopyStatus copy_stored_chunks(const std::filesystem::path& source_path,
                                   const std::filesystem::path& target_path,
                                   std::span<const std::string> variable_names) {
  const Hdf5Handle source(H5Fopen(source_path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  Hdf5Handle target(H5Fopen(target_path.c_str(), H5F_ACC_RDWR, H5P_DEFAULT));
  for (const std::string& name : variable_names) {
    const Hdf5Handle source_dataset(open_variable(source, name));
    const Hdf5Handle dataset(open_variable(target, name));
    const htri_t is_compatible = has_equal_chunk_format(source_dataset, dataset);
    if (is_compatible == 0) return ChunkCopyStatus::kIncompatible;
    if (is_compatible < 0 || !copy_dataset(source_dataset, dataset) || H5Dflush(dataset.get()) < 0)
      return ChunkCopyStatus::kFailed;
  }
  return H5Fflush(target.get(), H5F_SCOPE_LOCAL) >= 0 && H5Fclose(target.release()) >= 0
             ? ChunkCopyStatus::kCopied
             : ChunkCopyStatus::kFailed;
}

std::optional<bool> has_equal_chunks(const std::filesystem::path& source_path,
                                     const std::filesystem::path& target_path,
                                     std::span<const std::string> variable_names) {
  const Hdf5Handle source(H5Fopen(source_path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const Hdf5Handle target(H5Fopen(target_path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  for (const std::string& name : variable_names) {
    const Hdf5Handle source_dataset(open_variable(source, name));
    const Hdf5Handle dataset(open_variable(target, name));
    const htri_t is_compatible = has_equal_chunk_format(source_dataset, dataset);
    if (is_compatible == 0) return false;
    const std::optional<Digest> source_digest = compute_chunk_digest(source_dataset);
    const std::optional<Digest> digest = compute_chunk_digest(dataset);
    if (is_compatible < 0 || !source_digest || !digest) return std::nullopt;
    if (*source_digest != *digest) return false;
  }
  return true;
}

}  // namespace parareal::restart
