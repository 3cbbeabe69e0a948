// The placeholder that load_hook.c shares with the process that loads it.
#pragma once

// The loading process replaces these 8 bytes with the address of a function without parameters.
#define PARAREAL_LOAD_HOOK_PLACEHOLDER "CALLBACK"
