#include "protocol/requests/log_keeper.h"

#include <algorithm>

#include "protocol/core/failure.h"

namespace parareal {
namespace {

constexpr int kMaxCopyFailureCount = 5;

// Makes `handler` an event of its own.
template <typename Handler>
auto wrap_in_event(Runtime& runtime, Handler handler) {
  return [&runtime, handler = std::move(handler)](const auto&... arguments) {
    runtime.process_event([&] { handler(arguments...); });
  };
}

}  // namespace

LogKeeper::LogKeeper(NodeContext& context)
    : context_(context), store_(context.runtime.get_environment().get_log_store()) {
  if (store_ == nullptr || context.runtime.is_compute_node()) return;
  context.messenger.set_run_handler(pb::Envelope::kLogPage,
                                    std::bind_front(&LogKeeper::handle_page, this));
  context.messenger.set_run_handler(pb::Envelope::kLogQuery,
                                    std::bind_front(&LogKeeper::handle_query, this));
  context.catalog.add_summary_listener(std::bind_front(&LogKeeper::handle_summary, this));
  store_->list_run_ids(wrap_in_event(context.runtime, [this](const auto& run_ids) {
    for (const std::string& run_id : run_ids) track_log(run_id);
  }));
}

void LogKeeper::handle_page(const pb::Envelope& message) {
  const auto confirm_page = [this, caller = Caller(message)] {
    pb::Envelope reply;
    reply.mutable_log_page();
    context_.messenger.reply(caller, std::move(reply));
  };
  if (context_.catalog.is_deleted(message.run_id())) return confirm_page();
  // The remaining space is for results.
  if (context_.membership.get_self().process().is_disk_full()) return;
  store_->append_chunks(message.run_id(), message.log_page(),
                        wrap_in_event(context_.runtime, confirm_page));
  track_log(message.run_id());
}

void LogKeeper::handle_query(const pb::Envelope& message) {
  const auto send_page = [this, caller = Caller(message)](const pb::LogPage& page) {
    pb::Envelope reply;
    *reply.mutable_log_page() = page;
    context_.messenger.reply(caller, std::move(reply));
  };
  store_->read_page(message.run_id(), message.log_query(),
                    wrap_in_event(context_.runtime, send_page));
}

void LogKeeper::track_log(const std::string& run_id) {
  const auto [entry, is_new] = holder_disk_ids_by_run_id_.try_emplace(run_id);
  const pb::RunSummary* summary = context_.catalog.find(run_id);
  if (!is_new || summary == nullptr) return;
  if (summary->is_deleted()) return handle_summary(*summary);
  for (const pb::NodeReference& holder : summary->holders())
    entry->second.push_back(holder.disk_id());
}

void LogKeeper::handle_summary(const pb::RunSummary& summary) {
  const auto entry = holder_disk_ids_by_run_id_.find(summary.run_id());
  if (entry == holder_disk_ids_by_run_id_.end()) return;
  if (summary.is_deleted()) {
    holder_disk_ids_by_run_id_.erase(entry);
    return store_->remove_log(summary.run_id());
  }
  const std::vector<uint64_t> earlier_disk_ids = std::exchange(entry->second, {});
  for (const pb::NodeReference& holder : summary.holders()) {
    entry->second.push_back(holder.disk_id());
    if (std::ranges::count(earlier_disk_ids, holder.disk_id()) == 0 &&
        holder.name() != context_.runtime.get_name()) {
      copies_.push_back({summary.run_id(), holder});
    }
  }
  start_next_copy();
}

// It reads through a call to this node, whose timeout covers a failure of the store.
void LogKeeper::start_next_copy() {
  while (!copies_.empty() && (copies_.front().failure_count == kMaxCopyFailureCount ||
                              context_.membership.is_retired(copies_.front().recipient))) {
    copies_.pop_front();
  }
  if (copies_.empty() || std::exchange(is_copying_, true)) return;
  Copy copy = std::move(copies_.front());
  copies_.pop_front();
  pb::Envelope query = make_envelope(copy.run_id);
  query.mutable_log_query()->set_after_sequence_number(copy.sequence_number);
  context_.messenger.call(context_.runtime.get_name(), std::move(query),
                          [this, copy](const pb::Envelope* reply) {
                            if (reply != nullptr) return send_copied_page(copy, reply->log_page());
                            is_copying_ = false;
                            start_next_copy();
                          });
}

void LogKeeper::send_copied_page(Copy copy, const pb::LogPage& page) {
  pb::Envelope message = make_envelope(copy.run_id);
  *message.mutable_log_page() = page;
  const std::string name = copy.recipient.name();
  auto handle_reply = [this, copy = std::move(copy), has_more = page.has_more(),
                       last_number = page.last_sequence_number()](const pb::Envelope* reply) {
    if (reply == nullptr) {
      ++copies_.emplace_back(copy).failure_count;
    } else if (has_more) {
      copies_.emplace_front(copy).sequence_number = last_number;
    }
    is_copying_ = false;
    start_next_copy();
  };
  context_.messenger.call(name, std::move(message), std::move(handle_reply));
}

void read_log(NodeContext& context, const pb::ClientRequest::ReadLog& request,
              const ResponseHandler& handler) {
  const auto handle_reply = [name = request.node_name(), handler](const pb::Envelope* reply) {
    if (reply == nullptr) {
      return handler(make_error_response(
          make_error(ErrorCode::kUnavailable, "node {} has not supplied its log", name)));
    }
    pb::ClientResponse response;
    *response.mutable_log_page() = reply->log_page();
    handler(std::move(response));
  };
  if (!context.membership.is_alive(request.node_name())) return handle_reply(nullptr);
  pb::Envelope message = make_envelope(request.run_id());
  *message.mutable_log_query() = request.query();
  context.messenger.call(request.node_name(), std::move(message), handle_reply);
}

}  // namespace parareal
