#include "worker/fingerprint/program_search.h"

#include <elf.h>
#include <fcntl.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/erase.hpp>
#include <cctype>
#include <functional>

#include "common/file.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// Ends the search in a cycle of directory links.
constexpr int kMaxDirectoryDepth = 4;
// Divides the size of each operand in which a compiler stores a part of a string.
constexpr size_t kOperandSizeBytes = 4;

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

bool contains_word(std::string_view text, std::string_view word) {
  const auto is_word_character = [text](size_t index) {
    return index < text.size() &&
           (std::isalnum(static_cast<unsigned char>(text[index])) != 0 || text[index] == '_');
  };
  for (size_t index = text.find(word); index != std::string_view::npos;
       index = text.find(word, index + 1)) {
    if (!is_word_character(index - 1) && !is_word_character(index + word.size())) return true;
  }
  return false;
}

// An operand has an even size, so an odd remainder of a name shares one with the next character.
bool contains_operand(std::string_view content, const std::string& part) {
  if (part.size() % 2 == 0) return contains_text(content, part);
  return std::ranges::any_of(std::array{'\0', ' ', '/', '\'', '"'}, [&](char delimiter) {
    return contains_text(content, part + delimiter);
  });
}

// A short part occurs in any library by chance, so the first counts only after a slash.
bool contains_operands(std::string_view content, const std::string& name) {
  for (size_t offset = 0; offset < kOperandSizeBytes; ++offset) {
    bool has_all = offset == 0 || contains_text(content, "/" + name.substr(0, offset));
    for (size_t index = offset; has_all && index < name.size(); index += kOperandSizeBytes)
      has_all = contains_operand(content, name.substr(index, kOperandSizeBytes));
    if (has_all) return true;
  }
  return false;
}

// Empty if the file cannot be read.
std::string read_magic(const fs::path& path) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  std::string magic(SELFMAG, '\0');
  return file && read_exactly(file->get(), std::as_writable_bytes(std::span(magic))) ? magic : "";
}

// The permissions would not tell: some file systems make every file executable.
bool is_program(const fs::path& path) {
  if (path.extension() == ".py" || path.extension() == ".sh") return true;
  const std::string magic = read_magic(path);
  return magic == ELFMAG || magic.starts_with("#!");
}

std::set<fs::path> find_programs(const fs::path& directory,
                                 const std::function<bool(const fs::path& name)>& is_named,
                                 int depth = 0) {
  std::set<fs::path> paths;
  std::error_code ignored_error;  // The model cannot run what this process cannot reach.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored_error)) {
    if (entry.is_directory(ignored_error)) {
      if (depth < kMaxDirectoryDepth && is_named(entry.path().filename()))
        paths.merge(find_programs(entry, is_named, depth + 1));
      continue;
    }
    const bool is_candidate = entry.is_regular_file(ignored_error)
                                  ? is_program(entry)
                                  : !fs::exists(entry, ignored_error);
    if (is_candidate && is_named(entry.path().filename())) paths.insert(entry);
  }
  return paths;
}

}  // namespace

bool is_elf_file(const fs::path& path) { return read_magic(path) == ELFMAG; }

std::set<fs::path> find_named_programs(std::string_view content, const fs::path& directory) {
  return find_programs(directory,
                       [&](const fs::path& name) { return contains_word(content, name.native()); });
}

std::set<fs::path> find_adjacent_programs(std::string_view content, const fs::path& path) {
  return find_programs(path.parent_path(), [&](const fs::path& name) {
    if (contains_word(content, name.native())) return true;
    return name.extension() == ".py" &&
           (contains_word(content, "import " + name.stem().native()) ||
            contains_word(content, "from " + name.stem().native() + " import"));
  });
}

std::set<fs::path> find_inlined_programs(std::string_view content, const fs::path& directory) {
  if (std::ranges::none_of(std::array{"exec", "system", "popen", "spawn"},
                           std::bind_front(contains_text, content))) {
    return {};
  }
  // The stored name of one program is no operand of a similar name.
  std::string remaining_content(content);
  for (const fs::path& path : find_named_programs(content, directory)) {
    for (const char delimiter : {'\0', ' '})
      boost::erase_all(remaining_content, path.filename().native() + delimiter);
  }
  return find_programs(directory, [&](const fs::path& name) {
    const bool is_model = name.extension() == ".so" || name.native().ends_with(".model.py");
    return !is_model && contains_operands(remaining_content, name.native());
  });
}

}  // namespace parareal
