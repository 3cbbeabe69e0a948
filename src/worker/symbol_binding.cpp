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

#include "common/file.h"

namespace parareal {
namespace {

// Memory passes between the library and libc, so they must share one allocator.
bool is_allocation_function(std::string_view name) {
  constexpr std::array kNames = {"aligned_alloc",  "calloc",  "free",         "malloc", "memalign",
                                 "posix_memalign", "realloc", "reallocarray", "valloc"};
  return std::ranges::count(kNames, name) > 0 || name.starts_with("_Zn") || name.starts_with("_Zd");
}

Result<void> write_address(Elf64_Addr slot_address, Elf64_Addr address, const char* library_path) {
  void* slot = std::bit_cast<void*>(slot_address);
  if (std::memcmp(slot, &address, sizeof(address)) == 0) return {};
  const Elf64_Addr page_offset = slot_address % getpagesize();
  if (mprotect(std::bit_cast<void*>(slot_address - page_offset), page_offset + sizeof(address),
               PROT_READ | PROT_WRITE) != 0) {
    return make_errno_error("bind the functions of", library_path);
  }
  std::memcpy(slot, &address, sizeof(address));
  return {};
}

}  // namespace

Result<void> bind_own_functions(void* library) {
  link_map* map = nullptr;
  if (dlinfo(library, RTLD_DI_LINKMAP, static_cast<void*>(&map)) != 0)
    return make_error(ErrorCode::kInvalidArgument, "cannot inspect the model: {}", dlerror());
  // glibc has added the load address to the addresses among these.
  std::map<Elf64_Sxword, Elf64_Xword> values;
  for (const Elf64_Dyn* entry = map->l_ld; entry->d_tag != DT_NULL; ++entry)
    values[entry->d_tag] = entry->d_un.d_val;
  for (const auto& [table_tag, size_tag] :
       {std::pair(DT_RELA, DT_RELASZ), std::pair(DT_JMPREL, DT_PLTRELSZ)}) {
    for (const Elf64_Rela& relocation :
         std::span(std::bit_cast<const Elf64_Rela*>(values[table_tag]),
                   values[size_tag] / sizeof(Elf64_Rela))) {
      const Elf64_Xword type = ELF64_R_TYPE(relocation.r_info);
      const Elf64_Sym& symbol =
          std::bit_cast<const Elf64_Sym*>(values[DT_SYMTAB])[ELF64_R_SYM(relocation.r_info)];
      if ((type != R_X86_64_JUMP_SLOT && type != R_X86_64_GLOB_DAT && type != R_X86_64_64) ||
          symbol.st_shndx == SHN_UNDEF || symbol.st_info != ELF64_ST_INFO(STB_GLOBAL, STT_FUNC) ||
          is_allocation_function(std::bit_cast<const char*>(values[DT_STRTAB]) + symbol.st_name)) {
        continue;
      }
      RETURN_IF_ERROR(write_address(map->l_addr + relocation.r_offset,
                                    map->l_addr + symbol.st_value + relocation.r_addend,
                                    map->l_name));
    }
  }
  return {};
}

}  // namespace parareal
