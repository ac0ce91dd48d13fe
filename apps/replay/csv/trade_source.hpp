// One trade file, as its first bytes describe it. Any host that has the file derives the same description and ranges,
// so only a FileRange has to be sent. All functions throw InputError with the file's name.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "replay/csv/chunker.hpp"
#include "replay/csv/file_layout.hpp"
#include "replay/csv/file_list.hpp"
#include "replay/csv/parquet_file.hpp"
#include "replay/csv/parse_state.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

// What the header of a file says.
struct FileDescription {
  std::string column_summary;  // For a notice: symbol = "Ticker", ...; ignored: "Note".
  // The normalised names of the key and key scope columns, or none. Keys of files that differ here are not comparable.
  std::vector<std::string> key_names;
  bool has_accounts = false;
  bool has_symbol_column = false;
  bool has_fees = false;
  bool may_name_owners = false;  // A column that does not enter the book's name may tell its owners apart.
  bool is_compressed = false;
  bool is_regular_file = false;  // Otherwise a pipe or a device.

  static auto get_fields(auto& self) {
    return std::tie(self.column_summary, self.key_names, self.has_accounts, self.has_symbol_column, self.has_fees,
                    self.may_name_owners, self.is_compressed, self.is_regular_file);
  }
};

// What the text of a range changes. It can be computed without any other range.
struct RangeScan {
  csv::QuoteTransition transition;
  std::uint64_t line_count = 0;  // Of the lines that begin in it.

  static auto get_fields(auto& self) { return std::tie(self.transition.end_states, self.line_count); }
};

// All that a parser must know of the text before a range.
struct RangeContext {
  csv::QuoteState quote_state = csv::QuoteState::kOutside;
  std::uint64_t line_count = 0;  // After the header.

  void append_range(const RangeScan& scan) noexcept {
    quote_state = scan.transition.apply(quote_state);
    line_count += scan.line_count;
  }
  static auto get_fields(auto& self) { return std::tie(self.quote_state, self.line_count); }
};

// The rows that begin at the offsets [begin, end) of a file. By default, the whole file.
struct FileRange {
  std::uint64_t begin = 0;
  std::uint64_t end = UINT64_MAX;
  RangeContext context;  // The default is that of the first range.

  static auto get_fields(auto& self) { return std::tie(self.begin, self.end, self.context); }
};

enum class SourceKind : std::uint8_t {
  kRows,
  kEmpty,        // It has no byte, and InputFile::may_be_empty allows that.
  kOtherFormat,  // A directory, or a file that `is_other_format` has accepted.
};

class TradeSource {
 public:
  // Reads the header, and checks its columns. `schema` outlives the source. `is_other_format` is given the start of the
  // decompressed data.
  TradeSource(InputFile file, const Schema& schema,
              const std::function<bool(std::string_view start)>& is_other_format = {},
              InputObserver observe_input = {});

  [[nodiscard]] const std::string& get_path() const noexcept { return file_.path; }
  [[nodiscard]] SourceKind get_kind() const noexcept { return kind_; }
  // For kOtherFormat: nothing has been consumed. It is null for a directory.
  [[nodiscard]] InputStream* get_stream() noexcept { return stream_.get(); }

  // The remaining functions are for kRows.
  [[nodiscard]] FileDescription describe_file() const;
  // Whether it has ranges, and can be parsed repeatedly. Otherwise it is compressed or a pipe, and only the default
  // FileRange can be parsed, once.
  [[nodiscard]] bool is_divisible() const noexcept { return size_.has_value(); }
  // Any division of [0, file size) into ranges is valid, so a caller can divide a file without opening it. The last
  // range needs no scan.
  [[nodiscard]] RangeScan scan_range(const FileRange& range) const;

  // The state before the first range. It is serializable, so any host can append the states of the ranges.
  [[nodiscard]] csv::ParseState make_initial_state() const;
  // The checks of the whole file, given the state after its last range. Its summary is then final.
  void check_file_end(const csv::ParseState& state) const;

 private:
  friend class TradeParser;

  void read_header(std::string_view head);
  // The part of `range` after the header.
  [[nodiscard]] csv::ByteRange get_data_bytes(const FileRange& range) const;
  [[noreturn]] void throw_file_error(const InputError& error) const;

  InputFile file_;
  const Schema& schema_;
  SourceKind kind_ = SourceKind::kOtherFormat;
  bool is_regular_file_ = false;
  std::unique_ptr<InputStream> stream_;
  std::optional<std::uint64_t> size_;  // If it is divisible.
  std::optional<ParquetFile> parquet_file_;
  std::shared_ptr<const csv::FileLayout> layout_;
};

}  // namespace rankscan::replay
