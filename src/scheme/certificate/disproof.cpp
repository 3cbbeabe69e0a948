#include "scheme/certificate/disproof.h"

#include <limits>

namespace parareal {

bool disproves_bound(std::string_view failure_code, double error_bound) {
  // A bound of 0 does not rest on the model's growth bound.
  if (failure_code == "error_bound_contradicted") return error_bound > 0;
  return failure_code == "nondeterministic_model" || failure_code == "split_changes_result" ||
         failure_code == "duplicate_run";
}

double get_valid_bound(std::string_view failure_code, double error_bound) {
  return disproves_bound(failure_code, error_bound) ? std::numeric_limits<double>::max()
                                                    : error_bound;
}

}  // namespace parareal
