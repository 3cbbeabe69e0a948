#include "daemon/api_backend.h"

#include <boost/asio/post.hpp>

namespace parareal {
namespace {

// Runs `operation` on the transfer thread, and then passes its result to `callback` on the event
// loop.
template <typename Operation, typename Callback>
void run_file_operation(const BackendServices& services, Operation operation, Callback callback) {
  boost::asio::post(
      services.transfer_loop, [&event_loop = services.event_loop, operation = std::move(operation),
                               callback = std::move(callback)]() mutable {
        boost::asio::post(event_loop, std::bind_front(std::move(callback), operation()));
      });
}

class StoreUpload final : public api::BlobUpload {
 public:
  StoreUpload(const BackendServices& services, Digest digest, int64_t size_bytes)
      : services_(services), digest_(std::move(digest)), size_bytes_(size_bytes) {}

  void append(std::span<const std::byte> bytes, api::Callback<void> callback) override {
    const auto write_bytes = [this, bytes]() -> Result<void> {
      RETURN_IF_ERROR(open_destination());
      if (writer_) return writer_->append(bytes);
      verifier_->append(bytes);
      return {};
    };
    run_file_operation(services_, write_bytes, std::move(callback));
  }

  void commit(api::Callback<void> callback) override {
    const auto commit_file = [this]() -> Result<BlobHandle> {
      RETURN_IF_ERROR(open_destination());
      if (writer_) return services_.store.commit(*writer_);
      RETURN_IF_ERROR(verifier_->finish());
      return stored_blob_;
    };
    run_file_operation(
        services_, commit_file,
        [&host = services_.host, callback = std::move(callback)](const Result<BlobHandle>& blob) {
          callback(blob ? host.handle_blob_uploaded(*blob) : blob.error());
        });
  }

 private:
  // Creating the file may block, so the constructor does not.
  Result<void> open_destination() {
    if (writer_ || stored_blob_) return {};
    // An intact stored blob needs no disk space, so the uploaded bytes are only verified.
    if (BlobHandle blob = services_.store.find(digest_); blob && services_.store.verify(blob)) {
      stored_blob_ = std::move(blob);
      verifier_.emplace(BlobFile{{}, digest_, size_bytes_});
      return {};
    }
    auto writer = services_.store.create_writer(digest_, size_bytes_);
    RETURN_IF_ERROR(writer);
    writer_ = *std::move(writer);
    return {};
  }

  const BackendServices& services_;
  const Digest digest_;
  const int64_t size_bytes_;
  std::unique_ptr<BlobWriter> writer_;
  // Both are set instead of `writer_` if the store has the blob.
  BlobHandle stored_blob_;
  std::optional<BlobVerifier> verifier_;
};

// Not a mapping: a read error or a truncation during the download would raise SIGBUS.
Result<api::BlobContent> open_verified_blob(BlobStore& store, const Result<BlobHandle>& blob,
                                            size_t maximum_size_bytes) {
  RETURN_IF_ERROR(blob);
  RETURN_IF_ERROR(store.verify(*blob));
  const BlobFile blob_file = store.get_file(*blob);
  auto file = open_blob_file(blob_file);
  RETURN_IF_ERROR(file);
  const size_t size_bytes = std::min<size_t>(blob_file.size_bytes, maximum_size_bytes);
  const auto reader = std::make_shared<BlobReader>(blob_file, *std::move(file), size_bytes);
  return api::BlobContent{size_bytes, [reader](std::span<std::byte> bytes) {
                            return static_cast<bool>(reader->read_chunk(bytes));
                          }};
}

}  // namespace

bool ApiBackend::is_ready() const { return services_.host.is_ready(); }

void ApiBackend::send_request(const pb::ClientRequest& request,
                              std::function<void(pb::ClientResponse)> callback) {
  services_.host.handle_client_request(request, std::move(callback));
}

void ApiBackend::complete_problem(const pb::Problem& problem, bool describes_initial_state,
                                  api::Callback<CompletedProblem> callback) {
  services_.problem_completer.complete_problem(problem, std::move(callback),
                                               describes_initial_state);
}

Result<std::unique_ptr<api::BlobUpload>> ApiBackend::create_blob_upload(const Digest& digest,
                                                                        int64_t size_bytes) {
  if (!services_.store.find(digest)) RETURN_IF_ERROR(services_.store.check_free_space(size_bytes));
  return {std::make_unique<StoreUpload>(services_, digest, size_bytes)};
}

void ApiBackend::read_blob(const Digest& digest, size_t maximum_size_bytes,
                           api::Callback<api::BlobContent> callback) {
  run_file_operation(
      services_,
      [&store = services_.store, blob = services_.store.find_expected(digest), maximum_size_bytes] {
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
