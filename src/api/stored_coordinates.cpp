#include "api/stored_coordinates.h"

#include <map>
#include <memory>

#include "api/node_client.h"
#include "scheme/model/model_description.h"
#include "scheme/model/state_description.h"

namespace parareal::api {
namespace {

// Omits the fields after the last coordinate, and the arrays that only those need.
pb::ModelDescription truncate_description(pb::ModelDescription description) {
  auto& fields = *description.mutable_fields();
  while (!fields.empty() && fields.rbegin()->role() != PARAREAL_FIELD_COORDINATE)
    fields.RemoveLast();
  int64_t size_bytes = 0;
  for (const pb::ModelDescription::Field& field : fields)
    size_bytes += field.value_count() * int64_t{sizeof(double)};
  auto& arrays = *description.mutable_field_values();
  auto array = arrays.begin();
  for (; size_bytes > 0 && array != arrays.end(); ++array) size_bytes -= array->size_bytes();
  arrays.erase(array, arrays.end());
  return description;
}

class CoordinateReading : public std::enable_shared_from_this<CoordinateReading> {
 public:
  CoordinateReading(Backend& backend, pb::RunStatus run, Callback<pb::RunStatus> callback)
      : backend_(backend),
        run_(std::move(run)),
        description_(truncate_description(run_.job().model_description())),
        callback_(std::move(callback)) {}

  void open_array(int index) {
    if (index == description_.field_values_size()) return finish();
    const pb::Blob& blob = description_.field_values(index);
    const auto handle_content = [self = shared_from_this(), index,
                                 blob](const Result<BlobContent>& content) {
      if (!content) return self->callback_(Error{ErrorCode::kUnavailable, content.error().message});
      self->contents_[blob.digest()] = *content;
      self->open_array(index + 1);
    };
    pb::ClientRequest request;
    request.mutable_fetch_blob()->set_run_id(run_.run_id());
    request.mutable_fetch_blob()->set_digest(blob.digest());
    request.mutable_fetch_blob()->set_is_retained(true);
    send_node_request(backend_, request,
                      [self = shared_from_this(), blob,
                       handle_content](const Result<pb::ClientResponse>& answer) {
                        if (answer)
                          return self->backend_.read_blob(blob.digest(), blob.size_bytes(),
                                                          handle_content);
                        if (answer.error().code == ErrorCode::kUnavailable)
                          return self->callback_(answer.error());
                        // The run has just been deleted, or has lost its description. Its digests
                        // still apply.
                        self->callback_(self->run_);
                      });
  }

 private:
  void finish() {
    const auto open_content = [this](const pb::Blob& blob) -> Result<ValueReader> {
      return ValueReader([&content = contents_.at(blob.digest())](
                             int64_t first_index, std::span<double> values) -> Result<void> {
        if (content.read_range(first_index * sizeof(double), std::as_writable_bytes(values)))
          return {};
        return make_error(ErrorCode::kUnavailable,
                          "cannot read the coordinates of the predecessor");
      });
    };
    const Result<ModelDescription> model = open_model_description(description_, open_content);
    if (!model) return callback_(model.error());
    for (const ModelField& field : model->fields)
      add_coordinate_range(field, *run_.mutable_job()->mutable_state_description());
    callback_(run_);
  }

  Backend& backend_;
  pb::RunStatus run_;
  const pb::ModelDescription description_;
  const Callback<pb::RunStatus> callback_;
  std::map<Digest, BlobContent> contents_;
};

}  // namespace

void add_coordinate_ranges(Backend& backend, pb::RunStatus run, Callback<pb::RunStatus> callback) {
  const pb::Job& job = run.job();
  if (job.lists_ancestors() || !job.has_state_description() ||
      !job.state_description().coordinate_ranges().empty()) {
    return callback(std::move(run));
  }
  std::make_shared<CoordinateReading>(backend, std::move(run), std::move(callback))->open_array(0);
}

}  // namespace parareal::api
