#include "cli/cluster/port_allocation.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "common/file.h"

namespace parareal::cli {
namespace {

constexpr int kFirstPort = 10000;
constexpr int kLastPort = 65535;

// With `reuses_address`, as a node binds, closing connections do not occupy the port.
bool can_bind(int port, bool reuses_address) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int option = reuses_address ? 1 : 0;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &option, sizeof(option));
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(port);
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  return bind(descriptor.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0;
}

// Starts at a random port, so that clusters that start at once do not probe the same ports.
// Ephemeral ports come last, for hosts on which that range covers nearly everything.
std::vector<int> list_candidate_ports() {
  int first_ephemeral_port = 32768;
  int last_ephemeral_port = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  std::vector<int> ports;
  std::vector<int> ephemeral_ports;
  for (int port = kFirstPort; port <= kLastPort; ++port) {
    const bool is_ephemeral = first_ephemeral_port <= port && port <= last_ephemeral_port;
    (is_ephemeral ? ephemeral_ports : ports).push_back(port);
  }
  if (!ports.empty()) {
    std::ranges::rotate(ports, ports.begin() + std::random_device()() % ports.size());
  }
  ports.insert(ports.end(), ephemeral_ports.begin(), ephemeral_ports.end());
  return ports;
}

}  // namespace

bool is_port_in_use(int port) { return !can_bind(port, /*reuses_address=*/true); }

Result<std::vector<int>> find_free_ports(int count, const std::set<int>& excluded_ports) {
  std::vector<int> ports;
  for (const int port : list_candidate_ports()) {
    if (std::ssize(ports) == count) break;
    if (!excluded_ports.contains(port) && can_bind(port, /*reuses_address=*/false)) {
      ports.push_back(port);
    }
  }
  if (std::ssize(ports) == count) return ports;
  return make_error(ErrorCode::kResourceExhausted, "only {} loopback ports are free; expected {}",
                    ports.size(), count);
}

}  // namespace parareal::cli
