// Turns the diagnostics of consecutive runs into one series, with one mean per period.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "scheme/output/record_assembler.h"

namespace parareal {

class ChainAssembler {
 public:
  // Each of `problems` continues a slice of the previous one, with the same region. Later slices
  // of that run are not part of the chain.
  explicit ChainAssembler(std::vector<pb::Problem> problems);
  ChainAssembler(const ChainAssembler&) = delete;
  ChainAssembler& operator=(const ChainAssembler&) = delete;

  // Takes the diagnostics of the next slice of the chain, and returns the records that end in it.
  // The mean of a period within one run has the bits that RecordAssembler gives.
  std::vector<OutputRecord> add_slice(std::span<const double> diagnostics);

 private:
  // One run's mean over its part of a period.
  struct Part {
    OutputRecord mean;
    const pb::Problem* problem;
  };

  int64_t get_last_step_index(size_t run_index) const;
  bool shares_period_with_next_run(size_t run_index) const;
  PlannedRecord extend_period(PlannedRecord period) const;
  std::vector<double> list_weights() const;
  OutputRecord finish_mean();

  const std::vector<pb::Problem> problems_;
  size_t run_index_ = 0;
  int slice_index_ = 0;
  std::optional<RecordAssembler> assembler_;
  PlannedRecord period_{};  // Of `parts_`.
  std::vector<Part> parts_;
};

}  // namespace parareal
