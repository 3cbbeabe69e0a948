#include "delivery/curl_library.h"

#include <dlfcn.h>

namespace parareal {
namespace {

// The earliest version whose signatures were tested against a server.
constexpr unsigned kMinVersionNumber = CURL_VERSION_BITS(7, 88, 0);

Result<CurlLibrary> open_library() {
  void* handle = dlopen("libcurl.so.4", RTLD_NOW);
  if (handle == nullptr) handle = dlopen("libcurl-gnutls.so.4", RTLD_NOW);
  const auto find_function = [handle]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(dlsym(handle, name));
    return function != nullptr;
  };
  CurlLibrary library{};
  decltype(&curl_version_info) get_version = nullptr;
  decltype(&curl_global_init) initialize_library = nullptr;
  if (handle != nullptr && find_function(library.easy_init, "curl_easy_init") &&
      find_function(library.easy_cleanup, "curl_easy_cleanup") &&
      find_function(library.easy_reset, "curl_easy_reset") &&
      find_function(library.easy_setopt, "curl_easy_setopt") &&
      find_function(library.easy_perform, "curl_easy_perform") &&
      find_function(library.easy_getinfo, "curl_easy_getinfo") &&
      find_function(library.easy_header, "curl_easy_header") &&
      find_function(library.easy_escape, "curl_easy_escape") &&
      find_function(library.easy_strerror, "curl_easy_strerror") &&
      find_function(library.slist_append, "curl_slist_append") &&
      find_function(library.slist_free_all, "curl_slist_free_all") &&
      find_function(library.free, "curl_free") && find_function(get_version, "curl_version_info") &&
      find_function(initialize_library, "curl_global_init") &&
      get_version(CURLVERSION_NOW)->version_num >= kMinVersionNumber &&
      initialize_library(CURL_GLOBAL_DEFAULT) == CURLE_OK) {
    return library;
  }
  return Error{
      ErrorCode::kInvalidArgument,
      "a store with an endpoint needs libcurl.so.4, version 7.88 or later (Debian: libcurl4)"};
}

}  // namespace

const Result<CurlLibrary>& load_curl_library() {
  static const Result<CurlLibrary> library = open_library();
  return library;
}

}  // namespace parareal
