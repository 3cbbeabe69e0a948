#include "cli/jobs/state_file_bound.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include "cli/jobs/ocean_job.h"
#include "common/atomic_file.h"
#include "common/file.h"
#include "job/initial_error.h"
#include "job/job_conditions.h"

namespace parareal::cli {
namespace {

constexpr const char* kAttributeName = "user.parareal.error_bound";

std::filesystem::path get_record_path(const StateFile& file) {
  return file.path.parent_path() / ("." + file.path.filename().string() + ".record");
}

std::optional<pb::Job> parse_state_record(const std::string& bytes, const Digest& state_digest) {
  pb::Job record;
  if (!record.ParseFromString(bytes)) return std::nullopt;
  const auto& inputs = record.problem().model().inputs();
  if (inputs.empty() || inputs[0].blob().digest() != state_digest) return std::nullopt;
  return record;
}

}  // namespace

Result<void> write_state_bound(const StateFile& file, double error_bound,
                               const pb::Problem& problem, const pb::Job& job) {
  if (lacks_inherited_error_bound(job)) return {};
  pb::Job record;
  *record.mutable_state_description() = get_state_description(job);
  record_ocean_clock(job.problem(), record);
  record.set_inherited_error_bound(error_bound);
  pb::Problem& summary = *record.mutable_problem();
  summary.set_first_step_index(file.step_index);
  summary.mutable_model()->add_inputs()->mutable_blob()->set_digest(file.digest);
  summary.set_slots_per_solve(job.problem().slots_per_solve());
  summary.set_tolerance(problem.tolerance());
  *summary.mutable_variable_tolerances() = problem.variable_tolerances();
  *summary.mutable_state_variables() = problem.state_variables();
  const std::string bytes = record.SerializeAsString();
  if (setxattr(file.path.c_str(), kAttributeName, bytes.data(), bytes.size(), 0) == 0) return {};
  return replace_file(get_record_path(file), bytes);
}

std::optional<pb::Job> read_state_record(const StateFile& file) {
  std::string bytes(XATTR_SIZE_MAX, '\0');
  const ssize_t size_bytes =
      getxattr(file.path.c_str(), kAttributeName, bytes.data(), bytes.size());
  if (size_bytes >= 0) {
    if (auto record = parse_state_record(bytes.substr(0, size_bytes), file.digest)) return record;
  }
  const Result<std::string> content = read_file(get_record_path(file), XATTR_SIZE_MAX);
  return content ? parse_state_record(*content, file.digest) : std::nullopt;
}

}  // namespace parareal::cli
