// Passes what a worker writes to the Node.
#pragma once

#include <boost/asio/any_io_executor.hpp>

#include "protocol/node.h"
#include "worker/process/output_buffer.h"

namespace parareal {

// Returns the sink of a new stream. It posts each chunk to `event_loop`, so it may be called from
// within the Node. `get_node` returns the receiver, or null to drop the chunk.
OutputSink make_output_sink(const boost::asio::any_io_executor& event_loop,
                            const std::function<Node*()>& get_node, const std::string& run_id,
                            const pb::Task& task, bool is_tile);

}  // namespace parareal
