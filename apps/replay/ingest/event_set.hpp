// The metadata and the cells of a data set of events. docs/reference/stored-formats.md specifies them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "rankscan/data_set.hpp"
#include "replay/input/event_columns.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

struct InputDescription {
  EventSummary summary;
  InputMetadata metadata;
  // No step count was given, and the counts of books and partitions led to another one than the standard.
  bool has_default_steps = false;
};

// The part of an InputDescription that does not grow with the books.
struct InputOverview {
  EventTotals totals;
  std::vector<std::string> kept_column_names;
  bool has_default_steps = false;

  static auto get_fields(auto& self) { return std::tie(self.totals, self.kept_column_names, self.has_default_steps); }
};

// The stored identity of a night has the hash of this text for each of its converted files, so it must not change.
[[nodiscard]] std::string encode_input_description(const InputDescription& description);
// Every rank keeps the text of a data set, so a longer one is stored compressed.
inline constexpr std::size_t kMaxPlainDescriptionBytes = std::size_t{256} << 10U;
// `text` is a result of encode_input_description. If it is compressed, the bytes depend on the version of zstd.
[[nodiscard]] std::string make_event_set_metadata(std::string_view text);

// They take a text of either function, and throw InputError. The first decompresses nothing.
[[nodiscard]] InputOverview decode_input_overview(std::string_view text);
[[nodiscard]] std::vector<std::string> decode_input_book_names(std::string_view text);
[[nodiscard]] InputDescription decode_input_description(std::string_view text);

// Appends events to the cells to which a partition assigns them.
class CellPacker {
 public:
  CellPacker(const Partition& partition, DataSetWriter& writer) : partition_(partition), writer_(writer) {}

  void append_batch(const EventBatch& batch);
  void append_batch(const EventColumns& columns);
  // Stores the hash of the task's annotations as its summary.
  void finish_task();

 private:
  template <typename Batch>
  void append_runs(const Batch& batch, std::size_t event_count);

  Partition partition_;
  DataSetWriter& writer_;
  std::vector<std::byte> runs_;
  std::uint64_t annotation_hash_ = 0;
};

// Returns InputMetadata::annotation_hash of a set that CellPacker has written. Throws InputError.
[[nodiscard]] std::uint64_t sum_annotation_hashes(const DataSet& events);

}  // namespace rankscan::replay
