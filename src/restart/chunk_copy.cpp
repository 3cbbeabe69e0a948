#include "restart/chunk_copy.h"

#include <algorithm>
#include <array>
#include <vector>

#include "netcdf_library/lazy_library.h"

namespace parareal::restart {
namespace {

// An invalid ID makes each later call fail.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(id) {}
  Handle(const Handle&) = delete;
  ~Handle() { H5Idec_ref(id_); }

  hid_t get() const { return id_; }

 private:
  const hid_t id_;
};

using Shape = std::array<hsize_t, H5S_MAX_RANK>;

// What a reader needs to decode a stored chunk, besides the type.
struct ChunkFormat {
  explicit ChunkFormat(const Handle& dataset) {
    const Handle properties(H5Dget_create_plist(dataset.get()));
    rank = H5Pget_chunk(properties.get(), H5S_MAX_RANK, shape.data());
    for (int index = 0; index < H5Pget_nfilters(properties.get()); ++index) {
      std::vector<unsigned>& filter = filters.emplace_back(256);
      size_t count = filter.size();
      const int id = H5Pget_filter2(properties.get(), index, nullptr, &count, filter.data(), 0,
                                    nullptr, nullptr);
      filter.resize(std::min(count, filter.size()));
      filter.push_back(id);
    }
  }
  bool operator==(const ChunkFormat&) const = default;

  int rank;
  Shape shape{};
  std::vector<std::vector<unsigned>> filters;  // The parameters and the ID of each.
};

// NetCDF renames the dataset of a variable that has a dimension's name but is not its coordinate.
hid_t open_variable(const Handle& file, const std::string& name) {
  const std::string renamed = std::string(name).insert(name.rfind('/') + 1, "_nc4_non_coord_");
  const hid_t id = H5Dopen2(file.get(), renamed.c_str(), H5P_DEFAULT);
  return id >= 0 ? id : H5Dopen2(file.get(), name.c_str(), H5P_DEFAULT);
}

bool copy_dataset(const Handle& source, const Handle& target) {
  const ChunkFormat format(source);
  const Handle space(H5Dget_space(source.get()));
  Shape extent{};
  hsize_t remaining_count = 0;
  if (format.rank < 1 || format != ChunkFormat(target) ||
      H5Tequal(Handle(H5Dget_type(source.get())).get(), Handle(H5Dget_type(target.get())).get()) <=
          0 ||
      H5Sget_simple_extent_dims(space.get(), extent.data(), nullptr) < 0 ||
      H5Dset_extent(target.get(), extent.data()) < 0 ||
      H5Dget_num_chunks(source.get(), space.get(), &remaining_count) < 0) {
    return false;
  }
  std::string bytes;
  for (Shape start{}; remaining_count > 0;) {
    // It fails for a chunk that was never written.
    if (hsize_t size_bytes = 0;
        H5Dget_chunk_storage_size(source.get(), start.data(), &size_bytes) >= 0 && size_bytes > 0) {
      bytes.resize(size_bytes);
      uint32_t filter_mask = 0;
      if (H5Dread_chunk(source.get(), H5P_DEFAULT, start.data(), &filter_mask, bytes.data()) < 0 ||
          H5Dwrite_chunk(target.get(), H5P_DEFAULT, filter_mask, start.data(), bytes.size(),
                         bytes.data()) < 0) {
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

}  // namespace

bool copy_stored_chunks(const std::filesystem::path& source_path,
                        const std::filesystem::path& target_path,
                        std::span<const std::string> variable_names) {
  const Handle source(H5Fopen(source_path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const Handle target(H5Fopen(target_path.c_str(), H5F_ACC_RDWR, H5P_DEFAULT));
  return std::ranges::all_of(variable_names,
                             [&](const std::string& name) {
                               const Handle dataset(open_variable(target, name));
                               return copy_dataset(Handle(open_variable(source, name)), dataset) &&
                                      H5Dflush(dataset.get()) >= 0;
                             }) &&
         H5Fflush(target.get(), H5F_SCOPE_LOCAL) >= 0;
}

}  // namespace parareal::restart
