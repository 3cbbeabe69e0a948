// Registered models, and the models of runs that an earlier release stored.
#include "api/endpoints.h"
#include "job/bundle_json.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kAttachmentPollInterval{100};
constexpr int kMaxAttachmentPollCount = 100;

void poll_attachment(Service& service, const std::string& run_id, const pb::ModelBundle& bundle,
                     const Responder& respond, int poll_count = 0) {
  if (const auto run = service.attacher.poll_attachment(run_id, bundle)) {
    if (!*run) return respond(run->error());
    return respond_with_run(service, **run, {{"attached", true}}, respond);
  }
  if (poll_count == kMaxAttachmentPollCount)
    return respond(make_json_response({{"run_id", run_id}, {"attached", false}}));
  service.schedule(kAttachmentPollInterval, [=, &service] {
    poll_attachment(service, run_id, bundle, respond, poll_count + 1);
  });
}

}  // namespace

Result<void> get_registered_model(Service& service, const Request& request,
                                  const Responder& respond) {
  pb::ModelSpecification model;
  model.set_name(request.path_parameters.at("model_name").get<std::string>());
  service.backend.resolve_bundle(model, [&service, model, respond](Result<pb::ModelBundle> bundle) {
    if (!bundle) return attribute_model_error(service.backend, model, bundle.error(), respond);
    respond(make_json_response({{"name", model.name()}, {"sha256", format_hex(bundle->digest())}}));
  });
  return {};
}

Result<void> attach_model(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  pb::ModelSpecification model;
  read_model_bundle(reader, model);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  poll_attachment(service, *run_id, model.bundle(), respond);
  return {};
}

}  // namespace parareal::api
