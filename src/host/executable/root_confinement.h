#pragma once

namespace parareal::host {

// Executes the bubblewrap command `arguments` for a service that runs as root. The sandbox's user
// is then the owner of the machine's devices and kernel files, and needs no capability to change
// them. So the devices are mounted read-only, and the model can mount no file system of its own.
// This runs outside the sandbox, on the machine's libc. Returns an exit code if it fails.
int execute_confined_sandbox(char** arguments);

}  // namespace parareal::host
