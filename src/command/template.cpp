#include "command/template.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <ranges>
#include <regex>

#include "common/utf8.h"

namespace parareal {
namespace {

// Also limits the recursion of ExpressionParser.
constexpr size_t kMaxPlaceholderSizeBytes = 256;
constexpr double kMaxExactInteger = 0x1p53;
constexpr std::array<std::string_view, 7> kReservedNames{
    "start_step", "end_step", "step_count", "slots", "dt_s", "start_date", "end_date"};

using Values = std::map<std::string, TemplateValue>;

template <typename... Arguments>
Error refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Result<double> apply_operator(std::string_view symbol, double left, double right) {
  const double quotient = std::floor(left / right);
  const double result = symbol == "+"    ? left + right
                        : symbol == "-"  ? left - right
                        : symbol == "*"  ? left * right
                        : symbol == "/"  ? left / right
                        : symbol == "//" ? quotient
                                         : left - right * quotient;
  if (std::isfinite(result)) return result + 0.0;  // The addition turns -0.0 into 0.0.
  return refuse("{} {} {} is not finite", left, symbol, right);
}

// sum = product {("+" | "-") product};  product = operand {("*" | "//" | "/" | "%") operand};
// operand = number | name | "-" operand | "(" sum ")".
class ExpressionParser {
 public:
  ExpressionParser(std::string_view text, const Values& values, std::set<std::string>& used_names)
      : text_(text), values_(values), used_names_(used_names) {}

  Result<TemplateValue> evaluate_expression() {
    Result<TemplateValue> value = evaluate_sum();
    skip_spaces();
    return !value || text_.empty() ? value : refuse("expected one of + - * / // % at '{}'", text_);
  }

 private:
  using Evaluator = Result<TemplateValue> (ExpressionParser::*)();

  void skip_spaces() {
    text_.remove_prefix(std::min(text_.find_first_not_of(" \t"), text_.size()));
  }

  // Returns the first of `symbols` that comes next, or the empty string.
  std::string_view consume_symbol(std::initializer_list<std::string_view> symbols) {
    skip_spaces();
    for (const std::string_view symbol : symbols) {
      if (!text_.starts_with(symbol)) continue;
      text_.remove_prefix(symbol.size());
      return symbol;
    }
    return {};
  }

  static Result<TemplateValue> combine_values(std::string_view symbol, const TemplateValue& left,
                                              const Result<TemplateValue>& right) {
    RETURN_IF_ERROR(right);
    if (!std::holds_alternative<double>(left) || !std::holds_alternative<double>(*right))
      return refuse("expected numbers as the operands of {}", symbol);
    const Result<double> result =
        apply_operator(symbol, std::get<double>(left), std::get<double>(*right));
    RETURN_IF_ERROR(result);
    return TemplateValue(*result);
  }

  Result<TemplateValue> evaluate_chain(std::initializer_list<std::string_view> symbols,
                                       Evaluator evaluate_term) {
    Result<TemplateValue> value = (this->*evaluate_term)();
    for (std::string_view symbol; value && !(symbol = consume_symbol(symbols)).empty();)
      value = combine_values(symbol, *value, (this->*evaluate_term)());
    return value;
  }

  Result<TemplateValue> evaluate_sum() {
    return evaluate_chain({"+", "-"}, &ExpressionParser::evaluate_product);
  }

  Result<TemplateValue> evaluate_product() {
    return evaluate_chain({"*", "//", "/", "%"}, &ExpressionParser::evaluate_operand);
  }

  Result<TemplateValue> evaluate_operand() {
    if (!consume_symbol({"-"}).empty()) return combine_values("-", 0.0, evaluate_operand());
    if (!consume_symbol({"("}).empty()) {
      Result<TemplateValue> value = evaluate_sum();
      return !value || !consume_symbol({")"}).empty() ? value : refuse("expected ')'");
    }
    const auto is_name_character = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '_';
    };
    const std::string name(text_.begin(), std::ranges::find_if_not(text_, is_name_character));
    if (name.empty() || std::isdigit(static_cast<unsigned char>(name.front())) != 0)
      return parse_number();
    text_.remove_prefix(name.size());
    const auto entry = values_.find(name);
    if (entry == values_.end()) {
      return refuse("{} is not defined here; expected one of {}", name,
                    fmt::join(std::views::keys(values_), ", "));
    }
    used_names_.insert(name);
    return entry->second;
  }

  Result<TemplateValue> parse_number() {
    double number = 0;
    const auto [end, error] = std::from_chars(text_.data(), text_.data() + text_.size(), number);
    if (error != std::errc()) return refuse("expected a number or a name at '{}'", text_);
    text_.remove_prefix(end - text_.data());
    return TemplateValue(number);
  }

  std::string_view text_;
  const Values& values_;
  std::set<std::string>& used_names_;
};

Result<std::string> apply_format(const auto& value, const std::string& format) {
  // Excludes nested fields, and widths that would exhaust the memory.
  static const std::regex kFormat(R"(([^{}]?[<>^])?[-+ ]?#?0?\d{0,3}(\.\d{1,2})?[deEfgGs]?)");
  try {
    if (std::regex_match(format, kFormat))
      return fmt::format(fmt::runtime("{:" + format + "}"), value);
  } catch (const fmt::format_error& error) {
    return refuse("the format '{}' does not fit the value {}: {}", format, value, error.what());
  }
  return refuse("the format '{}' is invalid; expected one such as 010, .3f or >8", format);
}

// A whole number is written as an integer, unless the format is one for fractions.
Result<std::string> format_value(double number, const std::string& format) {
  const bool is_integer = number == std::trunc(number) && std::abs(number) <= kMaxExactInteger &&
                          format.find_first_of(".eEfgG") == std::string::npos;
  return is_integer ? apply_format(static_cast<int64_t>(number), format)
                    : apply_format(number, format);
}

Result<std::string> format_value(const std::string& text, const std::string& format) {
  return apply_format(text, format);
}

Result<std::string> format_value(const std::vector<double>& numbers, const std::string& format) {
  std::vector<std::string> texts;
  for (const double number : numbers) {
    const Result<std::string> text = format_value(number, format);
    RETURN_IF_ERROR(text);
    texts.push_back(*text);
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

// strftime would not pad a year before 1000, and knows only one calendar.
Result<std::string> format_value(const TemplateDate& value, const std::string& format) {
  const Date& date = value.date;
  if (format.empty()) return format_date(date);
  const auto second_count = static_cast<int>(date.time_of_day_s);
  const std::map<char, std::string> fields{{'Y', fmt::format("{:04}", date.year)},
                                           {'m', fmt::format("{:02}", date.month)},
                                           {'d', fmt::format("{:02}", date.day)},
                                           {'j', fmt::format("{:03}", value.day_of_year)},
                                           {'H', fmt::format("{:02}", second_count / 3600)},
                                           {'M', fmt::format("{:02}", second_count / 60 % 60)},
                                           {'S', fmt::format("{:02}", second_count % 60)}};
  std::string text;
  for (size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') {
      text += format[index];
    } else if (const auto field = fields.find(format[++index]); field != fields.end()) {
      text += field->second;
    } else {
      return refuse("the format '{}' is invalid; expected %Y, %m, %d, %j, %H, %M or %S", format);
    }
  }
  return text;
}

TemplateValue convert_parameter(const pb::ModelParameter& parameter) {
  if (parameter.has_number()) return parameter.number();
  if (parameter.has_text()) return parameter.text();
  if (parameter.has_boolean()) return fmt::to_string(parameter.boolean());
  return std::vector(parameter.numbers().values().begin(), parameter.numbers().values().end());
}

TemplateDate compute_date(const pb::CommandModel& model, const Date& origin, int64_t step_index) {
  const Calendar calendar(static_cast<Calendar::Kind>(model.calendar()));
  const Date date =
      calendar.get_date(calendar.get_day_number(origin) +
                        static_cast<double>(step_index) * model.dt_s() / kSecondsPerDay);
  const double day_count = calendar.get_day_number({date.year, date.month, date.day}) -
                           calendar.get_day_number({date.year});
  return {date, static_cast<int>(day_count) + 1};
}

}  // namespace

TemplateVariables::TemplateVariables(const pb::Problem& problem, StepRange steps) {
  const pb::CommandModel& model = problem.model().command();
  const int64_t end_step_index = steps.first_step_index + steps.step_count;
  values_ = {{"start_step", static_cast<double>(steps.first_step_index)},
             {"end_step", static_cast<double>(end_step_index)},
             {"step_count", static_cast<double>(steps.step_count)},
             {"slots", static_cast<double>(std::max(problem.slots_per_solve(), 1))}};
  if (model.dt_s() > 0) values_["dt_s"] = model.dt_s();
  if (const std::optional<Date> origin = parse_date(model.start_date())) {
    values_["start_date"] = compute_date(model, *origin, steps.first_step_index);
    values_["end_date"] = compute_date(model, *origin, end_step_index);
  }
  for (const pb::CommandModel::Variable& variable : model.variables()) {
    const bool is_initial = variable.has_initial_value() && steps.first_step_index == 0;
    values_[variable.value().key()] =
        convert_parameter(is_initial ? variable.initial_value() : variable.value());
  }
}

TemplateVariables TemplateVariables::create_for_state(const pb::Problem& problem,
                                                      int64_t step_index) {
  TemplateVariables variables(problem, {step_index, 0});
  for (const char* name : {"start_step", "step_count", "start_date"}) variables.values_.erase(name);
  for (const pb::CommandModel::Variable& variable : problem.model().command().variables()) {
    if (variable.has_initial_value()) variables.values_.erase(variable.value().key());
  }
  return variables;
}

bool TemplateVariables::is_reserved_name(const std::string& name) {
  return std::ranges::count(kReservedNames, name) > 0;
}

Result<std::string> TemplateVariables::render(std::string_view text) const {
  std::string result;
  for (size_t offset = 0; (offset = text.find("{{")) != std::string_view::npos;) {
    result += text.substr(0, offset);
    text.remove_prefix(offset + 2);
    const size_t size_bytes = text.substr(0, kMaxPlaceholderSizeBytes).find("}}");
    const std::string_view placeholder =
        text.substr(0, std::min({size_bytes, text.find('\n'), kMaxPlaceholderSizeBytes}));
    const Result<std::string> value =
        placeholder.size() == size_bytes
            ? render_placeholder(placeholder)
            : refuse("expected }}}} on its line, within {} bytes", kMaxPlaceholderSizeBytes);
    if (!value) {
      return Error{value.error().code,
                   escape_invalid_utf8(fmt::format("the placeholder '{}' is invalid: {}",
                                                   placeholder, value.error().message))};
    }
    result += *value;
    text.remove_prefix(size_bytes + 2);
  }
  return result += text;
}

Result<std::string> TemplateVariables::render_placeholder(std::string_view placeholder) const {
  const size_t expression_size_bytes = std::min(placeholder.find(':'), placeholder.size());
  const Result<TemplateValue> value =
      ExpressionParser(placeholder.substr(0, expression_size_bytes), values_, used_names_)
          .evaluate_expression();
  RETURN_IF_ERROR(value);
  std::string format(placeholder.substr(std::min(expression_size_bytes + 1, placeholder.size())));
  format.erase(format.find_last_not_of(' ') + 1);
  return std::visit([&](const auto& content) { return format_value(content, format); }, *value);
}

}  // namespace parareal
