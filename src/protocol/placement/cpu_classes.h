// The CPU class of a run whose job names none.
#pragma once

#include <map>
#include <string>

#include "scheme/scheme.pb.h"

namespace parareal {

class Membership;

// Whether the problem must get a class before any slice is solved. Its digest is provisional until
// then. A run of an earlier release keeps its digest, and so gets none with its attached bundle.
bool needs_cpu_class(const pb::Problem& problem);

// Returns the key of the largest count; empty if there is none.
std::string find_largest_cpu_class(const std::map<std::string, int64_t>& slot_counts);
// Returns the class with the most slots that can solve the problem now. Empty if there is no such
// slot, or if the problem needs no class.
std::string choose_cpu_class(const Membership& membership, const pb::Problem& problem);

}  // namespace parareal
