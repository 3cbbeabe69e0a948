#include "restart/output_kinds.h"

#include <algorithm>
#include <cctype>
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

// An unrendered entry of model.outputs.
class OutputPattern {
 public:
  explicit OutputPattern(const std::string& pattern) {
    static const std::regex kToken(R"((\{\{.*?\}\})|(\*)|(\?|\[[!^]?\]?[^\]]*\])|\\?([\s\S]))");
    std::string expression;
    for (std::sregex_iterator token(pattern.begin(), pattern.end(), kToken), end; token != end;
         ++token) {
      if ((*token)[4].matched) {
        expression += fmt::format("\\x{:02x}", static_cast<unsigned char>(*(*token)[4].first));
        continue;
      }
      expression += (*token)[3].matched ? "(.)" : "(.*?)";
      is_placeholder_.push_back((*token)[1].matched);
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

class KindClassifier {
 public:
  // Returns the file's name, with "*" for each number that one of its patterns declares as varying.
  std::string make_kind_pattern(const LaunchFile& file) {
    const std::vector<NameRange> numbers = list_numbers(file.name);
    std::set<size_t> varying_offsets;
    for (const std::string& text : file.patterns) {
      const OutputPattern& pattern = patterns_.try_emplace(text, text).first->second;
      varying_offsets.merge(pattern.list_varying_offsets(file.name, numbers));
    }
    std::string kind_pattern = file.name;
    for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
      if (varying_offsets.contains(number->begin))
        kind_pattern.replace(number->begin, number->end - number->begin, 1, '*');
    }
    return kind_pattern;
  }

  uint32_t compute_kind(const LaunchFile& file) {
    uint32_t kind = 0;
    std::memcpy(&kind, compute_digest(make_kind_pattern(file)).data(), sizeof(kind));
    return kind;
  }

 private:
  std::map<std::string, OutputPattern> patterns_;
};

}  // namespace

Result<OutputKinds> list_output_kinds(std::span<const LaunchFile> outputs) {
  KindClassifier classifier;
  std::set<uint32_t> kinds;
  for (const LaunchFile& file : outputs) kinds.insert(classifier.compute_kind(file));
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
  KindClassifier classifier;
  for (const LaunchFile& file : outputs) {
    if (std::ranges::binary_search(checked_kinds, classifier.compute_kind(file))) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the output {} is unlike those that the split check has compared, so "
                      "restarting may have changed it. Add \"{}\" to model.outputs, which extends "
                      "the check to that file. In that pattern, replace each number that is a time "
                      "or an index, but no averaging period, with its own \"*\"",
                      file.name, classifier.make_kind_pattern(file));
  }
  return {};
}

}  // namespace parareal::restart
