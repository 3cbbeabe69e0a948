#include "netcdf/output/output_file.h"

#include <H5public.h>
#include <fcntl.h>
#include <netcdf.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <tuple>

#include "netcdf/file/file_checksum.h"
#include "netcdf_library/library_lock.h"

namespace parareal::netcdf {

// After a failed close, as on a full disk, the exit handler of HDF5 1.10 closes the file again and
// crashes. Every file is closed explicitly, so the handler is disabled before HDF5's first use.
[[maybe_unused]] static const herr_t kExitHandlerStatus = H5dont_atexit();

static_assert(kGlobalAttributes == NC_GLOBAL && kUnlimitedLength == NC_UNLIMITED);

template <typename Call>
void OutputFile::call_library(std::string_view subject, Call call) {
  if (!status_) return;
  const auto lock = lock_netcdf_library();
  errno = 0;
  const int status = call();
  if (status == NC_NOERR) return;
  // The library reports every I/O failure as "HDF error".
  status_ = errno == ENOSPC || errno == EDQUOT || errno == EFBIG
                ? make_errno_error("write", path_)
                : make_error(ErrorCode::kIo, "cannot write {} to {}: {}", subject, path_.string(),
                             nc_strerror(status));
}

OutputFile::OutputFile(
    std::filesystem::path path,
    const std::function<void(const std::filesystem::path&)>& register_temporary_path)
    : path_(std::move(path)) {
  std::error_code error;
  if (exists(path_, error) && !is_regular_file(path_, error)) {
    status_ = make_error(ErrorCode::kInvalidArgument,
                         "the output path {} is not a regular file; expected a file name",
                         path_.string());
    return;
  }
  // nc_create cannot mistake a canonical path for a URL, and rename would replace a symbolic link.
  if (auto target = weakly_canonical(absolute(path_, error), error); !error)
    path_ = std::move(target);
  temporary_path_ = add_temporary_suffix(path_);
  if (register_temporary_path) register_temporary_path(temporary_path_);
  Result<FileDescriptor> descriptor = open_file(temporary_path_, O_RDWR | O_CREAT | O_EXCL, 0666);
  if (!descriptor) {
    status_ = descriptor.error();
    return;
  }
  descriptor_ = *std::move(descriptor);
  // HDF5 1.10 cannot close a file after a failed flush, so each attempt on a disk without space for
  // the header would leak a descriptor. nc_create frees these blocks again.
  constexpr off_t kHeaderSizeBytes = 128 << 10;
  if (fallocate(descriptor_.get(), 0, 0, kHeaderSizeBytes) != 0 &&
      (errno == ENOSPC || errno == EDQUOT)) {
    status_ = make_errno_error("write", path_);
    return;
  }
  call_library("the header", [&] {
    return nc_create(temporary_path_.c_str(), NC_NETCDF4 | NC_CLOBBER, &file_id_);
  });
}

OutputFile::~OutputFile() {
  if (descriptor_.get() == -1) return;
  // On NFS, a rename that reported an error may have succeeded. That file must stay intact.
  if (unlink(temporary_path_.c_str()) != 0 && errno == ENOENT && file_id_ == -1) return;
  if (file_id_ != -1) {
    std::ignore = ftruncate(descriptor_.get(), 0);  // nc_close needs space for the metadata.
    const auto lock = lock_netcdf_library();
    nc_close(file_id_);
  }
  // Frees the blocks even if the library or a child process still has the file open.
  std::ignore = ftruncate(descriptor_.get(), 0);
}

void OutputFile::call_with_file_id(std::string_view subject, const std::function<int(int)>& call) {
  call_library(subject, [&] { return call(file_id_); });
}

int OutputFile::define_dimension(const std::string& name, size_t length) {
  int dimension = -1;
  call_library(fmt::format("dimension \"{}\" of length {}", name, length), [&] {
    size_t existing_length = 0;
    const bool is_defined = nc_inq_dimid(file_id_, name.c_str(), &dimension) == NC_NOERR &&
                            nc_inq_dimlen(file_id_, dimension, &existing_length) == NC_NOERR &&
                            existing_length == length;
    return is_defined ? NC_NOERR : nc_def_dim(file_id_, name.c_str(), length, &dimension);
  });
  return dimension;
}

int OutputFile::define_variable(const std::string& name, ValueType type,
                                const std::vector<int>& dimensions, TextAttributes attributes) {
  constexpr nc_type kTypes[] = {NC_DOUBLE, NC_INT64, NC_BYTE, NC_FLOAT};
  int variable = -1;
  call_library(fmt::format("variable \"{}\"", name), [&] {
    return nc_def_var(file_id_, name.c_str(), kTypes[static_cast<int>(type)],
                      static_cast<int>(dimensions.size()), dimensions.data(), &variable);
  });
  set_text_attributes(variable, attributes);
  return variable;
}

// HDF5 bypasses its chunk cache for an unfiltered chunk that is larger than the cache and needs no
// fill values.
void OutputFile::define_record_storage(int variable, std::span<const int64_t> record_shape) {
  std::vector<size_t> chunk_shape = {1};
  chunk_shape.insert(chunk_shape.end(), record_shape.begin(), record_shape.end());
  call_library("the chunk shape", [&] {
    return nc_def_var_chunking(file_id_, variable, NC_CHUNKED, chunk_shape.data());
  });
  call_library("the fill mode",
               [&] { return nc_def_var_fill(file_id_, variable, NC_NOFILL, nullptr); });
  call_library("the cache size",
               [&] { return nc_set_var_chunk_cache(file_id_, variable, 1, 1, 1); });
}

void OutputFile::enable_compression(int variable) {
  call_library("the compression filter", [&] {
    return nc_def_var_deflate(file_id_, variable, /*shuffle=*/1, /*deflate=*/1,
                              /*deflate_level=*/1);
  });
}

void OutputFile::set_fill_value(int variable, double value) {
  nc_type type = NC_NAT;
  call_library("_FillValue", [&] { return nc_inq_vartype(file_id_, variable, &type); });
  call_library("_FillValue", [&] {
    return nc_put_att_double(file_id_, variable, "_FillValue", type, 1, &value);
  });
}

void OutputFile::set_text_attributes(int variable, TextAttributes attributes) {
  for (const auto& attribute : attributes) {
    const std::string& text = attribute.second;
    if (text.empty()) continue;
    call_library(attribute.first, [&] {
      return nc_put_att_text(file_id_, variable, attribute.first, text.size(), text.data());
    });
  }
}

void OutputFile::set_array_attribute(int variable, const char* name,
                                     std::span<const double> values) {
  call_library(name, [&] {
    return nc_put_att(file_id_, variable, name, NC_DOUBLE, values.size(), values.data());
  });
}

void OutputFile::set_array_attribute(int variable, const char* name,
                                     std::span<const int64_t> values) {
  call_library(name, [&] {
    return nc_put_att(file_id_, variable, name, NC_INT64, values.size(), values.data());
  });
}

void OutputFile::set_array_attribute(int variable, const char* name,
                                     std::span<const std::string> values) {
  std::vector<const char*> texts(values.size());
  std::ranges::transform(values, texts.begin(),
                         [](const std::string& text) { return text.c_str(); });
  call_library(name, [&] {
    return nc_put_att_string(file_id_, variable, name, texts.size(), texts.data());
  });
}

void OutputFile::write_values(int variable, std::span<const double> values) {
  call_library("a variable", [&] { return nc_put_var_double(file_id_, variable, values.data()); });
}

void OutputFile::write_record(int variable, size_t record_index,
                              std::span<const int64_t> record_shape,
                              std::span<const double> values) {
  std::vector<size_t> start(record_shape.size() + 1, 0);
  start.front() = record_index;
  std::vector<size_t> count = {1};
  count.insert(count.end(), record_shape.begin(), record_shape.end());
  call_library("a record", [&] {
    return nc_put_vara_double(file_id_, variable, start.data(), count.data(), values.data());
  });
  advance_writeback(values.size_bytes());
}

// Starts writing the dirty pages and releases the clean ones, so that the disk works while the next
// record is prepared and a large result does not fill the page cache. Both calls are only hints:
// `commit` reports a failed write.
void OutputFile::advance_writeback(size_t written_bytes) {
  constexpr size_t kWritebackIntervalBytes = 8 << 20;
  bytes_since_writeback_ += written_bytes;
  if (bytes_since_writeback_ < kWritebackIntervalBytes) return;
  bytes_since_writeback_ = 0;
  if (writeback_.valid()) writeback_.get();
  writeback_ = std::async(std::launch::async, [descriptor = descriptor_.get()] {
    sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  });
}

Result<void> OutputFile::close_file() {
  call_library("the metadata", [&] { return nc_close(std::exchange(file_id_, -1)); });
  RETURN_IF_ERROR(status_);
  if (writeback_.valid()) writeback_.get();
  RETURN_IF_ERROR(append_checksum(descriptor_.get(), path_));
  if (fsync(descriptor_.get()) != 0) return make_errno_error("fsync", path_);
  return {};
}

Result<void> OutputFile::commit() {
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) return make_errno_error("rename", path_);
  descriptor_ = FileDescriptor();
  return sync_path(temporary_path_.parent_path());
}

}  // namespace parareal::netcdf
