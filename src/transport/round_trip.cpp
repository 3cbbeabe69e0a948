#include "transport/round_trip.h"

// The tcp_info of <netinet/tcp.h>, which Asio includes, lacks tcpi_min_rtt.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>

namespace parareal {

std::optional<double> read_min_round_trip_s(int socket_descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (getsockopt(socket_descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0 ||
      info.tcpi_min_rtt == 0 || info.tcpi_min_rtt == UINT32_MAX) {
    return std::nullopt;
  }
  return 1e-6 * info.tcpi_min_rtt;
}

}  // namespace parareal
