#include "api/endpoints.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "api/fake_backend.h"
#include "api/limits.h"
#include "api/router.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kRunId = "00000000000000ab";

// A cluster of one live and one dead node with one active run, and a manually driven scheduler.
class EndpointsTest : public testing::Test {
 protected:
  EndpointsTest() {
    run.set_run_id(kRunId);
    run.set_slice_count(8);
    run.set_submitted_at_ms(get_unix_time_ms());
    *run.mutable_job()->mutable_problem() = make_test_problem();
    backend.costs.demands[kRunId].set_fine_solve_us(100e6);
    for (const bool is_alive : {true, false}) {
      pb::MemberStatus& member = *cluster.add_members();
      member.set_name(is_alive ? "live" : "dead");
      member.set_api_url("http://" + member.name());
      member.set_is_alive(is_alive);
      member.set_solve_slot_count(4);
    }
    backend.answer_request = [this](const pb::ClientRequest& request) {
      pb::ClientResponse response;
      *response.mutable_cluster() = cluster;
      *response.mutable_run() = run;
      if (request.has_list_runs()) {
        response.clear_cluster();  // In a list, it names the nodes that did not answer.
        *response.add_runs() = run;
        response.mutable_runs(0)->clear_job();
      }
      return response;
    };
  }

  Result<RoutedRequest> route_request(std::string_view method, std::string_view target) {
    std::optional<Result<RoutedRequest>> routed;
    router.route_request({method, target, "Bearer token"},
                         [&](Result<RoutedRequest> result) { routed = std::move(result); });
    return routed.value();
  }

  // The result is set once the endpoint has answered.
  std::shared_ptr<std::optional<Response>> start_request(std::string_view method,
                                                         const std::string& target,
                                                         const json& body = nullptr) {
    auto response = std::make_shared<std::optional<Response>>();
    const Responder respond = [response](Result<Response> result) {
      EXPECT_FALSE(response->has_value()) << "the endpoint answered twice";
      *response = result ? *std::move(result) : make_error_response(result.error());
    };
    Result<RoutedRequest> routed = route_request(method, target);
    if (!routed) {
      respond(routed.error());
      return response;
    }
    routed->request.body = body.dump();
    const Result<void> started = routed->endpoint(service, routed->request, respond);
    if (!started) respond(started.error());
    return response;
  }

  json call_endpoint(std::string_view method, const std::string& target, const json& body = nullptr,
                     unsigned expected_status = 200) {
    const Response response = start_request(method, target, body)->value();
    EXPECT_EQ(response.status, expected_status) << response.body;
    return json::parse(response.body);
  }

  void expire_timers() {
    for (const auto& function : std::exchange(timers, {})) function();
  }

  void save_slice() {
    run.set_accepted_count(1);
    pb::SavedSlice& slice = *run.add_slices();
    slice.add_output_copies()->set_name("live");
    slice.add_output_copies()->set_name("dead");
  }

  static json make_job(double tolerance = 1e-3) {
    return {{"steps", 800},
            {"slices", 8},
            {"tolerance", tolerance},
            {"model", {{"name", get_test_model().name}}},
            {"cost", {{"step_cost_us", 1e6}}}};
  }

  const std::string run_path = std::string("/v1/runs/") + kRunId;
  pb::RunStatus run;
  pb::ClusterStatus cluster;
  FakeBackend backend;
  std::vector<std::function<void()>> timers;
  Service service{"live", backend,
                  [this](auto, const auto& function) { timers.push_back(function); }};
  Router router{"token", backend};
};

TEST_F(EndpointsTest, SubmissionPassesTheCompleteJobAndReturnsWarnings) {
  const json answer =
      call_endpoint("POST", "/v1/runs", {{"request_id", "r"}, {"job", make_job(0)}});
  EXPECT_EQ(answer["run_id"], kRunId);
  EXPECT_EQ(answer["state"], "running");
  EXPECT_THAT(answer["warnings"][0].get<std::string>(), HasSubstr("serial time"));
  EXPECT_EQ(backend.requests.at(0).submit().request_id(), "r");
  EXPECT_GT(backend.requests.at(0).submit().job().problem().state_size_bytes(), 0);
  expire_timers();
}

TEST_F(EndpointsTest, InvalidSubmissionNeverReachesTheNode) {
  json unknown_model = make_job();
  unknown_model["model"]["name"] = "absent";
  for (const json& body : {json{{"job", make_job()}}, json{{"request_id", "r"}},
                           json{{"request_id", ""}, {"job", make_job()}},
                           json{{"request_id", "r"}, {"job", make_job(-1)}},
                           json{{"request_id", "r"}, {"job", unknown_model}}}) {
    EXPECT_EQ(call_endpoint("POST", "/v1/runs", body, 400)["error"]["code"], "invalid_argument");
  }
  // The validator reads the roster, to tell an invalid job from a node that lacks memory.
  EXPECT_TRUE(std::ranges::all_of(backend.requests, &pb::ClientRequest::has_get_cluster));
}

TEST_F(EndpointsTest, OnlyTheFullListReadsEndedRuns) {
  call_endpoint("GET", std::string("/v1/runs/") + kRunId);
  call_endpoint("POST", "/v1/plan", {{"jobs", {make_job()}}});
  call_endpoint("GET", "/v1/runs?active=1");
  call_endpoint("GET", "/v1/runs?active=yes", nullptr, 400);
  call_endpoint("GET", "/v1/runs");
  std::vector<bool> omissions;
  for (const pb::ClientRequest& request : backend.requests) {
    if (request.has_list_runs()) omissions.push_back(request.list_runs().omit_ended_runs());
  }
  EXPECT_THAT(omissions, testing::ElementsAre(true, true, true, false));
}

TEST_F(EndpointsTest, FullValidationQueueRefusesAtOnceAndThenDrains) {
  backend.defers_validations = true;
  const json body{{"request_id", "r"}, {"job", make_job()}};
  std::shared_ptr<std::optional<Response>> last_response;
  for (size_t index = 0; index < kMaxQueuedValidationCount; ++index) {
    last_response = start_request("POST", "/v1/runs", body);
  }
  EXPECT_THAT(call_endpoint("POST", "/v1/runs", body, 503).dump(), HasSubstr("limit of 128"));

  backend.defers_validations = false;
  for (const auto& callback : backend.deferred_validations)
    callback(CompletedProblem{make_test_problem()});
  EXPECT_EQ(last_response->value().status, 200);
}

TEST_F(EndpointsTest, PlanCountsOnlyLiveCapacityAndTheActiveRuns) {
  const json plan = call_endpoint("POST", "/v1/plan", {{"jobs", {make_job(), make_job(0)}}});
  EXPECT_EQ(plan["solve_slots"], 4);
  EXPECT_EQ(plan["active_run_count"], 1);
  EXPECT_GE(plan["jobs"][1]["duration_s"], 800);
  EXPECT_GE(plan["duration_s"], plan["jobs"][1]["duration_s"]);
  EXPECT_THAT(call_endpoint("POST", "/v1/plan", {{"jobs", {make_job(), make_job(-1)}}}, 400).dump(),
              HasSubstr("jobs[1]: tolerance=-1"));
}

TEST_F(EndpointsTest, PlanScalesItsSamplesToTheMeanSpeedOfThePeers) {
  const json body{{"jobs", {make_job(), make_job(0)}}, {"peer_serial_durations_s", {100, 300}}};
  EXPECT_DOUBLE_EQ(call_endpoint("POST", "/v1/plan", body)["jobs"][1]["serial_duration_s"], 150);
  EXPECT_THAT(call_endpoint("POST", "/v1/plan",
                            {{"jobs", {make_job()}}, {"peer_serial_durations_s", {0}}}, 400)
                  .dump(),
              HasSubstr("peer_serial_durations_s"));
}

TEST_F(EndpointsTest, PlanWithoutASampleValidatesAndPredictsNoTime) {
  const json body{{"jobs", {make_job()}}};
  EXPECT_FALSE(call_endpoint("POST", "/v1/plan?sample=0", body).contains("duration_s"));
  EXPECT_EQ(backend.sample_count, 0);
  backend.sample = Error{ErrorCode::kModelFailure, "the worker crashed"};
  const json plan = call_endpoint("POST", "/v1/plan", body);
  EXPECT_FALSE(plan.contains("duration_s"));
  EXPECT_THAT(plan["jobs"][0]["warnings"].dump(), HasSubstr("the worker crashed"));
}

TEST_F(EndpointsTest, StatusSamplesAnUntimedRunOnce) {
  backend.costs.demands.clear();
  EXPECT_FALSE(call_endpoint("GET", run_path).contains("expected_finish_at_ms"));
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(call_endpoint("GET", run_path + "?activity=1").contains("expected_finish_at_ms"));
  }
  EXPECT_EQ(backend.sample_count, 1);
}

TEST_F(EndpointsTest, ListSamplesAnUntimedRunOnce) {
  backend.costs.demands.clear();
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(call_endpoint("GET", "/v1/runs")["runs"][0].contains("expected_finish_at_ms"));
  }
  EXPECT_EQ(backend.sample_count, 1);
}

TEST_F(EndpointsTest, InputsOfALowPriorityRunAreFetchedForItsSample) {
  backend.costs.demands.clear();
  run.mutable_job()->set_priority(pb::PRIORITY_LOW);
  run.set_priority(pb::PRIORITY_LOW);
  run.mutable_job()->mutable_problem()->mutable_model()->add_inputs();
  EXPECT_TRUE(call_endpoint("GET", "/v1/runs")["runs"][0].contains("expected_finish_at_ms"));
  EXPECT_EQ(std::ranges::count_if(backend.requests, &pb::ClientRequest::has_fetch_blob), 1);
}

TEST_F(EndpointsTest, QueuedRunHasNoFinishWhileItsPredecessorIsStalled) {
  pb::RunStatus queued_run = run;
  queued_run.set_run_id("ffffffffffffffff");
  queued_run.set_is_queued(true);
  queued_run.mutable_job()->set_awaits_predecessor(true);
  queued_run.mutable_job()->set_predecessor_run_id(kRunId);
  backend.answer_request = [&, answer = backend.answer_request](const pb::ClientRequest& request) {
    pb::ClientResponse response = answer(request);
    *response.add_runs() = queued_run;
    return response;
  };
  EXPECT_TRUE(call_endpoint("GET", "/v1/runs")["runs"][1].contains("expected_finish_at_ms"));
  run.set_stall_cause("no node has the model");
  EXPECT_FALSE(call_endpoint("GET", "/v1/runs")["runs"][1].contains("expected_finish_at_ms"));
}

TEST_F(EndpointsTest, StatusHasTheGangAndItsWaste) {
  pb::SlotDemand& demand = backend.costs.demands[kRunId];
  demand.mutable_member_node_hashes()->Resize(3, 0);
  demand.mutable_gang_usage()->set_total_work(2);
  demand.mutable_gang_usage()->set_wasted_slot_us(50e6);
  const json status = call_endpoint("GET", run_path);
  EXPECT_EQ(status["gang_count"], 1);
  EXPECT_EQ(status["gang_size"], 3);
  EXPECT_EQ(status["gang_wasted_slot_s"], 50);
  EXPECT_EQ(status["gang_waste_ratio"], 0.25);
}

TEST_F(EndpointsTest, OnlyAnActiveRunHasAnExpectedFinish) {
  EXPECT_GT(call_endpoint("GET", "/v1/runs")["runs"][0]["expected_finish_at_ms"],
            run.submitted_at_ms());
  run.set_state(pb::RUN_STATE_FAILED);
  run.mutable_failure()->set_code("model_failure");
  const json answer = call_endpoint("GET", run_path);
  EXPECT_FALSE(answer.contains("expected_finish_at_ms"));
  EXPECT_EQ(answer["error"]["code"], "model_failure");
}

TEST_F(EndpointsTest, StatusRequestsShareOneListing) {
  for (int index = 0; index < 5; ++index) {
    EXPECT_TRUE(call_endpoint("GET", run_path).contains("expected_finish_at_ms"));
  }
  EXPECT_EQ(std::ranges::count_if(backend.requests, &pb::ClientRequest::has_list_runs), 1);
}

TEST_F(EndpointsTest, NodeErrorKeepsItsCodeAndMessage) {
  backend.answer_request = [](const pb::ClientRequest&) {
    pb::ClientResponse response;
    response.set_error_code(static_cast<int>(ErrorCode::kUnavailable));
    response.set_error_message("no majority");
    return response;
  };
  EXPECT_EQ(call_endpoint("GET", run_path, nullptr, 503)["error"],
            json({{"code", "unavailable"}, {"message", "no majority"}}));
}

TEST_F(EndpointsTest, LongPollAnswersOnceASliceIsSaved) {
  const auto response = start_request("GET", run_path + "/slices?from=0&wait_s=60");
  expire_timers();
  ASSERT_FALSE(response->has_value());
  save_slice();
  expire_timers();
  const json slice = json::parse(response->value().body)["slices"][0];
  EXPECT_EQ(slice["holders"], json({"live", "dead"}));
  EXPECT_EQ(slice["holder_urls"], json({"http://live"}));
}

TEST_F(EndpointsTest, LongPollAnswersOnceTheRunEnds) {
  const auto response = start_request("GET", run_path + "/slices?wait_s=60");
  run.set_state(pb::RUN_STATE_CANCELLED);
  expire_timers();
  EXPECT_EQ(json::parse(response->value().body)["state"], "cancelled");
}

TEST_F(EndpointsTest, InvalidQueryIsRefused) {
  EXPECT_THAT(call_endpoint("GET", run_path + "/slices?from=-1", nullptr, 400).dump(),
              HasSubstr("from=-1"));
  EXPECT_THAT(call_endpoint("GET", run_path + "?jobs=1", nullptr, 400).dump(),
              HasSubstr("unknown key jobs"));
  call_endpoint("GET", "/v1/runs/%ff", nullptr, 404);
}

TEST_F(EndpointsTest, CorruptLocalCopyIsFetchedAgainOnce) {
  const Digest digest = compute_digest("state");
  backend.blobs[digest] = "state";
  const std::string target = run_path + "/blobs/" + format_hex(digest);
  backend.corrupt_read_count = 1;
  EXPECT_EQ(start_request("GET", target)->value().blob->size_bytes, 5);
  EXPECT_EQ(backend.requests.size(), 2);
  backend.corrupt_read_count = 2;
  call_endpoint("GET", target, nullptr, 503);
}

TEST_F(EndpointsTest, NodeNameInThePathIsPercentDecoded) {
  call_endpoint("PUT", "/v1/nodes/a%2Fb%20c/mode", {{"mode", "Draining"}});
  EXPECT_EQ(backend.requests.at(0).set_node_mode().node_name(), "a/b c");
  EXPECT_EQ(backend.requests.at(0).set_node_mode().mode(), pb::NODE_MODE_DRAINING);
}

TEST_F(EndpointsTest, NodeThatIsNotReadyServesOnlyItsOwnDiagnostics) {
  backend.has_joined = false;
  for (const char* target : {"/v1/health", "/v1/runs"}) {
    EXPECT_EQ(route_request("GET", target).error().code, ErrorCode::kUnavailable);
  }
  EXPECT_THAT(
      start_request("GET", "/metrics")->value().body,
      testing::AllOf(HasSubstr("\nparareal_ready 0\n"),
                     HasSubstr("parareal_fsyncs_total counter\nparareal_fsyncs_total 7\n")));
}

}  // namespace
}  // namespace parareal::api
