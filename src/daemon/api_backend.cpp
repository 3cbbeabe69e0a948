#include "daemon/api_backend.h"

#include <boost/asio/post.hpp>
#include <cerrno>
#include <system_error>

#include "common/input_parts.h"
#include "scheme/selection/model_id.h"
#include "storage/blob_range_reader.h"
#include "worker/description_files.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

// Runs `operation`, which may read or write `size_bytes`, on another thread, and then passes its
// result to `callback` on the event loop.
template <typename Operation, typename Callback>
void run_file_operation(const BackendServices& services, int64_t size_bytes, Operation operation,
                        Callback callback) {
  boost::asio::post(services.file_executors.select_executor(size_bytes),
                    [&event_loop = services.event_loop, operation = std::move(operation),
                     callback = std::move(callback)]() mutable {
                      boost::asio::post(event_loop,
                                        std::bind_front(std::move(callback), operation()));
                    });
}

class StoreUpload final : public api::BlobUpload {
 public:
  StoreUpload(const BackendServices& services, Digest digest, int64_t size_bytes,
              int64_t offset_bytes)
      : services_(services),
        digest_(std::move(digest)),
        size_bytes_(size_bytes),
        offset_bytes_(offset_bytes) {}

  void append(std::span<const std::byte> bytes, api::Callback<void> callback) override {
    const auto write_bytes = [this, bytes]() -> Result<void> {
      RETURN_IF_ERROR(open_destination());
      const int64_t offset_bytes = std::exchange(offset_bytes_, offset_bytes_ + std::ssize(bytes));
      if (incoming_blob_) return incoming_blob_->write_chunk(offset_bytes, bytes);
      if (verifier_) verifier_->append(bytes);
      return {};
    };
    run_file_operation(services_, size_bytes_, write_bytes, std::move(callback));
  }

  void commit(bool is_guaranteed, api::Callback<void> callback) override {
    const auto commit_file = [this]() -> Result<BlobHandle> {
      RETURN_IF_ERROR(open_destination());
      if (incoming_blob_) return incoming_blob_->commit();
      if (verifier_) RETURN_IF_ERROR(verifier_->finish());
      return stored_blob_;
    };
    run_file_operation(
        services_, size_bytes_, commit_file,
        [&host = services_.host, is_guaranteed,
         callback = std::move(callback)](const Result<BlobHandle>& blob) {
          callback(blob ? host.handle_blob_uploaded(*blob, is_guaranteed) : blob.error());
        });
  }

 private:
  // Creating the file may block, so the constructor does not.
  Result<void> open_destination() {
    if (incoming_blob_ || stored_blob_) return {};
    // An intact stored blob needs no disk space, so the bytes of a whole upload are only verified.
    if (BlobHandle blob = services_.store.find(digest_);
        blob && blob->size_bytes == size_bytes_ && services_.store.verify(blob)) {
      stored_blob_ = std::move(blob);
      if (offset_bytes_ == 0) verifier_.emplace(BlobFile{{}, digest_, size_bytes_});
      return {};
    }
    auto blob = services_.store.get_incoming_blobs().open_blob(digest_, size_bytes_);
    RETURN_IF_ERROR(blob);
    if (const int64_t received_size_bytes = (*blob)->get_received_size_bytes();
        offset_bytes_ > received_size_bytes) {
      return make_error(
          ErrorCode::kConflict,
          "offset_bytes={} is invalid; expected at most {}, the bytes that this node has received",
          offset_bytes_, received_size_bytes);
    }
    incoming_blob_ = *std::move(blob);
    return {};
  }

  const BackendServices& services_;
  const Digest digest_;
  const int64_t size_bytes_;
  int64_t offset_bytes_;
  std::shared_ptr<IncomingBlob> incoming_blob_;
  // Set instead of `incoming_blob_` if the store has the blob.
  BlobHandle stored_blob_;
  std::optional<BlobVerifier> verifier_;
};

Result<api::BlobContent> open_verified_blob(BlobStore& store, const Result<BlobHandle>& blob,
                                            size_t maximum_size_bytes) {
  RETURN_IF_ERROR(blob);
  auto opened_reader = BlobRangeReader::open(store, *blob);
  RETURN_IF_ERROR(opened_reader);
  return api::BlobContent{
      std::min<size_t>((*blob)->size_bytes, maximum_size_bytes),
      [reader = std::shared_ptr(*std::move(opened_reader))](size_t offset_bytes,
                                                            std::span<std::byte> bytes) {
        return static_cast<bool>(reader->read_range(static_cast<int64_t>(offset_bytes), bytes));
      }};
}

// kResourceExhausted refuses a job for its memory. This node's lack of disk space, descriptors or
// processes may pass, and another node may not have it.
Error attribute_exhaustion(Error error) {
  if (error.code == ErrorCode::kResourceExhausted &&
      !error.message.ends_with(kOutOfMemoryDescription) &&
      !error.message.ends_with(std::generic_category().message(ENOMEM))) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

// A client uploads no input that the store has, so a damaged one must leave the store. Any
// refusal may be due to one: a truncated file seems to contradict its shape.
void discard_damaged_inputs(const BackendServices& services, const pb::Problem& problem,
                            const api::Callback<CompletedProblem>& callback,
                            Result<CompletedProblem> completed) {
  if (completed) return callback(std::move(completed));
  const auto verify_inputs = [&store = services.store, problem, completed] {
    Error error = attribute_exhaustion(completed.error());
    for (const pb::ModelInput& input : problem.model().inputs()) {
      const BlobHandle blob = store.find(input.blob().digest());
      if (!blob || store.verify(blob) || store.find(blob->digest)) continue;
      error = make_error(ErrorCode::kUnavailable, "model.inputs.{} is damaged; an intact copy {}",
                         input.name(), kMissingInputDescription);
    }
    return error;
  };
  int64_t size_bytes = 0;
  for (const pb::ModelInput& input : problem.model().inputs())
    size_bytes += input.blob().size_bytes();
  run_file_operation(services, size_bytes, verify_inputs, callback);
}

void complete_and_describe_problem(const BackendServices& services, const pb::Problem& problem,
                                   const api::Callback<CompletedProblem>& callback) {
  const std::string path_prefix = services.store.make_temporary_path();
  const auto handle_problem = [&services, path_prefix,
                               callback](const Result<CompletedProblem>& completed) {
    const auto publish_blobs = [&services, completed,
                                callback](const Result<std::vector<BlobHandle>>& blobs) {
      if (!blobs) return callback(Error{ErrorCode::kUnavailable, blobs.error().message});
      for (const BlobHandle& blob : *blobs) {
        if (const Result<void> added = services.host.handle_blob_uploaded(blob); !added)
          return callback(added.error());
      }
      callback(completed);
    };
    const auto description = completed ? completed->model_description : std::nullopt;
    run_file_operation(services, completed ? completed->problem.state_size_bytes() : 0,
                       std::bind_front(commit_description_files, std::ref(services.store),
                                       path_prefix, description.value_or(pb::ModelDescription())),
                       publish_blobs);
  };
  services.problem_completer.complete_problem(problem, handle_problem, path_prefix);
}

}  // namespace

ApiBackend::ApiBackend(BackendServices services)
    : services_(std::move(services)),
      task_runner_(services_.event_loop.get_executor(), services_.file_executors, services_.store,
                   services_.worker_pool, /*cost_scale=*/0,
                   {std::bind_front(&ApiBackend::finish_task, this),
                    [this](TaskId task_id, TaskFailure failure, const std::string& message) {
                      finish_task(task_id, Error{failure == TaskFailure::kLocal
                                                     ? ErrorCode::kUnavailable
                                                     : ErrorCode::kInvalidArgument,
                                                 message});
                    }}) {}

bool ApiBackend::is_ready() const { return services_.host.is_ready(); }

void ApiBackend::send_request(const pb::ClientRequest& request,
                              std::function<void(pb::ClientResponse)> callback) {
  services_.host.handle_client_request(request, std::move(callback));
}

void ApiBackend::complete_problem(const pb::Problem& problem,
                                  api::Callback<CompletedProblem> callback) {
  callback = std::bind_front(discard_damaged_inputs, std::cref(services_), problem, callback);
  if (has_proved_model(problem))
    return services_.problem_completer.complete_problem(problem, std::move(callback));
  resolve_bundle(problem.model(), [this, bundled_problem = problem, callback = std::move(callback)](
                                      const Result<pb::ModelBundle>& bundle) mutable {
    if (!bundle) return callback(bundle.error());
    *bundled_problem.mutable_model()->mutable_bundle() = *bundle;
    complete_and_describe_problem(services_, bundled_problem, callback);
  });
}

void ApiBackend::complete_described_problem(const pb::Problem& problem,
                                            api::Callback<CompletedProblem> callback) {
  if (!has_proved_model(problem)) return complete_problem(problem, std::move(callback));
  complete_and_describe_problem(
      services_, problem,
      std::bind_front(discard_damaged_inputs, std::cref(services_), problem, std::move(callback)));
}

void ApiBackend::sample_solvers(const pb::Job& job, api::Callback<SolverSample> callback) {
  if (has_proved_model(job.problem())) return services_.sample_job(job, callback);
  if (lacks_bundle(job.problem()))
    return callback(make_error(ErrorCode::kConflict, "the run has no bundle"));
  resolve_bundle(job.problem().model(), [this, bundled_job = job, callback = std::move(callback)](
                                            const Result<pb::ModelBundle>& bundle) mutable {
    if (!bundle) return callback(bundle.error());
    *bundled_job.mutable_problem()->mutable_model()->mutable_bundle() = *bundle;
    services_.sample_job(bundled_job, callback);
  });
}

void ApiBackend::solve_task(const pb::Job& job, const pb::Task& task,
                            api::Callback<pb::TaskResult> callback) {
  task_callbacks_.emplace(++last_task_id_, std::move(callback));
  task_runner_.start_task(last_task_id_, std::make_shared<pb::Job>(job), task);
}

void ApiBackend::finish_task(TaskId task_id, const Result<pb::TaskResult>& result) {
  // The Node removes only the blobs that it knows.
  for (int index = 0; result && index < result->outputs_size(); ++index) {
    if (const BlobHandle blob = services_.store.find(result->outputs(index).digest()))
      std::ignore = services_.host.handle_blob_uploaded(blob);
  }
  task_callbacks_.extract(task_id).mapped()(result);
}

Result<std::unique_ptr<api::BlobUpload>> ApiBackend::create_blob_upload(const Digest& digest,
                                                                        int64_t size_bytes,
                                                                        int64_t offset_bytes) {
  if (!services_.store.has_file(digest))
    RETURN_IF_ERROR(services_.store.check_free_space(size_bytes));
  return {std::make_unique<StoreUpload>(services_, digest, size_bytes, offset_bytes)};
}

int64_t ApiBackend::get_received_size_bytes(const Digest& digest) const {
  return services_.store.get_incoming_blobs().get_received_size_bytes(digest);
}

void ApiBackend::read_blob(const Digest& digest, size_t maximum_size_bytes,
                           api::Callback<api::BlobContent> callback) {
  const Result<BlobHandle> blob = services_.store.find_expected(digest);
  run_file_operation(
      services_, blob ? (*blob)->size_bytes : 0,
      [&store = services_.store, blob, maximum_size_bytes] {
        return open_verified_blob(store, blob, maximum_size_bytes);
      },
      std::move(callback));
}

NodeStatistics ApiBackend::get_node_statistics() const { return services_.host.get_statistics(); }

std::vector<api::Metric> ApiBackend::get_metrics() const { return services_.collect_metrics(); }

std::vector<api::TaskSpan> ApiBackend::get_task_spans() const {
  return services_.host.get_trace().get_spans();
}

}  // namespace parareal
