#include "bundle/packing/elf_file.h"

#include <fcntl.h>
#include <gelf.h>

#include <cstring>
#include <memory>

#include "common/file.h"

namespace parareal {
namespace {

// For a file of another format, libelf returns no headers and no sections.
struct ElfFile {
  FileDescriptor file;
  std::unique_ptr<Elf, int (*)(Elf*)> handle;
};

struct Section {
  Elf_Data* data;
  size_t linked_index;  // Of the section's string table or symbol table.
};

Result<ElfFile> open_elf(const std::filesystem::path& path) {
  [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT);
  auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  Elf* handle = elf_begin(file->get(), ELF_C_READ, nullptr);
  return ElfFile{*std::move(file), {handle, elf_end}};
}

std::vector<Section> list_sections(Elf* elf, GElf_Word type) {
  std::vector<Section> sections;
  for (Elf_Scn* section = elf_nextscn(elf, nullptr); section != nullptr;
       section = elf_nextscn(elf, section)) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) != nullptr && header.sh_type == type)
      sections.push_back({elf_getdata(section, nullptr), header.sh_link});
  }
  return sections;
}

std::string get_string(Elf* elf, const Section& section, size_t offset) {
  const char* text = elf_strptr(elf, section.linked_index, offset);
  return text == nullptr ? "" : text;
}

std::optional<GElf_Phdr> find_segment(Elf* elf, GElf_Word type) {
  GElf_Phdr header;
  for (int index = 0; gelf_getphdr(elf, index, &header) != nullptr; ++index) {
    if (header.p_type == type) return header;
  }
  return std::nullopt;
}

std::string read_interpreter(Elf* elf) {
  const std::optional<GElf_Phdr> segment = find_segment(elf, PT_INTERP);
  if (!segment) return "";
  const Elf_Data* data =
      elf_getdata_rawchunk(elf, segment->p_offset, segment->p_filesz, ELF_T_BYTE);
  if (data == nullptr) return "";
  const auto* text = static_cast<const char*>(data->d_buf);
  return {text, strnlen(text, data->d_size)};
}

// Whether the loader searches the file itself before the global scope, as after -Bsymbolic.
bool is_symbolic(Elf* elf) {
  for (const Section& section : list_sections(elf, SHT_DYNAMIC)) {
    GElf_Dyn entry;
    for (int index = 0; gelf_getdyn(section.data, index, &entry) != nullptr; ++index) {
      if (entry.d_tag == DT_SYMBOLIC ||
          (entry.d_tag == DT_FLAGS && (entry.d_un.d_val & DF_SYMBOLIC) != 0))
        return true;
    }
  }
  return false;
}

bool has_version(const std::vector<Section>& version_tables, int symbol_index) {
  GElf_Versym version = 0;
  return !version_tables.empty() &&
         gelf_getversym(version_tables.front().data, symbol_index, &version) != nullptr &&
         version > VER_NDX_GLOBAL;
}

// Reads the dynamic segment, as the loader does. The section headers may be absent or differ.
bool has_audit_entry(Elf* elf) {
  const std::optional<GElf_Phdr> segment = find_segment(elf, PT_DYNAMIC);
  if (!segment) return false;
  Elf_Data* data = elf_getdata_rawchunk(elf, segment->p_offset, segment->p_filesz, ELF_T_DYN);
  GElf_Dyn entry;
  for (int index = 0; gelf_getdyn(data, index, &entry) != nullptr; ++index) {
    if (entry.d_tag == DT_AUDIT || entry.d_tag == DT_DEPAUDIT) return true;
  }
  return false;
}

}  // namespace

Result<ElfDependencies> read_elf_dependencies(const std::filesystem::path& path) {
  const Result<ElfFile> file = open_elf(path);
  RETURN_IF_ERROR(file);
  Elf* elf = file->handle.get();
  ElfDependencies dependencies;
  GElf_Ehdr header;
  if (gelf_getehdr(elf, &header) == nullptr) return dependencies;
  if (has_audit_entry(elf)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has a DT_AUDIT or DT_DEPAUDIT entry, whose library the dynamic loader "
                      "would run outside the sandbox; link it without --audit and --depaudit, or "
                      "exclude it",
                      path.string());
  }
  for (const Section& section : list_sections(elf, SHT_DYNAMIC)) {
    dependencies.machine = header.e_machine;
    dependencies.interpreter = read_interpreter(elf);
    GElf_Dyn entry;
    for (int index = 0; gelf_getdyn(section.data, index, &entry) != nullptr; ++index) {
      if (entry.d_tag == DT_NEEDED) {
        dependencies.libraries.push_back(get_string(elf, section, entry.d_un.d_val));
      } else if (entry.d_tag == DT_RPATH || entry.d_tag == DT_RUNPATH) {
        dependencies.search_paths.push_back(
            fmt::format("{} {}", entry.d_tag, get_string(elf, section, entry.d_un.d_val)));
      }
    }
  }
  return dependencies;
}

Result<ElfSymbols> read_elf_symbols(const std::filesystem::path& path) {
  const Result<ElfFile> file = open_elf(path);
  RETURN_IF_ERROR(file);
  Elf* elf = file->handle.get();
  ElfSymbols symbols;
  const std::vector<Section> version_tables = list_sections(elf, SHT_GNU_versym);
  for (const Section& table : list_sections(elf, SHT_DYNSYM)) {
    GElf_Sym symbol;
    for (int index = 1; gelf_getsym(table.data, index, &symbol) != nullptr; ++index) {
      if (symbol.st_shndx == SHN_UNDEF || GELF_ST_BIND(symbol.st_info) == STB_LOCAL) continue;
      const std::string name = get_string(elf, table, symbol.st_name);
      symbols.exported_names.insert(name);
      if (GELF_ST_TYPE(symbol.st_info) == STT_OBJECT) symbols.variable_names.insert(name);
    }
    for (const Section& section : list_sections(elf, SHT_RELA)) {
      if (elf_getdata(elf_getscn(elf, section.linked_index), nullptr) != table.data) continue;
      GElf_Rela relocation;
      for (int index = 0; gelf_getrela(section.data, index, &relocation) != nullptr; ++index) {
        if (gelf_getsym(table.data, GELF_R_SYM(relocation.r_info), &symbol) != nullptr &&
            GELF_ST_BIND(symbol.st_info) != STB_LOCAL &&
            GELF_ST_VISIBILITY(symbol.st_other) == STV_DEFAULT) {
          const std::string name = get_string(elf, table, symbol.st_name);
          symbols.referenced_names.insert(name);
          if (!has_version(version_tables, GELF_R_SYM(relocation.r_info)))
            symbols.unversioned_names.insert(name);
        }
      }
    }
  }
  if (is_symbolic(elf)) {
    for (const std::string& name : symbols.exported_names) {
      symbols.referenced_names.erase(name);
      symbols.unversioned_names.erase(name);
    }
  }
  return symbols;
}

}  // namespace parareal
