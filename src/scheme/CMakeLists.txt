parareal_add_component(scheme DEPENDS parareal_common Threads::Threads
                       LAYERS problem certificate model tiling selection machines oracles)
# The state algebra is on the chain, and -O2 does not vectorize loops of unknown length.
set_source_files_properties(problem/state_algebra.cpp PROPERTIES COMPILE_OPTIONS -O3)
