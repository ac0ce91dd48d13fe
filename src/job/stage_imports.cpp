#include "job/stage_imports.hpp"

#include <link.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <string_view>

namespace rankscan::job {
namespace {

// Those of the C++ API, as prefixes of their mangled names, and those of the C API.
constexpr std::array<std::string_view, 7> kStageSymbols = {
    "_ZN8rankscan9run_tasksE",      "_ZN8rankscan9run_stageE",       "_ZN8rankscan14write_data_setE",
    "_ZN8rankscan13open_data_setE", "_ZN8rankscan14run_on_leadersE", "rankscan_write_data_set",
    "rankscan_open_data_set"};

// Returns the names of the object's dynamic symbols, each with a null byte.
std::string_view read_symbol_names(const dl_phdr_info& object) {
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  const auto segment = std::ranges::find(segments, static_cast<ElfW(Word)>(PT_DYNAMIC), &ElfW(Phdr)::p_type);
  if (segment == segments.end()) return {};
  ElfW(Addr) address = 0;
  std::size_t byte_count = 0;
  for (const auto* entry = std::bit_cast<const ElfW(Dyn)*>(object.dlpi_addr + segment->p_vaddr);
       entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) address = entry->d_un.d_ptr;
    if (entry->d_tag == DT_STRSZ) byte_count = entry->d_un.d_val;
  }
  // The loader relocates the address only if the dynamic section is writable.
  return {std::bit_cast<const char*>(address < object.dlpi_addr ? address + object.dlpi_addr : address), byte_count};
}

}  // namespace

bool imports_stage_function() {
  std::string_view names;
  // The first object is the executable.
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
        *static_cast<std::string_view*>(result) = read_symbol_names(*object);
        return 1;
      },
      &names);
  return std::ranges::any_of(kStageSymbols,
                             [names](std::string_view symbol) { return names.find(symbol) != std::string_view::npos; });
}

}  // namespace rankscan::job
