#include "scheme/oracles/test_model.h"

[[gnu::visibility("default")]] const PararealModel* parareal_get_model() {
  return &parareal::get_test_model();
}
