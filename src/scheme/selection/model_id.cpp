#include "scheme/selection/model_id.h"

#include <array>

#include "scheme/selection/scheme_parameters.h"

namespace parareal {
namespace {

// An ID without a scheme, as stored rosters hold it, has this version.
constexpr int kImplicitSchemeVersion = 4;

std::string format_model_id(std::string_view name, std::string_view version,
                            std::string_view coarse_version, int scheme_version) {
  std::string model_id = fmt::format("{}@{}", name, version);
  if (!coarse_version.empty()) model_id += fmt::format("/coarse={}", coarse_version);
  if (scheme_version != kImplicitSchemeVersion)
    model_id += fmt::format("/scheme={}", scheme_version);
  return model_id;
}

}  // namespace

std::string get_coarse_version(const PararealModel& model) {
  // The table of ABI version 1 ends before this member.
  return model.abi_version >= 2 && model.coarse_version != nullptr ? model.coarse_version : "";
}

std::string get_model_id(const PararealModel& model) {
  return format_model_id(model.name, model.version, get_coarse_version(model), kSchemeVersion);
}

std::string get_model_id(const pb::Problem& problem) {
  const pb::ModelSpecification& model = problem.model();
  return format_model_id(model.name(), model.version(), model.coarse_version(),
                         problem.scheme().version());
}

bool is_model_mismatch(std::string_view error_message) {
  // A Python constructor that has found none of its data files leaves data_files_digest unread.
  return std::ranges::any_of(
      std::array{"submit the job again", "restore the files", "FileNotFoundError",
                 "No such file or directory", "unknown key model.data_files_digest"},
      [&](const char* text) { return error_message.find(text) != std::string_view::npos; });
}

bool has_model_name(const std::string& model_id, const std::string& name) {
  return model_id.starts_with(name + "@");
}

}  // namespace parareal
