#include "scheme/model/model_instance.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstddef>

#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/problem_completion.h"

namespace parareal {
namespace {

using testing::HasSubstr;

// Completes a problem of the test model, whose info `kEditInfo` changes.
template <auto kEditInfo>
Result<pb::Problem> complete_edited_problem(int slots_per_solve = 0,
                                            bool is_splitting_disabled = false) {
  PararealModel model = get_test_model();
  model.create = [](const PararealConfig* config, PararealModelInfo* info, void** instance) {
    const int32_t status = get_test_model().create(config, info, instance);
    info->tiling = {{1, 1, info->value_count, 1}, {}, {}, nullptr, {1}};
    kEditInfo(*config, *info);
    return status;
  };
  model.advance_tile = [](void*, const PararealGang*, int32_t, double*, int64_t, int64_t, double*) {
    return 1;
  };
  pb::Problem problem = make_incomplete_test_problem();
  problem.set_slots_per_solve(slots_per_solve);
  problem.set_is_splitting_disabled(is_splitting_disabled);
  const auto instance = ModelInstance::create(model, problem, {});
  RETURN_IF_ERROR(instance);
  RETURN_IF_ERROR(complete_problem(**instance, problem));
  return problem;
}

void keep_info(const PararealConfig&, PararealModelInfo&) {}
void set_four_slots(const PararealConfig&, PararealModelInfo& info) { info.slots_per_solve = 4; }
void set_default_slots(const PararealConfig& config, PararealModelInfo& info) {
  info.slots_per_solve = config.slots_per_solve > 0 ? config.slots_per_solve : 4;
}
void set_wrong_shape(const PararealConfig&, PararealModelInfo& info) { info.tiling.shape[0] = 3; }

TEST(ModelInstanceTest, ProblemDescribesTilingUnlessSplittingIsDisabled) {
  const pb::Problem problem = *complete_edited_problem<keep_info>();
  EXPECT_EQ(problem.max_tile_count(), 4);
  EXPECT_THAT(problem.split_solver_indexes(), testing::ElementsAre(0));
  EXPECT_EQ(complete_edited_problem<keep_info>(0, true)->max_tile_count(), 0);
  EXPECT_THAT(complete_edited_problem<set_wrong_shape>().error().message,
              HasSubstr("shape=[3, 1, 4, 1]"));
}

TEST(ModelInstanceTest, JobOrModelDeclaresSlotsPerSolve) {
  EXPECT_EQ(complete_edited_problem<keep_info>(3)->slots_per_solve(), 3);
  EXPECT_EQ(complete_edited_problem<keep_info>(3)->max_tile_count(), 0);
  EXPECT_EQ(complete_edited_problem<set_four_slots>()->slots_per_solve(), 4);
  EXPECT_THAT(complete_edited_problem<set_four_slots>(2).error().message,
              HasSubstr("slots_per_solve=2 is invalid; expected 4"));
  const auto compute_digest_for_slots = [](int slots_per_solve) {
    return compute_problem_digest(*complete_edited_problem<set_default_slots>(slots_per_solve));
  };
  EXPECT_EQ(compute_digest_for_slots(0), compute_digest_for_slots(4));
  EXPECT_NE(compute_digest_for_slots(0), compute_digest_for_slots(2));
}

TEST(ModelInstanceTest, BytesAfterTableOfAbiVersion1AreNotUsed) {
  PararealModel model = get_test_model();
  model.abi_version = 1;
  const auto bytes = std::as_writable_bytes(std::span(&model, 1));
  std::ranges::fill(bytes.subspan(offsetof(PararealModel, advance_tile)), std::byte{0xff});
  pb::Problem problem = make_incomplete_test_problem();
  ASSERT_TRUE(complete_problem(**ModelInstance::create(model, problem, {}), problem));
  EXPECT_EQ(run_in_process(model, problem)->certificates.size(), problem.slice_count());
}

}  // namespace
}  // namespace parareal
