#include "scheme/model/input_store.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace parareal {
namespace {

// Of each series. The second part hides the failure of a source.
constexpr size_t kReadAheadPartCount = 2;

}  // namespace

std::pair<int64_t, int64_t> InputStore::Entry::find_records(StepRange steps) const {
  return {
      std::ranges::upper_bound(end_step_indexes, steps.first_step_index) - end_step_indexes.begin(),
      std::ranges::lower_bound(first_step_indexes, steps.first_step_index + steps.step_count) -
          first_step_indexes.begin()};
}

Result<void> InputStore::open_inputs(const pb::Problem& problem, InputReader reader,
                                     PartReader read_part) {
  reader_ = std::move(reader);
  read_part_ = std::move(read_part);
  for (int index = 0; const pb::ModelInput& input : problem.model().inputs()) {
    Entry entry{index++, {input.shape().begin(), input.shape().end()}, 1};
    for (const int64_t extent : input.shape()) entry.value_count *= extent;
    if (input.is_series()) {
      if (!read_part_) {
        return make_error(ErrorCode::kInvalidArgument,
                          "model.inputs.{} is a series, which this operation cannot read",
                          input.name());
      }
      Result<SeriesReader> series = SeriesReader::open(input, read_part_);
      RETURN_IF_ERROR(series);
      entry.series = *std::move(series);
    }
    entries_.emplace(input.name(), std::move(entry));
  }
  return {};
}

int64_t InputStore::read_input(const std::string& name, double* values) {
  if (values != nullptr && !check_whole_read(name)) return 0;
  const std::lock_guard lock(mutex_);
  const Result<Entry*> entry = find_entry(name, "read_input");
  if (!entry) return 0;
  const int64_t value_count = (*entry)->value_count;
  if (values == nullptr) return value_count;
  if (const auto status = reader_((*entry)->input_index, std::span(values, value_count)); !status) {
    fmt::print(stderr, "cannot read model.inputs.{}: {}\n", name, status.error().message);
    std::_Exit(EXIT_FAILURE);
  }
  return value_count;
}

void InputStore::copy_input(const std::string& name, std::span<double> values) {
  const std::lock_guard lock(mutex_);
  record_status(reader_(entries_.at(name).input_index, values));
}

bool InputStore::check_whole_read(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (!entries_.contains(name) || !entries_.at(name).series) return true;
  return record_status(make_error(ErrorCode::kInvalidArgument,
                                  "the model reads all of model.inputs.{}, which is a series; "
                                  "expected read_input_range, or in Python config.open_input",
                                  name));
}

std::vector<int64_t> InputStore::get_shape(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const Result<Entry*> entry = find_entry(name, "get_input_shape");
  return entry ? (*entry)->shape : std::vector<int64_t>();
}

bool InputStore::read_range(const std::string& name, int64_t first_value_index, int64_t value_count,
                            double* values) {
  const std::lock_guard lock(mutex_);
  return status_ && record_status(copy_range(name, first_value_index, value_count, values));
}

Result<void> InputStore::copy_range(const std::string& name, int64_t first_value_index,
                                    int64_t value_count, double* values) {
  const Result<Entry*> found_entry = find_entry(name, "read_input_range");
  RETURN_IF_ERROR(found_entry);
  Entry& entry = **found_entry;
  if (!is_solving_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the model read a range of model.inputs.{} outside a solve; expected such "
                      "reads only while it computes the initial state or advances a state",
                      name);
  }
  if (first_value_index < 0 || value_count < 0 ||
      value_count > entry.value_count - first_value_index) {
    return make_error(ErrorCode::kModelFailure,
                      "the model read value_count={} from first_value_index={} of model.inputs.{}; "
                      "expected a range within its {} values",
                      value_count, first_value_index, name, entry.value_count);
  }
  if (value_count == 0) return {};
  check_declared_steps(name, entry, first_value_index);
  check_declared_steps(name, entry, first_value_index + value_count - 1);
  if (entry.series) {
    return entry.series->read_range(first_value_index, std::span(values, value_count),
                                    [this](pb::InputDemand demand, std::span<std::byte> bytes) {
                                      add_upcoming_parts(demand);
                                      return read_part_(demand, bytes);
                                    });
  }
  if (entry.values.empty()) {
    std::vector<double> all_values(entry.value_count);
    RETURN_IF_ERROR(reader_(entry.input_index, all_values));
    entry.values = std::move(all_values);
  }
  std::copy_n(&entry.values[first_value_index], value_count, values);
  return {};
}

bool InputStore::declare_record_steps(const std::string& name, const int64_t* first_step_indexes,
                                      const int64_t* end_step_indexes) {
  const std::lock_guard lock(mutex_);
  const Result<Entry*> entry = find_entry(name, "declare_record_steps");
  if (!entry) return record_status(entry.error());
  const std::span first_indexes(first_step_indexes, (*entry)->shape.front());
  const std::span end_indexes(end_step_indexes, first_indexes.size());
  if (!std::ranges::is_sorted(first_indexes) || !std::ranges::is_sorted(end_indexes)) {
    return record_status(make_error(ErrorCode::kInvalidArgument,
                                    "the model declared step indexes that decrease from one record "
                                    "of model.inputs.{} to the next; expected ascending ones",
                                    name));
  }
  (*entry)->first_step_indexes.assign(first_indexes.begin(), first_indexes.end());
  (*entry)->end_step_indexes.assign(end_indexes.begin(), end_indexes.end());
  return true;
}

bool InputStore::has_record_steps() const {
  return std::ranges::any_of(
      entries_, [](const auto& entry) { return !entry.second.first_step_indexes.empty(); });
}

void InputStore::start_solve(std::optional<StepRange> steps) {
  const std::lock_guard lock(mutex_);
  is_solving_ = true;
  solved_steps_ = steps;
}

Result<void> InputStore::finish_call() {
  const std::lock_guard lock(mutex_);
  is_solving_ = false;
  return std::exchange(status_, {});
}

void InputStore::expect_steps(StepRange steps) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, entry] : entries_) {
    if (!entry.series || entry.first_step_indexes.empty()) continue;
    const auto [first_record_index, end_record_index] = entry.find_records(steps);
    entry.series->expect_records(first_record_index, end_record_index);
  }
  pb::InputDemand demand;
  add_upcoming_parts(demand);
  // The read of a part reports any failure.
  if (!demand.upcoming_parts().empty()) std::ignore = read_part_(demand, {});
}

Result<InputStore::Entry*> InputStore::find_entry(const std::string& name,
                                                  std::string_view function_name) {
  const auto position = entries_.find(name);
  if (position == entries_.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the model called {} for model.inputs.{}, which the job lacks", function_name,
                      name);
  }
  // A model may ask only for the size in `create`, and load the values when a solve needs them.
  position->second.was_read = true;
  return &position->second;
}

void InputStore::check_declared_steps(const std::string& name, const Entry& entry,
                                      int64_t value_index) {
  if (!solved_steps_ || entry.first_step_indexes.empty() || !undeclared_read_.empty()) return;
  const int64_t record_index = value_index / (entry.value_count / entry.shape.front());
  const auto [first_record_index, end_record_index] = entry.find_records(*solved_steps_);
  if (record_index >= first_record_index && record_index < end_record_index) return;
  undeclared_read_ = fmt::format(
      "a solve of step_count={} from first_step_index={} read record {} of model.inputs.{}, which "
      "is declared for the steps [{}, {})",
      solved_steps_->step_count, solved_steps_->first_step_index, record_index, name,
      entry.first_step_indexes[record_index], entry.end_step_indexes[record_index]);
}

void InputStore::add_upcoming_parts(pb::InputDemand& demand) const {
  for (size_t skipped_count = 0; skipped_count < kReadAheadPartCount; ++skipped_count) {
    for (const auto& [name, entry] : entries_) {
      if (!entry.series) continue;
      if (auto part = entry.series->find_upcoming_part(skipped_count))
        *demand.add_upcoming_parts() = *std::move(part);
    }
  }
}

bool InputStore::record_status(const Result<void>& status) {
  if (status_) status_ = status;
  return static_cast<bool>(status);
}

}  // namespace parareal
