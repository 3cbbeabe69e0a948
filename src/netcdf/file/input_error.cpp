#include "netcdf/file/input_error.h"

#include <cmath>

namespace parareal::netcdf {
namespace {

std::string format_missing_key(const InputError& error) {
  std::string text = error.message + ".";
  std::string_view table;
  for (const KeyChoice& choice : error.choices) {
    if (choice.table != table)
      text += fmt::format("\n  {} {}:", table.empty() ? "In" : "Or in", choice.table);
    table = choice.table;
    text += fmt::format("\n    {:32}  # {}", choice.key + " = " + choice.value, choice.effect);
  }
  return error.remedy.empty() ? text : text + "\n  " + error.remedy;
}

}  // namespace

Error refuse_missing_keys(std::span<const InputError> missing_keys, const Result<void>& status) {
  std::string message =
      missing_keys.size() == 1
          ? "1 key is missing. Set the line that is true of the file."
          : fmt::format(
                "{} keys are missing. From each list, set the line that is true of the file.",
                missing_keys.size());
  for (const InputError& error : missing_keys) message += "\n\n" + format_missing_key(error);
  if (!status)
    message +=
        "\n\nWith the first line of each list, this error remains: " + status.error().message;
  return {ErrorCode::kInvalidArgument, message};
}

std::string format_upper_limit(double value) {
  const double unit = std::pow(10, std::floor(std::log10(value)) - 1);
  return fmt::format("{:g}", unit * std::ceil(value * (1 + 1e-9) / unit));
}

}  // namespace parareal::netcdf
