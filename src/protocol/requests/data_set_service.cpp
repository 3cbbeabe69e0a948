#include "protocol/requests/data_set_service.h"

#include <algorithm>

#include "common/data_set_limits.h"
#include "protocol/core/failure.h"
#include "protocol/placement/part_placement.h"
#include "protocol/requests/data_set_names.h"
#include "protocol/requests/data_set_references.h"
#include "protocol/requests/submission.h"

namespace parareal {
namespace {

// The time until a stored copy has been measured, and its node's load sample has spread.
constexpr Intervals kSampleDelay{6};

// A blob that only other nodes have is uploaded again.
constexpr size_t kSearchedNodeCount = size_t{2} * kMaxPartCopyCount;

// Adds the blobs of which no node had an intact file to `response`.
Result<void> check_copies(const Membership& membership, const std::vector<PartCopy>& parts,
                          pb::ClientResponse& response) {
  for (const PartCopy& part : parts) {
    if (has_required_copies(membership, part.confirmed_names)) continue;
    RETURN_IF_ERROR(check_failure_domains(membership));
    if (part.has_timed_out || (!part.confirmed_names.empty() && !part.lacks_space)) {
      return make_error(ErrorCode::kUnavailable,
                        "too few storage nodes have confirmed a copy of the blob sha256={}",
                        format_hex(part.blob.digest()));
    }
    if (part.lacks_space) {
      return make_error(ErrorCode::kResourceExhausted,
                        "a blob with size_bytes={} does not fit in two failure domains; delete "
                        "runs or data sets, or add storage nodes",
                        part.blob.size_bytes());
    }
    response.add_missing_digests(part.blob.digest());
  }
  return {};
}

// The earlier IDs of the data set's name that are not known to be deleted. Their records are lost,
// and their runs read the parts of this data set, which has no references from them.
std::vector<std::string> list_lost_ids(const Catalog& catalog, const pb::RunStatus& record) {
  std::vector<std::string> ids;
  for (int generation = 0;; ++generation) {
    const std::string id = compute_data_set_id(record.data_set().data_set().name(), generation);
    if (id == record.run_id()) return ids;
    if (!catalog.is_deleted(id)) ids.push_back(id);
    if (catalog.find(id) == nullptr) return ids;
  }
}

}  // namespace

DataSetService::DataSetService(NodeContext& context, BlobTable& blobs, BlobRestorer& copies,
                               const LoadTable& loads, RunLister& lister)
    : context_(context), blobs_(blobs), copies_(copies), loads_(loads), lister_(lister) {
  serve_blob_inventories(context, blobs);
}

void DataSetService::handle_request(const pb::DataSetRequest& request,
                                    const ResponseHandler& handler) {
  if (request.has_open() || (request.has_get() && !request.get().include_copies()))
    return route_data_set_request(context_, request, handler);
  if (request.delete_data_set().has_reference_version()) {
    return send_data_set_deletion(context_, request.data_set_id(), request.delete_data_set(),
                                  handler);
  }
  pb::DataSetRequest lookup;
  lookup.set_name(request.name());
  lookup.set_data_set_id(request.data_set_id());
  lookup.mutable_get()->set_include_blobs(request.has_get());
  route_data_set_request(context_, lookup, [this, request, handler](pb::ClientResponse response) {
    const pb::RunStatus& record = response.run();
    const bool is_dry_run = request.delete_data_set().is_dry_run();
    if (request.has_delete_data_set() && response.is_run_deleted()) return handler({});
    if (response.error_code() != 0) return handler(std::move(response));
    if (!record.has_data_set()) {
      if (request.has_delete_data_set())
        return delete_lost_data_set(record.run_id(), is_dry_run, handler);
      return handler(make_error_response(make_error(
          ErrorCode::kNotFound, "the record of data_set_id={} is lost", record.run_id())));
    }
    switch (request.request_case()) {
      case pb::DataSetRequest::kGet:
        return describe_copies(record, request.get().include_blobs(), handler);
      case pb::DataSetRequest::kStoreBlobs:
        return store_blobs(record, request.store_blobs().blobs(), handler);
      case pb::DataSetRequest::kComplete:
        return complete_import(record, request.complete(), handler);
      case pb::DataSetRequest::kDeleteDataSet:
        return check_no_run_needs(list_lost_ids(context_.catalog, record), handler, [=, this] {
          delete_data_set(context_, lister_, record.run_id(), record.data_set().data_set(), handler,
                          is_dry_run);
        });
      default:
        return handler(make_error_response({ErrorCode::kInvalidArgument, "the request is empty"}));
    }
  });
}

void DataSetService::fetch_part(const Digest& digest, const ResponseHandler& handler) {
  const auto answer = [pending_handler = std::make_shared<ResponseHandler>(handler),
                       digest](bool is_present) {
    if (!*pending_handler) return;
    const Error error = make_error(ErrorCode::kUnavailable,
                                   "no live storage node has supplied the blob sha256={}; if "
                                   "`parareal input list` shows a loss, repeat the import",
                                   format_hex(digest));
    std::exchange(*pending_handler,
                  nullptr)(is_present ? pb::ClientResponse() : make_error_response(error));
  };
  pb::CopyRequest request;
  request.set_digest(digest);
  for (const std::string& name : rank_part_nodes(context_.membership, digest))
    request.add_source_names(name);
  copies_.make_copy(/*run_id=*/"", request, /*must_persist=*/false, answer);
  context_.messenger.start_timer(kRequestLifetime, [answer] { answer(false); });
}

void DataSetService::describe_copies(const pb::RunStatus& record, bool includes_blobs,
                                     const ResponseHandler& handler) {
  const auto handle_locations = [=, this](const BlobLocations& locations) {
    pb::ClientResponse response;
    *response.mutable_run() = record;
    pb::DataSetStatus& status = *response.mutable_run()->mutable_data_set();
    pb::DataSet& data_set = *status.mutable_data_set();
    add_unreferenced_runs(context_.catalog, record.run_id(), data_set);
    for (const pb::Blob& blob : data_set.content().blobs()) {
      const std::vector<std::string>& names = locations.get_names(blob.digest());
      if (names.empty()) {
        status.add_unavailable_digests(blob.digest());
      } else if (!has_required_copies(context_.membership, names) ||
                 !has_all_copies(context_.membership, data_set.copy_count(), names) ||
                 count_missing_copies(context_.membership, blob.digest(), data_set.copy_count(),
                                      names) > 0) {
        status.set_degraded_blob_count(status.degraded_blob_count() + 1);
      }
    }
    status.set_is_loss_confirmed(locations.is_exhaustive);
    if (!data_set.has_content()) {
      status.set_blob_count(std::ssize(locations.names_by_digest));
    } else if (!includes_blobs) {
      data_set.mutable_content()->clear_blobs();
    }
    handler(std::move(response));
  };
  locate_blobs(context_, record.run_id(), {}, handle_locations);
}

void DataSetService::store_blobs(const pb::RunStatus& record, const Blobs& blobs,
                                 const ResponseHandler& handler) {
  pb::BlobInventory query;
  std::set<std::string> node_names;
  for (const pb::Blob& blob : blobs) {
    query.add_digests(blob.digest());
    std::vector<std::string> names = rank_part_nodes(context_.membership, blob.digest());
    names.resize(std::min(names.size(), kSearchedNodeCount));
    node_names.insert(names.begin(), names.end());
  }
  const auto handle_locations = [=, this](const BlobLocations& locations) {
    copy_blobs(record, blobs, locations, handler);
  };
  locate_blobs(context_, record.run_id(), query, handle_locations, node_names);
}

void DataSetService::copy_blobs(const pb::RunStatus& record, const Blobs& blobs,
                                const BlobLocations& locations, const ResponseHandler& handler) {
  const std::string& own_name = context_.runtime.get_name();
  const int copy_count = record.data_set().data_set().copy_count();
  pb::ClientResponse response;
  std::vector<PartCopy> parts;
  int64_t new_size_bytes = 0;
  std::map<Digest, int64_t> announced_sizes_bytes;
  int64_t announced_bytes = 0;
  for (const pb::Blob& blob : blobs) {
    withdraw_announcement(blob.digest());
    PartCopy part{blob, locations.get_names(blob.digest()), locations.get_names(blob.digest())};
    if (blobs_.contains(blob.digest())) part.source_names.push_back(own_name);
    if (part.source_names.empty()) {
      response.add_missing_digests(blob.digest());
      // The client uploads it next, so a refusal after that would come too late.
      const int missing_count =
          count_missing_copies(context_.membership, blob.digest(), copy_count, {});
      announced_bytes += missing_count * blob.size_bytes();
      announced_sizes_bytes[blob.digest()] = (missing_count + 1) * blob.size_bytes();
      continue;
    }
    // The node that receives the uploads would otherwise keep all of them.
    if (!blobs_.has_any_pin(blob.digest())) std::erase(part.present_names, own_name);
    new_size_bytes += blob.size_bytes() * count_missing_copies(context_.membership, blob.digest(),
                                                               copy_count, part.source_names);
    parts.push_back(std::move(part));
  }
  // A client sends its parts to all nodes in turn, and each knows only of its own.
  const int64_t node_count = announced_bytes > 0 ? std::ssize(context_.membership.get_roster()) : 1;
  if (const Result<void> space = check_disk_space(new_size_bytes + announced_bytes, node_count);
      !space) {
    if (space.error().code == ErrorCode::kResourceExhausted) {
      for (const pb::Blob& blob : blobs) blobs_.release_upload(blob.digest());
    }
    return handler(make_error_response(space.error()));
  }
  for (const auto& [digest, size_bytes] : announced_sizes_bytes) {
    unsampled_size_bytes_ += announced_sizes_bytes_[digest] = size_bytes;
    context_.messenger.start_timer(kSampleDelay,
                                   [this, digest = digest] { withdraw_announcement(digest); });
  }
  // The uploads to this node are recent too.
  int64_t admitted_bytes = new_size_bytes;
  for (const PartCopy& part : parts) {
    if (blobs_.contains(part.blob.digest()) && !blobs_.has_any_pin(part.blob.digest()))
      admitted_bytes += part.blob.size_bytes();
  }
  unsampled_size_bytes_ += admitted_bytes;
  const auto handle_copies = [this, response, handler,
                              admitted_bytes](const std::vector<PartCopy>& copies) {
    context_.messenger.start_timer(
        kSampleDelay, [this, admitted_bytes] { unsampled_size_bytes_ -= admitted_bytes; });
    pb::ClientResponse result = response;
    if (const Result<void> checked = check_copies(context_.membership, copies, result); !checked)
      return handler(make_error_response(checked.error()));
    for (const PartCopy& copy : copies) blobs_.release_upload(copy.blob.digest());
    handler(std::move(result));
  };
  copier_.copy_parts(record.run_id(), copy_count, std::move(parts), handle_copies);
}

void DataSetService::withdraw_announcement(const Digest& digest) {
  if (const auto entry = announced_sizes_bytes_.extract(digest))
    unsampled_size_bytes_ -= entry.mapped();
}

Result<void> DataSetService::check_disk_space(int64_t size_bytes, int64_t node_count) const {
  if (size_bytes == 0) return {};
  const Result<void> space = parareal::check_disk_space(context_, loads_, size_bytes);
  if (space) {
    if (parareal::check_disk_space(context_, loads_,
                                   size_bytes + node_count * unsampled_size_bytes_))
      return {};
    return make_error(ErrorCode::kUnavailable,
                      "the import's next copies need size_bytes={}, and wait until the storage "
                      "nodes report their free space after the previous {} bytes",
                      size_bytes, unsampled_size_bytes_);
  }
  return make_error(space.error().code,
                    "the import's next copies need size_bytes={}, which the live storage nodes "
                    "lack besides the {} bytes that active runs reserve; delete runs or data "
                    "sets, or add storage nodes",
                    size_bytes, count_reserved_disk_bytes(context_));
}

void DataSetService::complete_import(const pb::RunStatus& record, const pb::DataSetContent& content,
                                     const ResponseHandler& handler) {
  pb::DataSetRequest request;
  request.set_data_set_id(record.run_id());
  *request.mutable_complete() = content;
  const auto handle_locations = [this, request, handler](const BlobLocations& locations) {
    pb::ClientResponse response;
    for (const pb::Blob& blob : request.complete().blobs()) {
      if (!has_required_copies(context_.membership, locations.get_names(blob.digest())))
        response.add_missing_digests(blob.digest());
    }
    if (!response.missing_digests().empty()) return handler(std::move(response));
    route_data_set_request(context_, request, handler);
  };
  locate_blobs(context_, record.run_id(), {}, handle_locations);
}

void DataSetService::check_no_run_needs(const std::vector<std::string>& lost_ids,
                                        const ResponseHandler& handle_refusal,
                                        const std::function<void()>& handle_success) {
  if (lost_ids.empty()) return handle_success();
  lister_.list_runs({}, [=](pb::ClientResponse list) {
    if (list.error_code() != 0) return handle_refusal(std::move(list));
    for (const pb::RunStatus& run : list.runs()) {
      for (const std::string& lost_id : lost_ids) {
        if (!may_need_data_set(run, lost_id)) continue;
        return handle_refusal(
            make_error_response(make_error(ErrorCode::kConflict,
                                           "run_id={} may need data_set_id={}, which is lost, or "
                                           "its repeated import; delete the run first",
                                           run.run_id(), lost_id)));
      }
    }
    handle_success();
  });
}

// Its references are lost too, but it gets no new ones.
void DataSetService::delete_lost_data_set(const std::string& data_set_id, bool is_dry_run,
                                          const ResponseHandler& handler) {
  const pb::RunSummary* summary = context_.catalog.find(data_set_id);
  if (summary == nullptr || !summary->is_data_set()) {
    return handler(make_error_response(
        make_error(ErrorCode::kNotFound, "data_set_id={} is unknown", data_set_id)));
  }
  check_no_run_needs({data_set_id}, handler, [this, data_set_id, is_dry_run, handler] {
    if (is_dry_run) return handler({});
    pb::ClientRequest request;
    request.mutable_delete_run();
    route_request(context_, data_set_id, request, [handler](const pb::ClientResponse& response) {
      handler(response.is_run_deleted() ? pb::ClientResponse() : response);
    });
  });
}

}  // namespace parareal
