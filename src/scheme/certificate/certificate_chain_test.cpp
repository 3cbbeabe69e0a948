#include "scheme/certificate/certificate_chain.h"

#include <gmock/gmock.h>

#include <functional>
#include <string>

#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/serial.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/state_algebra.h"

namespace parareal {
namespace {

using testing::HasSubstr;

struct StoredSlice {
  pb::Certificate certificate;
  std::vector<double> start_state;
  std::vector<double> output;
};

// Returns the checker's error after `alter` has changed slice 5 of a run.
std::string check_altered_run(const std::function<void(StoredSlice&)>& alter,
                              double checked_tolerance = 1e-3) {
  const pb::Problem problem = make_test_problem();
  pb::Problem checked_problem = problem;
  checked_problem.set_tolerance(checked_tolerance);
  const auto model = ModelInstance::create(get_test_model(), problem, {});
  CertificateChainChecker checker(checked_problem, *solve_to_step(**model, problem, 0));
  const auto check = [&](const pb::Certificate& certificate, auto start_state, auto output) {
    StoredSlice slice{
        certificate, {start_state.begin(), start_state.end()}, {output.begin(), output.end()}};
    if (certificate.slice_index() == 5) alter(slice);
    return checker.check_next(slice.certificate, slice.start_state, slice.output);
  };
  const Result<InProcessRun> run = run_in_process(get_test_model(), problem, {}, {1, check});
  return run ? "valid" : run.error().message;
}

TEST(CertificateChainTest, GenuineChainPasses) {
  EXPECT_EQ(check_altered_run([](StoredSlice&) {}), "valid");
}

TEST(CertificateChainTest, EveryAlterationIsNamed) {
  EXPECT_THAT(check_altered_run([](StoredSlice& slice) { slice.output[1] += 1e-9; }),
              HasSubstr("slice_index=5: output"));
  EXPECT_THAT(check_altered_run([](StoredSlice& slice) { slice.start_state.pop_back(); }),
              HasSubstr("slice_index=5: start_state"));
  EXPECT_THAT(check_altered_run([](StoredSlice& slice) { slice.certificate.set_slice_index(6); }),
              HasSubstr("expected 5 of 8"));
  EXPECT_THAT(check_altered_run([](StoredSlice& slice) { slice.certificate.set_error_bound(0); }),
              HasSubstr("its states give"));
  EXPECT_THAT(check_altered_run([](StoredSlice& slice) {
                slice.start_state[0] += 1;
                *slice.certificate.mutable_start_state() = describe_blob(slice.start_state);
              }),
              HasSubstr("its states give"));
  EXPECT_THAT(check_altered_run([](StoredSlice& slice) {
                slice.output[0] += 1;
                *slice.certificate.mutable_output() = describe_blob(slice.output);
              }),
              HasSubstr("slice_index=6 has predecessor_output_digest"));
  EXPECT_THAT(check_altered_run([](StoredSlice&) {}, 1e-15), HasSubstr("above tolerance"));
}

}  // namespace
}  // namespace parareal
