#include "worker/symbol_binding.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <unordered_map>

#include "common/file.h"
#include "worker/hooked_library.h"

namespace parareal {
namespace {

// The tables of a loaded library.
class DynamicSection {
 public:
  explicit DynamicSection(const link_map* library) {
    for (const Elf64_Dyn* entry = library->l_ld; entry->d_tag != DT_NULL; ++entry)
      values_[entry->d_tag] = entry->d_un.d_val;
  }

  const char* get_string(size_t offset) const { return get_table<char>(DT_STRTAB) + offset; }
  const Elf64_Sym& get_symbol(size_t index) const { return get_table<Elf64_Sym>(DT_SYMTAB)[index]; }
  Elf64_Versym get_symbol_version(size_t index) const {
    const auto* versions = get_table<Elf64_Versym>(DT_VERSYM);
    return versions == nullptr ? VER_NDX_GLOBAL : versions[index];
  }
  std::span<const Elf64_Rela> get_relocations(Elf64_Sxword table_tag, Elf64_Sxword size_tag) const {
    return {get_table<Elf64_Rela>(table_tag), get_value(size_tag) / sizeof(Elf64_Rela)};
  }

  // Only the hash tables give the end of the symbol table. Returns 0 if it exports nothing.
  size_t count_symbols() const {
    if (const auto* table = get_table<Elf64_Word>(DT_HASH)) return table[1];
    const auto* table = get_table<Elf64_Word>(DT_GNU_HASH);
    if (table == nullptr || table[0] == 0) return 0;
    // The header has the bucket count, the first hashed index, and the filter's 64-bit word count.
    const std::span buckets(table + 4 + size_t{2} * table[2], table[0]);
    const Elf64_Word* hashes = buckets.data() + buckets.size();
    size_t index = std::ranges::max(buckets);
    if (index == 0) return 0;
    while (hashes[index - table[1]] % 2 == 0) ++index;  // An odd value ends a bucket.
    return index + 1;
  }

 private:
  Elf64_Xword get_value(Elf64_Sxword tag) const {
    const auto entry = values_.find(tag);
    return entry == values_.end() ? 0 : entry->second;
  }
  // glibc has added the load address.
  template <typename Element>
  const Element* get_table(Elf64_Sxword tag) const {
    return std::bit_cast<const Element*>(get_value(tag));
  }

  std::map<Elf64_Sxword, Elf64_Xword> values_;
};

struct Definition {
  link_map* library;
  const Elf64_Sym* symbol;
};
using Definitions = std::unordered_map<std::string_view, Definition>;

// The first definition of a name has precedence.
Definitions collect_definitions(std::span<link_map* const> libraries) {
  constexpr Elf64_Versym kObsoleteVersionFlag = 0x8000;
  Definitions definitions;
  for (link_map* library : libraries) {
    const DynamicSection section(library);
    for (size_t index = 0, count = section.count_symbols(); index < count; ++index) {
      const Elf64_Sym& symbol = section.get_symbol(index);
      if (symbol.st_shndx != SHN_UNDEF && section.get_symbol_version(index) < kObsoleteVersionFlag)
        definitions.emplace(section.get_string(symbol.st_name), Definition{library, &symbol});
    }
  }
  return definitions;
}

// Adds the loaded library `name`, or the executable if that is null, and its dependencies.
void add_dependencies(const char* name, std::set<const link_map*>& libraries) {
  void* handle = dlopen(name, RTLD_LAZY | RTLD_NOLOAD);
  link_map* library = nullptr;
  if (handle == nullptr || dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&library)) != 0 ||
      !libraries.insert(library).second) {
    return;
  }
  const DynamicSection section(library);
  for (const Elf64_Dyn* entry = library->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_NEEDED)
      add_dependencies(section.get_string(entry->d_un.d_val), libraries);
  }
}

// Whether a plug-in that defines `name` must still use the symbol of `owner`.
bool is_shared_symbol(std::string_view name, const link_map* owner) {
  // Memory passes between the plug-in and libc, so they must share one allocator.
  constexpr std::array kAllocatorNames = {
      "aligned_alloc", "calloc",         "cfree",   "free",    "malloc",       "malloc_usable_size",
      "memalign",      "posix_memalign", "pvalloc", "realloc", "reallocarray", "realpath",
      "strdup",        "strndup",        "valloc",  "wcsdup"};
  // C code declares these variables of libc without `extern`.
  constexpr std::array kVariableNames = {"environ", "optarg", "opterr", "optind", "optopt",
                                         "signgam", "stderr", "stdin",  "stdout", "tzname"};
  // A static copy of these libraries must share exceptions and locales with the process.
  constexpr std::array kRuntimeNames = {"/libc.so.6", "/libgcc_s.so.1", "/libstdc++.so.6"};
  const std::string_view path = owner->l_name;
  const bool is_runtime =
      path.empty() || std::ranges::any_of(kRuntimeNames, [&](const char* suffix) {
        return path.ends_with(suffix);
      });
  return std::ranges::count(kAllocatorNames, name) > 0 ||
         std::ranges::count(kVariableNames, name) > 0 || (is_runtime && name.starts_with('_'));
}

bool is_address_relocation(const Elf64_Rela& relocation) {
  const Elf64_Xword type = ELF64_R_TYPE(relocation.r_info);
  return type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT || type == R_X86_64_64;
}

// The library that the dynamic linker chose for `relocation`, or null.
const link_map* find_bound_library(const link_map* library, const Elf64_Rela& relocation,
                                   const char* name) {
  void* address = nullptr;
  if (is_address_relocation(relocation)) {
    Elf64_Addr value = 0;
    std::memcpy(&value, std::bit_cast<void*>(library->l_addr + relocation.r_offset), sizeof(value));
    address = std::bit_cast<void*>(value - relocation.r_addend);
  } else {
    address = dlsym(RTLD_DEFAULT, name);
    // dlsym omits obsolete symbols, which have only glibc's first version.
    if (address == nullptr) address = dlvsym(RTLD_DEFAULT, name, "GLIBC_2.2.5");
  }
  dl_find_object owner{};
  return _dl_find_object(address, &owner) == 0 ? owner.dlfo_link_map : nullptr;
}

// Empty for the thread-local relocations whose values only the dynamic linker can allocate.
std::optional<Elf64_Addr> compute_relocation_value(const Elf64_Rela& relocation,
                                                   const Definition& definition) {
  const Elf64_Sym& symbol = *definition.symbol;
  if (is_address_relocation(relocation)) {
    Elf64_Addr address = definition.library->l_addr + symbol.st_value;
    if (ELF64_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC)
      address = std::bit_cast<Elf64_Addr (*)()>(address)();
    return address + relocation.r_addend;
  }
  const Elf64_Xword type = ELF64_R_TYPE(relocation.r_info);
  if (type == R_X86_64_DTPOFF64) return symbol.st_value + relocation.r_addend;
  size_t module_id = 0;
  if (type == R_X86_64_DTPMOD64 && dlinfo(definition.library, RTLD_DI_TLS_MODID, &module_id) == 0)
    return module_id;
  return std::nullopt;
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

Result<void> bind_references(const link_map* library, const Definitions& definitions,
                             const std::set<const link_map*>& process_libraries) {
  const DynamicSection section(library);
  for (const auto& [table_tag, size_tag] :
       {std::pair(DT_RELA, DT_RELASZ), std::pair(DT_JMPREL, DT_PLTRELSZ)}) {
    for (const Elf64_Rela& relocation : section.get_relocations(table_tag, size_tag)) {
      const size_t symbol_index = ELF64_R_SYM(relocation.r_info);
      if (symbol_index == STN_UNDEF) continue;
      const Elf64_Sym& symbol = section.get_symbol(symbol_index);
      const char* name = section.get_string(symbol.st_name);
      // The version names the library that the linker chose.
      const bool is_versioned_import =
          symbol.st_shndx == SHN_UNDEF && section.get_symbol_version(symbol_index) > VER_NDX_GLOBAL;
      const auto entry = definitions.find(name);
      if (is_versioned_import || entry == definitions.end()) continue;
      // A library that was linked without -lm calls libm's `y1`, not the plug-in's variable.
      const bool is_call_of_variable = ELF64_R_TYPE(relocation.r_info) == R_X86_64_JUMP_SLOT &&
                                       ELF64_ST_TYPE(entry->second.symbol->st_info) == STT_OBJECT;
      const bool is_thread_local = ELF64_ST_TYPE(entry->second.symbol->st_info) == STT_TLS;
      if (is_call_of_variable || is_thread_local == is_address_relocation(relocation)) continue;
      const link_map* owner = find_bound_library(library, relocation, name);
      if (!process_libraries.contains(owner) || is_shared_symbol(name, owner)) continue;
      const std::optional<Elf64_Addr> value = compute_relocation_value(relocation, entry->second);
      if (!value) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the thread-local variable {:?} of {} is also a symbol of {}; rename it, "
                          "or link with -Wl,-Bsymbolic",
                          name, library->l_name, owner->l_name);
      }
      RETURN_IF_ERROR(
          write_address(library->l_addr + relocation.r_offset, *value, library->l_name));
    }
  }
  return {};
}

}  // namespace

Result<void*> open_with_own_symbols(const std::filesystem::path& path) {
  // A preloaded library is not among these, since its purpose is to replace symbols.
  std::set<const link_map*> process_libraries;
  add_dependencies(nullptr, process_libraries);
  add_dependencies("linux-vdso.so.1", process_libraries);  // glibc resolves `time` into it.
  Result<void> outcome;
  Result<void*> plugin = open_hooked_library(path, [&](std::span<link_map* const> libraries) {
    const Definitions definitions = collect_definitions(libraries);
    for (const link_map* library : libraries) {
      if (outcome) outcome = bind_references(library, definitions, process_libraries);
    }
  });
  RETURN_IF_ERROR(outcome);
  return plugin;
}

}  // namespace parareal
