#include "common/glob.h"

#include <boost/locale/encoding_utf.hpp>
#include <cwctype>
#include <optional>
#include <string_view>

namespace parareal {
namespace {

using boost::locale::conv::utf_to_utf;
using Text = std::u32string_view;

// Each take_ function removes what it has read from `pattern`.

bool take_prefix(Text& pattern, Text prefix) {
  if (!pattern.starts_with(prefix)) return false;
  pattern.remove_prefix(prefix.size());
  return true;
}

// `pattern` is not empty.
char32_t take_literal(Text& pattern) {
  if (pattern.size() > 1) take_prefix(pattern, U"\\");
  const char32_t character = pattern.front();
  pattern.remove_prefix(1);
  return character;
}

// Reads one named class, range or character of a bracket expression.
bool take_bracket_item(Text& pattern, char32_t character) {
  if (const size_t end = pattern.starts_with(U"[:") ? pattern.find(U":]", 2) : Text::npos;
      end != Text::npos) {
    const std::string name = utf_to_utf<char>(std::u32string(pattern.substr(2, end - 2)));
    pattern.remove_prefix(end + 2);
    return character < 0x80 && std::iswctype(character, std::wctype(name.c_str())) != 0;
  }
  const char32_t first = take_literal(pattern);
  const bool is_range = pattern.size() > 1 && pattern[1] != U']' && take_prefix(pattern, U"-");
  const char32_t last = is_range ? take_literal(pattern) : first;
  return first <= character && character <= last;
}

// Reads nothing, and returns nothing, unless `pattern` begins with a closed bracket expression.
std::optional<bool> take_bracket_expression(Text& pattern, char32_t character) {
  Text rest = pattern;
  if (!take_prefix(rest, U"[")) return std::nullopt;
  const bool is_negated = take_prefix(rest, U"!") || take_prefix(rest, U"^");
  bool is_member = false;
  do {
    if (rest.empty()) return std::nullopt;
    is_member |= take_bracket_item(rest, character);
  } while (!take_prefix(rest, U"]"));
  pattern = rest;
  return is_member != is_negated;
}

// Reads an element other than `*`, and returns whether it matches `character`.
bool take_element(Text& pattern, char32_t character) {
  if (pattern.empty()) return false;
  if (take_prefix(pattern, U"?")) return true;
  if (const std::optional<bool> is_match = take_bracket_expression(pattern, character))
    return *is_match;
  return take_literal(pattern) == character;
}

}  // namespace

bool matches_glob(const std::string& pattern, const std::string& text) {
  const std::u32string pattern_characters = utf_to_utf<char32_t>(pattern);
  const std::u32string characters = utf_to_utf<char32_t>(text);
  Text rest = pattern_characters;
  // After a mismatch, only the latest `*` needs to cover another character.
  std::optional<Text> star_rest;
  size_t star_end_index = 0;
  for (size_t index = 0; index < characters.size();) {
    if (take_prefix(rest, U"*")) {
      star_rest = rest;
      star_end_index = index;
    } else if (take_element(rest, characters[index])) {
      ++index;
    } else if (star_rest) {
      rest = *star_rest;
      index = ++star_end_index;
    } else {
      return false;
    }
  }
  return rest.find_first_not_of(U'*') == Text::npos;
}

}  // namespace parareal
