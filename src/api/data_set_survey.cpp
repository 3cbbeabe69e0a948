#include "api/data_set_survey.h"

#include <algorithm>
#include <memory>

#include "api/node_client.h"

namespace parareal::api {
namespace {

// Each asks every storage node, and waits for a silent one until its call times out.
constexpr int kMaxConcurrentRequestCount = 16;

class Survey : public std::enable_shared_from_this<Survey> {
 public:
  Survey(Backend& backend, pb::ClientResponse list, Callback<pb::ClientResponse> callback)
      : backend_(backend), list_(std::move(list)), callback_(std::move(callback)) {}

  void send_requests() {
    while (next_index_ < list_.runs_size() && pending_count_ < kMaxConcurrentRequestCount) {
      const int index = next_index_++;
      if (!list_.runs(index).has_data_set() || is_token(list_.runs(index))) continue;
      pb::ClientRequest request;
      request.mutable_data_set()->set_data_set_id(list_.runs(index).run_id());
      request.mutable_data_set()->mutable_get()->set_include_copies(true);
      ++pending_count_;
      send_node_request(backend_, request,
                        std::bind_front(&Survey::handle_answer, shared_from_this(), index));
    }
    if (pending_count_ > 0 || !callback_) return;
    auto& records = *list_.mutable_runs();
    const auto is_deleted = [](const pb::RunStatus& record) { return record.run_id().empty(); };
    records.erase(std::remove_if(records.begin(), records.end(), is_deleted), records.end());
    std::exchange(callback_, nullptr)(list_);
  }

 private:
  void handle_answer(int index, const Result<pb::ClientResponse>& answer) {
    --pending_count_;
    pb::RunStatus& record = *list_.mutable_runs(index);
    if (answer) {
      record = answer->run();
    } else if (answer.error().code == ErrorCode::kNotFound) {
      record.Clear();
    } else {
      record.clear_data_set();
      record.set_is_unavailable(true);
    }
    send_requests();
  }

  Backend& backend_;
  pb::ClientResponse list_;
  Callback<pb::ClientResponse> callback_;
  int next_index_ = 0;
  int pending_count_ = 0;
};

}  // namespace

bool is_token(const pb::RunStatus& record) {
  return record.data_set().data_set().has_access_token();
}

void survey_data_sets(Backend& backend, const Callback<pb::ClientResponse>& callback) {
  pb::ClientRequest request;
  request.mutable_list_runs()->set_lists_data_sets(true);
  send_node_request(backend, request, [&backend, callback](Result<pb::ClientResponse> list) {
    if (!list) return callback(list.error());
    std::make_shared<Survey>(backend, *std::move(list), callback)->send_requests();
  });
}

int64_t count_degraded_records(const pb::ClientResponse& survey) {
  return std::ranges::count_if(survey.runs(), [](const pb::RunStatus& record) {
    return record.is_unavailable() || is_record_degraded(record);
  });
}

int64_t count_degraded_blobs(const pb::ClientResponse& survey) {
  int64_t count = 0;
  for (const pb::RunStatus& record : survey.runs())
    count += record.data_set().degraded_blob_count() + record.data_set().unavailable_digests_size();
  return count;
}

}  // namespace parareal::api
