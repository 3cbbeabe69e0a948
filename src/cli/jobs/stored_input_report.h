// The text of `parareal inputs`, which a job stores.
#pragma once

#include <set>

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// The names of the inputs that the report of `job` describes.
std::set<std::string> list_reported_inputs(const pb::Job& job);

// The sections of the report of `earlier_job`, each with the name of the run that read its files.
std::vector<std::string> list_inherited_sections(const LoadedJob& earlier_job);

// Stores job.input_report in job.job, with the `inherited_sections` that it does not replace.
void store_input_report(const std::vector<std::string>& inherited_sections, LoadedJob& job);

}  // namespace parareal::cli
