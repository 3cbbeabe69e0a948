parareal_add_component(scheme DEPENDS parareal_manifest Threads::Threads
                       LAYERS problem certificate output model tiling selection machines oracles)
# The state algebra and the sampling are on the chain, and -O2 does not vectorize loops of unknown length.
set_source_files_properties(problem/state_algebra.cpp output/sampling.cpp output/packing.cpp
                            PROPERTIES SKIP_PRECOMPILE_HEADERS ON
                                       COMPILE_OPTIONS -O3)
