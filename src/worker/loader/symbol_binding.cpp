#include "worker/loader/symbol_binding.h"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <optional>
#include <set>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "common/file.h"
#include "worker/loader/dynamic_section.h"
#include "worker/loader/model_loader.h"

namespace parareal {
namespace {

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

std::vector<link_map*> list_libraries(link_map* executable) {
  std::vector<link_map*> libraries;
  for (link_map* library = executable; library != nullptr; library = library->l_next)
    libraries.push_back(library);
  return libraries;
}

using LibrariesByName = std::unordered_map<std::string_view, link_map*>;

LibrariesByName index_libraries(std::span<link_map* const> libraries) {
  LibrariesByName libraries_by_name;
  for (link_map* library : libraries) {
    const std::string_view path = library->l_name;
    for (const auto name :
         {path, path.substr(path.rfind('/') + 1), DynamicSection(library).get_soname()})
      libraries_by_name.emplace(name, library);
  }
  return libraries_by_name;
}

// Returns `root` and its dependencies among `libraries_by_name`, in search order.
std::vector<link_map*> list_scope(link_map* root, const LibrariesByName& libraries_by_name) {
  std::vector<link_map*> scope = {root};
  for (size_t index = 0; index < scope.size(); ++index) {
    for (const std::string_view name : DynamicSection(scope[index]).list_dependencies()) {
      auto entry = libraries_by_name.find(name);
      if (entry == libraries_by_name.end())  // It may begin with $ORIGIN.
        entry = libraries_by_name.find(name.substr(name.rfind('/') + 1));
      if (entry != libraries_by_name.end() && std::ranges::count(scope, entry->second) == 0)
        scope.push_back(entry->second);
    }
  }
  return scope;
}

// Whether `definition` has the size of libc's `daylight` or `timezone`, and the value 0.
bool may_declare_time_zone_variable(std::string_view name, const Definition& definition) {
  const size_t size_bytes = definition.symbol->st_size;
  const bool has_libc_size = (name == "daylight" && size_bytes == sizeof(int)) ||
                             (name == "timezone" && size_bytes == sizeof(int64_t));
  if (!has_libc_size || ELF64_ST_TYPE(definition.symbol->st_info) != STT_OBJECT) return false;
  const std::string_view bytes(
      std::bit_cast<const char*>(definition.library->l_addr + definition.symbol->st_value),
      size_bytes);
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

// These functions set libc's `daylight` and `timezone`.
bool converts_local_time(const link_map* library) {
  const DynamicSection section(library);
  return std::ranges::any_of(std::array{"localtime", "localtime_r", "mktime", "tzset"},
                             [&](const char* name) { return section.references_symbol(name); });
}

// Whether `definition` equals C's declaration of libc's variable `name` without `extern`.
bool declares_libc_variable(std::string_view name, const Definition& definition) {
  constexpr std::pair<std::string_view, size_t> kSizesBytes[] = {
      {"environ", 8},
      {"optarg", 8},
      {"opterr", 4},
      {"optind", 4},
      {"optopt", 4},
      {"program_invocation_name", 8},
      {"program_invocation_short_name", 8},
      {"signgam", 4},
      {"stderr", 8},
      {"stdin", 8},
      {"stdout", 8},
      {"tzname", 16}};
  // `daylight` and `timezone` are also common names in models. A library that reads libc's has to
  // set them first.
  if (may_declare_time_zone_variable(name, definition))
    return converts_local_time(definition.library);
  return std::ranges::count(kSizesBytes, std::pair(name, definition.symbol->st_size)) > 0;
}

// Whether libraries that define `name` must still use the symbol of `owner`.
bool is_shared_symbol(std::string_view name, const Definitions& definitions,
                      const link_map* owner) {
  // Memory passes between the plug-in and libc, so they must share one allocator.
  constexpr std::array kAllocatorNames = {
      "aligned_alloc", "calloc",         "cfree",   "free",    "malloc",       "malloc_usable_size",
      "memalign",      "posix_memalign", "pvalloc", "realloc", "reallocarray", "realpath",
      "strdup",        "strndup",        "valloc",  "wcsdup"};
  // A static copy of these libraries must share exceptions and locales with the process.
  constexpr std::array kRuntimeNames = {"/libc.so.6", "/libgcc_s.so.1", "/libstdc++.so.6"};
  const std::string_view path = owner->l_name;
  const bool is_runtime =
      path.empty() || std::ranges::any_of(kRuntimeNames, [&](const char* suffix) {
        return path.ends_with(suffix);
      });
  if (is_runtime && name.starts_with('_')) return true;
  const Definition& definition = definitions.at(name);
  if (ELF64_ST_TYPE(definition.symbol->st_info) == STT_OBJECT)
    return declares_libc_variable(name, definition);
  return definitions.contains("malloc") && std::ranges::count(kAllocatorNames, name) > 0;
}

// The index of `library`'s first definition of `name`, which may be obsolete.
std::optional<size_t> find_definition_index(const link_map* library, std::string_view name) {
  const DynamicSection section(library);
  for (size_t index = 0, count = section.count_symbols(); index < count; ++index) {
    const Elf64_Sym& symbol = section.get_symbol(index);
    if (symbol.st_shndx != SHN_UNDEF && section.get_string(symbol.st_name) == name) return index;
  }
  return std::nullopt;
}

// Whether `library` defines `name` without a version, which satisfies an import of any version.
bool has_unversioned_definition(const link_map* library, std::string_view name) {
  const std::optional<size_t> index = find_definition_index(library, name);
  return index && DynamicSection(library).get_symbol_version(*index) == VER_NDX_GLOBAL;
}

bool is_function(const Elf64_Sym& symbol) {
  const int type = ELF64_ST_TYPE(symbol.st_info);
  return type == STT_FUNC || type == STT_GNU_IFUNC;
}

bool defines_function(const link_map* library, std::string_view name) {
  const std::optional<size_t> index = find_definition_index(library, name);
  return index && is_function(DynamicSection(library).get_symbol(*index));
}

bool is_address_relocation(const Elf64_Rela& relocation) {
  const Elf64_Xword type = ELF64_R_TYPE(relocation.r_info);
  return type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT || type == R_X86_64_64;
}

const link_map* find_owner(void* address) {
  dl_find_object owner{};
  return _dl_find_object(address, &owner) == 0 ? owner.dlfo_link_map : nullptr;
}

// The library that the dynamic linker chose for `relocation`, or will choose at a lazy call.
const link_map* find_bound_library(const link_map* library, const Elf64_Rela& relocation,
                                   const char* name, std::optional<Elf64_Addr> expected_value) {
  if (is_address_relocation(relocation)) {
    Elf64_Addr value = 0;
    std::memcpy(&value, std::bit_cast<void*>(library->l_addr + relocation.r_offset), sizeof(value));
    value -= relocation.r_addend;
    const link_map* owner = find_owner(std::bit_cast<void*>(value));
    const bool is_lazy = ELF64_R_TYPE(relocation.r_info) == R_X86_64_JUMP_SLOT &&
                         owner == library && value != expected_value;
    if (!is_lazy) return owner;
  }
  void* address = dlsym(RTLD_DEFAULT, name);
  // dlsym omits obsolete symbols, which have only glibc's first version.
  if (address == nullptr) address = dlvsym(RTLD_DEFAULT, name, "GLIBC_2.2.5");
  dlerror();  // The model would take a failed lookup for a failure of its dlopen.
  return find_owner(address);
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

Result<void> write_address(Elf64_Addr slot_address, Elf64_Addr address, const link_map* library) {
  const int protection =
      PROT_READ | PROT_WRITE | (DynamicSection(library).has_text_relocations() ? PROT_EXEC : 0);
  void* slot = std::bit_cast<void*>(slot_address);
  const Elf64_Addr page_offset = slot_address % getpagesize();
  if (mprotect(std::bit_cast<void*>(slot_address - page_offset), page_offset + sizeof(address),
               protection) != 0) {
    return make_errno_error("bind the symbols of", library->l_name);
  }
  std::memcpy(slot, &address, sizeof(address));
  return {};
}

// The address of a %rip-relative operand whose 4 bytes end an instruction.
Elf64_Addr decode_relative_address(const void* operand) {
  int32_t displacement = 0;
  std::memcpy(&displacement, operand, sizeof(displacement));
  return std::bit_cast<Elf64_Addr>(operand) + sizeof(displacement) + displacement;
}

// Whether `library` has an instruction `call *slot(%rip)` or `jmp *slot(%rip)`.
bool calls_through_slot(const link_map* library, Elf64_Addr slot_address) {
  struct Search {
    const link_map* library;
    std::vector<std::span<const uint8_t>> code_segments;
  } search{library, {}};
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size_bytes*/, void* argument) {
        auto& state = *static_cast<Search*>(argument);
        if (object->dlpi_addr != state.library->l_addr) return 0;
        for (const Elf64_Phdr& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (header.p_type != PT_LOAD || (header.p_flags & PF_X) == 0) continue;
          state.code_segments.emplace_back(
              std::bit_cast<const uint8_t*>(object->dlpi_addr + header.p_vaddr), header.p_filesz);
        }
        return 0;
      },
      &search);
  constexpr size_t kInstructionSizeBytes = 6;
  for (const std::span<const uint8_t> code : search.code_segments) {
    for (size_t offset = 0; offset + kInstructionSizeBytes <= code.size(); ++offset) {
      if (code[offset] != 0xff || (code[offset + 1] != 0x15 && code[offset + 1] != 0x25)) continue;
      if (decode_relative_address(&code[offset + 2]) == slot_address) return true;
    }
  }
  return false;
}

// Under -fno-plt, a call has the same relocation as a use of a variable, so only the code differs.
bool calls_symbol(const link_map* library, size_t symbol_index) {
  return std::ranges::any_of(
      DynamicSection(library).list_symbol_relocations(), [&](const Elf64_Rela& relocation) {
        const Elf64_Xword type = ELF64_R_TYPE(relocation.r_info);
        return ELF64_R_SYM(relocation.r_info) == symbol_index &&
               (type == R_X86_64_JUMP_SLOT ||
                (type == R_X86_64_GLOB_DAT &&
                 calls_through_slot(library, library->l_addr + relocation.r_offset)));
      });
}

// False for a library that was linked with -nostartfiles or -init. The `_init` of crti.o loads the
// hook's address in its first instructions, with `mov slot(%rip), %rax`.
bool calls_initialization_hook(const link_map* library) {
  constexpr size_t kPrologueSizeBytes = 16;
  constexpr std::string_view kLoadOpcode = "\x48\x8b\x05";
  const DynamicSection section(library);
  if (section.get_init_code() == nullptr || !section.references_symbol("__gmon_start__"))
    return false;
  const size_t offset =
      std::string_view(section.get_init_code(), kPrologueSizeBytes).find(kLoadOpcode);
  if (offset == std::string_view::npos) return false;
  const Elf64_Addr slot_address =
      decode_relative_address(section.get_init_code() + offset + kLoadOpcode.size());
  return std::ranges::any_of(section.list_symbol_relocations(), [&](const Elf64_Rela& relocation) {
    return library->l_addr + relocation.r_offset == slot_address &&
           section.get_symbol_name(relocation) == "__gmon_start__";
  });
}

// Whether `library` belongs to the system, and so imports nothing from `model_library`. The model
// directory may be under /usr/lib too.
bool is_system_library(const link_map* library, const link_map* model_library) {
  const std::string_view path = library->l_name;
  const std::string_view model_path = model_library->l_name;
  return (path.starts_with("/lib") || path.starts_with("/usr/lib")) &&
         !path.starts_with(model_path.substr(0, model_path.rfind('/') + 1));
}

// Whether `library` is libc or libm, and its symbol `name` is not obsolete, as `step` is.
bool is_current_glibc_symbol(const link_map* library, std::string_view name) {
  const std::string_view path = library->l_name;
  return (path.ends_with("/libc.so.6") || path.ends_with("/libm.so.6")) &&
         collect_definitions(std::array{const_cast<link_map*>(library)}).contains(name);
}

std::atomic<bool> are_conflicts_ignored = false;

// Returns success if the caller is to leave the reference as the dynamic linker resolved it.
Result<void> report_conflict(std::string_view kind, std::string_view name, const link_map* library,
                             const link_map* owner, std::string_view alternative) {
  if (are_conflicts_ignored) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the {} {:?} of {} is also a symbol of {}; rename it, or {}", kind, name,
                    library->l_name, *owner->l_name == 0 ? "the executable" : owner->l_name,
                    alternative);
}

bool is_referenced(std::string_view name, const std::set<const link_map*>& libraries) {
  return std::ranges::any_of(libraries, [&](const link_map* library) {
    return DynamicSection(library).references_symbol(name);
  });
}

// `unhooked_libraries`: an initializer may have run their code already.
Result<void> bind_references(link_map* library, const Definitions& definitions,
                             const std::set<const link_map*>& process_libraries,
                             const std::set<const link_map*>& unhooked_libraries) {
  const DynamicSection section(library);
  for (const Elf64_Rela& relocation : section.list_symbol_relocations()) {
    const size_t symbol_index = ELF64_R_SYM(relocation.r_info);
    const Elf64_Sym& symbol = section.get_symbol(symbol_index);
    const char* name = section.get_string(symbol.st_name);
    const auto entry = definitions.find(name);
    if (entry == definitions.end()) continue;
    Definition definition = entry->second;
    // A variable does not replace a library's own function, nor the reverse.
    if (symbol.st_shndx != SHN_UNDEF && is_function(symbol) != is_function(*definition.symbol))
      definition = {library, &symbol};
    const int definition_type = ELF64_ST_TYPE(definition.symbol->st_info);
    if ((definition_type == STT_TLS) == is_address_relocation(relocation)) continue;
    const std::optional<Elf64_Addr> value = compute_relocation_value(relocation, definition);
    const link_map* owner = find_bound_library(library, relocation, name, value);
    if (!process_libraries.contains(owner) || is_shared_symbol(name, definitions, owner)) continue;
    // A library that was linked without -lm calls libm's `y1`, not the plug-in's variable.
    if (definition_type == STT_OBJECT && calls_symbol(library, symbol_index)) continue;
    const bool is_import = symbol.st_shndx == SHN_UNDEF;
    const bool is_versioned_import =
        is_import && section.get_symbol_version(symbol_index) > VER_NDX_GLOBAL;
    const bool is_variable = !is_function(*definition.symbol);
    const bool replaces_function = is_variable && defines_function(owner, name);
    if (replaces_function && definition_type == STT_OBJECT && is_import &&
        ELF64_ST_TYPE(symbol.st_info) != STT_OBJECT) {
      // `extern double time` and a pointer to libc's `time` have the same symbol and relocation.
      const bool is_linked_to_function = is_versioned_import || is_function(symbol);
      const bool is_static_pointer = ELF64_R_TYPE(relocation.r_info) == R_X86_64_64;
      if (is_linked_to_function &&
          (is_static_pointer || is_system_library(library, definition.library)))
        continue;
      if (is_linked_to_function || is_current_glibc_symbol(owner, name)) {
        RETURN_IF_ERROR(report_conflict(
            "variable", name, definition.library, owner,
            fmt::format("link {} to the variable's library first if it uses the variable{}",
                        library->l_name,
                        is_static_pointer ? ", or with -lm if it uses libm's function" : "")));
        continue;
      }
    } else if (is_versioned_import && !has_unversioned_definition(owner, name)) {
      // The version names the library that the linker chose. But libm's `gamma` is an obsolete
      // name of `lgamma`, so its caller needs the model's function, unless that is declared local.
      if (std::string_view(name) == "gamma" && !is_variable &&
          !is_system_library(library, definition.library) &&
          !DynamicSection(definition.library).is_symbolic()) {
        RETURN_IF_ERROR(
            report_conflict("function", name, definition.library, owner,
                            fmt::format("link {} to its definition first if it calls that function",
                                        library->l_name)));
      }
      continue;
    } else if (replaces_function && unhooked_libraries.contains(library)) {
      RETURN_IF_ERROR(
          report_conflict("symbol", name, library, owner, "link without -nostartfiles and -init"));
      continue;
    }
    // An initializer may have stored a value in the variable of `owner`.
    if (is_variable && !replaces_function && is_referenced(name, unhooked_libraries)) continue;
    if (!value) {
      RETURN_IF_ERROR(report_conflict("thread-local variable", name, library, owner,
                                      "link with -Wl,-Bsymbolic"));
      continue;
    }
    RETURN_IF_ERROR(write_address(library->l_addr + relocation.r_offset, *value, library));
  }
  return {};
}

// The dynamic linker's lock serializes the calls of initializers, and so the uses of this.
struct Binder {
  link_map* executable = nullptr;
  // A preloaded library is not among these, since its purpose is to replace symbols.
  std::set<const link_map*> process_libraries;
  std::set<const link_map*> earlier_libraries;  // Loaded before the first plug-in.
  std::set<const link_map*> bound_libraries;
  std::set<const link_map*> initialized_libraries;  // Those that will not call the hook again.

  Binder() {
    dlinfo(dlopen(nullptr, RTLD_NOW), RTLD_DI_LINKMAP, static_cast<void*>(&executable));
    const std::vector<link_map*> libraries = list_libraries(executable);
    earlier_libraries.insert(libraries.begin(), libraries.end());
    for (const link_map* library : list_scope(executable, index_libraries(libraries)))
      process_libraries.insert(library);
    // glibc resolves `time` into the vDSO.
    if (const link_map* vdso = find_owner(std::bit_cast<void*>(getauxval(AT_SYSINFO_EHDR))))
      process_libraries.insert(vdso);
  }

  // After dlclose, another library can get the same address. A library that depends on a new one
  // is new too, and so are all later ones.
  void forget_reused_addresses(const link_map* new_library, std::span<link_map* const> libraries) {
    const LibrariesByName libraries_by_name = index_libraries(libraries);
    const auto root = std::ranges::find_if(libraries, [&](link_map* library) {
      return std::ranges::count(list_scope(library, libraries_by_name), new_library) > 0;
    });
    for (const link_map* library : std::span(root, libraries.end())) {
      bound_libraries.erase(library);
      initialized_libraries.erase(library);
    }
  }

  Result<void> bind_new_libraries(const link_map* initializing_library) {
    std::vector<link_map*> libraries = list_libraries(executable);
    std::erase_if(libraries,
                  [&](link_map* library) { return earlier_libraries.contains(library); });
    const bool is_first_of_dlopen = !bound_libraries.contains(initializing_library) ||
                                    initialized_libraries.contains(initializing_library);
    if (is_first_of_dlopen) forget_reused_addresses(initializing_library, libraries);
    initialized_libraries.insert(initializing_library);
    for (link_map* root : libraries) {
      if (bound_libraries.contains(root)) continue;
      const LibrariesByName libraries_by_name = index_libraries(libraries);
      const std::vector<link_map*> scope = list_scope(root, libraries_by_name);
      const Definitions definitions = collect_definitions(scope);
      const bool has_unhooked_initializers = std::ranges::any_of(scope, [&](link_map* library) {
        return !bound_libraries.contains(library) && DynamicSection(library).has_initializers() &&
               !calls_initialization_hook(library) &&
               // A library is initialized after its dependencies.
               (library == initializing_library ||
                std::ranges::count(list_scope(library, libraries_by_name), initializing_library) ==
                    0);
      });
      std::set<const link_map*> unhooked_libraries;
      for (const link_map* library : scope) {
        if (has_unhooked_initializers && !bound_libraries.contains(library) &&
            !calls_initialization_hook(library))
          unhooked_libraries.insert(library);
      }
      for (link_map* library : scope) {
        if (!bound_libraries.insert(library).second) continue;
        if (!calls_initialization_hook(library)) initialized_libraries.insert(library);
        RETURN_IF_ERROR(
            bind_references(library, definitions, process_libraries, unhooked_libraries));
      }
    }
    return {};
  }
};

// Null before the first plug-in, and never destroyed, since exit handlers can load libraries.
std::atomic<Binder*> binder = nullptr;

}  // namespace

void enable_symbol_binding() {
  if (binder == nullptr) binder = new Binder();
}

void ignore_symbol_conflicts() { are_conflicts_ignored = true; }

Result<void> complete_symbol_binding(void* library_handle) {
  link_map* library = nullptr;
  dlinfo(library_handle, RTLD_DI_LINKMAP, static_cast<void*>(&library));
  if (binder == nullptr || calls_initialization_hook(library) ||
      binder.load()->bound_libraries.contains(library)) {
    return {};
  }
  return binder.load()->bind_new_libraries(library);
}

// The `_init` of glibc's crti.o calls this profiling hook if the process exports it. That is after
// the relocation of all libraries of a dlopen, and before the calling library's initializers.
[[gnu::visibility("default")]] void handle_library_initialization() asm("__gmon_start__");

void handle_library_initialization() {
  if (binder == nullptr) return;
  exit_on_failure(binder.load()->bind_new_libraries(find_owner(__builtin_return_address(0))));
}

}  // namespace parareal
