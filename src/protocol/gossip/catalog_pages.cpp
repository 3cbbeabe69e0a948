#include "protocol/gossip/catalog_pages.h"

#include <memory>

namespace parareal {
namespace {

constexpr int kMaxAttemptCountPerPage = 3;

class CatalogPull : public std::enable_shared_from_this<CatalogPull> {
 public:
  CatalogPull(NodeContext& context, pb::Envelope first_reply, Messenger::ReplyHandler handler)
      : context_(context), first_reply_(std::move(first_reply)), handler_(std::move(handler)) {}

  void request_page(const std::string& cursor, int attempt_count = 1) {
    pb::Envelope message;
    pb::CatalogQuery& query = *message.mutable_catalog_query();
    // The current hashes leave out the buckets that another peer has supplied meanwhile.
    *query.mutable_run_bucket_hashes() = context_.catalog.get_table().get_bucket_hashes();
    query.set_cursor(cursor);
    message.set_call_id(context_.messenger.register_call(
        std::bind_front(&CatalogPull::handle_page, shared_from_this(), cursor, attempt_count),
        kCallTimeout));
    context_.messenger.send_to_address(first_reply_.sender_address(), std::move(message));
  }

 private:
  void handle_page(const std::string& cursor, int attempt_count, const pb::Envelope* page) {
    if (!page && attempt_count < kMaxAttemptCountPerPage) {
      return request_page(cursor, attempt_count + 1);
    }
    // A peer that has restarted may have an older disk.
    if (!page || page->sender().boot_id() != first_reply_.sender().boot_id()) {
      return handler_(nullptr);
    }
    for (const pb::RunSummary& summary : page->rumors().runs()) {
      context_.catalog.merge(summary, /*is_rumor=*/false);
    }
    if (page->catalog_cursor().empty()) return handler_(&first_reply_);
    request_page(page->catalog_cursor());
  }

  NodeContext& context_;
  const pb::Envelope first_reply_;
  const Messenger::ReplyHandler handler_;
};

}  // namespace

void serve_catalog_pages(NodeContext& context) {
  context.messenger.set_handler(pb::Envelope::kCatalogQuery, [&context](const pb::Envelope& call) {
    const pb::CatalogQuery& query = call.catalog_query();
    pb::Envelope reply;
    reply.set_catalog_cursor(context.catalog.get_table().collect_differences(
        query.run_bucket_hashes(), *reply.mutable_rumors()->mutable_runs(), query.cursor()));
    context.messenger.reply(Caller(call), std::move(reply));
  });
}

Messenger::ReplyHandler await_catalog_pages(NodeContext& context, Messenger::ReplyHandler handler) {
  return [&context, handler = std::move(handler)](const pb::Envelope* reply) {
    if (!reply || reply->catalog_cursor().empty()) return handler(reply);
    std::make_shared<CatalogPull>(context, *reply, handler)->request_page(reply->catalog_cursor());
  };
}

}  // namespace parareal
