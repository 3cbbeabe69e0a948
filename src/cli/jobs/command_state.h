// The archives of a command model on this host.
#pragma once

#include <memory>

#include "cli/jobs/continuation.h"
#include "storage/blob_file.h"

namespace parareal::cli {

// The file is removed with the last copy of the pointer.
using TemporaryBlob = std::shared_ptr<const BlobFile>;

// The inverse of unpack_archive.
Result<BlobFile> pack_directory(const std::filesystem::path& directory,
                                const std::filesystem::path& archive_path);

// Calls `write_file` with an unused path under TMPDIR.
Result<TemporaryBlob> create_temporary_blob(
    const std::function<Result<BlobFile>(const std::filesystem::path&)>& write_file);

Result<TemporaryBlob> download_temporary_blob(const RemoteRun& run, const pb::Blob& blob,
                                              const std::vector<std::string>& holder_urls = {});

// The archive from which the first slice of `job` starts.
Result<TemporaryBlob> load_initial_archive(const LoadedJob& job);

// Reads the directory of a slice, as `fetch` or a delivery has written it.
Result<Continuation> load_slice_directory(const ContinuationSource& source);

pb::Blob describe_blob_file(const BlobFile& file);

}  // namespace parareal::cli
