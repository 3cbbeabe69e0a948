"""Cuts a running node off from its peers, through preloaded socket functions. Its API stays."""

# Nodes load one library, which has this source beside that of the wall clock.
NETWORK_CUT_SOURCE = """
#include <errno.h>
#include <netinet/in.h>
#include <sys/socket.h>

// The second word of the mapped file is the node's API port during a cut, and 0 otherwise.
static int is_cut(int descriptor) {
  struct sockaddr_in address;
  socklen_t size = sizeof address;
  if (offset_s == MAP_FAILED || offset_s[1] == 0 ||
      getsockname(descriptor, (struct sockaddr*)&address, &size) != 0 ||
      address.sin_family != AF_INET || ntohs(address.sin_port) == offset_s[1]) {
    return 0;
  }
  errno = ENETUNREACH;
  return 1;
}

ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  return is_cut(descriptor) ? -1 : syscall(SYS_sendto, descriptor, bytes, size, flags, NULL, 0);
}

ssize_t recv(int descriptor, void* bytes, size_t size, int flags) {
  return is_cut(descriptor) ? -1 : syscall(SYS_recvfrom, descriptor, bytes, size, flags, NULL, 0);
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  return is_cut(descriptor) ? -1 : syscall(SYS_sendmsg, descriptor, message, flags);
}

ssize_t recvmsg(int descriptor, struct msghdr* message, int flags) {
  return is_cut(descriptor) ? -1 : syscall(SYS_recvmsg, descriptor, message, flags);
}
"""
