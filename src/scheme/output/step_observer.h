#pragma once

#include <functional>
#include <span>

namespace parareal {

// Gets the state after each step of a solve.
using StepObserver = std::function<void(std::span<const double> state)>;

}  // namespace parareal
