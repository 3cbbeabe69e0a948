#include "scheme/model/field_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace parareal {
namespace {

bool is_variable(const ModelField& field) { return field.role == PARAREAL_FIELD_STATE; }

Result<void> check_variables(const std::vector<ModelField>& fields, int64_t value_count) {
  std::set<std::string> names;
  int64_t described_count = 0;
  for (const ModelField& field : fields) {
    if (!is_variable(field)) continue;
    if (!names.insert(field.name).second || std::ranges::min(field.shape) < 1) {
      return make_error(ErrorCode::kModelFailure,
                        "state variable {} with shape=[{}] is invalid; expected a unique name and "
                        "positive extents",
                        field.name, fmt::join(field.shape, ", "));
    }
    described_count += field.count_values();
  }
  if (described_count == value_count) return {};
  return make_error(
      ErrorCode::kModelFailure,
      "the shapes of the state variables [{}] hold {} values; expected value_count={}",
      fmt::join(names, ", "), described_count, value_count);
}

}  // namespace

Result<std::vector<ModelField>> arrange_fields(std::vector<ModelField> fields,
                                               int64_t value_count) {
  const auto variable_count = std::ranges::count_if(fields, is_variable);
  if (variable_count == 0) {
    fields.push_back({PARAREAL_FIELD_STATE, "state", "", "", {"index"}, {value_count}, {}});
  }
  RETURN_IF_ERROR(check_variables(fields, value_count));
  const ModelField* variable = &*std::ranges::find_if(fields, is_variable);
  for (ModelField& field : fields) {
    if (is_variable(field)) variable = &field;
    if (field.role != PARAREAL_FIELD_MASK && field.role != PARAREAL_FIELD_INTEGRAL) continue;
    if (field.count_values() != variable->count_values()) {
      return make_error(ErrorCode::kModelFailure,
                        "field {} has shape=[{}]; expected the {} values of state variable {}",
                        field.name, fmt::join(field.shape, ", "), variable->count_values(),
                        variable->name);
    }
    if (variable_count > 1) field.variable_name = variable->name;
  }
  std::ranges::stable_partition(fields, is_variable);
  return fields;
}

}  // namespace parareal
