// The tables of a loaded library.
#pragma once

#include <link.h>

#include <algorithm>
#include <bit>
#include <map>
#include <span>
#include <string_view>
#include <vector>

namespace parareal {

class DynamicSection {
 public:
  explicit DynamicSection(const link_map* library) : load_address_(library->l_addr) {
    for (const Elf64_Dyn* entry = library->l_ld; entry->d_tag != DT_NULL; ++entry) {
      values_[entry->d_tag] = entry->d_un.d_val;
      if (entry->d_tag == DT_NEEDED) dependency_offsets_.push_back(entry->d_un.d_val);
    }
  }

  std::vector<const char*> list_dependencies() const {
    std::vector<const char*> names;
    names.reserve(dependency_offsets_.size());
    for (const size_t offset : dependency_offsets_) names.push_back(get_string(offset));
    return names;
  }
  // Empty if it has none.
  std::string_view get_soname() const { return get_string(get_value(DT_SONAME)); }
  bool has_text_relocations() const {
    return values_.contains(DT_TEXTREL) || (get_value(DT_FLAGS) & DF_TEXTREL) != 0;
  }
  // Whether it was linked with -Bsymbolic.
  bool is_symbolic() const {
    return values_.contains(DT_SYMBOLIC) || (get_value(DT_FLAGS) & DF_SYMBOLIC) != 0;
  }
  // Null if it has no DT_INIT.
  const char* get_init_code() const { return get_table<char>(DT_INIT); }
  bool has_initializers() const {
    return values_.contains(DT_INIT) || get_value(DT_INIT_ARRAYSZ) > 0;
  }
  bool references_symbol(std::string_view name) const {
    return std::ranges::any_of(list_symbol_relocations(), [&](const Elf64_Rela& relocation) {
      return get_symbol_name(relocation) == name;
    });
  }

  const char* get_string(size_t offset) const { return get_table<char>(DT_STRTAB) + offset; }
  const Elf64_Sym& get_symbol(size_t index) const { return get_table<Elf64_Sym>(DT_SYMTAB)[index]; }
  std::string_view get_symbol_name(const Elf64_Rela& relocation) const {
    return get_string(get_symbol(ELF64_R_SYM(relocation.r_info)).st_name);
  }
  Elf64_Versym get_symbol_version(size_t index) const {
    const auto* versions = get_table<Elf64_Versym>(DT_VERSYM);
    return versions == nullptr ? VER_NDX_GLOBAL : versions[index];
  }
  std::vector<Elf64_Rela> list_symbol_relocations() const {
    std::vector<Elf64_Rela> relocations;
    for (const auto& [table_tag, size_tag] :
         {std::pair(DT_RELA, DT_RELASZ), std::pair(DT_JMPREL, DT_PLTRELSZ)}) {
      for (const Elf64_Rela& relocation :
           std::span(get_table<Elf64_Rela>(table_tag), get_value(size_tag) / sizeof(Elf64_Rela))) {
        if (ELF64_R_SYM(relocation.r_info) != STN_UNDEF) relocations.push_back(relocation);
      }
    }
    return relocations;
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
  // glibc has added the load address, unless the section is read-only.
  template <typename Element>
  const Element* get_table(Elf64_Sxword tag) const {
    Elf64_Addr address = get_value(tag);
    if (address != 0 && address < load_address_) address += load_address_;
    return std::bit_cast<const Element*>(address);
  }

  std::map<Elf64_Sxword, Elf64_Xword> values_;
  std::vector<size_t> dependency_offsets_;
  Elf64_Addr load_address_;
};

}  // namespace parareal
