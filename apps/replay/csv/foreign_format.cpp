#include "replay/csv/foreign_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

struct ForeignFormat {
  std::string_view name;
  std::string_view magic;
  std::string_view command;
  std::size_t magic_offset = 0;
};

constexpr std::string_view kIconvCommand = "iconv -f UTF-16 -t UTF-8 FILE";
constexpr std::array<ForeignFormat, 9> kForeignFormats{{
    {"an Arrow file", "ARROW1",
     R"sh(python3 -c "import sys; from pyarrow import csv, ipc; csv.write_csv(ipc.open_file('FILE').read_all(), sys.stdout.buffer)")sh"},
    {"an Arrow stream", "\xFF\xFF\xFF\xFF",
     R"sh(python3 -c "import sys; from pyarrow import csv, ipc; csv.write_csv(ipc.open_stream('FILE').read_all(), sys.stdout.buffer)")sh"},
    {"a zip archive", "PK\x03\x04", "unzip -p FILE"},
    {"a tar archive", "ustar", "tar -xOf FILE", 257},
    {"compressed with xz", "\3757zXZ", "xz -dc FILE"},
    {"compressed with bzip2", "1AY&SY", "bzip2 -dc FILE", 4},
    {"compressed with LZ4", "\x04\x22\x4D\x18", "lz4 -dc FILE"},
    {"UTF-16 text", "\xFF\xFE", kIconvCommand},
    {"UTF-16 text", "\xFE\xFF", kIconvCommand},
}};

bool contains_text(std::string_view text, std::string_view part) { return text.find(part) != std::string_view::npos; }

// XLS has a container of its own. XLSX and ODS are zip archives with these members.
bool is_spreadsheet(std::string_view start) {
  return start.starts_with("\xD0\xCF\x11\xE0") ||
         (start.starts_with("PK\x03\x04") && (contains_text(start, "[Content_Types].xml") ||
                                              contains_text(start, "xl/work") || contains_text(start, "opendocument")));
}

}  // namespace

void check_is_text(std::string_view start) {
  if (is_spreadsheet(start)) {
    throw InputError("the file is a spreadsheet; save it as CSV in UTF-8");
  }
  if (is_parquet_file(start)) {
    throw InputError("Parquet is read only as a trade file that is neither compressed as a whole nor a pipe");
  }
  const bool has_nul = start.find('\0') != std::string_view::npos;
  for (const ForeignFormat& format : kForeignFormats) {
    // A magic number that is a word can occur in text.
    const bool is_conclusive = has_nul || !std::ranges::all_of(format.magic, [](char character) {
                                 return is_letter(character) || is_digit(character);
                               });
    if (is_conclusive && start.size() > format.magic_offset &&
        start.substr(format.magic_offset).starts_with(format.magic)) {
      throw InputError(
          fmt::format("the file is {}; pipe it in as CSV by passing <({}) in place of its path, with --expect-events "
                      "to detect a failure of that command",
                      format.name, format.command));
    }
  }
  if (has_nul) {
    throw InputError("the file has NUL bytes, as UTF-16 and binary files do; save it as CSV in UTF-8");
  }
}

}  // namespace rankscan::replay
