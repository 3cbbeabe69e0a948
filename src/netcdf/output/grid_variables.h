// The variables of a result file that do not depend on time: coordinates, bounds, masks and areas.
#pragma once

#include <span>
#include <vector>

#include "netcdf/output/output_file.h"
#include "scheme/problem/model_field.h"

namespace parareal::netcdf {

std::vector<int> define_dimensions(OutputFile& file, const ModelField& field);
int define_field(OutputFile& file, const ModelField& field, ValueType type,
                 const std::vector<int>& dimensions);
void write_grid_variables(OutputFile& file, std::span<const ModelField> fields);

}  // namespace parareal::netcdf
