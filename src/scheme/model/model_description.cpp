#include "scheme/model/model_description.h"

#include <algorithm>

#include "common/digest.h"
#include "common/large_blob.h"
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

// The concatenation of a description's arrays.
class FieldValues {
 public:
  static Result<FieldValues> open(const pb::ModelDescription& description,
                                  const ArrayOpener& open_array) {
    FieldValues values;
    for (const pb::Blob& blob : description.field_values()) {
      Result<ValueReader> reader = open_array(blob);
      RETURN_IF_ERROR(reader);
      values.arrays_.push_back({blob.size_bytes() / int64_t{sizeof(double)}, *std::move(reader)});
      values.value_count_ += values.arrays_.back().value_count;
    }
    return values;
  }

  int64_t get_value_count() const { return value_count_; }

  Result<void> read_values(int64_t first_index, std::span<double> values) const {
    for (const Array& array : arrays_) {
      if (first_index < array.value_count && !values.empty()) {
        const std::span part =
            values.first(std::min(std::ssize(values), array.value_count - first_index));
        RETURN_IF_ERROR(array.read_values(first_index, part));
        values = values.subspan(part.size());
      }
      first_index = std::max<int64_t>(first_index - array.value_count, 0);
    }
    return {};
  }

 private:
  struct Array {
    int64_t value_count;
    ValueReader read_values;
  };

  std::vector<Array> arrays_;
  int64_t value_count_ = 0;
};

Result<ModelDescription> decode_fields(const pb::ModelDescription& description,
                                       const ArrayOpener& open_array,
                                       bool (*is_deferred)(int64_t)) {
  const Result<FieldValues> source = FieldValues::open(description, open_array);
  RETURN_IF_ERROR(source);
  ModelDescription model{description.step_duration_s(),
                         {description.minimum_value(), description.maximum_value()}};
  int64_t offset = 0;
  for (const pb::ModelDescription::Field& entry : description.fields()) {
    if (entry.value_count() < 0 || entry.value_count() > source->get_value_count() - offset) {
      return make_error(ErrorCode::kDataLoss,
                        "the stored field {} has value_count={}; expected 0 to {}", entry.name(),
                        entry.value_count(), source->get_value_count() - offset);
    }
    model.fields.push_back({static_cast<PararealFieldRole>(entry.role()),
                            entry.name(),
                            entry.units(),
                            entry.standard_name(),
                            {entry.dimension_names().begin(), entry.dimension_names().end()},
                            {entry.shape().begin(), entry.shape().end()},
                            {},
                            entry.variable_name(),
                            entry.is_derived()});
    ModelField& field = model.fields.back();
    if (is_deferred(entry.value_count() * int64_t{sizeof(double)}) &&
        (field.role == PARAREAL_FIELD_MASK || field.role == PARAREAL_FIELD_INTEGRAL)) {
      field.read_values = [source = *source, offset](int64_t first_index,
                                                     std::span<double> values) {
        return source.read_values(offset + first_index, values);
      };
    } else {
      field.values.resize(entry.value_count());
      RETURN_IF_ERROR(source->read_values(offset, field.values));
    }
    offset += entry.value_count();
  }
  return model;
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

EncodedModelDescription encode_model_description(ModelDescription model) {
  EncodedModelDescription encoded;
  pb::ModelDescription& description = encoded.description;
  description.set_step_duration_s(model.step_duration_s);
  description.set_minimum_value(model.value_range.minimum);
  description.set_maximum_value(model.value_range.maximum);
  for (ModelField& field : model.fields) {
    pb::ModelDescription::Field& entry = *description.add_fields();
    entry.set_role(field.role);
    entry.set_name(field.name);
    entry.set_units(field.units);
    entry.set_standard_name(field.standard_name);
    entry.mutable_dimension_names()->Assign(field.dimension_names.begin(),
                                            field.dimension_names.end());
    entry.mutable_shape()->Assign(field.shape.begin(), field.shape.end());
    entry.set_variable_name(field.variable_name);
    entry.set_is_derived(field.is_derived);
    entry.set_value_count(std::ssize(field.values));
    append_values(std::exchange(field.values, {}), encoded.arrays);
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
  const auto open_array = [&](const pb::Blob& blob) -> Result<ValueReader> {
    Result<std::vector<double>> array = read_array(blob);
    RETURN_IF_ERROR(array);
    return ValueReader([array = std::make_shared<std::vector<double>>(*std::move(array))](
                           int64_t first_index, std::span<double> values) {
      std::copy_n(array->data() + first_index, values.size(), values.data());
      return Result<void>();
    });
  };
  Result<ModelDescription> model =
      decode_fields(description, open_array, /*is_deferred=*/[](int64_t) { return false; });
  RETURN_IF_ERROR(model);
  if (!includes_initial_state || !description.has_initial_state()) return model;
  Result<std::vector<double>> state = read_array(description.initial_state());
  RETURN_IF_ERROR(state);
  model->initial_state = *std::move(state);
  return model;
}

Result<ModelDescription> open_model_description(const pb::ModelDescription& description,
                                                const ArrayOpener& open_array,
                                                bool (*is_deferred)(int64_t)) {
  return decode_fields(description, open_array, is_deferred);
}

}  // namespace parareal
