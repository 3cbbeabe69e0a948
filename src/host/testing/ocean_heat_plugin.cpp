// The built-in model as a plug-in. It uses nearly every function of model.h.
#include "ocean_heat/ocean_heat.h"

const PararealModel* parareal_get_model() { return &parareal::ocean_heat::get_model(); }
