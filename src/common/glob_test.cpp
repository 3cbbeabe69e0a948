#include "common/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

namespace parareal {
namespace {

TEST(GlobTest, ElementMatchesOneCodePoint) {
  EXPECT_TRUE(matches_glob("[ÅØ]*", "Øresund"));
  EXPECT_FALSE(matches_glob("[ÅØ]*", "Ægir"));
  EXPECT_TRUE(matches_glob("[!Å]*", "Øresund"));
  EXPECT_TRUE(matches_glob("Z?rich", "Zürich"));
  EXPECT_FALSE(matches_glob("Z??rich", "Zürich"));
  EXPECT_TRUE(matches_glob("[α-γ]?", "β🌊"));
  EXPECT_FALSE(matches_glob("[α-γ]?", "δ🌊"));
}

TEST(GlobTest, AsciiTextMatchesAsInFnmatch) {
  constexpr std::array kElements{"a",     "b",    "1",    "*",     "?",   "[ab]",        "[!a]",
                                 "[^1b]", "[]a]", "[a-]", "[0-a]", "\\*", "[[:digit:]]", "]"};
  constexpr std::string_view kCharacters = "ab1*]-";
  std::mt19937 generator(1);
  for (int index = 0; index < 50'000; ++index) {
    std::string pattern;
    std::string text;
    while (generator() % 4 != 0) pattern += kElements[generator() % kElements.size()];
    while (generator() % 4 != 0) text += kCharacters[generator() % kCharacters.size()];
    ASSERT_EQ(matches_glob(pattern, text), fnmatch(pattern.c_str(), text.c_str(), 0) == 0)
        << "pattern=" << pattern << " text=" << text;
  }
  EXPECT_TRUE(matches_glob("a[b", "a[b"));
}

}  // namespace
}  // namespace parareal
