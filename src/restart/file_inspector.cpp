#include "restart/file_inspector.h"

#include "restart/canonical_file.h"
#include "restart/content_summary.h"
#include "restart/file_comparison.h"
#include "restart/netcdf_file.h"
#include "restart/output_comparison.h"
#include "restart/state_validation.h"

namespace parareal::restart {
namespace {

using Request = pb::InspectionRequest;
using EncodedFiles = google::protobuf::RepeatedPtrField<pb::InspectedFile>;

void encode_files(std::span<const LaunchFile> files, EncodedFiles& encoded_files) {
  for (const LaunchFile& file : files) {
    pb::InspectedFile& encoded = *encoded_files.Add();
    encoded.set_name(file.name);
    encoded.set_path(file.path.string());
    encoded.set_type(file.type);
    encoded.mutable_patterns()->Assign(file.patterns.begin(), file.patterns.end());
    encoded.set_kind(file.kind);
    encoded.set_start_step(file.start_step);
    encoded.set_coordinate_role(static_cast<int>(file.coordinate_role));
    encoded.set_is_carried(file.is_carried);
    encoded.set_converts_hdf5(file.converts_hdf5);
    encoded.set_drops_hdf5_objects(file.drops_hdf5_objects);
    encoded.set_uses_library_encoder(file.uses_library_encoder);
    for (const auto& [name, value] : file.expected_values) {
      pb::InspectedFile::ExpectedValue& entry = *encoded.add_expected_values();
      entry.set_name(name);
      entry.set_value(value);
    }
  }
}

std::vector<LaunchFile> decode_files(const EncodedFiles& encoded_files) {
  std::vector<LaunchFile> files;
  for (const pb::InspectedFile& encoded : encoded_files) {
    LaunchFile& file = files.emplace_back(
        LaunchFile{.name = encoded.name(),
                   .path = encoded.path(),
                   .type = encoded.type(),
                   .patterns = {encoded.patterns().begin(), encoded.patterns().end()},
                   .kind = encoded.kind(),
                   .start_step = encoded.start_step(),
                   .coordinate_role = static_cast<CoordinateRole>(encoded.coordinate_role()),
                   .is_carried = encoded.is_carried(),
                   .converts_hdf5 = encoded.converts_hdf5(),
                   .drops_hdf5_objects = encoded.drops_hdf5_objects(),
                   .uses_library_encoder = encoded.uses_library_encoder()});
    for (const pb::InspectedFile::ExpectedValue& entry : encoded.expected_values())
      file.expected_values.emplace(entry.name(), entry.value());
  }
  return files;
}

Result<void> prepare_launch_files(const LaunchFiles& files,
                                  std::span<const std::string> volatile_attributes,
                                  pb::InspectionResponse& response) {
  for (const LaunchFile& file : files.state) {
    RETURN_IF_ERROR(validate_state_file(file, file.expected_values));
    RETURN_IF_ERROR(canonicalize_file(file, volatile_attributes));
  }
  for (const LaunchFile& file : files.outputs) {
    RETURN_IF_ERROR(canonicalize_file(file, volatile_attributes));
    const Result<ContentSummary> summary = summarize_content(file);
    RETURN_IF_ERROR(summary);
    pb::InspectionResponse::Content& content = *response.add_output_contents();
    content.set_layout(summary->layout);
    content.set_size(summary->size);
    content.set_first_time(summary->first_record.time);
    content.set_first_digest(summary->first_record.digest);
    content.set_last_time(summary->last_record.time);
    content.set_last_digest(summary->last_record.digest);
  }
  return {};
}

Result<void> run_operation(const Request& request, pb::InspectionResponse& response) {
  const std::vector<LaunchFile> first = decode_files(request.first_files());
  const std::vector<LaunchFile> second = decode_files(request.second_files());
  const std::vector names(request.ignored_names().begin(), request.ignored_names().end());
  const Request::Operation operation = request.operation();
  if (operation == Request::OPERATION_PREPARE)
    return prepare_launch_files({first, second}, names, response);
  const Result<std::string> difference =
      operation == Request::OPERATION_COMPARE_EXACTLY  ? compare_exactly(first, second)
      : operation == Request::OPERATION_COMPARE_STATES ? compare_states(first, second, names)
                                                       : compare_outputs(first, second, names);
  RETURN_IF_ERROR(difference);
  response.set_difference(*difference);
  return {};
}

// Any other code could pass for a refusal of the job, or for damage to the node's blobs.
ErrorCode decode_error_code(int number) {
  for (const ErrorCode code :
       {ErrorCode::kIo, ErrorCode::kResourceExhausted, ErrorCode::kUnavailable}) {
    if (number == static_cast<int>(code)) return code;
  }
  return ErrorCode::kModelFailure;
}

}  // namespace

pb::InspectionResponse serve_inspection(const Request& request) {
  pb::InspectionResponse response;
  if (const Result<void> outcome = run_operation(request, response); !outcome) {
    response.set_error_code(static_cast<int>(outcome.error().code));
    response.set_error_message(outcome.error().message);
  }
  return response;
}

Result<void> FileInspector::prepare_files(const std::filesystem::path& directory,
                                          std::span<const std::string> volatile_attributes,
                                          LaunchFiles& files) const {
  const Result<pb::InspectionResponse> response = send_request(
      Request::OPERATION_PREPARE, directory, files.state, files.outputs, volatile_attributes);
  RETURN_IF_ERROR(response);
  bool is_valid = response->output_contents_size() == std::ssize(files.outputs);
  for (const std::vector<LaunchFile>* list : {&files.state, &files.outputs}) {
    std::error_code error;
    for (const LaunchFile& file : *list)
      is_valid &= is_regular_file(symlink_status(file.path, error));
  }
  if (!is_valid)
    return make_error(ErrorCode::kModelFailure, "a NetCDF file has corrupted its reader");
  for (int index = 0; LaunchFile & file : files.outputs) {
    const pb::InspectionResponse::Content& content = response->output_contents(index++);
    file.content = {content.layout(),
                    content.size(),
                    {content.first_time(), content.first_digest()},
                    {content.last_time(), content.last_digest()}};
  }
  return {};
}

Result<std::string> FileInspector::compare_files(
    Request::Operation operation, const std::filesystem::path& directory,
    std::span<const LaunchFile> files, std::span<const LaunchFile> reference_files,
    std::span<const std::string> ignored_variables) const {
  const Result<pb::InspectionResponse> response =
      send_request(operation, directory, files, reference_files, ignored_variables);
  RETURN_IF_ERROR(response);
  return response->difference();
}

Result<pb::InspectionResponse> FileInspector::send_request(
    Request::Operation operation, const std::filesystem::path& directory,
    std::span<const LaunchFile> first_files, std::span<const LaunchFile> second_files,
    std::span<const std::string> ignored_names) const {
  Request request;
  request.set_operation(operation);
  request.set_directory(directory.string());
  encode_files(first_files, *request.mutable_first_files());
  encode_files(second_files, *request.mutable_second_files());
  request.mutable_ignored_names()->Assign(ignored_names.begin(), ignored_names.end());
  bool needs_server = false;
  for (const std::span<const LaunchFile> files : {first_files, second_files}) {
    for (const LaunchFile& file : files) {
      const Result<bool> needs_library = needs_netcdf_library(file);
      RETURN_IF_ERROR(needs_library);
      needs_server |= *needs_library;
    }
  }
  Result<pb::InspectionResponse> response =
      needs_server ? server_(request) : serve_inspection(request);
  if (!response || response->error_code() == 0) return response;
  return Error{decode_error_code(response->error_code()), response->error_message()};
}

}  // namespace parareal::restart
