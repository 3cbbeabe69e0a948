#include "job/job_json.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "job/json_reader.h"
#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;

json make_document(const json& patch = json::object()) {
  json document{{"steps", 200000}, {"slices", 512}};
  document.merge_patch(patch);
  return document;
}

std::string get_refusal(const json& document) {
  const Result<pb::Job> job = parse_job(document);
  if (job) return "accepted";
  EXPECT_EQ(job.error().code, ErrorCode::kInvalidArgument);
  return job.error().message;
}

json make_input(const json& shape) {
  return {
      {"model", {{"inputs", {{"depth", {{"shape", shape}, {"sha256", std::string(64, 'a')}}}}}}}};
}

TEST(JobJsonTest, AbsentKeysTakeTheirDefaults) {
  const pb::Job job = *parse_job(make_document());
  EXPECT_EQ(job.problem().tolerance(), 1e-3);
  EXPECT_EQ(job.problem().schedule(), pb::SCHEDULE_THROUGHPUT);
  EXPECT_EQ(job.problem().model().name(), "ocean-heat");
  EXPECT_EQ(job.priority(), pb::PRIORITY_NORMAL);
  EXPECT_EQ(job.retention_days(), 0);
  EXPECT_EQ(job.step_cost_us(), 0);
  EXPECT_GT(job.solve_timeout_s(), 0);
}

TEST(JobJsonTest, OtherSpellingsGiveTheSameJob) {
  const pb::Job clean = *parse_job(json::parse(R"({"steps": 200000, "slices": 512, "tolerance": 1.0,
      "schedule": "latency", "priority": "urgent", "cost": {"mode": "sleep"},
      "model": {"dt_s": 600.0, "grid": [8, 8, 4]}})"));
  const pb::Job variant = *parse_job(json::parse(R"({"steps": 2e5, "slices": 512.0, "tolerance": 1,
      "schedule": "Latency", "priority": "URGENT", "cost": {"mode": "Sleep"},
      "model": {"grid": [8.0, 8, 4e0], "dt_s": 600}})"));
  EXPECT_EQ(variant.SerializeAsString(), clean.SerializeAsString());
  EXPECT_EQ(clean.problem().schedule(), pb::SCHEDULE_LATENCY);
  EXPECT_EQ(clean.priority(), pb::PRIORITY_URGENT);
  EXPECT_EQ(clean.cost_mode(), pb::COST_MODE_SLEEP);
}

TEST(JobJsonTest, RefusalNamesKeyValueAndRange) {
  const std::vector<std::tuple<json, std::string, std::string>> cases{
      {{{"slices", 5000}}, "slices=5000", "from 1 to 4096"},
      {{{"steps", 1.5}}, "steps=1.5", "an integer"},
      {{{"steps", 1e300}}, "steps=1e+300", "an integer"},
      {{{"steps", UINT64_MAX}}, "steps=18446744073709551615", "an integer"},
      {{{"steps", "100"}}, "steps=\"100\"", "an integer"},
      {{{"steps", nullptr}}, "steps is missing", "an integer"},
      {{{"steps", 100}}, "slices=512", "steps=100"},
      {{{"tolerance", -1}}, "tolerance=-1", "from 0 to"},
      {{{"tolerance", NAN}}, "tolerance=nan", "from 0 to"},
      {{{"priority", "high"}}, "priority=\"high\"", "\"urgent\""},
      {{{"max_gang_size", 0}}, "max_gang_size=0", "1 to"},
      {{{"splitting", 0}}, "splitting=0", "true or false"},
      {{{"retention_days", 0}}, "retention_days=0", "to 36500"},
      {{{"name", "a\nb"}}, R"(name="a\nb")", "control characters"},
      {{{"cost", 3}}, "cost=3", "a table"},
      {{{"cost", {{"price", 1}}}}, "cost.price", "step_cost_us, mode"},
      {{{"model", {{"seed", (int64_t{1} << 53) + 1}}}}, "model.seed=9007199254740993", "2^53"},
      {{{"model", {{"dt_s", INFINITY}}}}, "model.dt_s=inf", "finite"},
      {{{"model", {{"grid", {1, "x"}}}}}, "model.grid=[1,\"x\"]", "numbers"},
      {make_input({4096, 4096, 2}), "model.inputs.depth.shape=[4096,4096,2]", "16777216"},
      {make_input({0}), "model.inputs.depth.shape=[0]", "positive"},
  };
  for (const auto& [patch, key_and_value, range] : cases) {
    EXPECT_THAT(get_refusal(make_document(patch)),
                AllOf(HasSubstr(key_and_value), HasSubstr(range)));
  }
  EXPECT_THAT(get_refusal(json::array()), HasSubstr("expected an object"));
}

TEST(JobJsonTest, MisspeltRequiredKeyIsReportedAsUnknown) {
  EXPECT_THAT(get_refusal({{"step", 10}, {"slices", 2}}),
              AllOf(HasSubstr("unknown key step "), HasSubstr("steps")));
}

TEST(JobJsonTest, FormattedJobParsesBackToTheSameJob) {
  json document = make_document(make_input({3, 5}));
  document.merge_patch(json::parse(R"({"name": "é", "owner": "a", "first_step": 7,
      "splitting": false, "max_gang_size": 3, "slots_per_solve": 2,
      "retention_days": 0.5, "solve_timeout_s": 3, "priority": "low", "scheme": {"window": 4},
      "cost": {"step_cost_us": 1.5}, "model": {"a": true, "b": "x", "c": -0.0, "d": [0.1, 2]}})"));
  const pb::Job job = *parse_job(document);
  EXPECT_EQ(job.problem().model().inputs(0).blob().size_bytes(), 120);
  const pb::Job restored_job = *parse_job(*parse_json(format_json(format_job(job))));
  EXPECT_EQ(restored_job.SerializeAsString(), job.SerializeAsString());
}

TEST(JobJsonTest, CompleteJobKeepsTheParametersInEffect) {
  pb::Job job;
  *job.mutable_problem() = make_test_problem();
  pb::ModelSpecification model = parse_job(format_job(job))->problem().model();
  model.set_version(job.problem().model().version());
  EXPECT_EQ(model.SerializeAsString(), job.problem().model().SerializeAsString());
}

RC_GTEST_PROP(JobJsonTest, MutatedTextIsRefusedOrRoundTrips,
              (const std::vector<std::pair<uint16_t, char>>& mutations)) {
  std::string text = format_json(make_document(make_input({3, 5})));
  for (const auto& [offset, character] : std::span(mutations).first(mutations.size() % 3)) {
    text[offset % text.size()] = character;
  }
  const Result<json> document = parse_json(text);
  const Result<pb::Job> job = document ? parse_job(*document) : document.error();
  if (job) {
    RC_ASSERT(parse_job(format_job(*job))->SerializeAsString() == job->SerializeAsString());
  } else {
    RC_ASSERT(job.error().code == ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace parareal
