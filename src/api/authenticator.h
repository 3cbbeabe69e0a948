// Maps a bearer token to its principal.
//
// A named token is a record's ID and a secret, whose digest that record has. A node accepts it only
// on the strength of a quorum read that began less than kTokenLease before the request. No node
// therefore accepts it once kTokenLease has passed since the record's deletion.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/backend.h"
#include "api/principal.h"
#include "common/digest.h"

namespace parareal::api {

inline constexpr std::chrono::milliseconds kTokenLease{3000};
// A token's record has this prefix before its name, so no data set's name equals it.
inline constexpr std::string_view kTokenNamePrefix = "token/";

// `secret` has 32 bytes.
std::string format_token(const std::string& token_id, const std::string& secret);
// Requires a record with an access_token.
Principal make_principal(const pb::DataSet& record);

class Authenticator {
 public:
  using Clock = std::chrono::steady_clock;

  // Unlike Clock::now, it includes the time for which the host was suspended.
  static Clock::time_point get_boot_time();

  Authenticator(std::string_view cluster_token, Backend& backend,
                std::function<Clock::time_point()> get_time = get_boot_time);

  void set_cluster_token(std::string_view token) { cluster_token_digest_ = compute_digest(token); }
  // `authorization` is the value of that header.
  bool has_cluster_token(std::string_view authorization) const;
  // Fails with kUnauthenticated, or with kUnavailable if the token's record cannot be read.
  void authenticate(std::string_view authorization, const Callback<Principal>& callback);

 private:
  struct Lookup {
    Clock::time_point start_time;
    bool is_unverified;  // No earlier read has found the token.
    std::vector<Callback<pb::DataSet>> callbacks{};
  };
  struct Entry {
    std::optional<pb::DataSet> record;
    Clock::time_point read_start_time;  // Of `record`.
    std::shared_ptr<Lookup> lookup;     // The latest, until it has ended.
  };

  void read_record(const std::string& token_id, const Callback<pb::DataSet>& callback);
  void start_queued_lookups();
  void start_lookup(const std::string& token_id, const std::shared_ptr<Lookup>& lookup);
  void end_lookup(const std::string& token_id, const std::shared_ptr<Lookup>& lookup,
                  const Result<pb::DataSet>& record);

  Digest cluster_token_digest_;
  Backend& backend_;
  const std::function<Clock::time_point()> get_time_;
  std::map<std::string, Entry> entries_by_id_;
  // The unverified lookups that have not begun, with their token IDs. Each holds a connection, so
  // the server's limit of connections bounds their number.
  std::deque<std::pair<std::string, std::shared_ptr<Lookup>>> queued_lookups_;
  int unverified_count_ = 0;  // Of those that have begun.
  bool is_starting_lookups_ = false;
};

}  // namespace parareal::api
