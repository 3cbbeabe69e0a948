#include "protocol/record/data_set_record.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "common/data_set_limits.h"
#include "protocol/core/failure.h"
#include "protocol/record/register_changes.h"

namespace parareal {
namespace {

constexpr size_t kMaxNamedRunCount = 8;

bool open_import(pb::Register& value, const pb::DataSetRequest::Open& request,
                 int64_t wall_time_ms) {
  pb::DataSet& data_set = *value.mutable_definition()->mutable_data_set();
  if (data_set.import_id() == request.import_id()) return false;
  data_set.set_import_id(request.import_id());
  if (request.copy_count() > 0)
    data_set.set_copy_count(merge_copy_counts(data_set.copy_count(), request.copy_count()));
  // Any other value restarts the record's age.
  value.set_finished_at_ms(std::max(wall_time_ms, value.finished_at_ms() + 1));
  return true;
}

bool set_content(pb::RunDefinition& definition, const pb::DataSetContent& content) {
  if (definition.data_set().has_content()) return false;
  *definition.mutable_data_set()->mutable_content() = content;
  if (!definition.data_set().is_temporary()) definition.mutable_job()->clear_retention_days();
  return true;
}

void erase_deleted_runs(pb::DataSet& data_set, const Catalog& catalog) {
  auto& references = *data_set.mutable_references();
  const auto is_deleted = [&](const pb::DataSetReference& reference) {
    return catalog.is_deleted(reference.run_id());
  };
  references.erase(std::remove_if(references.begin(), references.end(), is_deleted),
                   references.end());
}

// Leaves room for one reference, by erasing the oldest ones whose runs a list finds instead.
void erase_indexed_runs(pb::DataSet& data_set, const std::string& data_set_id,
                        const Catalog& catalog) {
  auto& references = *data_set.mutable_references();
  int excess_count = references.size() + 1 - kMaxReferenceCount;
  const auto should_erase = [&](const pb::DataSetReference& reference) {
    const pb::RunSummary* run = excess_count > 0 ? catalog.find(reference.run_id()) : nullptr;
    if (!run || std::ranges::count(run->index_entry().data_set_ids(), data_set_id) == 0)
      return false;
    --excess_count;
    data_set.set_has_unreferenced_runs(true);
    return true;
  };
  references.erase(std::remove_if(references.begin(), references.end(), should_erase),
                   references.end());
}

bool add_reference(pb::Register& value, const pb::DataSetReference& reference,
                   const Catalog& catalog) {
  pb::RunDefinition& definition = *value.mutable_definition();
  auto& references = *definition.mutable_data_set()->mutable_references();
  const auto known =
      std::ranges::find(references, reference.run_id(), &pb::DataSetReference::run_id);
  if (!definition.data_set().has_content() ||
      (known != references.end() && (known->is_confirmed() || !reference.is_confirmed()))) {
    return false;
  }
  if (known != references.end()) references.erase(known);
  erase_deleted_runs(*definition.mutable_data_set(), catalog);
  erase_indexed_runs(*definition.mutable_data_set(), value.summary().run_id(), catalog);
  *references.Add() = reference;
  definition.mutable_data_set()->set_reference_version(definition.data_set().reference_version() +
                                                       1);
  definition.mutable_job()->clear_retention_days();
  return true;
}

// A reference that was confirmed after its check may belong to a run that was unknown then.
std::vector<std::string> list_needing_run_ids(const pb::DataSet& data_set,
                                              const pb::DataSetRequest::Delete& request) {
  std::set<std::pair<std::string, bool>> stale_references;
  for (const pb::DataSetReference& reference : request.stale_references())
    stale_references.emplace(reference.run_id(), reference.is_confirmed());
  std::vector<std::string> run_ids;
  for (const pb::DataSetReference& reference : data_set.references()) {
    if (!stale_references.contains({reference.run_id(), reference.is_confirmed()}))
      run_ids.push_back(reference.run_id());
  }
  return run_ids;
}

Result<void> check_outcome(const pb::DataSet& data_set, const pb::DataSetRequest& request) {
  if (request.has_complete() &&
      request.complete().SerializeAsString() != data_set.content().SerializeAsString()) {
    return make_error(ErrorCode::kConflict,
                      "data set {:?} exists with other content; choose another name, or delete it",
                      data_set.name());
  }
  if (request.has_add_reference() && !data_set.has_content()) {
    return make_error(ErrorCode::kConflict, "the import of data set {:?} is incomplete; repeat it",
                      data_set.name());
  }
  if (!request.has_delete_data_set()) return {};
  RETURN_IF_ERROR(check_references_are_stale(data_set, request.delete_data_set()));
  return make_error(ErrorCode::kConflict,
                    "a submission has named data set {:?} during its deletion; repeat the deletion",
                    data_set.name());
}

}  // namespace

Result<void> check_references_are_stale(const pb::DataSet& data_set,
                                        const pb::DataSetRequest::Delete& request) {
  const std::vector<std::string> run_ids = list_needing_run_ids(data_set, request);
  if (run_ids.empty()) return {};
  return make_error(
      ErrorCode::kConflict, "data set {:?} is needed by {} runs: {}{}; delete them first",
      data_set.name(), run_ids.size(),
      fmt::join(std::span(run_ids).first(std::min(run_ids.size(), kMaxNamedRunCount)), ", "),
      run_ids.size() > kMaxNamedRunCount ? ", ..." : "");
}

int get_copy_count(const Membership& membership, const pb::DataSet& data_set) {
  if (data_set.copy_count() > 0) return data_set.copy_count();
  return get_default_part_copy_count(static_cast<int>(membership.get_roster().size()));
}

int merge_copy_counts(int first_count, int second_count) {
  const int count = std::max(first_count, second_count);
  return std::min(first_count, second_count) == 0 && count <= kMinDefaultPartCopyCount ? 0 : count;
}

bool apply_data_set_request(pb::Register& value, const pb::DataSetRequest& request,
                            const Catalog& catalog, int64_t wall_time_ms) {
  if (value.summary().is_deleted()) return false;
  switch (request.request_case()) {
    case pb::DataSetRequest::kOpen:
      return open_import(value, request.open(), wall_time_ms);
    case pb::DataSetRequest::kComplete:
      return set_content(*value.mutable_definition(), request.complete());
    case pb::DataSetRequest::kAddReference:
      return add_reference(value, request.add_reference(), catalog);
    case pb::DataSetRequest::kDeleteDataSet:
      // The version only grows, so a holder that executes a refused request late refuses it too.
      if (value.definition().data_set().reference_version() !=
          request.delete_data_set().reference_version()) {
        return false;
      }
      erase_deleted_runs(*value.mutable_definition()->mutable_data_set(), catalog);
      return check_references_are_stale(value.definition().data_set(), request.delete_data_set()) &&
             set_deleted(value, wall_time_ms);
    default:
      return false;
  }
}

pb::ClientResponse answer_data_set_request(const pb::Register& value,
                                           const pb::DataSetRequest& request,
                                           const Catalog& catalog) {
  pb::DataSet data_set = value.definition().data_set();
  erase_deleted_runs(data_set, catalog);
  if (const Result<void> outcome = check_outcome(data_set, request); !outcome)
    return make_error_response(outcome.error());
  pb::ClientResponse response;
  response.mutable_run()->set_run_id(value.summary().run_id());
  response.mutable_run()->set_submitted_at_ms(value.definition().submitted_at_ms());
  pb::DataSetStatus& status = *response.mutable_run()->mutable_data_set();
  *status.mutable_data_set() = data_set;
  status.set_blob_count(data_set.content().blobs_size());
  for (const pb::Blob& blob : data_set.content().blobs())
    status.set_size_bytes(status.size_bytes() + blob.size_bytes());
  if (data_set.has_content() && !request.get().include_blobs())
    status.mutable_data_set()->mutable_content()->clear_blobs();
  return response;
}

}  // namespace parareal
