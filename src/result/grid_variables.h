// The variables of a result file that do not depend on time: coordinates, bounds, masks and areas.
#pragma once

#include <span>
#include <vector>

#include "result/array_file.h"
#include "scheme/problem/model_field.h"

namespace parareal {

std::vector<int> define_dimensions(ArrayFile& file, const ModelField& field);
int define_field(ArrayFile& file, const ModelField& field, ValueType type,
                 const std::vector<int>& dimensions);
Result<void> write_grid_variables(ArrayFile& file, std::span<const ModelField> fields);

}  // namespace parareal
