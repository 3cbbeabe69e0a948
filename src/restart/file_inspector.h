// Every operation that parses a model's files. Each is one request, so that another process can
// serve it.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"
#include "restart/restart.pb.h"

namespace parareal::restart {

// Serves the request in this process, which a crafted NetCDF or HDF5 file may take over.
pb::InspectionResponse serve_inspection(const pb::InspectionRequest& request);

class FileInspector {
 public:
  using Server = std::function<Result<pb::InspectionResponse>(const pb::InspectionRequest&)>;

  // `server` gets each request with a file that needs the NetCDF library, and is not trusted.
  explicit FileInspector(Server server) : server_(std::move(server)) {}

  // Validates the state, canonicalizes all files, and summarizes the outputs. `directory` is the
  // parent of each file.
  Result<void> prepare_files(const std::filesystem::path& directory,
                             std::span<const std::string> volatile_attributes,
                             LaunchFiles& files) const;
  // As the function of file_comparison.h that `operation` names. `directory` contains the files.
  Result<std::string> compare_files(pb::InspectionRequest::Operation operation,
                                    const std::filesystem::path& directory,
                                    std::span<const LaunchFile> files,
                                    std::span<const LaunchFile> reference_files,
                                    std::span<const std::string> ignored_variables = {}) const;

 private:
  Result<pb::InspectionResponse> send_request(pb::InspectionRequest::Operation operation,
                                              const std::filesystem::path& directory,
                                              std::span<const LaunchFile> first_files,
                                              std::span<const LaunchFile> second_files,
                                              std::span<const std::string> ignored_names) const;

  Server server_;
};

}  // namespace parareal::restart
