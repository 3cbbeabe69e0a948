#pragma once

namespace parareal {

// The variables that choose the threads of OpenMP and BLAS, on which a reduction's bits depend.
// A run without a pb::ModelFingerprint was stored by a release that inherited them. Its
// continuations have Problem.inherits_thread_variables.
enum class ThreadVariables { kFixed, kInherited };

}  // namespace parareal
