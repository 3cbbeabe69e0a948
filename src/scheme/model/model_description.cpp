#include "scheme/model/model_description.h"

#include <algorithm>

#include "common/digest.h"
#include "common/limits.h"

namespace parareal {
namespace {

constexpr size_t kMaxArrayValueCount = kMaxBlobSizeBytes / sizeof(double);

void append_values(std::span<const double> values, std::vector<std::vector<double>>& arrays) {
  while (!values.empty()) {
    if (arrays.empty() || arrays.back().size() == kMaxArrayValueCount) arrays.emplace_back();
    const auto part =
        values.first(std::min(values.size(), kMaxArrayValueCount - arrays.back().size()));
    arrays.back().insert(arrays.back().end(), part.begin(), part.end());
    values = values.subspan(part.size());
  }
}

}  // namespace

Result<ModelDescription> read_model_description(ModelInstance& model, bool includes_initial_state) {
  Result<std::vector<ModelField>> fields = model.describe_fields();
  RETURN_IF_ERROR(fields);
  ModelDescription description{model.get_info().step_duration_s, model.get_value_range(),
                               *std::move(fields)};
  if (includes_initial_state) {
    description.initial_state.resize(model.get_info().value_count);
    RETURN_IF_ERROR(model.write_initial_state(description.initial_state));
  }
  RETURN_IF_ERROR(model.check_results());
  return description;
}

EncodedModelDescription encode_model_description(const ModelDescription& model) {
  EncodedModelDescription encoded;
  pb::ModelDescription& description = encoded.description;
  description.set_step_duration_s(model.step_duration_s);
  description.set_minimum_value(model.value_range.minimum);
  description.set_maximum_value(model.value_range.maximum);
  for (const ModelField& field : model.fields) {
    pb::ModelDescription::Field& entry = *description.add_fields();
    entry.set_role(field.role);
    entry.set_name(field.name);
    entry.set_units(field.units);
    entry.set_standard_name(field.standard_name);
    entry.mutable_dimension_names()->Assign(field.dimension_names.begin(),
                                            field.dimension_names.end());
    entry.mutable_shape()->Assign(field.shape.begin(), field.shape.end());
    entry.set_variable_name(field.variable_name);
    entry.set_value_count(std::ssize(field.values));
    append_values(field.values, encoded.arrays);
  }
  for (const std::vector<double>& values : encoded.arrays) {
    pb::Blob& blob = *description.add_field_values();
    blob.set_digest(compute_digest(values));
    blob.set_size_bytes(std::ssize(values) * int64_t{sizeof(double)});
  }
  return encoded;
}

Result<ModelDescription> decode_model_description(const pb::ModelDescription& description,
                                                  const ArrayReader& read_array,
                                                  bool includes_initial_state) {
  std::vector<double> all_values;
  for (const pb::Blob& blob : description.field_values()) {
    const Result<std::vector<double>> values = read_array(blob);
    RETURN_IF_ERROR(values);
    all_values.insert(all_values.end(), values->begin(), values->end());
  }
  ModelDescription model{description.step_duration_s(),
                         {description.minimum_value(), description.maximum_value()}};
  std::span<const double> unread_values = all_values;
  for (const pb::ModelDescription::Field& entry : description.fields()) {
    if (entry.value_count() < 0 || entry.value_count() > std::ssize(unread_values)) {
      return make_error(ErrorCode::kDataLoss,
                        "the stored field {} has value_count={}; expected 0 to {}", entry.name(),
                        entry.value_count(), unread_values.size());
    }
    const auto values = unread_values.first(entry.value_count());
    unread_values = unread_values.subspan(values.size());
    model.fields.push_back({static_cast<PararealFieldRole>(entry.role()),
                            entry.name(),
                            entry.units(),
                            entry.standard_name(),
                            {entry.dimension_names().begin(), entry.dimension_names().end()},
                            {entry.shape().begin(), entry.shape().end()},
                            {values.begin(), values.end()},
                            entry.variable_name()});
  }
  if (!includes_initial_state || !description.has_initial_state()) return model;
  Result<std::vector<double>> state = read_array(description.initial_state());
  RETURN_IF_ERROR(state);
  model.initial_state = *std::move(state);
  return model;
}

}  // namespace parareal
