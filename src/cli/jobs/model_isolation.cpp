#include "cli/jobs/model_isolation.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "cli/support/command_line.h"
#include "cli/support/interrupt.h"
#include "scheme/selection/model_id.h"
#include "worker/loader/model_loader.h"
#include "worker/loader/model_process.h"
#include "worker/loader/solver_probe.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr int kPollIntervalMs = 50;

// A reply is its size and a CBOR document. Returns the child's exit code.
// No exception may reach the handlers that the child inherits from its parent.
int write_reply(const std::function<Result<json>()>& function, int socket) noexcept {
  // The client forwards a signal that its process group may have received too.
  install_interrupt_handlers(/*is_second_signal_fatal=*/false);
  json reply;
  const Result<ExitCode> outcome = run_action([&]() -> Result<ExitCode> {
    Result<json> value = function();
    RETURN_IF_ERROR(value);
    reply["value"] = *std::move(value);
    return ExitCode::kSuccess;
  });
  if (!outcome) reply = {{"code", outcome.error().code}, {"message", outcome.error().message}};
  const std::vector<uint8_t> bytes = json::to_cbor(reply);
  const size_t size_bytes = bytes.size();
  return write_exactly(socket, std::as_bytes(std::span(&size_bytes, 1))) &&
                 write_exactly(socket, std::as_bytes(std::span(bytes)))
             ? EXIT_SUCCESS
             : EXIT_FAILURE;
}

Error describe_exit(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    return make_error(ErrorCode::kModelFailure, "the model died of signal {} ({})",
                      WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status)));
  }
  // load_model exits with this code if the model's files change.
  const bool is_refusal = WEXITSTATUS(wait_status) == static_cast<int>(ExitCode::kRefused);
  return make_error(is_refusal ? ErrorCode::kConflict : ErrorCode::kModelFailure,
                    "the model exited with code {}", WEXITSTATUS(wait_status));
}

Result<json> read_reply(const LoadedJob& job, ModelProcess& process) {
  pollfd request{.fd = process.get_socket(), .events = POLLIN, .revents = 0};
  while (poll(&request, 1, kPollIntervalMs) <= 0) {
    if (!check_interrupt()) process.send_signal(SIGTERM);
    if (process.has_exited()) shutdown(request.fd, SHUT_RD);
  }
  size_t size_bytes = 0;
  const bool has_size = read_exactly(request.fd, std::as_writable_bytes(std::span(&size_bytes, 1)));
  std::vector<uint8_t> bytes(has_size ? size_bytes : 0);
  if (!has_size || !read_exactly(request.fd, std::as_writable_bytes(std::span(bytes))))
    return job.attribute_error(describe_exit(process.wait_for_exit()));
  json reply = json::from_cbor(bytes);
  if (reply.contains("value")) return std::move(reply["value"]);
  return Error{reply.at("code"), reply.at("message")};
}

json encode_values(std::span<const double> values) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(values.data());
  return json::binary({bytes, bytes + values.size_bytes()});
}

std::vector<double> decode_values(const json& encoded) {
  const json::binary_t& bytes = encoded.get_binary();
  std::vector<double> values(bytes.size() / sizeof(double));
  std::ranges::copy(bytes, reinterpret_cast<uint8_t*>(values.data()));
  return values;
}

json encode_description(const ModelDescription& model) {
  json fields = json::array();
  for (const ModelField& field : model.fields) {
    fields.push_back(json::array({field.role, field.name, field.units, field.standard_name,
                                  field.dimension_names, field.shape, encode_values(field.values),
                                  field.variable_name}));
  }
  return json::array({model.model_id, model.step_duration_s, model.value_range.minimum,
                      model.value_range.maximum, encode_values(model.initial_state),
                      std::move(fields)});
}

ModelDescription decode_description(const json& encoded) {
  ModelDescription model{
      encoded[0], encoded[1], {encoded[2], encoded[3]}, decode_values(encoded[4]), {}};
  for (const json& field : encoded[5]) {
    model.fields.push_back({field[0], field[1], field[2], field[3], field[4], field[5],
                            decode_values(field[6]), field[7]});
  }
  return model;
}

Result<ModelDescription> describe_model_in_this_process(LoadedJob& job,
                                                        bool includes_initial_state) {
  const Result<std::unique_ptr<ModelInstance>> instance = create_model(job);
  RETURN_IF_ERROR(instance);
  ModelInstance& model = **instance;
  Result<std::vector<ModelField>> fields = model.describe_fields();
  if (!fields) return job.attribute_error(fields.error());
  std::vector<double> state;
  if (includes_initial_state) {
    state.resize(model.get_info().value_count);
    const auto fingerprint = SolverProbe(model, job.get_problem()).describe_initial_state(state);
    if (!fingerprint) return job.attribute_error(fingerprint.error());
    *job.job.mutable_state_description()->mutable_fingerprint() = *fingerprint;
  }
  return ModelDescription{get_model_id(model.get_model()), model.get_info().step_duration_s,
                          model.get_value_range(), std::move(state), *std::move(fields)};
}

}  // namespace

Result<json> run_in_model_process(const LoadedJob& job,
                                  const std::function<Result<json>()>& function) {
  if (is_model_reentrant(job)) return function();
  const Result<std::unique_ptr<ModelProcess>> process =
      ModelProcess::start(job.get_problem().model().name(), std::bind_front(write_reply, function));
  RETURN_IF_ERROR(process);
  return read_reply(job, **process);
}

Result<ModelDescription> describe_model(LoadedJob& job, bool includes_initial_state) {
  if (is_model_reentrant(job)) return describe_model_in_this_process(job, includes_initial_state);
  const Result<json> reply = run_in_model_process(job, [&]() -> Result<json> {
    const Result<ModelDescription> model =
        describe_model_in_this_process(job, includes_initial_state);
    RETURN_IF_ERROR(model);
    return json{{"model", encode_description(*model)}, {"job", job.job.SerializeAsString()}};
  });
  RETURN_IF_ERROR(reply);
  // A stored job is complete already, and callers keep references to its problem.
  if (!job.get_problem().has_scheme() &&
      !job.job.ParseFromString(reply->at("job").get<std::string>())) {
    return job.attribute_error(
        make_error(ErrorCode::kInvalidArgument, "a text of the model is invalid; expected UTF-8"));
  }
  return decode_description(reply->at("model"));
}

}  // namespace parareal::cli
