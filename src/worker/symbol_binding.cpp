#include "worker/symbol_binding.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "common/file.h"
#include "worker/file_locations.h"

namespace parareal {
namespace {

// Memory passes between the library and libc, so they must share one allocator.
bool is_allocation_function(std::string_view name) {
  constexpr std::array kNames = {"aligned_alloc",  "calloc",  "free",         "malloc", "memalign",
                                 "posix_memalign", "realloc", "reallocarray", "valloc"};
  return std::ranges::count(kNames, name) > 0;
}

Result<void> write_address(Elf64_Addr slot_address, Elf64_Addr address, const char* library_path) {
  void* slot = std::bit_cast<void*>(slot_address);
  const Elf64_Addr page_offset = slot_address % getpagesize();
  if (mprotect(std::bit_cast<void*>(slot_address - page_offset), page_offset + sizeof(address),
               PROT_READ | PROT_WRITE) != 0) {
    return make_errno_error("bind the symbols of", library_path);
  }
  std::memcpy(slot, &address, sizeof(address));
  return {};
}

// Null unless `library` itself defines the symbol.
void* find_definition(const link_map* library, const char* name) {
  void* handle = dlopen(library->l_name, RTLD_NOW | RTLD_NOLOAD);
  void* address = handle == nullptr ? nullptr : dlsym(handle, name);
  dl_find_object owner{};
  return _dl_find_object(address, &owner) == 0 && owner.dlfo_link_map == library ? address
                                                                                 : nullptr;
}

bool is_process_symbol(const char* name, const void* address) {
  // dlsym omits obsolete symbols, which have only glibc's first version.
  return address != nullptr && (address == dlsym(RTLD_DEFAULT, name) ||
                                address == dlvsym(RTLD_DEFAULT, name, "GLIBC_2.2.5"));
}

// Code is read-only, so no initializer has stored a value at such an `address`. It may have in a
// variable of glibc, or in the state of another library, such as libstdc++.
bool is_glibc_function(const void* address) {
  // glibc resolves `time` into the vDSO.
  constexpr std::array kLibraryNames = {"/libc.so.6", "/libm.so.6", "linux-vdso.so.1"};
  Dl_info info;
  void* entry = nullptr;
  if (dladdr1(address, &info, &entry, RTLD_DL_SYMENT) == 0) return false;
  // The implementation of an indirect function has no dynamic symbol.
  const auto* symbol = static_cast<const Elf64_Sym*>(entry);
  if (symbol != nullptr && ELF64_ST_TYPE(symbol->st_info) != STT_FUNC) return false;
  const std::string_view path = info.dli_fname;
  return std::ranges::any_of(kLibraryNames, [&](const char* name) { return path.ends_with(name); });
}

Result<void> bind_references(const link_map* map, std::span<const link_map* const> libraries) {
  // glibc has added the load address to the addresses among these.
  std::map<Elf64_Sxword, Elf64_Xword> values;
  for (const Elf64_Dyn* entry = map->l_ld; entry->d_tag != DT_NULL; ++entry)
    values[entry->d_tag] = entry->d_un.d_val;
  const auto* versions = std::bit_cast<const Elf64_Versym*>(values[DT_VERSYM]);
  for (const auto& [table_tag, size_tag] :
       {std::pair(DT_RELA, DT_RELASZ), std::pair(DT_JMPREL, DT_PLTRELSZ)}) {
    for (const Elf64_Rela& relocation :
         std::span(std::bit_cast<const Elf64_Rela*>(values[table_tag]),
                   values[size_tag] / sizeof(Elf64_Rela))) {
      const Elf64_Xword type = ELF64_R_TYPE(relocation.r_info);
      if (type != R_X86_64_JUMP_SLOT && type != R_X86_64_GLOB_DAT && type != R_X86_64_64) continue;
      const size_t symbol_index = ELF64_R_SYM(relocation.r_info);
      const Elf64_Sym& symbol = std::bit_cast<const Elf64_Sym*>(values[DT_SYMTAB])[symbol_index];
      const char* name = std::bit_cast<const char*>(values[DT_STRTAB]) + symbol.st_name;
      // The version names the library that the linker chose.
      const bool is_versioned_import = symbol.st_shndx == SHN_UNDEF && versions != nullptr &&
                                       versions[symbol_index] > VER_NDX_GLOBAL;
      if (ELF64_ST_BIND(symbol.st_info) != STB_GLOBAL || is_versioned_import ||
          is_allocation_function(name)) {
        continue;
      }
      const Elf64_Addr slot_address = map->l_addr + relocation.r_offset;
      Elf64_Addr slot_value = 0;
      std::memcpy(&slot_value, std::bit_cast<const void*>(slot_address), sizeof(slot_value));
      const auto* bound_address = std::bit_cast<const void*>(slot_value - relocation.r_addend);
      if (!is_process_symbol(name, bound_address) || !is_glibc_function(bound_address)) continue;
      const void* own_address = nullptr;
      for (const link_map* library : libraries) {
        if (own_address == nullptr) own_address = find_definition(library, name);
      }
      if (own_address == nullptr) continue;
      RETURN_IF_ERROR(write_address(
          slot_address, std::bit_cast<Elf64_Addr>(own_address) + relocation.r_addend, map->l_name));
    }
  }
  return {};
}

}  // namespace

Result<void> bind_own_symbols(void* plugin) {
  link_map* map = nullptr;
  if (dlinfo(plugin, RTLD_DI_LINKMAP, static_cast<void*>(&map)) != 0)
    return make_error(ErrorCode::kInvalidArgument, "cannot inspect the model: {}", dlerror());
  std::vector<const link_map*> libraries;
  for (const link_map* library = map; library != nullptr; library = library->l_next) {
    if (library != map && is_platform_file(library->l_name)) continue;
    // An allocator's other functions, such as its strdup, do not match libc's free.
    if (find_definition(library, "malloc") == nullptr) libraries.push_back(library);
  }
  for (const link_map* library : libraries) RETURN_IF_ERROR(bind_references(library, libraries));
  return {};
}

}  // namespace parareal
