#include "api/series_parts.h"

#include <unordered_set>

#include "api/node_client.h"
#include "manifest/series.h"

namespace parareal::api {
namespace {

// Each part repeats the name.
constexpr size_t kMaxSeriesNameSizeBytes = 200;

class PartResolution : public std::enable_shared_from_this<PartResolution> {
 public:
  PartResolution(Backend& backend, pb::Job job, Callback<pb::Job> callback)
      : backend_(backend), job_(std::move(job)), callback_(std::move(callback)) {
    job_.clear_input_parts();
  }

  void read_data_set(int index) {
    if (index == job_.data_set_ids_size()) return read_series(/*input_index=*/0);
    pb::ClientRequest request;
    request.mutable_data_set()->set_data_set_id(job_.data_set_ids(index));
    request.mutable_data_set()->mutable_get()->set_include_blobs(true);
    send_node_request(backend_, request,
                      std::bind_front(&PartResolution::add_data_set, shared_from_this(), index));
  }

 private:
  void add_data_set(int index, const Result<pb::ClientResponse>& answer) {
    if (!answer) return callback_(answer.error());
    for (const pb::Blob& blob : answer->run().data_set().data_set().content().blobs())
      stored_digests_.insert(blob.digest());
    read_data_set(index + 1);
  }

  void read_series(int input_index) {
    const auto& inputs = job_.problem().model().inputs();
    while (input_index < inputs.size() && !inputs[input_index].is_series()) ++input_index;
    if (input_index == inputs.size()) return callback_(std::move(job_));
    if (const std::string& name = inputs[input_index].name();
        name.size() > kMaxSeriesNameSizeBytes) {
      return callback_(
          make_error(ErrorCode::kInvalidArgument,
                     "the name model.inputs.{:.40}... has size_bytes={}; expected at most {}", name,
                     name.size(), kMaxSeriesNameSizeBytes));
    }
    read_upload(backend_, inputs[input_index].blob().digest(), kMaxManifestSizeBytes,
                "model.inputs." + inputs[input_index].name(),
                std::bind_front(&PartResolution::add_series, shared_from_this(), input_index));
  }

  void add_series(int input_index, const Result<std::string>& index) {
    if (!index) return callback_(index.error());
    const Result<InputSeries> series = parse_series(*index);
    if (!series) return callback_(series.error());
    const std::string& name = job_.problem().model().inputs(input_index).name();
    for (const SizedDigest& blob : series->list_blobs()) {
      if (!stored_digests_.insert(blob.digest).second) continue;
      pb::ModelInput& part = *job_.add_input_parts();
      part.set_name(name);
      part.mutable_blob()->set_digest(blob.digest);
      part.mutable_blob()->set_size_bytes(blob.size_bytes);
    }
    read_series(input_index + 1);
  }

  Backend& backend_;
  pb::Job job_;
  Callback<pb::Job> callback_;
  std::unordered_set<Digest> stored_digests_;
};

}  // namespace

void resolve_series_parts(Backend& backend, pb::Job job, Callback<pb::Job> callback) {
  std::make_shared<PartResolution>(backend, std::move(job), std::move(callback))
      ->read_data_set(/*index=*/0);
}

}  // namespace parareal::api
