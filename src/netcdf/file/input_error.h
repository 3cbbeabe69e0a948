// Refusals of an input, with the job keys that would resolve them.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal::netcdf {

// One assignment that selects a reading.
struct KeyChoice {
  std::string table;  // Such as "model.region".
  std::string key;
  std::string value;  // Valid as TOML and as JSON.
  std::string effect;
};

// An error with `choices` is a missing key: any one of them resolves it.
struct InputError {
  InputError(Error error, std::vector<KeyChoice> key_choices = {}, std::string other_remedy = {})
      : code(error.code),
        message(std::move(error.message)),
        choices(std::move(key_choices)),
        remedy(std::move(other_remedy)) {}

  InputError add_context(std::string_view context) const {
    return {make_error(code, "{}: {}", context, message), choices, remedy};
  }

  ErrorCode code;
  std::string message;
  std::vector<KeyChoice> choices;
  std::string remedy;  // A sentence for a file that no choice describes; may be empty.
};

// A Result whose error is an InputError. It does not convert to a Result, which would drop the
// choices.
template <typename Value>
class [[nodiscard]] InputResult {
 public:
  InputResult() = default;
  InputResult(InputError error) : result_(Error{error.code, error.message}), error_(error) {}
  template <typename Source>
    requires std::is_convertible_v<Source, Result<Value>>
  InputResult(Source source) : result_(std::move(source)) {}

  explicit operator bool() const { return static_cast<bool>(result_); }
  InputError error() const { return error_.value_or(result_.error()); }

  decltype(auto) operator*() & { return *result_; }
  decltype(auto) operator*() const& { return *result_; }
  decltype(auto) operator*() && { return *std::move(result_); }
  Value* operator->() { return &*result_; }
  const Value* operator->() const { return &*result_; }

 private:
  Result<Value> result_;
  std::optional<InputError> error_;
};

// One refusal for all `missing_keys` of a job, at least one. `status` is the outcome of loading the
// job with the first choice of each.
Error refuse_missing_keys(std::span<const InputError> missing_keys, const Result<void>& status);

// The smallest number of two significant digits above `value`, which is positive.
std::string format_upper_limit(double value);

}  // namespace parareal::netcdf
