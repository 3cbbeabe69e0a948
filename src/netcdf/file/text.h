// Comparison of names and attribute values that files spell in different ways.
#pragma once

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <initializer_list>
#include <string>
#include <string_view>

namespace parareal::netcdf {

// Converts to lower case and removes separators: "DEG C" and "deg_C" both give "degc".
inline std::string normalize_spelling(std::string text) {
  std::erase_if(text, [](char character) {
    return std::string_view(" \t_.^*").find(character) != std::string_view::npos;
  });
  return boost::algorithm::to_lower_copy(text);
}

inline bool is_one_of(std::string_view text, std::initializer_list<std::string_view> candidates) {
  return std::ranges::find(candidates, text) != candidates.end();
}

inline bool contains_any(std::string_view text, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(
      parts, [&](std::string_view part) { return text.find(part) != std::string_view::npos; });
}

}  // namespace parareal::netcdf
