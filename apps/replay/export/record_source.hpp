// Decodes the extents of any saved run into rows. docs/reference/output-directory.md lists the columns.
#pragma once

#include <memory>
#include <optional>

#include "rankscan/saved_output.hpp"
#include "replay/export/table.hpp"

namespace rankscan::replay {

struct RecordSelection {
  // Empty or kAllColumns alone selects all. kSummaryColumns alone selects a replay's columns of version 0.3.0.
  std::vector<std::string> columns{};
  // Only for a replay. Empty selects all.
  std::vector<std::string> books{};
  std::vector<std::string> accounts{};
  std::uint64_t first_offset = 0;

  static auto get_fields(auto& self) { return std::tie(self.columns, self.books, self.accounts, self.first_offset); }
};
inline constexpr std::string_view kAllColumns = "all";
inline constexpr std::string_view kSummaryColumns = "summary";

// Of all decoded records, selected or not.
struct RecordTotals {
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;  // 0 for another program's records.

  RecordTotals& operator+=(const RecordTotals& other) noexcept {
    record_count += other.record_count;
    digest += other.digest;
    return *this;
  }
  friend bool operator==(const RecordTotals&, const RecordTotals&) = default;
};

// What each reader of a run must know, also on a host without its directory.
struct RunDescription {
  std::string metadata;
  std::uint64_t book_count = 0;
  std::optional<RecordTotals> totals{};  // Of a replay's checkpoint.

  static auto get_fields(auto& self) { return std::tie(self.metadata, self.book_count, self.totals); }
};

[[nodiscard]] RunDescription describe_run(const SavedOutput& output);
// Throws InputError unless the totals of all records are those of the checkpoint.
void check_totals(const RunDescription& run, const RecordTotals& totals);

// Readers that divide the output by its bytes count at least this many for a record, which may be stored in none.
inline constexpr std::uint64_t kMinRecordWeight = 16;

struct ExtentSummary {
  std::uint64_t record_count = 0;
  std::optional<std::uint64_t> first_offset{};  // Only if the extent has stored it.
  bool is_continuation = false;                 // The source must have decoded all of the previous extent.
};

// For one thread. Throws InputError for a malformed extent.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  [[nodiscard]] virtual const TableSchema& get_schema() const noexcept = 0;

  // The bytes outlive the reads. `first_offset` counts only if the extent has none.
  virtual ExtentSummary begin_extent(const OutputExtent& extent, std::optional<std::uint64_t> first_offset) = 0;
  // Decodes some more records, and returns how many of them it has selected, or nullopt at the extent's end.
  [[nodiscard]] virtual std::optional<std::size_t> select_next_records(std::uint64_t max_count) = 0;
  // Both append the latest selected records. `batch` has the schema's columns.
  virtual void append_rows(TableBatch& batch) = 0;
  virtual void append_binary_records(std::vector<std::byte>& bytes) const = 0;

  // Since the previous call.
  [[nodiscard]] virtual RecordTotals take_totals() noexcept = 0;
};

// Throws InputError if the metadata describes no records, and std::invalid_argument for an unknown column or book.
[[nodiscard]] std::unique_ptr<RecordSource> make_record_source(const RunDescription& run,
                                                               const RecordSelection& selection);

}  // namespace rankscan::replay
