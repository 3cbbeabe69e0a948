#include "worker/gang/gang_roles.h"

#include <malloc.h>
#include <poll.h>
#include <unistd.h>

#include "gang_runtime/driver_worker.h"
#include "worker/process/task_marker.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

// Waits for the next WorkerProcess::pass_descriptor.
Result<FileDescriptor> receive_descriptor() {
  pollfd request{kWorkerDescriptorSocket, POLLIN, 0};
  TEMP_FAILURE_RETRY(poll(&request, 1, /*timeout=*/-1));
  auto packet = receive_packet(kWorkerDescriptorSocket);
  if (!packet || !*packet || (*packet)->descriptor.get() < 0) {
    return make_error(ErrorCode::kIo, "the worker did not get a descriptor from its daemon");
  }
  return std::move((*packet)->descriptor);
}

}  // namespace

Result<GangLinkOptions> GangRoles::load_link_options(const pb::GangLinkSettings& settings) {
  if (!tls_context_) {
    auto context = TlsContext::create(settings.certificate_file(), settings.key_file());
    RETURN_IF_ERROR(context);
    tls_context_ = *std::move(context);
  } else {
    // The credentials may have been rotated. While the files are being replaced, the old ones stay.
    std::ignore = tls_context_->reload(settings.certificate_file(), settings.key_file());
  }
  return GangLinkOptions{*tls_context_,
                         std::chrono::microseconds(settings.heartbeat_interval_us())};
}

Result<std::unique_ptr<GangMember>> GangRoles::create_member(
    const pb::GangMemberSettings& settings) {
  auto session_socket = receive_descriptor();
  RETURN_IF_ERROR(session_socket);
  const auto options = load_link_options(settings.links());
  RETURN_IF_ERROR(options);
  return std::make_unique<GangMember>(settings, *std::move(session_socket), *options);
}

Result<void> GangRoles::serve_member(const Result<std::unique_ptr<ModelInstance>>& model,
                                     const pb::Problem& problem) {
  RETURN_IF_ERROR(member_);
  RETURN_IF_ERROR(model);
  // After an error the daemon kills this process, which the other members then see.
  RETURN_IF_ERROR((*member_)->serve_attempts(**model, problem, write_task_marker));
  member_->reset();
  malloc_trim(0);  // An idle worker keeps no tiles or link buffers.
  return {};
}

Result<void> GangRoles::serve_driver(const pb::GangDriverSettings& settings) {
  const auto session_socket = receive_descriptor();
  RETURN_IF_ERROR(session_socket);
  const auto options = load_link_options(settings.links());
  RETURN_IF_ERROR(options);
  drive_gang(settings.problem(), session_socket->get(), *options);
  malloc_trim(0);
  return {};
}

}  // namespace parareal
