#include "result/result_writer.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <iostream>

#include "netcdf/file/dataset.h"
#include "netcdf/output/output_file.h"
#include "netcdf/testing/test_file.h"

namespace parareal::netcdf {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsNan;

class ResultWriterTest : public TemporaryDirectoryTest {
 protected:
  ResultWriterTest() {
    description.problem.set_step_count(20);
    description.problem.set_slice_count(2);
    description.fields = {{PARAREAL_FIELD_STATE, "heat", "K", "", {"x"}, {3}, {}},
                          {PARAREAL_FIELD_COORDINATE, "x", "m", "", {"x"}, {3}, {1, 2, 4}},
                          {PARAREAL_FIELD_MASK, "mask", "1", "", {"x"}, {3}, {1, 0, 1}},
                          {PARAREAL_FIELD_INTEGRAL, "total", "J", "", {"x"}, {3}, {2, 0, 3}}};
    description.step_duration_s = 600;
    description.title = "title";
    description.run_id = "run";
    for (int slice_index = 0; slice_index < 2; ++slice_index) {
      slices.push_back({{}, int64_t{10} * (slice_index + 1), slice_index + 0.5});
    }
  }

  Result<std::unique_ptr<ResultWriter>> create_writer(
      const std::filesystem::path& file_path) const {
    return ResultWriter::create(std::make_unique<OutputFile>(file_path, nullptr), description);
  }

  // The state at step s is {s, 0, 1}.
  Result<void> write_steps(const std::vector<int>& step_indexes) {
    const auto writer = create_writer(path);
    RETURN_IF_ERROR(writer);
    for (const int step_index : step_indexes) {
      RETURN_IF_ERROR((*writer)->append_record(
          (*writer)->prepare_record(make_snapshot(step_index, {1.0 * step_index, 0.0, 1.0}))));
    }
    RETURN_IF_ERROR((*writer)->finish(slices));
    return (*writer)->commit_file();
  }

  std::vector<double> read_variable(const std::string& name) {
    return *(*Dataset::open(path))->get_variable(name)->read_all_values();
  }

  std::vector<double> read_slice_attribute(const char* name) {
    int file_id = 0;
    std::vector<double> values(slices.size());
    EXPECT_EQ(nc_open(path.c_str(), NC_NOWRITE, &file_id), NC_NOERR);
    EXPECT_EQ(nc_get_att_double(file_id, NC_GLOBAL, name, values.data()), NC_NOERR);
    nc_close(file_id);
    return values;
  }

  std::string read_global_text(const char* name) {
    int file_id = 0;
    char text[256] = {};
    EXPECT_EQ(nc_open(path.c_str(), NC_NOWRITE, &file_id), NC_NOERR);
    EXPECT_EQ(nc_get_att_text(file_id, NC_GLOBAL, name, text), NC_NOERR);
    nc_close(file_id);
    return text;
  }

  const std::filesystem::path path = directory / "result.nc";
  ResultDescription description;
  std::vector<CertifiedSlice> slices;
};

TEST_F(ResultWriterTest, WritesStatesAtArbitraryStepsWithTheBoundOfTheirSlice) {
  ASSERT_TRUE(write_steps({3, 10, 11}));
  EXPECT_THAT(read_variable("time"), ElementsAre(1800, 6000, 6600));
  EXPECT_THAT(read_variable("step"), ElementsAre(3, 10, 11));
  EXPECT_THAT(read_variable("heat"), ElementsAre(3, IsNan(), 1, 10, IsNan(), 1, 11, IsNan(), 1));
  EXPECT_THAT(read_variable("x"), ElementsAre(1, 2, 4));
  EXPECT_THAT(read_variable("mask"), ElementsAre(1, 0, 1));
  EXPECT_THAT(read_variable("total"), ElementsAre(9, 23, 25));
  EXPECT_THAT(read_variable("error_bound"), ElementsAre(0.5, 0.5, 1.5));
  EXPECT_THAT(read_slice_attribute("slice_error_bound"), ElementsAre(0.5, 1.5));
  EXPECT_THAT(read_slice_attribute("slice_end_step"), ElementsAre(10, 20));
  EXPECT_EQ(read_global_text("result_status"), "complete");
}

TEST_F(ResultWriterTest, LabelsAPartialResult) {
  description.is_partial = true;
  slices.pop_back();
  ASSERT_TRUE(write_steps({10}));
  EXPECT_EQ(read_global_text("result_status"), "partial");
  EXPECT_EQ(read_global_text("title"), "PARTIAL RESULT: title");
}

TEST_F(ResultWriterTest, SerialSolveOfAModelWithoutMetadataHasStepIndexesAsTime) {
  description.fields.resize(1);
  description.step_duration_s = 0;
  description.run_id.clear();
  slices.clear();
  ASSERT_TRUE(write_steps({20}));
  EXPECT_THAT(read_variable("time"), ElementsAre(20));
  EXPECT_THAT(read_variable("heat"), ElementsAre(20, 0, 1));
  EXPECT_THAT(read_variable("error_bound"), ElementsAre(0));
  EXPECT_EQ(read_global_text("method"), "serial");
}

TEST_F(ResultWriterTest, FailureKeepsThePreviousFileAndLeavesNoOther) {
  ASSERT_TRUE(write_steps({10}));
  EXPECT_THAT(write_steps({5, 5}).error().message, HasSubstr("expected more than 5"));
  slices.pop_back();
  EXPECT_THAT(write_steps({11}).error().message, HasSubstr("step_index=11 has no certificate"));
  description.fields[1].name = "\xff";  // Not UTF-8.
  EXPECT_THAT(write_steps({5}).error().message, HasSubstr("variable \"\xff\""));
  EXPECT_THAT(read_variable("step"), ElementsAre(10));
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory)), 1);
}

TEST_F(ResultWriterTest, FailedWriteIsAnErrorAndTheProcessExitsNormally) {
  const auto write_past_size_limit = [&] {
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::cerr << write_steps({1, 2, 3}).error().message;
    std::exit(0);
  };
  EXPECT_EXIT(write_past_size_limit(), testing::ExitedWithCode(0), "File too large");
  EXPECT_TRUE(is_empty(directory));
}

TEST_F(ResultWriterTest, ReplacesTheTargetOfASymbolicLink) {
  ASSERT_TRUE(write_steps({10}));
  const std::filesystem::path target = directory / "target.nc";
  rename(path, target);
  create_symlink(target, path);
  ASSERT_TRUE(write_steps({20}));
  EXPECT_TRUE(is_symlink(path));
  EXPECT_THAT(read_variable("step"), ElementsAre(20));
}

TEST_F(ResultWriterTest, RefusesAnUnusablePath) {
  EXPECT_THAT(create_writer(directory).error().message, HasSubstr("not a regular file"));
  EXPECT_THAT(create_writer(directory / "absent/result.nc").error().message,
              HasSubstr("No such file"));
}

}  // namespace
}  // namespace parareal::netcdf
