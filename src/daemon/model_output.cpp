#include "daemon/model_output.h"

#include <boost/asio/post.hpp>
#include <random>

#include "api/node_client.h"

namespace parareal {

OutputSink make_output_sink(const boost::asio::any_io_executor& event_loop,
                            const std::function<Node*()>& get_node, const std::string& run_id,
                            const pb::Task& task, bool is_tile) {
  static std::random_device device;
  pb::LogChunk header;
  header.set_stream_id(std::uniform_int_distribution<uint64_t>()(device));
  header.set_started_at_ms(api::get_unix_time_ms());
  header.set_slice_index(task.slice_index());
  header.set_task_kind(task.kind());
  header.set_is_tile(is_tile);
  return [=](int64_t end_offset_bytes, std::string text) {
    pb::LogChunk chunk = header;
    chunk.set_end_offset_bytes(end_offset_bytes);
    chunk.set_text(std::move(text));
    boost::asio::post(event_loop, [get_node, run_id, chunk = std::move(chunk)] {
      if (Node* node = get_node()) node->handle_model_output(run_id, chunk);
    });
  };
}

}  // namespace parareal
