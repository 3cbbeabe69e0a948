// The files that every host needs. They are part of the service's executables, so that an upgrade
// cannot give a running node a host of another version.
#pragma once

#include <cstddef>
#include <span>

namespace parareal::host {

std::span<const std::byte> get_host_executable();
std::span<const std::byte> get_python_adapter();

}  // namespace parareal::host
