#include "protocol/recovery/data_set_merge.h"

#include <algorithm>
#include <set>
#include <utility>

#include "common/data_set_limits.h"
#include "protocol/requests/data_set_names.h"

namespace parareal {
namespace {

constexpr size_t kNameSuffixSize = 8;

const pb::DataSet& get_data_set(const pb::Register& value) { return value.definition().data_set(); }

bool has_same_content(const pb::Register& first, const pb::Register& second) {
  return get_data_set(first).has_content() && get_data_set(second).has_content() &&
         is_same_data_set(get_data_set(first), get_data_set(second));
}

// Each earlier generation has a tombstone or a record, so `max_generation` bounds the search.
int find_generation(const pb::Register& value, int max_generation) {
  int generation = 0;
  while (generation < max_generation &&
         compute_data_set_id(get_data_set(value).name(), generation) != value.summary().run_id()) {
    ++generation;
  }
  return generation;
}

// One cluster has two records of a name only if release 0.5.0 has merged it. The name then means
// the first data set, and the first token had been revoked.
void delete_duplicate_names(RecoveredRuns& runs) {
  const auto get_order = [&](const RecoveredRun* record) {
    const int generation = find_generation(record->value, static_cast<int>(runs.size()));
    return std::pair(record->source_rank,
                     get_data_set(record->value).has_access_token() ? -generation : generation);
  };
  std::map<std::string, RecoveredRun*> records_by_name;
  for (auto& [id, record] : runs) {
    if (!record.value.definition().has_data_set()) continue;
    const auto [entry, is_new] =
        records_by_name.emplace(get_data_set(record.value).name(), &record);
    if (is_new) continue;
    delete_record(get_order(&record) < get_order(entry->second)
                      ? *std::exchange(entry->second, &record)
                      : record);
  }
}

// Returns the new ID. It depends only on the name and the content, so that a repeated merge finds
// the same record. If an operator has deleted that, only `is_needed` creates another one.
std::string rename_data_set(const OtherVersion& version, bool is_needed, RecoveredRuns& runs) {
  const pb::DataSet& data_set = get_data_set(version.value);
  const std::string name = fmt::format(
      "{}-{}", data_set.name().substr(0, kMaxDataSetNameSizeBytes - kNameSuffixSize - 1),
      format_hex(compute_digest(data_set.content().SerializeAsString()))
          .substr(0, kNameSuffixSize));
  for (int generation = 0;; ++generation) {
    std::string id = compute_data_set_id(name, generation);
    const auto [entry, is_new] = runs.try_emplace(id);
    RecoveredRun& record = entry->second;
    if (!is_new) {
      if (has_same_content(record.value, version.value) ||
          (record.value.summary().is_deleted() && !is_needed)) {
        return id;
      }
      continue;
    }
    record.source_rank = version.source_rank;
    record.former_name = data_set.name();
    *record.value.mutable_definition() = version.value.definition();
    record.value.mutable_definition()->mutable_data_set()->set_name(name);
    record.value.set_finished_at_ms(version.value.finished_at_ms());
    pb::RunSummary& summary = *record.value.mutable_summary();
    summary.set_run_id(id);
    summary.set_version(version.value.summary().version() + 1);
    summary.set_state(pb::RUN_STATE_COMPLETE);
    summary.set_is_data_set(true);
    return id;
  }
}

// Null unless the run needs other content than `record` has.
const OtherVersion* find_needed_version(const RecoveredRun& run, const RecoveredRun& record) {
  const OtherVersion* needed = nullptr;
  for (const OtherVersion& version : record.other_versions) {
    if (!get_data_set(version.value).has_content()) continue;
    if (version.source_rank == run.source_rank)
      return has_same_content(version.value, record.value) ? nullptr : &version;
    if (!needed && !get_data_set(record.value).has_content()) needed = &version;
  }
  return needed;
}

void replace_data_set_ids(RecoveredRun& run, RecoveredRuns& runs) {
  if (run.value.definition().job().data_set_ids().empty()) return;
  for (std::string& id : *run.value.mutable_definition()->mutable_job()->mutable_data_set_ids()) {
    const auto record = runs.find(id);
    if (record == runs.end()) continue;
    if (const OtherVersion* version = find_needed_version(run, record->second))
      id = rename_data_set(*version, /*is_needed=*/true, runs);
  }
}

// A data set's register may be older than the runs that name it.
void restore_references(RecoveredRuns& runs) {
  std::map<std::string, std::set<std::string>> run_ids_by_data_set_id;
  for (const auto& [run_id, run] : runs) {
    for (const std::string& id : run.value.definition().job().data_set_ids())
      run_ids_by_data_set_id[id].insert(run_id);
  }
  for (auto& [id, record] : runs) {
    if (!record.value.definition().has_data_set()) continue;
    pb::RunDefinition& definition = *record.value.mutable_definition();
    auto& references = *definition.mutable_data_set()->mutable_references();
    std::set<std::string>& run_ids = run_ids_by_data_set_id[id];
    for (const pb::DataSetReference& reference : references) run_ids.erase(reference.run_id());
    for (const std::string& run_id : run_ids) references.Add()->set_run_id(run_id);
    if (!references.empty()) definition.mutable_job()->clear_retention_days();
  }
}

// A job names a data set for the parts of a series, whose index the content has too.
bool has_input_series(const pb::DataSet& data_set, const pb::Job& job) {
  const auto& inputs = job.problem().model().inputs();
  const auto is_in_content = [&](const pb::ModelInput& input) {
    return std::ranges::binary_search(data_set.content().blobs(), input.blob().digest(), {},
                                      &pb::Blob::digest);
  };
  return data_set.has_content() && (std::ranges::none_of(inputs, &pb::ModelInput::is_series) ||
                                    std::ranges::any_of(inputs, [&](const auto& input) {
                                      return input.is_series() && is_in_content(input);
                                    }));
}

}  // namespace

void merge_data_sets(RecoveredRuns& runs) {
  delete_duplicate_names(runs);
  // An insertion leaves the iterators of a map valid, and a new record needs no visit.
  for (auto& [id, run] : runs) {
    replace_data_set_ids(run, runs);
    for (const OtherVersion& version : run.other_versions) {
      if (!version.is_deleted && get_data_set(version.value).has_content() &&
          !has_same_content(version.value, run.value)) {
        rename_data_set(version, /*is_needed=*/false, runs);
      }
    }
  }
  restore_references(runs);
}

void find_damaged_data_sets(RecoveredRuns& runs) {
  for (auto& [run_id, run] : runs) {
    const pb::Job& job = run.value.definition().job();
    for (const std::string& id : job.data_set_ids()) {
      const auto record = runs.find(id);
      if (record == runs.end() || record->second.missing_input_count > 0 ||
          !has_input_series(get_data_set(record->second.value), job)) {
        run.damaged_data_set_ids.push_back(id);
      }
    }
  }
}

}  // namespace parareal
