#include "cli/jobs/stored_input_report.h"

#include "job/json_reader.h"
#include "netcdf/input/input_report.h"

namespace parareal::cli {

std::set<std::string> list_reported_inputs(const pb::Job& job) {
  std::set<std::string> names;
  for (const std::string& section : job.input_report()) {
    if (section.starts_with(netcdf::kInputTablePrefix))
      names.insert(section.substr(0, section.find('\n')).substr(netcdf::kInputTablePrefix.size()));
  }
  return names;
}

std::vector<std::string> list_inherited_sections(const LoadedJob& earlier_job) {
  constexpr const char* kLabel = "\n  inherited from  ";
  std::vector<std::string> sections;
  for (const std::string& section : earlier_job.job.input_report()) {
    if (section.find('\n') == std::string::npos) continue;  // A restart file has only headings.
    sections.push_back(section);
    if (section.find(kLabel) == std::string::npos) sections.back() += kLabel + earlier_job.source;
  }
  return sections;
}

void store_input_report(const std::vector<std::string>& inherited_sections, LoadedJob& job) {
  // Paths and attributes need not be valid UTF-8, which format_json ensures.
  const std::vector<std::string> own_sections =
      netcdf::format_input_report(nlohmann::json::parse(format_json(job.input_report)));
  std::map<std::string, std::string> sections_by_name;
  for (const auto& sections : {own_sections, inherited_sections}) {
    for (const std::string& section : sections)
      sections_by_name.emplace(section.substr(0, section.find('\n')), section);
  }
  for (const auto& [name, section] : sections_by_name) job.job.add_input_report(section);
}

}  // namespace parareal::cli
