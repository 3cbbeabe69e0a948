// A library whose only dependency is a plug-in. It is linked with `-z initfirst`, so glibc runs its
// initializer after it has relocated the plug-in and its libraries, and before their initializers.
#include "load_hook.h"

static const volatile union {
  char placeholder[sizeof(PARAREAL_LOAD_HOOK_PLACEHOLDER)];
  void (*function)(void);
} callback = {PARAREAL_LOAD_HOOK_PLACEHOLDER};

__attribute__((constructor)) static void invoke_callback(void) { callback.function(); }
