#include "protocol/slices/slice_log.h"

#include <algorithm>

namespace parareal {
namespace {

// What the split check has compared depends on the release, and changes no value.
template <typename Message>
std::string serialize_values(Message message) {
  message.clear_checked_output_kinds();
  message.clear_restart_evidence();
  return message.SerializeAsString();
}

// A failure's text includes the model's output, which may have timestamps or addresses.
bool is_same_result(const pb::TaskResult& first, const pb::TaskResult& second) {
  return (!first.failure().empty() && !second.failure().empty()) ||
         serialize_values(first) == serialize_values(second);
}

}  // namespace

SliceLog::SliceLog(pb::StoredSlice stored) : stored_(std::move(stored)) {
  for (int index = 0; index < stored_.results_size(); ++index) {
    result_indexes_[get_task_key(stored_.results(index).task())] = index;
  }
  for (int index = 0; index < stored_.predecessor_results_size(); ++index) {
    predecessor_result_indexes_[get_task_key(stored_.predecessor_results(index).task())] = index;
  }
}

int SliceLog::get_size() const {
  return stored_.inputs_size() + stored_.segment_states_size() + stored_.results_size() +
         stored_.predecessor_results_size();
}

bool SliceLog::has_final_input() const {
  return stored_.slice_index() == 0 ||
         (!stored_.inputs().empty() && stored_.inputs().rbegin()->is_accepted());
}

const pb::TaskResult* SliceLog::find_result(const std::string& task_key) const {
  const auto index = result_indexes_.find(task_key);
  return index == result_indexes_.end() ? nullptr : &stored_.results(index->second).result();
}

double SliceLog::find_chain_work() const {
  for (const TaskRecords* records : {&stored_.results(), &stored_.predecessor_results()}) {
    const auto latest = std::find_if(records->rbegin(), records->rend(), [](const auto& record) {
      return record.task().kind() == pb::TASK_KIND_COARSE && record.task().is_chain();
    });
    if (latest != records->rend())
      return latest->result().work() / (1 + latest->task().extra_slice_count());
  }
  return 0;
}

int64_t SliceLog::count_blob_bytes() const {
  std::map<std::string_view, int64_t> sizes_by_digest;
  const auto add_blobs = [&](const auto& blobs) {
    for (const pb::Blob& blob : blobs) sizes_by_digest[blob.digest()] = blob.size_bytes();
  };
  for (const pb::SliceMessage& input : stored_.inputs()) add_blobs(input.blobs());
  for (const pb::TaskRecord& record : stored_.results()) add_blobs(record.result().outputs());
  int64_t total_bytes = 0;
  for (const auto& [digest, size_bytes] : sizes_by_digest) total_bytes += size_bytes;
  return total_bytes;
}

int SliceLog::count_fine_solves() const {
  return std::ranges::count(stored_.results(), pb::TASK_KIND_FINE,
                            [](const pb::TaskRecord& record) { return record.task().kind(); });
}

void SliceLog::add_input(size_t index, const pb::SliceMessage& message) {
  const size_t count = stored_.inputs_size();
  if (index < count) {
    has_conflict_ |= serialize_values(stored_.inputs(index)) != serialize_values(message);
  } else if (has_final_input()) {
    has_conflict_ = true;
  } else if (index == count) {
    *stored_.add_inputs() = message;
  }
}

void SliceLog::add_segment_state(int index, const pb::SliceMessage& state) {
  if (index < stored_.segment_states_size()) {
    has_conflict_ |= stored_.segment_states(index).SerializeAsString() != state.SerializeAsString();
  } else if (index == stored_.segment_states_size()) {
    *stored_.add_segment_states() = state;
  }
}

void SliceLog::add_result(const pb::TaskRecord& record) {
  add_record(record, *stored_.mutable_results(), result_indexes_);
}

void SliceLog::add_predecessor_result(const pb::TaskRecord& record) {
  add_record(record, *stored_.mutable_predecessor_results(), predecessor_result_indexes_);
}

void SliceLog::add_record(const pb::TaskRecord& record, TaskRecords& records, Index& index) {
  const auto [entry, is_new] = index.try_emplace(get_task_key(record.task()), records.size());
  if (is_new) {
    *records.Add() = record;
  } else {
    has_conflict_ |= !is_same_result(records[entry->second].result(), record.result());
  }
}

}  // namespace parareal
