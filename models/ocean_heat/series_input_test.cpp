// Compares a job whose inputs are series with the same job as whole arrays.
#include <gmock/gmock.h>

#include <cstring>
#include <map>
#include <random>
#include <set>

#include "ocean_heat/ocean_heat.h"
#include "ocean_heat/problem/boundary_input.h"
#include "ocean_heat/problem/problem.h"
#include "ocean_heat/series/record_encoder.h"
#include "scheme/model/model_instance.h"
#include "scheme/oracles/serial.h"

namespace parareal::ocean_heat {
namespace {

using testing::HasSubstr;
using Values = std::vector<double>;

constexpr int64_t kNx = 11, kNy = 7, kNz = 4;
constexpr int64_t kRecordCount = 300;
constexpr int64_t kStepsPerRecord = 6;
constexpr int64_t kStepCount = (kRecordCount - 1) * kStepsPerRecord;

struct Array {
  std::vector<int64_t> shape;
  Values values{};
  std::string index{};  // Of a series.

  std::span<const double> get_record(int64_t record_index) const {
    const size_t value_count = values.size() / shape[0];
    return std::span(values).subspan(record_index * value_count, value_count);
  }
};
using Arrays = std::map<std::string, Array>;

class SeriesInputTest : public testing::TestWithParam<int> {
 protected:
  SeriesInputTest() {
    whole_arrays_ = {{"longitude", make_axis(kNx, 0, 0.2)},
                     {"latitude", make_axis(kNy, 50, 2)},
                     {"depth", make_axis(kNz, 20, 80)},
                     {"bathymetry", make_random_array({kNy, kNx}, -40, 500)}};
    series_arrays_ = whole_arrays_;
    add_field("surface_temperature", make_random_array({kRecordCount, kNy, kNx}, 5, 20));
    add_field("surface_heat_flux", make_random_array({kRecordCount, kNy, kNx}, -90, 90));
    add_field("boundary_temperature",
              make_random_array({kRecordCount, kNz, 2 * (kNx + kNy)}, 2, 9));
    const std::span first_record = whole_arrays_["boundary_temperature"].get_record(0);
    series_arrays_[kFirstBoundaryRecordName] = {{kNz, 2 * (kNx + kNy)},
                                                {first_record.begin(), first_record.end()}};
    for (const std::string name : {"eastward_velocity", "northward_velocity"}) {
      whole_arrays_[name] = make_random_array({kRecordCount, kNz, kNy, kNx}, -0.5, 0.5);
      whole_arrays_[name + "_times"] = times_;
    }
    add_potential();
    add_face_velocities();
  }

  static Array make_axis(int64_t count, double first_value, double spacing) {
    Array axis{{count}};
    for (int index = 0; index < count; ++index)
      axis.values.push_back(first_value + index * spacing);
    return axis;
  }

  Array make_random_array(const std::vector<int64_t>& shape, double minimum, double maximum) {
    Values values(std::reduce(shape.begin(), shape.end(), int64_t{1}, std::multiplies()));
    for (double& value : values) value = std::uniform_real_distribution(minimum, maximum)(random_);
    return {shape, values};
  }

  void add_series(const std::string& name, const std::vector<int64_t>& shape,
                  const std::function<EncodedCurrents(int64_t)>& encode_record) {
    SeriesEncoder encoder({shape.begin() + 1, shape.end()}, [&](const SizedDigest& blob,
                                                                std::span<const double> values) {
      blobs_[blob.digest] = {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
      return Result<void>();
    });
    Values summary;
    for (int64_t index = 0; index < kRecordCount; ++index) {
      const EncodedCurrents record = encode_record(index);
      ASSERT_TRUE(encoder.add_record(record.values, index));
      summary = merge_summaries(name, summary, record.summary);
    }
    const std::string index = encode_series(*encoder.finish());
    blobs_[compute_digest(std::string_view(index))] = index;
    series_arrays_[name] = {.shape = shape, .index = index};
    series_arrays_[name + "_times"] = times_;
    series_arrays_[name + kSummarySuffix] = {{std::ssize(summary)}, summary};
  }

  void add_field(const std::string& name, const Array& array) {
    whole_arrays_[name] = array;
    whole_arrays_[name + "_times"] = times_;
    add_series(name, array.shape, [&](int64_t index) {
      const std::span record = array.get_record(index);
      return EncodedCurrents{{record.begin(), record.end()}, summarize_values(record), {}};
    });
  }

  void visit_whole_config(const std::function<void(const PararealConfig&)>& visit_config) {
    const auto [problem, inputs] = make_job(whole_arrays_);
    ASSERT_TRUE(visit_model_config(problem, inputs, [&](const PararealConfig& config) {
      visit_config(config);
      return Result<void>();
    }));
  }

  void add_potential() {
    Array potential{{kRecordCount * kNz, kNy, kNx}};
    visit_whole_config([&](const PararealConfig& config) {
      const Parameters parameters = read_parameters(config);
      const Inputs inputs = *read_inputs(config);
      const Grid grid = *make_grid(parameters, inputs);
      const OpenBoundary boundary = *make_open_boundary(grid, inputs);
      for (int index = 0; index < kRecordCount * kNz; ++index) {
        const auto velocities = make_unadjusted_currents(grid, parameters, inputs, index / kNz);
        std::ranges::copy(*compute_velocity_potential(grid, boundary, velocities, index % grid.nz),
                          std::back_inserter(potential.values));
      }
    });
    whole_arrays_["velocity_potential"] = potential;
  }

  void add_face_velocities() {
    visit_whole_config([&](const PararealConfig& config) {
      const CurrentEncoder encoder = *CurrentEncoder::create(config);
      add_series(kFaceVelocitiesName, {kRecordCount, kNz, kNy, kNx}, [&](int64_t index) {
        return *encoder.encode_record(whole_arrays_["eastward_velocity"].get_record(index),
                                      whole_arrays_["northward_velocity"].get_record(index));
      });
    });
  }

  Result<void> read_part(const pb::InputDemand& demand, std::span<std::byte> bytes) {
    const Digest& digest = demand.awaited_part().blob().digest();
    if (demand.has_awaited_part()) {
      if (!blobs_.contains(digest)) return make_error(ErrorCode::kNotFound, "the part is lost");
      std::memcpy(bytes.data(), blobs_.at(digest).data(), bytes.size());
      read_digests_.insert(digest);
      unannounced_read_count_ += announced_digests_.contains(digest) ? 0 : 1;
    }
    for (const auto& part : demand.upcoming_parts())
      announced_digests_.insert(part.blob().digest());
    return {};
  }

  std::pair<pb::Problem, InputValues> make_job(const Arrays& arrays) {
    pb::Problem problem;
    problem.set_step_count(kStepCount);
    problem.set_slice_count(4);
    problem.set_tolerance(1e-3);
    problem.mutable_model()->set_name("ocean-heat");
    for (const auto& [key, value] : parameters_) {
      pb::ModelParameter& parameter = *problem.mutable_model()->add_parameters();
      parameter.set_key(key);
      parameter.set_number(value);
    }
    InputValues inputs;
    inputs.read_part = std::bind_front(&SeriesInputTest::read_part, this);
    for (const auto& [name, array] : arrays) {
      pb::ModelInput& input = *problem.mutable_model()->add_inputs();
      input.set_name(name);
      input.mutable_shape()->Assign(array.shape.begin(), array.shape.end());
      input.set_is_series(!array.index.empty());
      input.mutable_blob()->set_digest(compute_digest(std::string_view(array.index)));
      input.mutable_blob()->set_size_bytes(std::ssize(array.index));
      inputs.arrays.emplace_back(array.values);
    }
    return {problem, inputs};
  }

  Result<std::unique_ptr<ModelInstance>> create_instance(const Arrays& arrays) {
    const auto [problem, inputs] = make_job(arrays);
    return ModelInstance::create(get_model(), problem, inputs);
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  const Array times_ = make_axis(kRecordCount, 1, 1.0 / (365 * 24));
  std::map<std::string, double> parameters_;
  std::map<Digest, std::string> blobs_;
  std::set<Digest> read_digests_;
  std::set<Digest> announced_digests_;
  int unannounced_read_count_ = 0;
  Arrays whole_arrays_;
  Arrays series_arrays_;
  Values state_ = Values(kNx * kNy * kNz);
};

TEST_P(SeriesInputTest, OneEncodingGivesTheSameSolutionForAnyParameters) {
  for (const auto& [diffusivity, dt_s] : {std::pair(0, 600), {50, 450}, {20000, 600}}) {
    parameters_ = {{"horizontal_diffusivity_m2_s", diffusivity}, {"dt_s", dt_s}};
    const pb::Problem problem = make_job(whole_arrays_).first;
    const auto whole = *create_instance(whole_arrays_);
    const auto series = *create_instance(series_arrays_);
    const Values output = *solve_to_step(*whole, problem, kStepCount);
    EXPECT_EQ(compute_digest(*solve_to_step(*series, problem, kStepCount)), compute_digest(output));
    for (int index = 0; index < whole->get_coarse_solver_count(); ++index) {
      Values expected = whole->get_reduced_value_count(index) > 0
                            ? *whole->restrict_state(index, output)
                            : output;
      Values actual = expected;
      EXPECT_EQ(*series->advance_coarse(index, actual, 300, 400),
                *whole->advance_coarse(index, expected, 300, 400));
      EXPECT_THAT(actual, testing::Pointwise(testing::DoubleNear(1e-11), expected)) << index;
    }
  }
}

TEST_P(SeriesInputTest, SummaryGivesTheSameStabilityLimit) {
  for (const double diffusivity : {1e5, 3e5}) {
    parameters_ = {{"horizontal_diffusivity_m2_s", diffusivity}};
    const std::string expected = create_instance(whole_arrays_).error().message;
    EXPECT_THAT(expected, HasSubstr("unstable"));
    EXPECT_EQ(create_instance(series_arrays_).error().message, expected);
  }
}

TEST_P(SeriesInputTest, CreateReadsOnlyIndexesAndASolveExactlyTheAnnouncedParts) {
  const auto instance = *create_instance(series_arrays_);
  EXPECT_EQ(std::exchange(read_digests_, {}).size(), 4);
  unannounced_read_count_ = 0;
  const StepRange steps{400 + 50 * GetParam(), 600};
  instance->expect_steps(steps);
  ASSERT_TRUE(instance->advance_fine(state_, steps.first_step_index, steps.step_count));
  EXPECT_EQ(read_digests_.size(), 8);
  EXPECT_EQ(announced_digests_, read_digests_);
  EXPECT_EQ(unannounced_read_count_, 0);
  for (int64_t index = 0; index < 50; ++index)
    ASSERT_TRUE(instance->advance_fine(state_, index, 1));
  EXPECT_EQ(instance->get_undeclared_read(), "");
}

TEST_P(SeriesInputTest, MissingPartIsAFaultAndNoFailedValue) {
  const auto instance = *create_instance(series_arrays_);
  blobs_.clear();
  EXPECT_THAT(instance->advance_fine(state_, 0, 10).error().message, HasSubstr("part is lost"));
  EXPECT_FALSE(instance->check_results());
}

TEST_P(SeriesInputTest, CurrentsOfAnotherCoastAreRefused) {
  double& depth_m = series_arrays_["bathymetry"].values[2 * kNx + 3];
  depth_m = depth_m > 100 ? 0 : 500;
  EXPECT_THAT(create_instance(series_arrays_).error().message, HasSubstr("another grid"));
}

TEST_P(SeriesInputTest, RecordBeyondItsSummaryFailsTheSolve) {
  for (const std::string name :
       {kFaceVelocitiesName, "surface_temperature", "boundary_temperature"}) {
    Arrays arrays = series_arrays_;
    for (double& value : std::span(arrays[name + kSummarySuffix].values).subspan(1))
      value *= value == std::floor(value) ? 1 : 0.9;
    EXPECT_FALSE((*create_instance(arrays))->advance_fine(state_, 0, kStepCount)) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeriesInputTest, testing::Range(0, 3));

}  // namespace
}  // namespace parareal::ocean_heat
