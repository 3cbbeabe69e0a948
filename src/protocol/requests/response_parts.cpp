#include "protocol/requests/response_parts.h"

#include <memory>

#include "common/limits.h"
#include "protocol/core/failure.h"

namespace parareal {
namespace {

// Leaves room for the envelope and for that of a relay.
constexpr size_t kMaxWholeResponseSizeBytes = kMaxMessageSizeBytes - 4096;
constexpr size_t kPartSizeBytes = size_t{4} << 20;
constexpr Intervals kPartTimeout{60};

void handle_part(NodeContext& context, const std::string& node_name,
                 const std::shared_ptr<std::string>& content, const pb::ClientResponse::Part& part,
                 const ResponseHandler& handler) {
  *content += part.content();
  if (!part.content().empty() && std::ssize(*content) < part.response_size_bytes()) {
    pb::Envelope message;
    message.mutable_proxied_request()->set_response_id(part.response_id());
    message.mutable_proxied_request()->set_response_offset_bytes(std::ssize(*content));
    const auto handle_reply = [=, &context](const pb::Envelope* reply) {
      handle_part(context, node_name, content,
                  reply ? reply->client_response().part() : pb::ClientResponse::Part(), handler);
    };
    return context.messenger.call(node_name, std::move(message), handle_reply, kPartTimeout);
  }
  if (pb::ClientResponse response; !part.content().empty() && response.ParseFromString(*content))
    return handler(std::move(response));
  handler(make_error_response(make_error(ErrorCode::kUnavailable,
                                         "node {} has sent only {} bytes of a large response",
                                         node_name, content->size())));
}

}  // namespace

pb::ClientResponse ResponsePartStore::split_response(pb::ClientResponse response) {
  if (response.ByteSizeLong() <= kMaxWholeResponseSizeBytes) return response;
  pb::ProxiedRequest request;
  request.set_response_id(context_.runtime.generate_id() | 1);
  entries_by_id_[request.response_id()].content = response.SerializeAsString();
  return read_part(request);
}

pb::ClientResponse ResponsePartStore::read_part(const pb::ProxiedRequest& request) {
  pb::ClientResponse response;
  const uint64_t id = request.response_id();
  const auto offset_bytes = static_cast<size_t>(request.response_offset_bytes());
  const auto entry = entries_by_id_.find(id);
  if (entry == entries_by_id_.end() || offset_bytes >= entry->second.content.size())
    return response;
  const std::string& content = entry->second.content;
  response.mutable_part()->set_response_id(id);
  response.mutable_part()->set_response_size_bytes(std::ssize(content));
  response.mutable_part()->set_content(content.substr(offset_bytes, kPartSizeBytes));
  if (offset_bytes + kPartSizeBytes >= content.size()) {
    entries_by_id_.erase(entry);
    return response;
  }
  context_.messenger.start_timer(kPartTimeout, [this, id, count = ++entry->second.read_count] {
    if (entries_by_id_.contains(id) && entries_by_id_.at(id).read_count == count)
      entries_by_id_.erase(id);
  });
  return response;
}

void join_response_parts(NodeContext& context, const std::string& node_name,
                         pb::ClientResponse first_part, const ResponseHandler& handler) {
  if (!first_part.has_part()) return handler(std::move(first_part));
  handle_part(context, node_name, std::make_shared<std::string>(), first_part.part(), handler);
}

}  // namespace parareal
