#include "api/authenticator.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <ctime>
#include <utility>

#include "api/node_client.h"
#include "job/data_set_name.h"

namespace parareal::api {
namespace {

constexpr std::string_view kScheme = "Bearer ";
constexpr std::string_view kTokenPrefix = "prt_";
constexpr size_t kTokenIdLength = 16;
// A token in use is read again after this, so that its requests do not wait.
constexpr std::chrono::milliseconds kRenewalAge{1000};
// Bounds the concurrent quorum reads that clients without a valid token can cause.
constexpr int kMaxUnverifiedIdCount = 32;

std::string extract_token(std::string_view authorization) {
  if (!boost::istarts_with(authorization, kScheme)) return {};
  return boost::trim_copy(std::string(authorization.substr(kScheme.size())));
}

// Comparing digests makes the time independent of the secret's length too.
bool has_digest(std::string_view secret, const Digest& digest) {
  return digest.size() == kDigestSizeBytes &&
         CRYPTO_memcmp(compute_digest(secret).data(), digest.data(), kDigestSizeBytes) == 0;
}

Error make_refusal() {
  return {ErrorCode::kUnauthenticated,
          "the Authorization header is missing or wrong, or its token was revoked; expected "
          "\"Bearer TOKEN\" with a token of `parareal token issue`, or the content of the "
          "cluster's token file"};
}

Result<pb::DataSet> extract_token_record(const Result<pb::ClientResponse>& answer) {
  if (!answer && answer.error().code != ErrorCode::kNotFound) {
    return make_error(ErrorCode::kUnavailable, "cannot check the token: {}",
                      answer.error().message);
  }
  if (!answer || !answer->run().data_set().data_set().has_access_token()) return make_refusal();
  return answer->run().data_set().data_set();
}

}  // namespace

std::string format_token(const std::string& token_id, const std::string& secret) {
  return fmt::format("{}{}_{}", kTokenPrefix, token_id, format_hex(secret));
}

Principal make_principal(const pb::DataSet& record) {
  return {record.access_token().role(),
          record.name().substr(std::min(kTokenNamePrefix.size(), record.name().size())),
          record.owner()};
}

Authenticator::Clock::time_point Authenticator::get_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Clock::time_point(std::chrono::seconds(time.tv_sec) +
                           std::chrono::nanoseconds(time.tv_nsec));
}

Authenticator::Authenticator(std::string_view cluster_token, Backend& backend,
                             std::function<Clock::time_point()> get_time)
    : cluster_token_digest_(compute_digest(cluster_token)),
      backend_(backend),
      get_time_(std::move(get_time)) {}

bool Authenticator::has_cluster_token(std::string_view authorization) const {
  const std::string token = extract_token(authorization);
  return !token.empty() && has_digest(token, cluster_token_digest_);
}

void Authenticator::authenticate(std::string_view authorization,
                                 const Callback<Principal>& callback) {
  if (has_cluster_token(authorization)) return callback(Principal{pb::TOKEN_ROLE_OPERATOR});
  const std::string token = extract_token(authorization);
  const size_t secret_offset = kTokenPrefix.size() + kTokenIdLength + 1;
  if (token.size() < secret_offset) return callback(make_refusal());
  const std::string token_id = token.substr(kTokenPrefix.size(), kTokenIdLength);
  const Result<std::string> secret = parse_digest(token.substr(secret_offset));
  if (!secret || !is_data_set_id(token_id) || token != format_token(token_id, *secret))
    return callback(make_refusal());
  read_record(token_id, [secret = *secret, callback](const Result<pb::DataSet>& record) {
    if (!record) return callback(record.error());
    if (!has_digest(secret, record->access_token().secret_digest()))
      return callback(make_refusal());
    callback(make_principal(*record));
  });
}

void Authenticator::read_record(const std::string& token_id,
                                const Callback<pb::DataSet>& callback) {
  const Clock::time_point now = get_time_();
  Entry& entry = entries_by_id_[token_id];
  const Clock::duration age = entry.record ? now - entry.read_start_time : Clock::duration::max();
  const bool needs_lookup =
      age >= kRenewalAge && (!entry.lookup || now - entry.lookup->start_time >= kTokenLease);
  if (needs_lookup) entry.lookup = std::make_shared<Lookup>(Lookup{now, !entry.record});
  const std::shared_ptr<Lookup> lookup = entry.lookup;
  if (age < kTokenLease) {
    callback(*entry.record);
  } else {
    lookup->callbacks.push_back(callback);
  }
  if (!needs_lookup) return;
  if (!lookup->is_unverified) return start_lookup(token_id, lookup);
  queued_lookups_.emplace_back(token_id, lookup);
  start_queued_lookups();
}

void Authenticator::start_queued_lookups() {
  // A lookup may end before start_lookup returns.
  if (std::exchange(is_starting_lookups_, true)) return;
  while (unverified_count_ < kMaxUnverifiedIdCount && !queued_lookups_.empty()) {
    const auto [token_id, lookup] = std::move(queued_lookups_.front());
    queued_lookups_.pop_front();
    ++unverified_count_;
    start_lookup(token_id, lookup);
  }
  is_starting_lookups_ = false;
}

void Authenticator::start_lookup(const std::string& token_id,
                                 const std::shared_ptr<Lookup>& lookup) {
  pb::ClientRequest request;
  request.mutable_data_set()->set_data_set_id(token_id);
  request.mutable_data_set()->mutable_get();
  send_node_request(backend_, request, [=, this](const Result<pb::ClientResponse>& answer) {
    end_lookup(token_id, lookup, extract_token_record(answer));
  });
}

void Authenticator::end_lookup(const std::string& token_id, const std::shared_ptr<Lookup>& lookup,
                               const Result<pb::DataSet>& record) {
  Entry& entry = entries_by_id_[token_id];
  if (entry.lookup == lookup) entry.lookup.reset();
  if (record) {
    entry.read_start_time =
        entry.record ? std::max(entry.read_start_time, lookup->start_time) : lookup->start_time;
    entry.record = *record;
  } else if (record.error().code == ErrorCode::kUnauthenticated) {
    entry.record.reset();
  }
  if (!entry.record && !entry.lookup) entries_by_id_.erase(token_id);
  for (const Callback<pb::DataSet>& callback : lookup->callbacks) callback(record);
  if (!lookup->is_unverified) return;
  --unverified_count_;
  start_queued_lookups();
}

}  // namespace parareal::api
