// An ObjectStore on the S3 protocol, with path-style URLs and Signature Version 4.
#include <openssl/evp.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <chrono>
#include <mutex>
#include <thread>

#include "delivery/curl_library.h"
#include "delivery/object_store.h"
#include "job/delivery_target.h"

namespace parareal {
namespace {

constexpr long kConnectTimeoutS = 5;
constexpr std::chrono::seconds kSilenceTimeout{30};
// A server may take minutes to complete a multipart upload.
constexpr std::chrono::seconds kCompletionSilenceTimeout{600};
// The delay doubles with each repetition of a request.
constexpr std::chrono::milliseconds kFirstRetryDelay{25};
constexpr int kMaxRetryCount = 5;
constexpr long kUploadBufferSizeBytes = 512 << 10;

struct Response {
  long status_code = 0;
  std::string etag;
  std::string body;
};

struct Transfer {
  const std::atomic<bool>& stop_flag;
  std::chrono::seconds silence_timeout;
  std::chrono::steady_clock::time_point progress_time = std::chrono::steady_clock::now();
  curl_off_t size_bytes = 0;
};

std::string encode_md5(std::string_view content) {
  const std::string digest = compute_md5(content);
  std::array<unsigned char, 32> text{};
  const int length =
      EVP_EncodeBlock(text.data(), reinterpret_cast<const unsigned char*>(digest.data()),
                      static_cast<int>(digest.size()));
  return {text.begin(), text.begin() + length};
}

// Returns the text after the first `start_tag`, or the empty string.
std::string extract_element(std::string_view body, std::string_view start_tag) {
  const size_t start = body.find(start_tag);
  if (start == std::string_view::npos) return "";
  body.remove_prefix(start + start_tag.size());
  return std::string(body.substr(0, body.find('<')));
}

// The rest of an error's body may quote the access key and the signature.
std::string extract_error_code(std::string_view body) {
  const std::string code = extract_element(body, "<Code>");
  return is_portable_name(code) ? " " + code : "";
}

// Each request is idempotent, or else its repetition fails with a conflict or leaves an unused
// upload.
bool should_repeat(const Result<Response>& response) {
  if (!response) return true;
  const long status = response->status_code;
  // The failure of a multipart upload's completion can follow the status 200.
  return status >= 500 || status == 408 || status == 429 ||
         (status == 200 && response->etag.empty() &&
          response->body.find("<Error>") != std::string::npos) ||
         (status == 400 && extract_error_code(response->body) == " RequestTimeout");
}

class BucketStore final : public ObjectStore {
 public:
  BucketStore(const CurlLibrary& curl, StoreConfig config, StopFlag stop_flag)
      : curl_(curl), config_(std::move(config)), stop_flag_(std::move(stop_flag)) {}

  std::string get_url(const std::string& key) const override {
    return fmt::format("s3://{}/{}", config_.bucket, key);
  }

  Result<std::string> write_object(const std::string& key, std::string_view content) override {
    return put_object(key, content, "");
  }

  Result<std::string> write_stream(const std::string& key, int64_t size_bytes,
                                   const StreamReader& read_bytes) override {
    if (size_bytes <= kStreamPartSizeBytes) {
      std::string content(size_bytes, '\0');
      RETURN_IF_ERROR(read_bytes(std::as_writable_bytes(std::span(content))));
      return write_object(key, content);
    }
    const Result<Response> upload = send_request("POST", key, "", "", "?uploads=");
    RETURN_IF_ERROR(upload);
    const std::string id_parameter =
        "uploadId=" + escape_text(extract_element(upload->body, "<UploadId>"));
    Result<std::string> version = upload_parts(key, id_parameter, size_bytes, read_bytes);
    if (!version) std::ignore = send_request("DELETE", key, "", "", "?" + id_parameter);
    return version;
  }

  Result<std::string> replace_object(const std::string& key, std::string_view content,
                                     const std::string& expected_version) override {
    if (expected_version.empty()) return put_object(key, content, "If-None-Match: *");
    Result<std::string> version = put_object(key, content, "If-Match: " + expected_version);
    if (version || version.error().code != ErrorCode::kConflict) return version;
    const Result<std::string> stored_version = read_version(key);
    RETURN_IF_ERROR(stored_version);
    if (*stored_version != expected_version) return version;
    // Some servers match only an ETag without its quotes.
    return put_object(key, content,
                      "If-Match: " + boost::replace_all_copy(expected_version, "\"", ""));
  }

  Result<std::string> read_version(const std::string& key) override {
    const Result<Response> response = send_request("HEAD", key);
    RETURN_IF_ERROR(response);
    return response->status_code == 200 ? response->etag : "";
  }

  Result<std::optional<StoredObject>> read_object(const std::string& key) override {
    const Result<Response> response = send_request("GET", key);
    RETURN_IF_ERROR(response);
    if (response->status_code != 200) return {std::nullopt};
    return {StoredObject{response->body, response->etag}};
  }

 private:
  using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
  using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

  static size_t append_body(char* bytes, size_t /*element_size*/, size_t size_bytes,
                            void* context) {
    std::string& body = *static_cast<std::string*>(context);
    return body.append(bytes, size_bytes).size() <= kMaxReadObjectSizeBytes ? size_bytes : 0;
  }

  // A result of 1 ends the request.
  static int check_transfer(void* context, curl_off_t, curl_off_t received_bytes, curl_off_t,
                            curl_off_t sent_bytes) {
    Transfer& transfer = *static_cast<Transfer*>(context);
    const auto now = std::chrono::steady_clock::now();
    const curl_off_t size_bytes = received_bytes + sent_bytes;
    if (std::exchange(transfer.size_bytes, size_bytes) != size_bytes) transfer.progress_time = now;
    return transfer.stop_flag || now - transfer.progress_time > transfer.silence_timeout ? 1 : 0;
  }

  // A handle keeps its connection.
  Handle take_handle() {
    const std::scoped_lock lock(mutex_);
    if (idle_handles_.empty()) return {curl_.easy_init(), curl_.easy_cleanup};
    Handle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    return handle;
  }

  void return_handle(Handle handle) {
    curl_.easy_reset(handle.get());
    const std::scoped_lock lock(mutex_);
    idle_handles_.push_back(std::move(handle));
  }

  std::string escape_text(const std::string& text) const {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(
        curl_.easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_.free);
    return escaped.get();
  }

  // libcurl 7.88 signs the path and the query as they are given, so both must be canonical.
  std::string format_request_url(const std::string& key, const std::string& query) const {
    return fmt::format("{}/{}/{}{}", config_.endpoint, config_.bucket,
                       boost::replace_all_copy(escape_text(key), "%2F", "/"), query);
  }

  Result<std::string> put_object(const std::string& key, std::string_view content,
                                 const std::string& condition) {
    const Result<Response> response = send_request("PUT", key, content, condition);
    RETURN_IF_ERROR(response);
    return response->etag;
  }

  Result<std::string> upload_parts(const std::string& key, const std::string& id_parameter,
                                   int64_t size_bytes, const StreamReader& read_bytes) {
    std::string parts;
    int part_count = 0;
    RETURN_IF_ERROR(read_parts(
        size_bytes, kStreamPartSizeBytes, read_bytes, [&](std::string_view part) -> Result<void> {
          const Result<Response> response = send_request(
              "PUT", key, part, "", fmt::format("?partNumber={}&{}", ++part_count, id_parameter));
          RETURN_IF_ERROR(response);
          parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>",
                               part_count, response->etag);
          return {};
        }));
    const Result<Response> response = send_request(
        "POST", key, "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>", "",
        "?" + id_parameter);
    RETURN_IF_ERROR(response);
    // A failure can follow the status 200.
    if (response->body.find("<CompleteMultipartUploadResult") == std::string::npos) {
      return make_error(ErrorCode::kUnavailable, "cannot complete the upload of {}:{}",
                        get_url(key), extract_error_code(response->body));
    }
    // Servers differ in how the response spells the ETag, and some omit it.
    Result<std::string> version = read_version(key);
    if (!version || !version->empty()) return version;
    return make_error(ErrorCode::kUnavailable, "{} is absent after its upload", get_url(key));
  }

  HeaderList make_headers(bool is_upload, std::string_view content,
                          const std::string& condition) const {
    std::vector<std::string> lines{"x-amz-content-sha256: " + format_hex(compute_digest(content))};
    if (is_upload) {
      // Some servers do not compare the body with its SHA-256 digest.
      lines.push_back("Content-MD5: " + encode_md5(content));
      lines.emplace_back("Content-Type: application/octet-stream");
    }
    if (!condition.empty()) lines.push_back(condition);
    curl_slist* headers = nullptr;
    for (const std::string& line : lines) headers = curl_.slist_append(headers, line.c_str());
    return {headers, curl_.slist_free_all};
  }

  void set_connection_options(CURL* handle) const {
    curl_.easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_.easy_setopt(handle, CURLOPT_PROXY, "");
    curl_.easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    curl_.easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_.easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutS);
    curl_.easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kUploadBufferSizeBytes);
    curl_.easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_.easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_transfer);
    curl_.easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + config_.region + ":s3").c_str());
    curl_.easy_setopt(handle, CURLOPT_USERNAME, config_.access_key_id.c_str());
    curl_.easy_setopt(handle, CURLOPT_PASSWORD, config_.secret_access_key.c_str());
    if (!config_.ca_file.empty())
      curl_.easy_setopt(handle, CURLOPT_CAINFO, config_.ca_file.c_str());
  }

  // Fails only without a response.
  Result<Response> perform_request(const std::string& method, const std::string& key,
                                   std::string_view content, const std::string& condition,
                                   const std::string& query) {
    const bool is_upload = method == "PUT" || method == "POST";
    const HeaderList headers = make_headers(is_upload, content, condition);
    Handle owned_handle = take_handle();
    CURL* handle = owned_handle.get();
    Response response;
    set_connection_options(handle);
    const bool is_completion = method == "POST" && !content.empty();
    Transfer transfer{*stop_flag_, is_completion ? kCompletionSilenceTimeout : kSilenceTimeout};
    curl_.easy_setopt(handle, CURLOPT_XFERINFODATA, &transfer);
    curl_.easy_setopt(handle, CURLOPT_URL, format_request_url(key, query).c_str());
    curl_.easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_.easy_setopt(handle, CURLOPT_CUSTOMREQUEST, method.c_str());
    if (method == "HEAD") curl_.easy_setopt(handle, CURLOPT_NOBODY, 1L);
    if (is_upload) {
      curl_.easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t(content.size()));
      curl_.easy_setopt(handle, CURLOPT_POSTFIELDS, std::span(content).data());
    }
    curl_.easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
    curl_.easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
    const CURLcode code = curl_.easy_perform(handle);
    curl_.easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status_code);
    if (curl_header* etag = nullptr;
        curl_.easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK)
      response.etag = etag->value;
    return_handle(std::move(owned_handle));
    if (code == CURLE_OK) return response;
    const bool is_silent = code == CURLE_ABORTED_BY_CALLBACK && !*stop_flag_;
    return Error{ErrorCode::kUnavailable,
                 curl_.easy_strerror(is_silent ? CURLE_OPERATION_TIMEDOUT : code)};
  }

  // The response has the status 200 or, unless the method is PUT or POST, 404.
  Result<Response> send_request(const std::string& method, const std::string& key,
                                std::string_view content = "", const std::string& condition = "",
                                const std::string& query = "") {
    Result<Response> response = perform_request(method, key, content, condition, query);
    for (int retry_index = 0;
         retry_index < kMaxRetryCount && should_repeat(response) && !*stop_flag_; ++retry_index) {
      std::this_thread::sleep_for(kFirstRetryDelay * (1 << retry_index));
      response = perform_request(method, key, content, condition, query);
    }
    const std::string request = fmt::format("{} {} at {}", method, get_url(key), config_.endpoint);
    if (!response)
      return make_error(ErrorCode::kUnavailable, "{}: {}", request, response.error().message);
    const long status = response->status_code;
    if (status == 200 && method != "POST" && response->etag.empty())
      return make_error(ErrorCode::kUnavailable, "{}: the response has no ETag", request);
    if (status == 200 || (status == 404 && method != "PUT" && method != "POST")) return response;
    const std::string error_code = extract_error_code(response->body);
    const bool is_conflict = status == 409 || status == 412 || error_code == " NoSuchKey";
    return make_error(is_conflict ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                      "{}: HTTP status {}{}", request, status, error_code);
  }

  const CurlLibrary curl_;
  const StoreConfig config_;
  const StopFlag stop_flag_;
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_bucket_store(StoreConfig config, StopFlag stop_flag) {
  const Result<CurlLibrary>& curl = load_curl_library();
  RETURN_IF_ERROR(curl);
  return {std::make_shared<BucketStore>(*curl, std::move(config), std::move(stop_flag))};
}

}  // namespace parareal
