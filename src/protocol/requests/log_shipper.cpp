#include "protocol/requests/log_shipper.h"

#include <algorithm>

namespace parareal {
namespace {

// Of one run.
constexpr size_t kMaxQueueSizeBytes = size_t{4} << 20;
// To one holder. Heartbeats share the link.
constexpr size_t kMaxTickSizeBytes = 2 * kLogPageSizeBytes;
// A queue that no holder takes is dropped this long after its last chunk.
constexpr Intervals kQueueLifetime{600};

}  // namespace

void LogShipper::Queue::remove_chunks_before(int64_t end_index) {
  for (; removed_count < end_index; ++removed_count) {
    size_bytes -= chunks.front().ByteSizeLong();
    chunks.pop_front();
  }
}

void LogShipper::Queue::limit_size() {
  constexpr int64_t kKeptChunkCount = 2;
  thinned_count = std::max(thinned_count, removed_count);
  for (; size_bytes > kMaxQueueSizeBytes && thinned_count + kKeptChunkCount < get_end_index();
       ++thinned_count) {
    const auto chunk = chunks.begin() + (thinned_count - removed_count);
    if (chunk->stream_id() != chunk[kKeptChunkCount].stream_id()) continue;
    size_bytes -= chunk->ByteSizeLong();
    std::string().swap(*chunk->mutable_text());
    size_bytes += chunk->ByteSizeLong();
  }
  while (size_bytes > kMaxQueueSizeBytes) remove_chunks_before(removed_count + 1);
}

int64_t LogShipper::Queue::count_replicated_chunks() const {
  std::vector<int64_t> counts;
  counts.reserve(recipients_by_name.size());
  for (const auto& [name, recipient] : recipients_by_name)
    counts.push_back(recipient.confirmed_count);
  std::ranges::sort(counts, std::greater());
  return counts.empty() ? 0 : counts[std::min<size_t>(1, counts.size() - 1)];
}

void LogShipper::add_chunk(const std::string& run_id, const pb::LogChunk& chunk) {
  Queue& queue = queues_by_run_id_[run_id];
  queue.chunks.push_back(chunk);
  queue.chunks.back().set_node_name(context_.runtime.get_name());
  queue.size_bytes += queue.chunks.back().ByteSizeLong();
  queue.updated_at = context_.runtime.get_time();
  queue.limit_size();
  send_pages(run_id);
}

void LogShipper::handle_tick() {
  for (auto& [run_id, queue] : queues_by_run_id_) {
    int64_t shipped_count = queue.count_replicated_chunks();
    for (auto& [name, recipient] : queue.recipients_by_name) {
      recipient.tick_size_bytes = 0;
      if (context_.membership.is_alive(name))
        shipped_count = std::min(shipped_count, recipient.confirmed_count);
    }
    queue.remove_chunks_before(shipped_count);
    if (context_.catalog.is_deleted(run_id) ||
        context_.runtime.has_elapsed(queue.updated_at, kQueueLifetime)) {
      queue.remove_chunks_before(queue.get_end_index());
    }
    send_pages(run_id);
  }
  std::erase_if(queues_by_run_id_, [](const auto& entry) {
    return entry.second.chunks.empty() &&
           std::ranges::none_of(entry.second.recipients_by_name,
                                [](const auto& recipient) { return recipient.second.is_calling; });
  });
}

bool LogShipper::has_shipped_all() const {
  return std::ranges::all_of(queues_by_run_id_, [](const auto& entry) {
    return entry.second.count_replicated_chunks() == entry.second.get_end_index();
  });
}

// A compute node forgets the summary of an ended run, whose last known holders then remain.
void LogShipper::update_recipients(const std::string& run_id, Queue& queue) const {
  const pb::RunSummary* summary = context_.catalog.find(run_id);
  if (summary == nullptr) return;
  for (const pb::NodeReference& holder : summary->holders())
    queue.recipients_by_name[holder.name()];
}

void LogShipper::send_pages(const std::string& run_id) {
  Queue& queue = queues_by_run_id_.at(run_id);
  update_recipients(run_id, queue);
  for (const auto& [name, recipient] : queue.recipients_by_name) send_page(run_id, name);
}

void LogShipper::send_page(const std::string& run_id, const std::string& name) {
  Queue& queue = queues_by_run_id_.at(run_id);
  Recipient& recipient = queue.recipients_by_name.at(name);
  int64_t index = std::max(recipient.confirmed_count, queue.removed_count);
  if (index == queue.get_end_index() || recipient.is_calling ||
      recipient.tick_size_bytes >= kMaxTickSizeBytes || !context_.membership.is_alive(name)) {
    return;
  }
  pb::Envelope message = make_envelope(run_id);
  pb::LogPage& page = *message.mutable_log_page();
  size_t size_bytes = 0;
  for (; index < queue.get_end_index() && size_bytes < kLogPageSizeBytes; ++index) {
    const pb::LogChunk& chunk = queue.chunks[index - queue.removed_count];
    if (!chunk.text().empty()) *page.add_chunks() = chunk;
    size_bytes += chunk.ByteSizeLong();
  }
  recipient.tick_size_bytes += size_bytes;
  recipient.is_calling = true;
  // A queue is not erased during a call.
  context_.messenger.call(name, std::move(message),
                          [=, this, &recipient](const pb::Envelope* reply) {
                            recipient.is_calling = false;
                            if (reply == nullptr) return;
                            recipient.confirmed_count = index;
                            send_page(run_id, name);
                          });
}

}  // namespace parareal
