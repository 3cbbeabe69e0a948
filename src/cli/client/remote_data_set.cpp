#include "cli/client/remote_data_set.h"

#include "job/data_set_name.h"

namespace parareal::cli {

Result<nlohmann::json> get_data_set_status(ClusterClient& client, const std::string& key) {
  if (!is_data_set_id(key)) RETURN_IF_ERROR(check_data_set_name(key));
  return client.call("GET", "/v1/data-sets/" + key);
}

Result<std::string> download_data_set_blob(ClusterClient& client, const std::string& data_set_id,
                                           const Digest& digest) {
  return client.download_blob("/v1/data-sets/" + data_set_id, digest);
}

}  // namespace parareal::cli
