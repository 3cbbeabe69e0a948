#include "protocol/blobs/blob_inventory.h"

#include <algorithm>
#include <memory>

namespace parareal {
namespace {

pb::BlobInventory make_inventory(BlobTable& blobs, const std::string& data_set_id,
                                 const pb::BlobInventory& query) {
  for (const Digest& digest : query.released_digests()) blobs.release_pin(data_set_id, digest);
  const std::set<Digest> digests = query.digests().empty()
                                       ? blobs.list_pinned_digests(data_set_id)
                                       : std::set(query.digests().begin(), query.digests().end());
  pb::BlobInventory inventory;
  for (const Digest& digest : digests) {
    if (blobs.is_unreadable(digest)) {
      inventory.add_unreadable_digests(digest);
    } else if (blobs.contains(digest)) {
      inventory.add_digests(digest);
    }
  }
  return inventory;
}

}  // namespace

const std::vector<std::string>& BlobLocations::get_names(const Digest& digest) const {
  static const std::vector<std::string> kNoNames;
  const auto entry = names_by_digest.find(digest);
  return entry == names_by_digest.end() ? kNoNames : entry->second;
}

void serve_blob_inventories(NodeContext& context, BlobTable& blobs) {
  context.messenger.set_run_handler(
      pb::Envelope::kBlobInventory, [&context, &blobs](const pb::Envelope& message) {
        pb::Envelope reply;
        *reply.mutable_blob_inventory() =
            make_inventory(blobs, message.run_id(), message.blob_inventory());
        context.messenger.reply(Caller(message), std::move(reply));
      });
}

void locate_blobs(NodeContext& context, const std::string& data_set_id,
                  const pb::BlobInventory& query, std::function<void(BlobLocations)> handler,
                  const std::set<std::string>& node_names) {
  struct Search {
    std::function<void(BlobLocations)> handler;
    BlobLocations locations{};
    std::set<std::string> conclusive_names{};
    int pending_count = 1;  // Includes this function.
  };
  const auto search = std::make_shared<Search>(Search{std::move(handler)});
  const auto handle_reply = [&context, search](const pb::Envelope* reply) {
    if (reply != nullptr && reply->has_blob_inventory()) {
      for (const Digest& digest : reply->blob_inventory().digests())
        search->locations.names_by_digest[digest].push_back(reply->sender().name());
      if (reply->blob_inventory().unreadable_digests().empty())
        search->conclusive_names.insert(reply->sender().name());
    }
    if (--search->pending_count > 0) return;
    search->locations.is_exhaustive =
        std::ranges::all_of(context.membership.get_roster(), [&](const pb::Member* member) {
          return search->conclusive_names.contains(member->name());
        });
    search->handler(std::move(search->locations));
  };
  pb::Envelope message = make_envelope(data_set_id);
  *message.mutable_blob_inventory() = query;
  for (const pb::Member* member : context.membership.get_roster()) {
    if (!context.membership.is_alive(*member) ||
        (!node_names.empty() && !node_names.contains(member->name()))) {
      continue;
    }
    ++search->pending_count;
    context.messenger.call(member->name(), message, handle_reply);
  }
  handle_reply(nullptr);
}

}  // namespace parareal
