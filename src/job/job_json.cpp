#include "job/job_json.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <limits>
#include <utility>

#include "common/cpu_class.h"
#include "common/data_set_limits.h"
#include "common/digest.h"
#include "common/input_parts.h"
#include "common/limits.h"
#include "job/bundle_json.h"
#include "job/command_json.h"
#include "job/data_set_name.h"
#include "job/deadline.h"
#include "job/delivery_target.h"
#include "job/duration.h"
#include "job/json_reader.h"
#include "job/output_json.h"
#include "job/parameter_json.h"
#include "job/perturbation_json.h"
#include "job/slice_selector.h"
#include "manifest/series.h"
#include "parareal/model.h"
#include "scheme/model/state_description.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

using nlohmann::json;

// Each is indexed by its enumeration's values.
constexpr std::array<std::string_view, 2> kScheduleNames{"throughput", "latency"};
constexpr std::array<std::string_view, 3> kPriorityNames{"normal", "low", "urgent"};
constexpr std::array<std::string_view, 2> kCostModeNames{"spin", "sleep"};

constexpr size_t kMaxNameSizeBytes = 200;
// The state_description of a run that release 0.4.0 stored lists its model's files.
constexpr size_t kMaxDescriptionSizeBytes = size_t{1} << 20;
constexpr size_t kMaxParameterCount = 4096;
constexpr size_t kMaxInputCount = 32;
constexpr double kMaxMemoryGib = 1 << 20;
constexpr double kBytesPerGib = 1 << 30;
constexpr int kMaxSlotCount = 1'000'000;
constexpr double kMinVariableTolerance = 1e-30;
constexpr double kMaxTolerance = 1e30;
constexpr double kMinRetentionDays = 1e-6;
constexpr double kMaxRetentionDays = 36'500;
constexpr double kMaxStepCostUs = 3.6e9;
constexpr double kDefaultSolveTimeoutS = 86'400;
constexpr double kMinSolveTimeoutS = 0.001;
constexpr double kMaxSolveTimeoutS = 30 * 86'400;

// Reads the keys of `table`, which is `parent`'s member `table_key`, that have no fixed meaning.
void read_parameters(JsonReader& parent, const std::string& table_key, JsonReader& table,
                     ParameterList& parameters) {
  const std::vector<std::string> keys = table.get_unread_keys();
  if (keys.size() > kMaxParameterCount) {
    parent.refuse_value(table_key, fmt::format("a table of at most {} keys", kMaxParameterCount));
    return;
  }
  for (const std::string& key : keys) read_parameter(table, key, *parameters.Add());
}

int64_t get_max_value_count(const pb::ModelInput& input) {
  return get_max_size_bytes(input) / int64_t{sizeof(double)};
}

// Returns the number of values, or nothing if `shape` is invalid.
std::optional<int64_t> read_shape(const json* shape, pb::ModelInput& input) {
  if (shape == nullptr || !shape->is_array() || shape->empty() ||
      shape->size() > PARAREAL_MAX_RANK) {
    return std::nullopt;
  }
  int64_t value_count = 1;
  for (const json& element : *shape) {
    const auto extent = convert_to_integer(element, 1, get_max_value_count(input) / value_count);
    if (!extent) return std::nullopt;
    input.add_shape(*extent);
    value_count *= *extent;
  }
  return value_count;
}

void read_input(JsonReader table, pb::ModelInput& input) {
  input.set_is_series(table.get_value("index_sha256") != nullptr);
  if (const auto value_count = read_shape(table.get_value("shape"), input)) {
    input.mutable_blob()->set_size_bytes(*value_count * int64_t{sizeof(double)});
  } else {
    table.refuse_value("shape",
                       fmt::format("1 to {} positive integers with a product of at most {}",
                                   PARAREAL_MAX_RANK, get_max_value_count(input)));
  }
  input.mutable_blob()->set_digest(table.get_digest(input.is_series() ? "index_sha256" : "sha256"));
  if (input.is_series()) {
    input.mutable_blob()->set_size_bytes(
        table.get_integer("index_size_bytes", 1, kMaxManifestSizeBytes, std::nullopt));
  }
  table.refuse_unread_keys();
}

void read_model(JsonReader& job, pb::ModelSpecification& model) {
  JsonReader table = job.get_object("model");
  const json* object = job.get_value("model");
  const bool is_command = object != nullptr && is_command_table(*object);
  model.set_name(table.get_text("name", kMaxNameSizeBytes,
                                is_command ? kDefaultCommandModelName : "ocean-heat"));
  JsonReader inputs = table.get_object("inputs");
  if (is_command) {
    read_command_model(table, *model.mutable_command());
  } else {
    read_parameters(job, "model", table, *model.mutable_parameters());
  }

  const std::vector<std::string> input_names = inputs.get_unread_keys();
  const int64_t part_count = std::ranges::count_if(input_names, is_later_part);
  if (part_count > kMaxLaterPartCount) {
    table.refuse_value("inputs",
                       fmt::format("a table of at most {} parts NAME.partN", kMaxLaterPartCount));
    return;
  }
  if (input_names.size() - part_count > kMaxInputCount) {
    table.refuse_value("inputs", fmt::format("a table of at most {} inputs", kMaxInputCount));
    return;
  }
  for (const std::string& name : input_names) {
    pb::ModelInput& input = *model.add_inputs();
    input.set_name(name);
    read_input(inputs.get_object(name), input);
  }
}

void read_variable_tolerances(JsonReader& job, pb::Problem& problem) {
  JsonReader table = job.get_object("tolerances");
  const std::vector<std::string> names = table.get_unread_keys();
  if (names.size() > kMaxParameterCount) {
    job.refuse_value("tolerances", fmt::format("a table of at most {} keys", kMaxParameterCount));
    return;
  }
  for (const std::string& name : names) {
    pb::VariableTolerance& variable = *problem.add_variable_tolerances();
    variable.set_name(name);
    variable.set_tolerance(table.get_number(name, kMinVariableTolerance, kMaxTolerance));
  }
}

void read_optional_keys(JsonReader& job, pb::ModelSpecification& model) {
  const json* keys = job.get_value("optional_model_keys");
  if (keys == nullptr) return;
  if (!keys->is_array() || !std::all_of(keys->begin(), keys->end(), std::mem_fn(&json::is_string)))
    return job.refuse_value("optional_model_keys", "an array of strings");
  for (const json& key : *keys) model.add_optional_keys(key.get<std::string>());
}

void read_problem(JsonReader& job, pb::Problem& problem) {
  problem.set_first_step_index(job.get_integer("first_step", 0, kMaxStepCount, 0));
  problem.set_slice_count(static_cast<int>(job.get_integer("slices", 1, kMaxSliceCount)));
  problem.set_tolerance(job.get_number("tolerance", 0, kMaxTolerance, kDefaultTolerance));
  problem.set_schedule(static_cast<pb::Schedule>(
      job.get_choice("schedule", kScheduleNames, pb::SCHEDULE_THROUGHPUT)));
  problem.set_is_splitting_disabled(!job.get_boolean("splitting", true));
  problem.set_cpu_class(job.get_text("cpu_class", kMaxCpuClassSizeBytes, ""));
  problem.set_model_memory_bytes(
      std::llround(kBytesPerGib * job.get_number("memory_gib", 0, kMaxMemoryGib, 0)));
  problem.set_slots_per_solve(
      static_cast<int>(job.get_integer("slots_per_solve", 1, kMaxSlotCount, 0)));
  if (const int64_t multiple = job.get_integer("step_multiple", 1, kMaxStepCount, 1); multiple > 1)
    problem.set_step_multiple(multiple);
  read_variable_tolerances(job, problem);
  read_model(job, *problem.mutable_model());
  read_model_bundle(job, *problem.mutable_model());
  read_optional_keys(job, *problem.mutable_model());
  JsonReader scheme = job.get_object("scheme");
  read_parameters(job, "scheme", scheme, *problem.mutable_scheme_options());
  for (pb::ModelParameter& option : *problem.mutable_scheme_options()) {
    if (option.key() == "method" && option.has_text()) boost::to_lower(*option.mutable_text());
  }
  if (const json* output = job.get_value("output"); output != nullptr && *output != json(false)) {
    *problem.mutable_output_request() = read_output_request(job.get_object("output"));
  }
}

void read_predecessor(JsonReader& reader, pb::Job& job) {
  job.set_predecessor_run_id(reader.get_text("predecessor_run_id", kMaxNameSizeBytes, ""));
  job.set_awaits_predecessor(reader.get_boolean("awaits_predecessor", false));
  if (reader.get_value("inherited_error_bound") != nullptr) {
    job.set_inherited_error_bound(
        reader.get_number("inherited_error_bound", 0, std::numeric_limits<double>::max()));
  }
  job.set_inherits_output(reader.get_boolean("inherits_output", false));
  job.set_inherits_edges(reader.get_boolean("inherits_edges", false));
  job.set_inherits_model_keys(reader.get_boolean("inherits_model_keys", false));
  if (job.inherits_model_keys() && !job.awaits_predecessor())
    reader.refuse_value("inherits_model_keys", "it only with awaits_predecessor");
  if (job.awaits_predecessor() && job.predecessor_run_id().empty()) {
    reader.refuse_value("predecessor_run_id", "a run ID, since awaits_predecessor is true");
  }
  if (reader.get_value("predecessor_perturbation") != nullptr) {
    JsonReader table = reader.get_object("predecessor_perturbation");
    Perturbation perturbation = read_perturbation(table);
    perturbation.realization_index =
        static_cast<uint32_t>(table.get_integer("realization", 0, UINT32_MAX, 0));
    table.refuse_unread_keys();
    *job.mutable_predecessor_perturbation() = encode_perturbation(perturbation);
    if (!job.awaits_predecessor())
      reader.refuse_value("predecessor_perturbation", "it only with awaits_predecessor");
  }
  const std::optional<int> selector = read_slice_selector(reader, "predecessor_slice");
  if (!selector) return;
  job.set_predecessor_slice(*selector);
  if (job.predecessor_run_id().empty() || job.awaits_predecessor() ||
      find_initial_state(job.problem()) != nullptr) {
    reader.refuse_value("predecessor_slice",
                        "it only with predecessor_run_id, and with neither awaits_predecessor nor "
                        "model.inputs.initial_state");
  }
}

void read_data_set_ids(JsonReader& reader, pb::Job& job) {
  const json* ids = reader.get_value("data_set_ids");
  if (ids == nullptr) return;
  const auto is_id = [](const json& id) {
    return id.is_string() && is_data_set_id(id.get<std::string>());
  };
  if (!ids->is_array() || ids->size() > kMaxJobDataSetCount || !std::ranges::all_of(*ids, is_id)) {
    return reader.refuse_value(
        "data_set_ids", fmt::format("an array of at most {} data set IDs", kMaxJobDataSetCount));
  }
  for (const json& id : *ids) job.add_data_set_ids(id.get<std::string>());
}

void read_conditions(JsonReader& reader, pb::Job& job) {
  constexpr int kClientFormat = 2;  // See format_job_details.
  std::ignore = reader.get_integer("min_client_format", 1, kClientFormat, 1);
  const std::string key = "initial_state_description";
  if (reader.get_value(key) != nullptr &&
      !parse_hex_message(reader.get_text(key, kMaxDescriptionSizeBytes),
                         *job.mutable_initial_state_description())) {
    reader.refuse_value(key, "the state_description of a run's status");
  }
}

void read_cost(JsonReader table, pb::Job& job) {
  job.set_step_cost_us(table.get_number("step_cost_us", 0, kMaxStepCostUs, 0));
  job.set_cost_mode(
      static_cast<pb::CostMode>(table.get_choice("mode", kCostModeNames, pb::COST_MODE_SPIN)));
  table.refuse_unread_keys();
}

json format_parameters(const ParameterList& parameters) {
  json table = json::object();
  for (const auto& parameter : parameters) table[parameter.key()] = format_parameter(parameter);
  return table;
}

json format_model(const pb::ModelSpecification& model) {
  json table = model.has_command() ? format_command_model(model.command())
                                   : format_parameters(model.parameters());
  // A model may report a default for either key, which no job can set.
  table["name"] = model.name();
  table.erase("inputs");
  for (const pb::ModelInput& input : model.inputs()) {
    json& entry = table["inputs"][input.name()];
    entry["shape"] = input.shape();
    entry[input.is_series() ? "index_sha256" : "sha256"] = format_hex(input.blob().digest());
    if (input.is_series()) entry["index_size_bytes"] = input.blob().size_bytes();
  }
  return table;
}

pb::Job read_job(JsonReader& reader, const json& document) {
  pb::Job job;
  job.set_name(reader.get_text("name", kMaxNameSizeBytes, ""));
  read_step_count(reader, job);
  read_problem(reader, *job.mutable_problem());
  if (job.has_duration()) set_provisional_step_count(*job.mutable_problem());
  job.set_priority(read_priority(reader));
  job.set_deadline_at_ms(read_deadline_at_ms(reader));
  job.set_owner(reader.get_text("owner", kMaxNameSizeBytes, ""));
  // An explicit 0 is refused: in a pb::Job it means "keep", the opposite of what it reads as.
  job.set_retention_days(read_retention_days(reader));
  job.set_deliver_to(read_delivery_target(reader));
  job.set_keep_every_slices(
      static_cast<int>(reader.get_integer("keep_every_slices", 1, kMaxSliceCount, 0)));
  job.set_create_timeout_s(reader.get_number("create_timeout_s", 0, kMaxSolveTimeoutS, 0));
  job.set_solve_timeout_s(reader.get_number("solve_timeout_s", kMinSolveTimeoutS, kMaxSolveTimeoutS,
                                            kDefaultSolveTimeoutS));
  job.set_max_gang_size(static_cast<int>(reader.get_integer("max_gang_size", 1, kMaxSlotCount, 0)));
  job.set_is_sampling_explicit(document.contains(json::json_pointer("/output/sampling")));
  read_predecessor(reader, job);
  read_conditions(reader, job);
  read_data_set_ids(reader, job);
  read_cost(reader.get_object("cost"), job);
  return job;
}

// A client derives these from a job file, whose author does not need them.
constexpr std::array<std::string_view, 13> kClientKeys{
    "model_bundle",          "optional_model_keys",
    "predecessor_run_id",    "awaits_predecessor",
    "inherited_error_bound", "inherits_output",
    "inherits_edges",        "predecessor_slice",
    "min_client_format",     "initial_state_description",
    "data_set_ids",          "predecessor_perturbation",
    "inherits_model_keys"};

}  // namespace

Result<void> check_job_file_keys(const json& document) {
  JsonReader job_reader(document, "the job");
  read_job(job_reader, document);
  JsonReader reader(document, "the job");
  for (const std::string& key : job_reader.get_read_keys()) {
    if (document.contains(key) || std::ranges::count(kClientKeys, key) == 0) reader.get_value(key);
  }
  for (const char* key : {"continue_from", "ensemble"}) reader.get_value(key);
  reader.refuse_unread_keys();
  return reader.get_result();
}

Result<pb::Job> parse_job(const json& document) {
  JsonReader reader(document, "the job");
  pb::Job job = read_job(reader, document);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  RETURN_IF_ERROR(validate_problem(job.problem()));
  if (job.awaits_predecessor()) RETURN_IF_ERROR(validate_continued_step(job.problem()));
  return job;
}

json format_job(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  json document{{"name", job.name()},
                {"steps", problem.step_count()},
                {"slices", problem.slice_count()},
                {"tolerance", problem.tolerance()},
                {"schedule", get_choice_name(kScheduleNames, problem.schedule())},
                {"priority", format_priority(job.priority())},
                {"owner", job.owner()},
                {"model", format_model(problem.model())},
                {"cost",
                 {{"step_cost_us", format_number(job.step_cost_us())},
                  {"mode", get_choice_name(kCostModeNames, job.cost_mode())}}}};
  if (problem.model().has_bundle())
    document[kModelBundleKey] = format_model_bundle(problem.model().bundle());
  if (problem.first_step_index() > 0) document["first_step"] = problem.first_step_index();
  if (!job.predecessor_run_id().empty()) document["predecessor_run_id"] = job.predecessor_run_id();
  if (job.awaits_predecessor()) document["awaits_predecessor"] = true;
  if (job.awaits_predecessor() && job.inherits_model_keys()) document["inherits_model_keys"] = true;
  if (job.awaits_predecessor() && job.has_predecessor_perturbation()) {
    document["predecessor_perturbation"] =
        format_perturbation(decode_perturbation(job.predecessor_perturbation()));
  }
  if (job.has_inherited_error_bound())
    document["inherited_error_bound"] = job.inherited_error_bound();
  if (job.has_initial_state_description()) {
    document["initial_state_description"] =
        format_hex(job.initial_state_description().SerializeAsString());
  }
  if (!problem.model().optional_keys().empty())
    document["optional_model_keys"] = problem.model().optional_keys();
  if (!job.data_set_ids().empty()) document["data_set_ids"] = job.data_set_ids();
  if (job.inherits_output()) document["inherits_output"] = true;
  if (job.inherits_edges()) document["inherits_edges"] = true;
  if (problem.is_splitting_disabled()) document["splitting"] = false;
  if (!problem.cpu_class().empty()) document["cpu_class"] = problem.cpu_class();
  if (problem.model_memory_bytes() > 0)
    document["memory_gib"] =
        format_number(static_cast<double>(problem.model_memory_bytes()) / kBytesPerGib);
  if (problem.slots_per_solve() > 0) document["slots_per_solve"] = problem.slots_per_solve();
  if (job.deadline_at_ms() > 0) document["deadline"] = format_deadline(job.deadline_at_ms());
  if (problem.step_multiple() > 0) document["step_multiple"] = problem.step_multiple();
  if (job.max_gang_size() > 0) document["max_gang_size"] = job.max_gang_size();
  if (!job.deliver_to().empty()) document["deliver_to"] = job.deliver_to();
  if (job.retention_days() > 0) document["retention_days"] = format_number(job.retention_days());
  if (job.keep_every_slices() > 0) document["keep_every_slices"] = job.keep_every_slices();
  if (job.create_timeout_s() > 0)
    document["create_timeout_s"] = format_number(job.create_timeout_s());
  if (job.solve_timeout_s() > 0) document["solve_timeout_s"] = format_number(job.solve_timeout_s());
  for (const pb::VariableTolerance& variable : problem.variable_tolerances()) {
    document["tolerances"][variable.name()] = variable.tolerance();
  }
  if (problem.has_output_request()) {
    document["output"] = format_output_request(problem.output_request());
  }
  if (!problem.scheme_options().empty()) {
    document["scheme"] = format_parameters(problem.scheme_options());
  }
  return document;
}

json format_submittable_job(pb::Job job) {
  pb::ModelSpecification& model = *job.mutable_problem()->mutable_model();
  for (pb::ModelParameter& parameter : std::exchange(*model.mutable_parameters(), {})) {
    const json table{{parameter.key(), format_parameter(parameter)}};
    JsonReader reader(table, "the model");
    pb::ModelParameter parsed_parameter;
    read_parameter(reader, parameter.key(), parsed_parameter);
    if (reader.get_result()) *model.add_parameters() = std::move(parameter);
  }
  return format_job(job);
}

bool parse_hex_message(const std::string& hex_text, google::protobuf::MessageLite& message) {
  try {
    return message.ParseFromString(boost::algorithm::unhex(hex_text));
  } catch (const boost::algorithm::hex_decode_error&) {
    return false;
  }
}

pb::Priority read_priority(JsonReader& reader) {
  return static_cast<pb::Priority>(
      reader.get_choice("priority", kPriorityNames, pb::PRIORITY_NORMAL));
}

double read_retention_days(JsonReader& reader) {
  return reader.get_number("retention_days", kMinRetentionDays, kMaxRetentionDays, 0);
}

std::string_view format_priority(pb::Priority priority) {
  return get_choice_name(kPriorityNames, priority);
}

}  // namespace parareal
