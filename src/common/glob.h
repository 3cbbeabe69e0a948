// Shell patterns for UTF-8 text.
#pragma once

#include <string>

namespace parareal {

// As fnmatch without flags, but `?` and a bracket expression match one code point. fnmatch compares
// bytes in the C locale, and glibc's also falls back to bytes in a UTF-8 locale. Named classes such
// as [:digit:] contain only ASCII characters.
bool matches_glob(const std::string& pattern, const std::string& text);

}  // namespace parareal
