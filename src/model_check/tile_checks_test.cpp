#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "model_check/model_check.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/tiling/tile.h"

namespace parareal::model_check {
namespace {

using testing::HasSubstr;

constexpr int kValueCount = 40;

std::string_view fault;  // Global, as in many real models.

// Each step replaces every value of a ring by the mean of its two neighbors.
int32_t advance_tile(void*, const PararealGang* gang, int32_t, double* state, int64_t,
                     int64_t step_count, double*) {
  const int64_t count = gang ? get_extent(gang->tiles[gang->member_index], 1) : kValueCount;
  std::vector<double> padded(count + 2);
  PararealHalo halo{};
  halo.depth[1] = halo.is_periodic[1] = 1;
  halo.outer_count = halo.inner_count = 1;
  halo.values = padded.data();
  for (int64_t step = 0; step < step_count; ++step) {
    std::copy_n(state, count, padded.begin() + 1);
    padded.front() = state[count - 1];
    padded.back() = state[0];
    if (gang != nullptr) {
      if (fault == "failure" && gang->member_index == 1) return 7;
      if (fault == "deadlock") {
        gang->receive_message(gang->host, (gang->member_index + 1) % gang->member_count, state, 8);
      }
      gang->start_halo_exchange(gang->host, &halo);
      if (gang->finish_halo_exchange(gang->host, &halo) != 0) return 1;
      if (fault == "float_halo") padded.front() = static_cast<float>(padded.front());
      gang->report_work(gang->host,
                        fault == "no_work" ? 0 : static_cast<double>(count) / kValueCount);
    }
    for (int64_t index = 0; index < count; ++index) {
      state[index] = (padded[index] + padded[index + 2]) / 2;
    }
  }
  return 0;
}

Finding check_tiles_with_fault(const std::string& fault_name) {
  PararealModel model{};
  model.abi_version = PARAREAL_MODEL_ABI_VERSION;
  model.name = "tiled-ring";
  model.version = "1";
  model.create = [](const PararealConfig* config, PararealModelInfo* info, void**) {
    fault = config->get_text(config, "fault", "");
    info->value_count = kValueCount;
    info->tiling = {{1, 1, kValueCount, 1}, {}, {}, nullptr, {}};
    return 0;
  };
  model.write_initial_state = [](void*, double* state) {
    std::iota(state, state + kValueCount, 0.1);
    return 0;
  };
  model.advance_fine = [](void*, double* state, int64_t, int64_t step_count) {
    return advance_tile(nullptr, nullptr, PARAREAL_FINE_SOLVER_INDEX, state, 0, step_count,
                        nullptr);
  };
  model.advance_tile = advance_tile;
  pb::Problem problem;
  problem.set_step_count(12);
  problem.set_slice_count(4);
  *problem.mutable_model()->add_parameters() = make_text_parameter("fault", fault_name);
  const Report report = *check_model(model, problem, {});
  return report.findings.at(std::ranges::find(report.findings, "tiles", &Finding::name) -
                            report.findings.begin());
}

TEST(TileChecksTest, CorrectModelPasses) {
  const Finding finding = check_tiles_with_fault("none");
  EXPECT_EQ(finding.verdict, Verdict::kPassed) << finding.detail;
}

TEST(TileChecksTest, FaultFailsWithCause) {
  for (const auto& [fault_name, cause] : {std::pair("float_halo", "differs from the unsplit one"),
                                          {"no_work", "report_work add up to 0"},
                                          {"failure", "advance_tile"},
                                          {"deadlock", "deadlock"}}) {
    const Finding finding = check_tiles_with_fault(fault_name);
    EXPECT_EQ(finding.verdict, Verdict::kFailed) << fault_name;
    EXPECT_THAT(finding.detail, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace parareal::model_check
