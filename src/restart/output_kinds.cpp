#include "restart/output_kinds.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstring>
#include <map>
#include <regex>
#include <set>

#include "common/digest.h"

namespace parareal::restart {
namespace {

constexpr size_t kMaxKindCount = 4096;

// A half-open range of offsets in a file's name.
struct NameRange {
  bool overlaps(const NameRange& other) const { return begin < other.end && other.begin < end; }

  size_t begin;
  size_t end;
};

NameRange get_match_range(const std::smatch& match, size_t group_index) {
  const auto begin = static_cast<size_t>(match.position(group_index));
  return {begin, begin + match.length(group_index)};
}

// An ISO 8601 date, with or without a time of day, is one number.
std::vector<NameRange> list_numbers(const std::string& name) {
  static const std::regex kNumber(R"(\d{4}-\d\d(-\d\d([T_]\d\d(:\d\d)*)?)?(?!\d)|\d+)");
  std::vector<NameRange> numbers;
  for (std::sregex_iterator match(name.begin(), name.end(), kNumber), end; match != end; ++match)
    numbers.push_back(get_match_range(*match, 0));
  return numbers;
}

bool is_adjacent_to_letter(const std::string& name, const NameRange& number) {
  const auto is_letter = [](unsigned char character) { return std::isalpha(character) != 0; };
  return (number.begin > 0 && is_letter(name[number.begin - 1])) || is_letter(name[number.end]);
}

std::string escape_text(std::string_view text) {
  std::string expression;
  for (const unsigned char character : text) expression += fmt::format("\\x{:02x}", character);
  return expression;
}

// An unrendered entry of model.outputs.
class OutputPattern {
 public:
  OutputPattern(const std::string& pattern, const PlaceholderRenderer& render_placeholder) {
    static const std::regex kToken(R"((\{\{.*?\}\})|(\*)|(\?|\[[!^]?\]?[^\]]*\])|\\?([\s\S]))");
    std::string expression;
    for (std::sregex_iterator
             token(pattern.begin() + (pattern.starts_with("./") ? 2 : 0), pattern.end(), kToken),
         end;
         token != end; ++token) {
      if ((*token)[4].matched) {
        expression += escape_text((*token)[4].str());
        continue;
      }
      const std::string text = (*token)[1].matched ? render_placeholder(token->str()) : "*";
      const bool is_literal = text.find_first_of("*?[\\") == std::string::npos;
      expression += is_literal            ? "(" + escape_text(text) + ")"
                    : (*token)[3].matched ? "(.)"
                                          : "(.*?)";
      is_placeholder_.push_back(is_literal);
    }
    expression_.assign(expression);
  }

  // Returns the offsets of the numbers of `name` that this pattern declares as varying.
  std::set<size_t> list_varying_offsets(const std::string& name,
                                        const std::vector<NameRange>& numbers) const {
    std::set<size_t> offsets;
    std::smatch match;
    if (!std::regex_match(name, match, expression_)) return offsets;
    for (size_t index = 1; index < match.size(); ++index) {
      const NameRange range = get_match_range(match, index);
      if (range.begin == range.end) continue;
      std::vector<size_t> standalone_offsets;
      for (const NameRange& number : numbers) {
        if (!number.overlaps(range)) continue;
        if (is_placeholder_[index - 1] || (number.begin <= range.begin && range.end <= number.end))
          offsets.insert(number.begin);
        if (!is_adjacent_to_letter(name, number)) standalone_offsets.push_back(number.begin);
      }
      if (standalone_offsets.size() == 1) offsets.insert(standalone_offsets.front());
    }
    return offsets;
  }

 private:
  std::regex expression_;  // Has one group for each wildcard and placeholder.
  std::vector<bool> is_placeholder_;
};

uint32_t compute_kind_hash(const LaunchFile& file) {
  uint32_t hash = 0;
  std::memcpy(&hash, compute_digest(file.kind).data(), sizeof(hash));
  return hash;
}

}  // namespace

void assign_output_kinds(std::span<LaunchFile> outputs,
                         const PlaceholderRenderer& render_placeholder) {
  std::map<std::string, OutputPattern> patterns;
  for (LaunchFile& file : outputs) {
    const std::vector<NameRange> numbers = list_numbers(file.name);
    std::set<size_t> varying_offsets;
    for (const std::string& text : file.patterns) {
      const OutputPattern& pattern =
          patterns.try_emplace(text, text, render_placeholder).first->second;
      varying_offsets.merge(pattern.list_varying_offsets(file.name, numbers));
    }
    file.kind = file.name;
    for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
      if (varying_offsets.contains(number->begin))
        file.kind.replace(number->begin, number->end - number->begin, 1, '*');
    }
  }
}

std::vector<int64_t> list_varying_integers(const LaunchFile& file) {
  std::vector<int64_t> integers;
  size_t removed_size = 0;
  for (const NameRange& number : list_numbers(file.name)) {
    const size_t offset = number.begin - removed_size;
    if (offset >= file.kind.size() || file.kind[offset] != '*') continue;
    removed_size += number.end - number.begin - 1;
    const char* end = file.name.data() + number.end;
    int64_t integer = 0;
    const std::from_chars_result result =
        std::from_chars(file.name.data() + number.begin, end, integer);
    if (result.ec == std::errc() && result.ptr == end) integers.push_back(integer);
  }
  return integers;
}

Result<OutputKinds> list_output_kinds(std::span<const LaunchFile> outputs) {
  std::set<uint32_t> kinds;
  for (const LaunchFile& file : outputs) kinds.insert(compute_kind_hash(file));
  if (kinds.size() <= kMaxKindCount) return OutputKinds(kinds.begin(), kinds.end());
  return make_error(
      ErrorCode::kInvalidArgument,
      "model.outputs matches {} names that differ in more than their varying numbers; "
      "expected at most {}. Give each number that is a time or an index its own wildcard",
      kinds.size(), kMaxKindCount);
}

Result<void> check_output_kinds(std::span<const LaunchFile> outputs,
                                const OutputKinds& checked_kinds) {
  if (checked_kinds.empty()) return {};
  for (const LaunchFile& file : outputs) {
    if (std::ranges::binary_search(checked_kinds, compute_kind_hash(file))) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the output {} is unlike those that the split check has compared, so "
                      "restarting may have changed it. Add \"{}\" to model.outputs, which extends "
                      "the check to that file. In that pattern, replace each number that is a time "
                      "or an index, but no averaging period, with its own \"*\"",
                      file.name, file.kind);
  }
  return {};
}

std::string mask_numbers(const std::string& name) {
  static const std::regex kDigits(R"(\d+)");
  return std::regex_replace(name, kDigits, "#");
}

}  // namespace parareal::restart
