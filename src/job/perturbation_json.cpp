#include "job/perturbation_json.h"

namespace parareal {

using nlohmann::json;

Perturbation read_perturbation(JsonReader& reader) {
  Perturbation perturbation;
  if (const json* table = reader.get_value("amplitude");
      table && table->is_object() && !table->empty()) {
    JsonReader amplitudes = reader.get_object("amplitude");
    for (const std::string& name : amplitudes.get_unread_keys()) {
      perturbation.variable_amplitudes[name] =
          amplitudes.get_number(name, kMinAmplitude, kMaxAmplitude);
    }
  } else {
    perturbation.amplitude = reader.get_number("amplitude", kMinAmplitude, kMaxAmplitude);
  }
  perturbation.seed = static_cast<uint32_t>(reader.get_integer("seed", 0, UINT32_MAX, 0));
  return perturbation;
}

json format_perturbation(const Perturbation& perturbation) {
  return {{"amplitude", perturbation.variable_amplitudes.empty()
                            ? json(perturbation.amplitude)
                            : json(perturbation.variable_amplitudes)},
          {"seed", perturbation.seed},
          {"realization", perturbation.realization_index}};
}

}  // namespace parareal
