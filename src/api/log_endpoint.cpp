// The log of a run: the union of what the holders of its record have.
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <map>
#include <tuple>

#include "api/buffer_reservation.h"
#include "api/endpoints.h"
#include "api/limits.h"
#include "api/status_json.h"
#include "common/limits.h"
#include "job/json_reader.h"
#include "protocol/core/hashing.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;
// The last sequence number that the client has of each node, by the hash of its name.
using Cursor = std::map<uint64_t, int64_t>;

constexpr std::chrono::milliseconds kPollInterval{500};
// Only a model that prints faster than a node reads can reach this limit.
constexpr int64_t kMaxReadSizeBytes = 2 * kMaxRunLogSizeBytes;

uint64_t total_read_size_bytes = 0;  // Of this process.

std::string format_cursor(const Cursor& cursor) {
  std::string text;
  for (const auto& [name_hash, number] : cursor)
    text += fmt::format("{:x}.{:x}.", name_hash, number);
  return text;
}

std::optional<Cursor> parse_cursor(const std::string& text) {
  std::vector<std::string> fields;
  boost::split(fields, text, [](char character) { return character == '.'; });
  const auto parse_field = [&](size_t index, auto number) {
    const std::string& field = fields[index];
    std::from_chars(field.data(), field.data() + field.size(), number, /*base=*/16);
    return number;
  };
  Cursor cursor;
  for (size_t index = 0; index + 1 < fields.size(); index += 2)
    cursor[parse_field(index, uint64_t{0})] = parse_field(index + 1, int64_t{0});
  return format_cursor(cursor) == text ? std::optional(cursor) : std::nullopt;
}

json format_chunk(const pb::LogChunk& chunk) {
  return {{"slice_index", chunk.slice_index()},
          {"task", format_task_kind(chunk.task_kind())},
          {"tile", chunk.is_tile()},
          {"node", chunk.node_name()},
          {"started_at_ms", chunk.started_at_ms()},
          {"stream_id", fmt::format("{:016x}", chunk.stream_id())},
          {"offset_bytes", chunk.end_offset_bytes() - std::ssize(chunk.text())},
          {"size_bytes", chunk.text().size()},
          {"text", chunk.text()}};
}

class LogRead : public std::enable_shared_from_this<LogRead> {
 public:
  LogRead(Service& service, pb::ClientRequest::ReadLog request, Cursor cursor,
          Clock::time_point deadline, Responder respond)
      : service_(service),
        request_(std::move(request)),
        cursor_(std::move(cursor)),
        deadline_(deadline),
        respond_(std::move(respond)) {}

  // The run comes first, so that the log is at least as recent as its state.
  void read_run() {
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(request_.run_id());
    send_node_request(service_.backend, request,
                      forward_errors<pb::ClientResponse>(
                          respond_, std::bind_front(&LogRead::handle_run, shared_from_this())));
  }

 private:
  void handle_run(const pb::ClientResponse& answer) {
    const bool has_just_ended = run_ && is_active(*run_) && !is_active(answer.run());
    if (has_just_ended) deadline_ = Clock::now();
    run_ = answer.run();
    const pb::LogQuery& query = request_.query();
    if (query.has_slice_index() && query.slice_index() >= run_->slice_count()) {
      return respond_(make_error(ErrorCode::kInvalidArgument,
                                 "slice={} is invalid; expected an index below slice_count={}",
                                 query.slice_index(), run_->slice_count()));
    }
    unanswered_names_.clear();
    pending_count_ = run_->record_holder_names_size() + 1;
    for (const std::string& name : answer.run().record_holder_names()) read_page(name);
    end_node();
  }

  void read_page(const std::string& name) {
    pb::ClientRequest request;
    *request.mutable_read_log() = request_;
    request.mutable_read_log()->set_node_name(name);
    request.mutable_read_log()->mutable_query()->set_after_sequence_number(
        cursor_[compute_hash(name)]);
    send_node_request(service_.backend, request,
                      std::bind_front(&LogRead::handle_page, shared_from_this(), name));
  }

  void handle_page(const std::string& name, Result<pb::ClientResponse> answer) {
    if (!answer) {
      unanswered_names_.push_back(name);
      return end_node();
    }
    for (pb::LogChunk& chunk : *answer->mutable_log_page()->mutable_chunks()) {
      pb::LogChunk& merged = chunks_[{chunk.slice_index(), chunk.started_at_ms(), chunk.stream_id(),
                                      chunk.end_offset_bytes()}];
      if (chunk.text().size() < merged.text().size()) continue;
      size_bytes_ += std::ssize(chunk.text()) - std::ssize(merged.text());
      merged = std::move(chunk);
    }
    cursor_[compute_hash(name)] = answer->log_page().last_sequence_number();
    if (answer->log_page().has_more() && size_bytes_ < kMaxReadSizeBytes && !is_refused_) {
      // All at once, so that a read that has begun can end.
      if (reservation_.try_reserve(kMaxReadSizeBytes)) return read_page(name);
      is_refused_ = true;
    }
    end_node();
  }

  void end_node() {
    if (--pending_count_ > 0) return;
    if (is_refused_) {
      return respond_(
          make_error(ErrorCode::kUnavailable,
                     "this node has reached its limit of {} concurrent reads of long logs",
                     kMaxLogReadMemoryBytes / kMaxReadSizeBytes));
    }
    if (!unanswered_names_.empty() &&
        std::ssize(unanswered_names_) == run_->record_holder_names_size()) {
      return respond_(make_error(ErrorCode::kUnavailable,
                                 "no holder of run_id={} has supplied its log", run_->run_id()));
    }
    if (chunks_.empty() && Clock::now() < deadline_)
      return service_.schedule(kPollInterval, [self = shared_from_this()] { self->read_run(); });
    json entries = json::array();
    for (const auto& [key, chunk] : chunks_) entries.push_back(format_chunk(chunk));
    respond_(make_json_response({{"state", format_run_state(*run_)},
                                 {"entries", std::move(entries)},
                                 {"cursor", format_cursor(cursor_)},
                                 {"unanswered_nodes", unanswered_names_}}));
  }

  Service& service_;
  const pb::ClientRequest::ReadLog request_;
  Cursor cursor_;
  Clock::time_point deadline_;
  const Responder respond_;
  std::optional<pb::RunStatus> run_;
  int pending_count_ = 0;
  std::vector<std::string> unanswered_names_;
  std::map<std::tuple<int, int64_t, uint64_t, int64_t>, pb::LogChunk> chunks_;
  int64_t size_bytes_ = 0;
  BufferReservation reservation_{total_read_size_bytes, kMaxLogReadMemoryBytes};
  bool is_refused_ = false;
};

}  // namespace

Result<void> get_logs(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  pb::ClientRequest::ReadLog read;
  read.set_run_id(*run_id);
  if (query.get_value("slice") != nullptr) {
    read.mutable_query()->set_slice_index(
        static_cast<int>(query.get_integer("slice", 0, kMaxSliceCount - 1)));
  }
  const std::optional<Cursor> cursor =
      parse_cursor(query.get_text("cursor", kMaxHeaderSizeBytes, ""));
  if (!cursor) query.refuse_value("cursor", "that of an earlier response");
  const std::chrono::duration<double> timeout(query.get_number("wait_s", 0, kMaxLongPollS, 0));
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  std::make_shared<LogRead>(service, std::move(read), cursor.value_or(Cursor()),
                            Clock::now() + std::chrono::ceil<Clock::duration>(timeout), respond)
      ->read_run();
  return {};
}

}  // namespace parareal::api
