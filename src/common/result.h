// Failures as values.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "common/check.h"

namespace parareal {

// The numbers are part of the wire format.
enum class ErrorCode {
  kInvalidArgument = 1,  // The input is wrong; a retry cannot succeed.
  kNotFound = 2,
  kConflict = 3,           // The request contradicts existing state.
  kResourceExhausted = 4,  // A stated limit or the disk space is exceeded.
  kUnavailable = 5,        // A retry, possibly on another node, may succeed.
  kUnauthenticated = 6,
  kDataLoss = 7,  // Bytes are corrupt or truncated.
  kIo = 8,
  kModelFailure = 9,
  kPermissionDenied = 10,  // The token is valid, but does not permit the request.
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// A value or an Error. Converts to true if it holds a value.
template <typename Value>
class [[nodiscard]] Result {
 public:
  Result(Value value) : content_(std::move(value)) {}
  Result(Error error) : content_(std::move(error)) {}

  explicit operator bool() const { return content_.index() == 0; }
  const Error& error() const { return std::get<1>(content_); }

  Value& operator*() & { return *operator->(); }
  const Value& operator*() const& { return *operator->(); }
  Value&& operator*() && { return std::move(*operator->()); }
  Value* operator->() { return const_cast<Value*>(std::as_const(*this).operator->()); }
  const Value* operator->() const {
    CHECK(content_.index() == 0, "Result holds the error: {}", error().message);
    return &std::get<0>(content_);
  }

 private:
  std::variant<Value, Error> content_;
};

// Success, written `return {};`, or an Error.
template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::move(error)) {}

  explicit operator bool() const { return !error_.has_value(); }
  const Error& error() const { return error_.value(); }

 private:
  std::optional<Error> error_;
};

}  // namespace parareal

#define RETURN_IF_ERROR(expression)                                   \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return checked_result.error();                                  \
    }                                                                 \
  } while (false)
