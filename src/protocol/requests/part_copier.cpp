#include "protocol/requests/part_copier.h"

#include <algorithm>
#include <memory>

#include "protocol/placement/part_placement.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

constexpr int kMaxConcurrentPartCount = 8;

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

}  // namespace

std::vector<std::string> choose_copy_nodes(const Membership& membership, const Digest& digest,
                                           int copy_count,
                                           const std::vector<std::string>& present_names,
                                           const std::set<std::string>& excluded_names) {
  const auto is_present = std::bind_front(contains_name, std::cref(present_names));
  std::vector<std::string> candidates = rank_part_nodes(membership, digest);
  std::erase_if(candidates, [&](const std::string& name) {
    return excluded_names.contains(name) || membership.find(name)->mode() != pb::NODE_MODE_ACTIVE ||
           !(is_present(name) || membership.is_eligible(name));
  });
  std::ranges::stable_partition(candidates, is_present);
  std::map<std::string_view, int> counts_by_domain;
  const auto get_domain_count = [&](const std::string& name) -> int& {
    return counts_by_domain[membership.get_failure_domain(name)];
  };
  std::vector<std::string> names;
  while (std::ssize(names) < copy_count && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, get_domain_count);
    ++get_domain_count(*best);
    names.push_back(std::move(*best));
    candidates.erase(best);
  }
  // A node with bad links is the last resort for a required copy that other nodes have failed.
  if (excluded_names.empty() || has_required_copies(membership, names)) return names;
  for (std::string& name : rank_part_nodes(membership, digest)) {
    if (membership.is_eligible_despite_links(name) && membership.has_bad_links(name) &&
        !excluded_names.contains(name) && get_domain_count(name) == 0) {
      names.push_back(std::move(name));
      break;
    }
  }
  return names;
}

int count_missing_copies(const Membership& membership, const Digest& digest, int copy_count,
                         const std::vector<std::string>& present_names) {
  return static_cast<int>(std::ranges::count_if(
      choose_copy_nodes(membership, digest, copy_count, present_names),
      [&](const std::string& name) { return !contains_name(present_names, name); }));
}

bool has_all_copies(const Membership& membership, int copy_count,
                    const std::vector<std::string>& names) {
  int node_count = 0;
  int present_count = 0;
  std::set<std::string_view> domains;
  std::set<std::string_view> present_domains;
  for (const pb::Member* member : membership.get_roster()) {
    if (member->mode() != pb::NODE_MODE_ACTIVE || !membership.is_alive(*member)) continue;
    ++node_count;
    domains.insert(member->process().failure_domain());
    if (!contains_name(names, member->name())) continue;
    ++present_count;
    present_domains.insert(member->process().failure_domain());
  }
  return present_count >= std::min(copy_count, node_count) &&
         present_domains.size() >= std::min<size_t>(copy_count, domains.size());
}

bool has_required_copies(const Membership& membership, const std::vector<std::string>& names) {
  std::set<std::string_view> domains;
  for (const std::string& name : names) {
    if (membership.find(name)->mode() == pb::NODE_MODE_ACTIVE)
      domains.insert(membership.get_failure_domain(name));
  }
  return domains.size() >= kRequiredCopyCount;
}

class PartCopier::Batch : public std::enable_shared_from_this<Batch> {
 public:
  Batch(PartCopier& copier, std::string data_set_id, int copy_count, std::vector<PartCopy> parts,
        Handler handler)
      : copier_(copier),
        data_set_id_(std::move(data_set_id)),
        copy_count_(copy_count),
        parts_(std::move(parts)),
        handler_(std::move(handler)) {}

  void start_parts() {
    while (next_index_ < parts_.size() && calls_by_index_.size() < kMaxConcurrentPartCount)
      advance_part(next_index_++);
    if (calls_by_index_.empty()) handler_(parts_);
  }

 private:
  struct Calls {
    std::set<std::string> pending_names;
    std::set<std::string> failed_names;
  };

  void advance_part(size_t index) {
    const PartCopy& part = parts_[index];
    Calls& calls = calls_by_index_[index];
    for (const std::string& name :
         choose_copy_nodes(copier_.context_.membership, part.blob.digest(), copy_count_,
                           part.present_names, calls.failed_names)) {
      if (contains_name(part.confirmed_names, name) || !calls.pending_names.insert(name).second)
        continue;
      copier_.requests_.call_node(
          name, make_request(part),
          std::bind_front(&Batch::handle_reply, shared_from_this(), index, name));
    }
    if (calls.pending_names.empty()) calls_by_index_.erase(index);
  }

  pb::Envelope make_request(const PartCopy& part) const {
    pb::Envelope message = make_envelope(data_set_id_);
    pb::CopyRequest& request = *message.mutable_copy_request();
    request.set_digest(part.blob.digest());
    request.set_size_bytes(part.blob.size_bytes());
    request.mutable_source_names()->Assign(part.source_names.begin(), part.source_names.end());
    // The recipient then also asks a source that lacked the blob before its upload.
    request.set_submission_id(submission_id_);
    request.set_accepts_progress(copier_.awaits_slow_copies_);
    return message;
  }

  void handle_reply(size_t index, const std::string& name, const pb::Envelope* reply) {
    PartCopy& part = parts_[index];
    Calls& calls = calls_by_index_.at(index);
    calls.pending_names.erase(name);
    if (reply && reply->copy_result().is_stored() && !reply->copy_result().is_sender_draining()) {
      part.confirmed_names.push_back(name);
    } else if (!reply || !reply->copy_result().is_in_progress()) {
      calls.failed_names.insert(name);
      part.lacks_space |= reply && reply->copy_result().lacks_space();
      part.has_timed_out |= reply == nullptr;
    }
    advance_part(index);
    start_parts();
  }

  PartCopier& copier_;
  const std::string data_set_id_;
  const int copy_count_;
  const uint64_t submission_id_ = copier_.context_.runtime.generate_id();
  std::vector<PartCopy> parts_;
  Handler handler_;
  size_t next_index_ = 0;
  std::map<size_t, Calls> calls_by_index_;
};

void PartCopier::copy_parts(const std::string& data_set_id, int copy_count,
                            std::vector<PartCopy> parts, Handler handler) {
  std::make_shared<Batch>(*this, data_set_id, copy_count, std::move(parts), std::move(handler))
      ->start_parts();
}

}  // namespace parareal
