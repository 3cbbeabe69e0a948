#include "worker/call_redirection.h"

#include <ucontext.h>

#include <atomic>
#include <csignal>

namespace parareal {
namespace {

struct Redirection {
  uintptr_t variable_address;
  uintptr_t function_address;
  const Redirection* next;
};

// Never freed, since the signal handler reads the list without a lock.
std::atomic<const Redirection*> first_redirection = nullptr;
struct sigaction previous_action;

// Returns 0 if `variable_address` is not redirected.
uintptr_t find_function_address(uintptr_t variable_address) {
  for (const Redirection* entry = first_redirection; entry != nullptr; entry = entry->next) {
    if (entry->variable_address == variable_address) return entry->function_address;
  }
  return 0;
}

void handle_segmentation_fault(int signal_number, siginfo_t* information, void* context) {
  greg_t& instruction_address = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  if (const uintptr_t function_address = find_function_address(instruction_address)) {
    instruction_address = static_cast<greg_t>(function_address);
  } else if (previous_action.sa_handler == SIG_DFL || previous_action.sa_handler == SIG_IGN) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);  // It is blocked until this handler returns.
  } else if ((previous_action.sa_flags & SA_SIGINFO) != 0) {
    previous_action.sa_sigaction(signal_number, information, context);
  } else {
    previous_action.sa_handler(signal_number);
  }
}

}  // namespace

void redirect_calls(uintptr_t variable_address, uintptr_t function_address) {
  if (find_function_address(variable_address) == function_address) return;
  if (first_redirection == nullptr) {
    sigaction(SIGSEGV, nullptr, &previous_action);
    struct sigaction action{};
    action.sa_sigaction = handle_segmentation_fault;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGSEGV, &action, nullptr);
  }
  first_redirection = new Redirection{variable_address, function_address, first_redirection};
}

}  // namespace parareal
