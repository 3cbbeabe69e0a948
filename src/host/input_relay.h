// Answers a host's callbacks that read the job's inputs, which it may make in any call.
#pragma once

#include <parareal/model.h>

#include <optional>

#include "host/channel.h"

namespace parareal::host {

bool is_input_callback(MessageKind kind);
// Returns nothing if the values do not fit in memory.
std::optional<Message> answer_input_callback(const PararealConfig& config, const Message& request,
                                             SharedBuffer& transfer_buffer);

}  // namespace parareal::host
