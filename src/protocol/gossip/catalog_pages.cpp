#include "protocol/gossip/catalog_pages.h"

#include <memory>

namespace parareal {
namespace {

constexpr int kMaxAttemptCountPerPage = 3;

const GossipTable<pb::RunSummary>& select_table(NodeContext& context,
                                                const pb::CatalogQuery& query) {
  return query.omits_ended_runs() ? context.catalog.get_active_table()
                                  : context.catalog.get_table();
}

class CatalogPull : public std::enable_shared_from_this<CatalogPull> {
 public:
  CatalogPull(NodeContext& context, pb::Envelope first_reply, Messenger::ReplyHandler handler)
      : context_(context), first_reply_(std::move(first_reply)), handler_(std::move(handler)) {}

  void request_page(const std::string& cursor, int attempt_count = 1) {
    pb::Envelope message;
    pb::CatalogQuery& query = *message.mutable_catalog_query();
    // The current hashes leave out the buckets that another peer has supplied meanwhile.
    query.set_omits_ended_runs(involves_compute_node(context_, first_reply_));
    *query.mutable_run_bucket_hashes() = select_table(context_, query).get_bucket_hashes();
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
    merge_summaries(context_, *page);
    if (page->catalog_cursor().empty()) return handler_(&first_reply_);
    request_page(page->catalog_cursor());
  }

  NodeContext& context_;
  const pb::Envelope first_reply_;
  const Messenger::ReplyHandler handler_;
};

}  // namespace

bool involves_compute_node(const NodeContext& context, const pb::Envelope& message) {
  return context.runtime.is_compute_node() || message.sender_role() == pb::NODE_ROLE_COMPUTE;
}

void merge_summaries(NodeContext& context, const pb::Envelope& message) {
  const bool is_unverified = message.is_reply() && message.sender_role() == pb::NODE_ROLE_COMPUTE;
  pb::Envelope correction;
  for (const pb::RunSummary& summary : message.rumors().runs()) {
    const pb::RunSummary* known = context.catalog.find(summary.run_id());
    if (!is_unverified) {
      context.catalog.merge(summary, /*is_rumor=*/!message.is_reply());
    } else if (known && !is_active(*known)) {
      *correction.mutable_rumors()->add_runs() = *known;
    } else {
      context.catalog.merge_unverified(summary);
    }
  }
  // A compute node pulls only active runs, so it would never learn of an end that it has missed.
  if (correction.has_rumors())
    context.messenger.send_to_address(message.sender_address(), std::move(correction));
}

void serve_catalog_pages(NodeContext& context) {
  context.messenger.set_handler(pb::Envelope::kCatalogQuery, [&context](const pb::Envelope& call) {
    const pb::CatalogQuery& query = call.catalog_query();
    pb::Envelope reply;
    reply.set_catalog_cursor(select_table(context, query)
                                 .collect_differences(query.run_bucket_hashes(),
                                                      *reply.mutable_rumors()->mutable_runs(),
                                                      query.cursor()));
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
