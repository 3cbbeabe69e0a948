#include "protocol/blobs/part_tracker.h"

#include <algorithm>

namespace parareal {
namespace {

constexpr uint64_t kMaxQueryDistance = 64;
constexpr Intervals kQueryLifetime{600};

}  // namespace

PartTracker::PartTracker(NodeContext& context) : context_(context) {
  context.messenger.set_handler(pb::Envelope::kPartQuery,
                                std::bind_front(&PartTracker::handle_query, this));
}

void PartTracker::handle_query(const pb::Envelope& message) {
  Queries& queries = queries_by_digest_[message.part_query().digest()];
  pb::Envelope reply;
  pb::PartSources& sources = *reply.mutable_part_sources();
  sources.set_sequence_number(++queries.count);
  const auto add_peer = [&](uint64_t distance) {
    if (distance <= queries.sender_names.size())
      sources.add_peer_names(queries.sender_names[distance - 1]);
  };
  const uint64_t parent_distance = std::min(queries.count & -queries.count, kMaxQueryDistance);
  for (uint64_t distance = parent_distance; distance > 0; distance /= 2) add_peer(distance);
  add_peer(3);  // In case those have left.

  queries.sender_names.push_front(message.sender().name());
  if (queries.sender_names.size() > kMaxQueryDistance) queries.sender_names.pop_back();
  queries.received_at = context_.runtime.get_time();
  context_.messenger.reply(Caller(message), std::move(reply));
}

void PartTracker::remove_expired_parts() {
  std::erase_if(queries_by_digest_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second.received_at, kQueryLifetime);
  });
}

}  // namespace parareal
