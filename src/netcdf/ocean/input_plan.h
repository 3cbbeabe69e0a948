// Decides how an input is read, from the job's keys and the headers and coordinates of its files.
// It reads no value of the variable.
#pragma once

#include "netcdf/ocean/record_selection.h"
#include "netcdf/time/time_axis.h"

namespace parareal::netcdf {

// The selection of `field`, with the conversion of each record. Each record can then be converted
// on its own.
InputResult<InputPlan> plan_input(const OceanField& field);

// Returns the date of the one record of `plan`, as the reading of a Decision on model.start_date.
// It is empty if the file gives the record none. An error always has choices.
// It sets `displaced_date` as find_displaced_date.
InputResult<Decision> read_initial_date(const OceanField& field, const InputPlan& plan,
                                        std::optional<DisplacedDate>& displaced_date);

}  // namespace parareal::netcdf
