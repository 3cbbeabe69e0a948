#include "job/scheme_json.h"

#include <fmt/format.h>

#include "scheme/problem/segments.h"
#include "scheme/selection/method.h"
#include "scheme/selection/scheme_description.h"

namespace parareal {

nlohmann::json format_scheme(const pb::Problem& problem) {
  nlohmann::json document{{"method", get_method_name(get_method(problem))},
                          {"reason", describe_reason(problem)}};
  if (get_method(problem) != Method::kSequential)
    document["segment_count"] = get_segment_count(problem);
  for (const auto& [role, name] : describe_solvers(problem)) document["solvers"][role] = name;
  const pb::SchemeParameters& scheme = problem.scheme();
  for (const auto& [key, ratio] :
       {std::pair("predicted_work_ratio", scheme.predicted_work_ratio()),
        std::pair("predicted_chain_ratio", scheme.predicted_chain_ratio()),
        std::pair("predicted_parallel_work_ratio", scheme.predicted_parallel_work_ratio()),
        std::pair("coarse_time_factor", scheme.coarse_time_factor())}) {
    if (ratio > 0) document[key] = ratio;
  }
  return document;
}

std::string summarize_scheme(const nlohmann::json& scheme) {
  std::string text = fmt::format("method {}", scheme.at("method").get<std::string>());
  for (const auto& [role, name] : scheme.at("solvers").items()) {
    if (role != "fine") text += fmt::format(", {} solver {}", role, name.get<std::string>());
  }
  if (scheme.contains("segment_count"))
    text += fmt::format(", {} segments", scheme.at("segment_count").get<int>());
  return fmt::format("{}: {}", text, scheme.at("reason").get<std::string>());
}

}  // namespace parareal
