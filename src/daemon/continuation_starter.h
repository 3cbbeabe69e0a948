// Starts the queued runs for which the record holders have chosen this node. This is outside the
// protocol, because completing a problem needs a worker process.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "api/job_validator.h"
#include "api/predecessor_reader.h"

namespace parareal {

// An attempt that meets a transient error just ends: the holders repeat their request for as long
// as the run is queued. After an error that may be this node's own, they ask another node.
class ContinuationStarter {
 public:
  // `release_upload` gets each blob that was retained for runs that have since left the queue.
  ContinuationStarter(
      boost::asio::io_context& event_loop, api::Backend& backend,
      std::function<void(const Digest&)> release_upload = [](const Digest&) {});

  // Whether a worker is starting the model of a run that this node has not failed to start before.
  bool is_starting_model() const;
  // Each refusal counts as work, so that the node stays until kSoleFailureTimeout fails the run.
  int64_t get_refusal_count() const { return refusal_count_; }

 private:
  void schedule_poll();
  void poll_start_requests();

  // The furthest point that the attempts at one run have reached in its inputs.
  struct FetchProgress {
    int input_index = 0;
    int64_t received_size_bytes = 0;
    int stalled_attempt_count = 0;
  };

  struct Start {
    pb::RunStatus run;
    pb::Job predecessor_job;
    pb::Job job;  // With its initial state.
  };

  // The steps of an attempt, in order.
  void read_run(const std::string& run_id);
  void read_predecessor(const pb::RunStatus& run);
  void handle_predecessor(const pb::RunStatus& run, const pb::ClientResponse& response);
  void resolve_job(const pb::RunStatus& run, const Result<pb::RunStatus>& predecessor);
  void fetch_inputs(const std::shared_ptr<const Start>& start, int input_index);
  void handle_fetch_error(const std::string& run_id, int input_index, const Digest& digest,
                          const std::string& message);
  void check_defaults(const Start& start);
  void perturb_state(const std::string& run_id, const pb::Job& job);
  void validate_job(const std::string& run_id, const pb::Job& job,
                    const pb::StateExtent& extent = {});
  void handle_validation(const std::string& run_id, pb::Job job);

  void decline_run(const std::string& run_id, const Error& error);
  void fail_run(const std::string& run_id, const std::string& code, const std::string& message);
  void dequeue_run(const std::string& run_id, pb::ClientRequest request);
  void end_attempt(const std::string& run_id);
  void release_blobs(const std::string& run_id);

  boost::asio::steady_timer timer_;
  api::Backend& backend_;
  const std::function<void(const Digest&)> release_upload_;
  api::JobValidator validator_{backend_};
  api::PredecessorReader predecessors_{backend_};
  std::set<std::string> attempted_run_ids_;
  std::set<std::string> validating_run_ids_;
  std::set<std::string> declined_run_ids_;
  // Their validation has lacked a blob, so their attempts fetch the bundle as they do the inputs.
  std::set<std::string> bundle_fetching_run_ids_;
  int64_t refusal_count_ = 0;
  std::map<std::string, FetchProgress> fetch_progress_;       // By run ID.
  std::map<std::string, std::set<Digest>> retained_digests_;  // By run ID.
};

}  // namespace parareal
