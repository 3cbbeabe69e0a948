// What one member of a gang needs from its host.
#pragma once

#include <cstddef>
#include <span>

#include "common/result.h"

namespace parareal {

// A model may receive a message after a collective operation that followed its sending, so each has
// its own order.
enum class MessageStream {
  kCollective,    // Halos, reductions and migrations.
  kPointToPoint,  // PararealGang::send_message.
};

// `member_index` is always that of another member with a tile. Any error abandons the solve.
class GangChannel {
 public:
  virtual ~GangChannel() = default;

  // Copies `data`, and does not wait for the receiver to call `receive`. Messages of one stream
  // between two members stay in order.
  virtual Result<void> send(int member_index, MessageStream stream,
                            std::span<const std::byte> data) = 0;
  // Waits for that member's next message, and fails unless it has the size of `data`.
  virtual Result<void> receive(int member_index, MessageStream stream,
                               std::span<std::byte> data) = 0;
  // Whether a collective `receive` would return without waiting. A wrong answer costs only time.
  virtual Result<bool> has_message(int /*member_index*/) { return true; }
  // The member has just computed `work` >= 0 fine steps of the whole state.
  virtual Result<void> report_work(double work) = 0;
};

}  // namespace parareal
