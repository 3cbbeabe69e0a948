// The kernel's measurement of a TCP connection's latency.
#pragma once

#include <optional>

namespace parareal {

// The shortest round trip of the last minutes. Absent until a segment has been acknowledged.
std::optional<double> read_min_round_trip_s(int socket_descriptor);

}  // namespace parareal
