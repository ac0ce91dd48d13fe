#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "replay/export/columns.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/output/metadata.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

void add_text_value(std::string_view text, ColumnValues& column) {
  is_ascii(text) ? column.text.add_text(text) : column.text.add_text(escape_invalid_utf8(text));
  if (column.text.get_size() > INT32_MAX / 2) throw InputError("the text of a few hundred rows exceeds 1 GiB");
  column.values.add_value(static_cast<std::uint32_t>(column.text.get_size()));
}

std::vector<std::size_t> find_columns(const TableSchema& schema, std::span<const std::string> names) {
  if (names.size() == 1 && names.front() == kAllColumns) names = {};
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < schema.size() && names.empty(); ++index) indices.push_back(index);
  for (const std::string& name : names) {
    const std::size_t index = std::ranges::find(schema, name, &Column::name) - schema.begin();
    if (index == schema.size()) {
      std::vector<std::string_view> known_names;
      for (const Column& column : schema) known_names.push_back(column.name);
      throw std::invalid_argument(
          fmt::format("--columns: the records have no column '{}', only {}", name, fmt::join(known_names, ", ")));
    }
    if (std::ranges::count(indices, index) != 0) {
      throw std::invalid_argument(fmt::format("--columns names '{}' twice", name));
    }
    indices.push_back(index);
  }
  return indices;
}

RunDescription describe_run(const SavedOutput& output) {
  RunDescription run{output.get_metadata()};
  if (!decode_metadata(run.metadata)) return run;
  const Snapshot snapshot = make_snapshot(output.get_saved_step_count(), output.get_digest(), output.get_carry());
  run.book_count = snapshot.books.size();
  run.totals = {snapshot.record_count, snapshot.digest};
  return run;
}

void check_totals(const RunDescription& run, const RecordTotals& totals) {
  if (!run.totals || totals == *run.totals) return;
  throw InputError(fmt::format("the output does not match its checkpoint, which has {} records with digest {:016x}",
                               run.totals->record_count, run.totals->digest));
}

std::unique_ptr<RecordSource> make_record_source(const RunDescription& run, const RecordSelection& selection) {
  return run.totals ? make_replay_source(run, selection) : make_user_source(run.metadata, selection);
}

}  // namespace rankscan::replay
