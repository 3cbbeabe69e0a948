#include "protocol/slices/required_blobs.h"

#include "protocol/blobs/job_blobs.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {

std::vector<RequiredBlob> list_required_blobs(const pb::Register& value,
                                              const std::vector<pb::SavedSlice>& slices) {
  std::vector<RequiredBlob> blobs;
  for (const JobBlob& input : list_job_blobs(value.definition().job())) {
    pb::CopyRequest request;
    request.set_digest(input.blob.digest());
    request.set_size_bytes(input.blob.size_bytes());
    for (const pb::NodeReference& holder : value.summary().holders()) {
      request.add_source_names(holder.name());
    }
    blobs.push_back({input.description, std::move(request)});
  }
  const pb::DataSet& data_set = value.definition().data_set();
  for (const pb::Blob& blob : data_set.content().blobs()) {
    RequiredBlob& part = blobs.emplace_back();
    part.description = fmt::format("a part of data set {:?}", data_set.name());
    part.request.set_digest(blob.digest());
    part.request.set_size_bytes(blob.size_bytes());
    part.is_part = true;
  }
  for (int index = 0; index < std::ssize(slices); ++index) {
    const pb::SavedSlice& slice = slices[index];
    if (slice.revision() == 0) continue;
    for (const BlobRole role : list_blob_roles(slice)) {
      pb::CopyRequest request = index == slice.certificate().slice_index()
                                    ? make_copy_request(slices, index, role)
                                    : make_copy_request(slice, role);
      blobs.push_back({fmt::format("an array of slice {}", slice.certificate().slice_index()),
                       std::move(request), /*has_listed_copies=*/true});
    }
  }
  return blobs;
}

}  // namespace parareal
