#include "worker/hooked_library.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <vector>

#include "common/file.h"
#include "worker/load_hook.h"

asm(".pushsection .rodata\n"
    "load_hook_begin:\n"
    ".incbin \"" LOAD_HOOK_PATH
    "\"\n"
    "load_hook_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char load_hook_begin[], load_hook_end[];

namespace parareal {
namespace {

thread_local std::function<void()> pending_callback;

void invoke_pending_callback() { pending_callback(); }

// Returns load_hook.c as a library that depends on `path`, and calls invoke_pending_callback.
std::string make_hook_image(const std::string& path) {
  std::string image(load_hook_begin, load_hook_end);
  const auto address = std::bit_cast<std::array<char, 8>>(&invoke_pending_callback);
  std::ranges::copy(address, &image.at(image.find(PARAREAL_LOAD_HOOK_PLACEHOLDER)));
  std::copy_n(path.c_str(), path.size() + 1, &image.at(image.find(std::string(PATH_MAX, '@'))));
  return image;
}

}  // namespace

Result<void*> open_hooked_library(const std::filesystem::path& path,
                                  const RelocationCallback& callback) {
  // This also bounds the length of `path` by that of its placeholder.
  RETURN_IF_ERROR(open_file(path, O_RDONLY));
  const std::string image = make_hook_image(path);
  const FileDescriptor file(memfd_create("load_hook", MFD_CLOEXEC));
  if (file.get() < 0 || !write_exactly(file.get(), std::as_bytes(std::span(image))))
    return make_errno_error("create", "a memory file");
  const std::string hook_path = fmt::format("/proc/self/fd/{}", file.get());
  link_map* executable = nullptr;
  dlinfo(dlopen(nullptr, RTLD_NOW), RTLD_DI_LINKMAP, static_cast<void*>(&executable));
  pending_callback = [&] {
    link_map* library = executable;
    while (library->l_name != hook_path) library = library->l_next;
    std::vector<link_map*> libraries;
    while ((library = library->l_next) != nullptr) libraries.push_back(library);
    callback(libraries);
  };
  void* hook = dlopen(hook_path.c_str(), RTLD_NOW | RTLD_LOCAL);
  pending_callback = nullptr;
  void* library = hook == nullptr ? nullptr : dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) return Error{ErrorCode::kInvalidArgument, dlerror()};
  dlclose(hook);
  return library;
}

}  // namespace parareal
