#include "restart/restart_evidence.h"

#include <random>

#include "common/test_directory.h"
#include "restart/split_check.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

using testing::AllOf;
using testing::HasSubstr;

enum class OutputForm {
  kFileForEachMean,
  kPrecreatedNetcdf,
  kNetcdfWithInitialRecord,
  kTextWithHeader,
};

// Whole runs of a model whose step is a day. A mean is the number of steps that it has covered.
class RestartEvidenceTest : public testing::Test {
 protected:
  using Means = std::map<int64_t, int64_t>;

  Means compute_means(int64_t start_step, int64_t end_step, int64_t& sample_count) const {
    Means means;
    for (int64_t step = start_step + 1; step <= end_step; ++step) {
      ++sample_count;
      if (ends_period_(step)) means[step] = std::exchange(sample_count, 0);
    }
    return means;
  }

  std::vector<LaunchFile> write_means(const LaunchRequest& request, const Means& means) const {
    std::vector<LaunchFile> files;
    SeriesContent content;
    if (form_ == OutputForm::kNetcdfWithInitialRecord) content = {{0.5 + request.start_step}, {0}};
    std::string text = "step\nmean\n";
    for (const auto& [step, mean] : means) {
      content.times.push_back(step);
      content.temperatures.push_back(mean);
      text += fmt::format("{} {}\n", step, mean);
      if (form_ != OutputForm::kFileForEachMean) continue;
      const std::string padding(has_varying_size_ ? 1 + step % 7 : 0, '\0');
      files.push_back(write_text_file(request.directory / fmt::format("mean_{}", step),
                                      std::to_string(mean) + padding));
    }
    if (form_ == OutputForm::kFileForEachMean) return files;
    const std::filesystem::path path = request.directory / "mean_all";
    return {form_ == OutputForm::kTextWithHeader ? write_text_file(path, text)
                                                 : write_series_file(path, content)};
  }

  Result<LaunchFiles> run_model(const LaunchRequest& request) {
    launched_step_count_ += request.end_step - request.start_step;
    const LaunchFiles* previous = request.previous;
    if (previous == nullptr && request.start_step > 0) previous = &stored_start_;
    int64_t sample_count = previous != nullptr ? std::stoll(read_content(previous->state[0])) : 0;
    if (request.start_step == inexact_step_) ++sample_count;
    if (request.overrides.is_probe && fails_probes_)
      return make_error(ErrorCode::kModelFailure, "a rank was killed");
    Means means = compute_means(request.start_step, request.end_step, sample_count);
    if (initial_value_) means[request.start_step] = *initial_value_;
    LaunchFiles files{{write_text_file(request.directory / "state",
                                       std::to_string(saves_sums_ ? sample_count : 0))},
                      write_means(request, means)};
    for (LaunchFile& file : files.outputs) {
      file.patterns = {"mean_*"};
      file.start_step = request.start_step;
    }
    assign_output_kinds(files.outputs, nullptr);
    RETURN_IF_ERROR(inspector_.prepare_files(request.directory, {}, files));
    return files;
  }

  // Returns the refusal.
  std::string run_slices(int64_t step_count, int slice_count) {
    options_.boundary_steps.clear();
    for (int index = 0; index <= slice_count; ++index)
      options_.boundary_steps.push_back(step_count * index);
    launched_step_count_ = 0;
    const LaunchFunction launch = std::bind_front(&RestartEvidenceTest::run_model, this);
    const TemporaryDirectory root;
    const Result<SplitCheckResult> check =
        check_split({options_, root.get_path(), launch, inspector_});
    if (!check) return check.error().message;
    CheckedScope scope = check->scope;
    LaunchFiles files = check->first_slice;
    for (int index = 1; index < slice_count; ++index) {
      const std::filesystem::path directory = root.get_path() / fmt::format("slice_{}", index);
      create_directory(directory);
      stored_start_ = files;
      files = *launch({step_count * index, step_count * (index + 1), nullptr, directory, ""});
      const SplitCheckContext context{options_, directory, launch, inspector_};
      const Result<std::string> evidence =
          check_later_slice(context, index, step_count * (index + 1), files, scope);
      counted_step_count_ += context.launched_step_count;
      if (!evidence) return evidence.error().message;
      scope.evidence = *evidence;
    }
    return "";
  }

  bool has_wrong_mean() const {
    const std::vector<int64_t>& steps = options_.boundary_steps;
    Means means;
    int64_t sample_count = 0;
    for (size_t index = 1; index < steps.size(); ++index) {
      means.merge(compute_means(steps[index - 1], steps[index], sample_count));
      if (!saves_sums_) sample_count = 0;
    }
    return means != compute_means(0, steps.back(), sample_count = 0);
  }

  void use_monthly_means(const Date& origin, Calendar::Kind kind, bool is_declared) {
    const StepCalendar calendar{origin, Calendar(kind), kSecondsPerDay};
    ends_period_ = [calendar](int64_t step) { return calendar.compute_date(step).day == 1; };
    options_.calendar = is_declared ? calendar : StepCalendar();
  }

  const FileInspector inspector_{serve_inspection};
  SplitCheckOptions options_{
      .boundary_steps = {}, .output_patterns = {"mean_*"}, .stamp_resolution = {}};
  std::function<bool(int64_t)> ends_period_;
  OutputForm form_ = OutputForm::kFileForEachMean;
  bool saves_sums_ = false;
  bool has_varying_size_ = false;         // Of kFileForEachMean, as if it were compressed.
  std::optional<int64_t> initial_value_;  // Each launch writes it as the mean of its first step.
  int64_t inexact_step_ = -1;             // A launch from it counts one sample too many.
  bool fails_probes_ = false;
  LaunchFiles stored_start_;  // Of the current slice.
  int64_t launched_step_count_ = 0;
  int64_t counted_step_count_ = 0;  // As the work of the later slices' checks.
};

TEST_F(RestartEvidenceTest, ComparesAMeanThatOnlyTheColdStartHadWritten) {
  ends_period_ = [](int64_t step) { return step % 360 == 90; };
  EXPECT_THAT(run_slices(100, 12), AllOf(HasSubstr("mean_450 has 2 bytes"),
                                         HasSubstr("never compared after a restart")));
  saves_sums_ = true;
  EXPECT_EQ(run_slices(100, 12), "");
}

TEST_F(RestartEvidenceTest, ComparesTheFirstMeanOfAFileThatEachLaunchCreates) {
  ends_period_ = [](int64_t step) { return step % 360 == 0; };
  for (const OutputForm form : {OutputForm::kPrecreatedNetcdf, OutputForm::kNetcdfWithInitialRecord,
                                OutputForm::kTextWithHeader}) {
    form_ = form;
    saves_sums_ = false;
    EXPECT_THAT(run_slices(30, 24), HasSubstr("steps 300 to 360 with a restart at step 330"));
    saves_sums_ = true;
    // No concatenation of files with a header equals the file of one launch.
    EXPECT_EQ(run_slices(30, 24).empty(), form != OutputForm::kTextWithHeader);
  }
}

TEST_F(RestartEvidenceTest, FindsTheRestartAfterALeapDayAlthoughTheSizesVary) {
  has_varying_size_ = true;
  use_monthly_means({1897, 1, 1}, Calendar::Kind::kStandard, /*is_declared=*/false);
  EXPECT_THAT(run_slices(365, 10), HasSubstr("restarting changes the model's outputs"));
}

TEST_F(RestartEvidenceTest, FindsTheRestartAfterALeapDay) {
  for (const OutputForm form : {OutputForm::kFileForEachMean, OutputForm::kPrecreatedNetcdf}) {
    form_ = form;
    for (const bool is_declared : {true, false}) {
      for (const int year : {1979, 1980, 1981, 1982}) {
        use_monthly_means({year}, Calendar::kStandard, is_declared);
        EXPECT_THAT(run_slices(365, 6), HasSubstr("changes the model's outputs")) << year;
      }
    }
  }
}

TEST_F(RestartEvidenceTest, FindsAWrongInitialRecordAtTheFirstBoundaryThatHasARecord) {
  ends_period_ = [](int64_t step) { return step % 70 == 0; };
  saves_sums_ = true;
  for (const OutputForm form : {OutputForm::kFileForEachMean, OutputForm::kPrecreatedNetcdf}) {
    form_ = form;
    initial_value_ = 0;
    EXPECT_THAT(run_slices(160, 9), HasSubstr("with a restart at step 1120"));
    initial_value_ = 70;
    EXPECT_EQ(run_slices(160, 9), "");
  }
}

TEST_F(RestartEvidenceTest, AddsNoLaunchWhileTheSlicesKeepTheirPhase) {
  use_monthly_means({1979}, Calendar::kNoLeap, /*is_declared=*/true);
  EXPECT_EQ(run_slices(365, 10), "");
  EXPECT_EQ(launched_step_count_, (10 + 3) * 365);
}

TEST_F(RestartEvidenceTest, FindsEachInexactRestartEvenIfItsFirstComparisonFails) {
  ends_period_ = [](int64_t step) { return step % 5 == 0; };
  options_.compares_every_restart = true;
  for (const bool fails_probes : {false, true}) {
    fails_probes_ = fails_probes;
    for (inexact_step_ = 10; inexact_step_ < 60; inexact_step_ += 10) {
      EXPECT_THAT(run_slices(10, 6),
                  HasSubstr(fmt::format("with a restart at step {} differ", inexact_step_)));
    }
    counted_step_count_ = 0;
    EXPECT_EQ(run_slices(10, 6), "");
    EXPECT_EQ(counted_step_count_, (4 * 3 + 1) * 10);
  }
}

TEST_F(RestartEvidenceTest, RefusesExactlyTheRandomRunsWithAWrongMean) {
  std::mt19937 generator(1);
  const auto draw = [&](int min, int max) {
    return min + static_cast<int>(generator() % (max - min + 1));
  };
  int refusal_count = 0;
  for (int index = 0; index < 300; ++index) {
    constexpr int kStepCounts[] = {10, 30, 31, 60, 61, 90, 92, 120, 360, 365};
    const int step_count = kStepCounts[draw(0, 9)];
    const int slice_count = draw(5, 14);
    const int period = draw(1, 6) * 10;
    const int phase = draw(0, 1) * draw(0, period / 10 - 1) * 10;
    options_.calendar = {};
    ends_period_ = [=](int64_t step) { return step % period == phase; };
    if (draw(0, 1) == 1) {
      use_monthly_means({draw(1979, 1982), draw(1, 12)}, static_cast<Calendar::Kind>(draw(0, 5)),
                        /*is_declared=*/true);
    }
    form_ = static_cast<OutputForm>(draw(0, 2));
    saves_sums_ = draw(0, 3) == 0;
    options_.compares_every_restart = false;
    const std::string refusal = run_slices(step_count, slice_count);
    if (refusal.find("matches no file") != std::string::npos) continue;
    EXPECT_EQ(!refusal.empty(), has_wrong_mean()) << "index=" << index << ": " << refusal;
    options_.compares_every_restart = true;
    if (index % 4 == 0) {
      EXPECT_EQ(run_slices(step_count, slice_count).empty(), refusal.empty()) << "index=" << index;
    }
    refusal_count += refusal.empty() ? 0 : 1;
  }
  EXPECT_GT(refusal_count, 50);
  EXPECT_LT(refusal_count, 250);
}

}  // namespace
}  // namespace parareal::restart
