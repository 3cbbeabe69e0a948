// A NetCDF variable on a latitude-longitude grid, with optional depth and time axes.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "common/result.h"
#include "netcdf/file/axis.h"
#include "netcdf/file/dataset.h"
#include "netcdf/file/input_options.h"
#include "netcdf/grid/regrid.h"
#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

class GriddedVariable {
 public:
  // Opens the first file and identifies the axes. Dimensions of length 1 need not be identifiable.
  static Result<GriddedVariable> open(const InputOptions& options);

  const Variable& get_variable() const { return variable_; }
  // Returns 0 if the variable lacks that axis.
  size_t get_length(AxisKind kind) const;

  bool has_time_coordinate() const { return find_time_coordinate().has_value(); }
  // Whether that is a scalar of the file which the variable does not name.
  bool has_unnamed_time() const;

  Result<Axis> read_axis(AxisKind kind) const;
  Result<RecordTimes> read_record_times(size_t first_index, size_t record_count) const;

  // Fails if the points that `weights` refer to do not lie where the horizontal axes say.
  Result<void> check_positions(const GridWeights& weights) const;
  // For a variable with at most one level. Fails if that lies away from the sea surface.
  Result<void> check_only_level() const;

  // Reads only the values that `weights` refer to, and changes the weights' indexes from the
  // file's to those of the result.
  Result<Field> read_weighted_values(GridWeights& weights) const;

 private:
  // Consecutive file indexes, and the index in the result at which they start.
  struct IndexRun {
    size_t file_index;
    size_t field_index;
    size_t length;
  };
  using Block = std::array<IndexRun, kAxisKindCount>;

  GriddedVariable(std::unique_ptr<Dataset> dataset, Variable variable)
      : dataset_(std::move(dataset)), variable_(std::move(variable)) {}

  static std::vector<IndexRun> compact_indexes(AxisWeights& weights);
  std::vector<Variable> list_auxiliary_coordinates() const;
  // Those of the dimensions, and then the auxiliary ones.
  std::vector<Variable> list_coordinates() const;
  std::optional<TimeCoordinate> find_time_coordinate() const;
  Result<void> check_horizontal_coordinates() const;
  Error make_coordinate_error(AxisKind kind) const;
  Error make_dimension_error(const Dimension& dimension) const;
  std::optional<Variable> find_coordinate_variable(const Dimension& dimension) const;
  Result<void> identify_axes(bool may_be_section);
  Result<Variable> get_coordinate_variable(AxisKind kind) const;
  Result<void> read_block(const Block& block, Field& field) const;
  Result<void> complete_repeated_columns(const Block& block, Field& field) const;

  std::unique_ptr<Dataset> dataset_;
  Variable variable_;
  // The position of each axis among the variable's dimensions.
  std::array<std::optional<size_t>, kAxisKindCount> positions_;
  std::vector<std::pair<size_t, size_t>> repeated_columns_;  // As Axis::repeated_indexes.
};

}  // namespace parareal::netcdf
