#pragma once

#include "bundle/packing/environment_tree.h"

namespace parareal {

// Open MPI opens modules, help files and programs that no ELF header names. If the layer has its
// library, adds those and returns the directory of its programs; otherwise returns the empty path.
Result<std::filesystem::path> add_open_mpi_files(const LayerTree& layer,
                                                 EnvironmentTree& environment);
// Does the same for PMIx, which is a library of those modules.
Result<void> add_pmix_files(const LayerTree& layer, EnvironmentTree& environment);

}  // namespace parareal
