#include "standard_cases/standard_cases.h"

#include <charconv>

#include "ocean_heat/ocean_heat.h"

namespace parareal {

pb::ModelSpecification make_standard_model(const std::string& case_name,
                                           std::span<const int64_t> grid, int64_t seed) {
  const bool is_diffusive = case_name.starts_with('D');
  pb::ModelSpecification model;
  model.set_name(ocean_heat::get_model().name);
  *model.add_parameters() = make_integers_parameter("grid", grid);
  *model.add_parameters() = make_number_parameter("seed", static_cast<double>(seed));
  *model.add_parameters() = make_boolean_parameter("convection", case_name[1] == 'N');
  *model.add_parameters() = make_boolean_parameter("weather", case_name.ends_with('W'));
  *model.add_parameters() = make_number_parameter("peak_current_m_s", is_diffusive ? 0.1 : 0.5);
  *model.add_parameters() =
      make_number_parameter("horizontal_diffusivity_m2_s", is_diffusive ? 1000 : 50);
  return model;
}

pb::ModelParameter parse_parameter(const std::string& option) {
  const size_t separator_index = option.find('=');
  const std::string key = option.substr(0, separator_index);
  const std::string text = option.substr(separator_index + 1);
  if (text == "true" || text == "false") return make_boolean_parameter(key, text == "true");
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const bool is_number = error == std::errc() && end == text.data() + text.size();
  return is_number ? make_number_parameter(key, number) : make_text_parameter(key, text);
}

}  // namespace parareal
