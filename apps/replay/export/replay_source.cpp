#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <stdexcept>
#include <unordered_map>

#include "replay/export/columns.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/output/metadata.hpp"
#include "replay/output/record_codec.hpp"
#include "replay/schema/key_reader.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {
namespace {

// By TimeBase, and then for a date whose day and month may be exchanged.
constexpr std::array<std::string_view, 6> kTimeBaseNames{"none", "utc", "local", "time-of-day", "number", "ambiguous"};

// Returns whether each book passes --book and --account.
std::vector<std::uint8_t> select_books(const RecordSelection& selection, const BookLabels& labels,
                                       std::size_t book_count) {
  const auto mark_books = [&](const std::vector<std::string>& book_labels, const std::string& name,
                              std::vector<std::uint8_t>& marks) {
    bool is_found = false;
    for (std::size_t book = 0; book < std::min(book_labels.size(), book_count); ++book) {
      if (book_labels[book] == name) marks[book] = 1, is_found = true;
    }
    return is_found;
  };
  std::vector<std::string> indices(selection.books.empty() ? 0 : book_count);
  for (std::size_t book = 0; book < indices.size(); ++book) indices[book] = std::to_string(book);
  std::vector<std::uint8_t> matches_book(book_count, selection.books.empty() ? 1 : 0);
  for (const std::string& name : selection.books) {
    if (mark_books(labels.symbols, name, matches_book) || mark_books(indices, name, matches_book)) continue;
    throw std::invalid_argument(
        fmt::format("--book '{}' is neither a stored symbol nor an index below {}", name, book_count));
  }
  std::vector<std::uint8_t> matches_account(book_count, selection.accounts.empty() ? 1 : 0);
  for (const std::string& name : selection.accounts) {
    if (mark_books(labels.accounts, name, matches_account)) continue;
    throw std::invalid_argument(fmt::format("--account '{}' is not the account of any book", name));
  }
  for (std::size_t book = 0; book < book_count; ++book) matches_book[book] &= matches_account[book];
  return matches_book;
}

// Adds the distinct `names` to the column's labels, and returns the label of each name.
template <typename Names>
std::vector<std::uint32_t> add_labels(const Names& names, Column& column) {
  std::unordered_map<std::string, std::uint32_t> labels;
  std::vector<std::uint32_t> indices;
  for (const auto& name : names) {
    const auto [entry, is_new] = labels.emplace(escape_invalid_utf8(name), labels.size());
    if (is_new) column.labels.push_back(entry->first);
    indices.push_back(entry->second);
  }
  return indices;
}

// Such values need none of the checks of add_text_value.
bool is_short_ascii(const TextColumn& texts) {
  char bits = 0;
  for (const char character : texts.get_bytes()) bits = static_cast<char>(bits | character);
  return (bits & 0x80) == 0 && texts.get_bytes().size() <= kBatchBytes;
}

// Returns `end` if there is none. A word after `end` is readable.
const char* find_separator(const char* begin, const char* end) {
  for (; begin < end; begin += kWordBytes) {
    const std::uint64_t marks = find_equal_bytes(load_word(begin), kKeySeparator);
    if (marks != 0) return std::min(begin + std::countr_zero(marks) / 8, end);
  }
  return end;
}

class ReplaySource final : public RecordSource {
 public:
  ReplaySource(const RunDescription& run, const RecordSelection& selection)
      : metadata_(decode_metadata(run.metadata).value_or(ReplayMetadata())),
        is_book_selected_(select_books(selection, metadata_.labels, run.book_count)),
        first_selected_offset_(selection.first_offset) {
    define_columns(run.book_count, run.totals && run.totals->record_count == 0);
    std::vector<std::string> names = selection.columns;
    if (names.size() == 1 && names.front() == kSummaryColumns) {
      names = {"offset", "event", "book", "kind", "leg", "position", "cash", "fees"};
      if (!metadata_.labels.symbols.empty()) names.emplace_back("symbol");
      if (!metadata_.labels.accounts.empty()) names.emplace_back("account");
    }
    TableSchema schema = std::exchange(schema_, {});
    std::vector<ColumnFiller> fillers = std::exchange(fillers_, {});
    for (const std::size_t index : find_columns(schema, names)) {
      schema_.push_back(std::move(schema[index]));
      fillers_.push_back(std::move(fillers[index]));
    }
  }

  [[nodiscard]] const TableSchema& get_schema() const noexcept override { return schema_; }

  ExtentSummary begin_extent(const OutputExtent& extent, std::optional<std::uint64_t> first_offset) override {
    decoder_.begin_extent(extent.bytes, first_offset);
    return {decoder_.get_record_count(), decoder_.get_first_offset(), decoder_.is_continuation()};
  }

  std::optional<std::size_t> select_next_records(std::uint64_t max_count) override {
    const std::optional<DecodedRun> run = decoder_.decode_run();
    if (!run) return std::nullopt;
    run_ = *run;
    run_offset_ = run_.first_offset;
    totals_ += {run_.records.size(), run_.digest};
    has_annotations_ = false;
    has_key_parts_ = false;
    std::size_t row_count = 0;
    for (std::size_t index = first_selected_offset_ - std::min(first_selected_offset_, run_offset_);
         index < run_.records.size(); ++index) {
      const Record& record = run_.records[index];
      if (record.book >= is_book_selected_.size() || record.kind >= kRecordKindNames.size()) {
        throw InputError(fmt::format("record {} has an unknown book or kind", run_offset_ + index));
      }
      row_buffer_[row_count] = &record;
      row_count += is_book_selected_[record.book];
    }
    rows_ = std::span(row_buffer_).first(std::min(row_count, max_count));
    return rows_.size();
  }

  void append_rows(TableBatch& batch) override {
    if (rows_.empty()) return;
    first_row_ = batch.row_count;
    for (std::size_t index = 0; index < fillers_.size(); ++index) fillers_[index](batch.columns[index]);
    batch.row_count += rows_.size();
  }

  void append_binary_records(std::vector<std::byte>& bytes) const override {
    for (const Record* record : rows_) {
      const Bytes record_bytes = std::as_bytes(std::span(record, 1));
      bytes.insert(bytes.end(), record_bytes.begin(), record_bytes.end());
    }
  }

  RecordTotals take_totals() noexcept override { return std::exchange(totals_, {}); }

 private:
  using ColumnFiller = std::function<void(ColumnValues&)>;

  // get_value(record) has the type of the column's values.
  template <typename Getter>
  void add_column(Column column, Getter get_value) {
    schema_.push_back(std::move(column));
    fillers_.emplace_back([this, get_value = std::move(get_value)](ColumnValues& values) {
      auto* cursor = values.values.add_values<std::invoke_result_t<Getter, const Record&>>(rows_.size());
      for (const Record* record : rows_) *cursor++ = get_value(*record);
    });
  }

  // get_items() has an item for each event of the run, or none. get_value(item) is a std::optional.
  template <typename ItemGetter, typename Getter>
  void add_event_column(Column column, ItemGetter get_items, Getter get_value) {
    column.is_nullable = true;
    schema_.push_back(std::move(column));
    fillers_.emplace_back([this, get_items, get_value = std::move(get_value)](ColumnValues& values) {
      const auto items = get_items();
      using Value = typename decltype(get_value(items[0]))::value_type;
      auto* cursor = values.values.add_values<Value>(rows_.size());
      const Value* const end = cursor + rows_.size();
      const std::uint64_t first_event_index = run_.first_event_index;
      for (const Record* const& record : rows_) {
        const auto value = items.empty() ? std::nullopt : get_value(items[record->event_index - first_event_index]);
        if (value) {
          *cursor++ = *value;
        } else {
          values.null_rows.add_value(static_cast<std::uint32_t>(first_row_ + (&record - rows_.data())));
        }
      }
      values.values.truncate(values.values.get_size() - (end - cursor) * sizeof(Value));
    });
  }

  void add_book_label_column(const char* name, std::vector<std::string> names, std::size_t book_count) {
    names.resize(book_count);
    Column column{name, ColumnType::kLabel};
    auto get_label = [labels = add_labels(names, column)](const Record& record) { return labels[record.book]; };
    add_column(std::move(column), std::move(get_label));
  }

  void add_kept_column(std::string name, std::size_t index) {
    schema_.push_back({std::move(name), ColumnType::kText});
    fillers_.emplace_back([this, index](ColumnValues& values) {
      const std::vector<TextColumn>& columns = get_annotations().kept_columns;
      if (index < columns.size()) return append_texts(columns[index], values);
      append_texts({}, values);
    });
  }

  // A key has a part for each of its columns and of those of its scope. The last column here has all remaining parts.
  void define_key_columns() {
    const std::size_t part_count = metadata_.key_column_names.size();
    for (std::size_t part = 0; part < part_count; ++part) {
      schema_.push_back({part == 0 ? "key" : fmt::format("key_{}", part + 1), ColumnType::kText});
      fillers_.emplace_back([this, part, part_count](ColumnValues& values) {
        const TextColumn& keys = get_annotations().keys;
        if (part_count == 1 || keys.empty()) return append_texts(keys, values);
        append_key_parts(keys, part, values);
      });
    }
  }

  // Once for each run.
  void split_keys(const TextColumn& keys) {
    if (std::exchange(has_key_parts_, true)) return;
    padded_keys_.truncate(0);
    padded_keys_.add_text(keys.get_bytes());
    are_keys_short_ascii_ = is_short_ascii(keys);
    const std::size_t part_count = metadata_.key_column_names.size();
    key_parts_.resize(part_count * kMaxRunEventCount);
    const char* const padded = view_values<char>(padded_keys_.get_bytes()).data();
    const char* begin = padded;
    std::string_view* parts = key_parts_.data();
    for (const std::uint32_t end_offset : keys.get_end_offsets()) {
      const char* const end = padded + end_offset;
      for (std::size_t part = 1; part < part_count; ++part) {
        const char* const separator = find_separator(begin, end);
        *parts++ = {std::exchange(begin, std::min(separator + 1, end)), separator};
      }
      *parts++ = {std::exchange(begin, end), end};
    }
  }

  void append_key_parts(const TextColumn& keys, std::size_t part, ColumnValues& values) {
    split_keys(keys);
    const auto get_part = [parts = &key_parts_[part], part_count = metadata_.key_column_names.size(),
                           first_index = run_.first_event_index](const Record* record) {
      return parts[(record->event_index - first_index) * part_count];
    };
    if (!are_keys_short_ascii_) {
      for (const Record* record : rows_) add_text_value(get_part(record), values);
      return;
    }
    // An event has at most two records.
    const std::size_t base = values.text.get_size();
    char* const text = values.text.add_values<char>(2 * keys.get_bytes().size());
    auto* ends = values.values.add_values<std::uint32_t>(rows_.size());
    char* cursor = text;
    for (const Record* record : rows_) {
      cursor = copy_padded_text(get_part(record), cursor);
      *ends++ = static_cast<std::uint32_t>(base + (cursor - text));
    }
    values.text.truncate(base + (cursor - text));
  }

  void append_texts(const TextColumn& texts, ColumnValues& values) const {
    bool has_all_events = rows_.size() == texts.size();
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      has_all_events &= rows_[row]->event_index - run_.first_event_index == row;
    }
    if (has_all_events && is_short_ascii(texts)) {
      const auto base = static_cast<std::uint32_t>(values.text.get_size());
      std::ranges::transform(texts.get_end_offsets(), values.values.add_values<std::uint32_t>(rows_.size()),
                             [base](std::uint32_t end) { return base + end; });
      return values.text.add_text(texts.get_bytes());
    }
    for (const Record* record : rows_) {
      add_text_value(texts.empty() ? "" : texts[record->event_index - run_.first_event_index], values);
    }
  }

  void define_source_columns() {
    const auto get_source_rows = [this] { return std::span(get_annotations().source_rows); };
    Column files{"source_file", ColumnType::kLabel};
    auto get_file = [labels = add_labels(metadata_.source_files, files)](const SourceRow& row) {
      return row.line != 0 && row.file_index < labels.size() ? std::optional(labels[row.file_index]) : std::nullopt;
    };
    add_event_column(std::move(files), get_source_rows, std::move(get_file));
    add_event_column({"source_row"}, get_source_rows, [](const SourceRow& row) {
      return row.line != 0 ? std::optional(static_cast<std::int64_t>(row.line)) : std::nullopt;
    });
  }

  void define_time_columns() {
    const auto get_times = [this] { return std::span(get_annotations().times); };
    add_event_column({"time", ColumnType::kTimestamp}, get_times, [](const EventTime& time) {
      return time.has_value() && !time.is_ambiguous() ? std::optional(time.nanoseconds) : std::nullopt;
    });
    Column bases{"time_base", ColumnType::kLabel};
    add_labels(kTimeBaseNames, bases);
    add_event_column(std::move(bases), get_times, [](const EventTime& time) {
      const auto label = static_cast<std::uint32_t>(time.is_ambiguous() ? kTimeBaseNames.size() - 1
                                                                        : static_cast<std::size_t>(time.base));
      return time.has_value() ? std::optional(label) : std::nullopt;
    });
  }

  void define_event_columns() {
    const auto get_events = [this] { return run_.events; };
    // A split's ratio is an unscaled integer of up to 19 digits.
    add_event_column(
        {"quantity", ColumnType::kDecimal, 19 + kQuantityDecimals, kQuantityDecimals}, get_events,
        [](const Event& event) {
          return std::optional(Int128{event.quantity} * (event.kind == EventKind::kSplit ? kQuantityScale : 1));
        });
    add_event_column({"price", ColumnType::kDecimal, 19, kPriceDecimals}, get_events,
                     [](const Event& event) { return std::optional(Int128{event.price}); });
  }

  // A query that fits other nights must also fit one without records, which cannot show whether its feed has times.
  void define_columns(std::size_t book_count, bool is_empty) {
    add_column({"offset"}, [this](const Record& record) {
      return static_cast<std::int64_t>(run_offset_ + (&record - run_.records.data()));
    });
    add_column({"event"}, [](const Record& record) { return static_cast<std::int64_t>(record.event_index); });
    if (!metadata_.source_files.empty()) define_source_columns();
    define_key_columns();
    if (metadata_.has_times || is_empty) define_time_columns();
    add_column({"book", ColumnType::kSigned, 32}, [](const Record& record) { return std::int64_t{record.book}; });
    const BookLabels& labels = metadata_.labels;
    const bool has_no_book = is_empty && labels.symbols.empty();
    if (!labels.accounts.empty() || has_no_book) add_book_label_column("account", labels.accounts, book_count);
    if (!labels.symbols.empty() || has_no_book) add_book_label_column("symbol", labels.symbols, book_count);
    Column kinds{"kind", ColumnType::kLabel};
    add_labels(kRecordKindNames, kinds);
    add_column(std::move(kinds), [](const Record& record) { return std::uint32_t{record.kind}; });
    add_column({"leg", ColumnType::kSigned, 32}, [](const Record& record) { return std::int64_t{record.leg}; });
    if (metadata_.has_events) define_event_columns();
    for (const auto& [name, index] : {std::pair{"position", kPosition}, {"cash", kCash}, {"fees", kFees}}) {
      add_column({name, ColumnType::kDecimal, 38, index == kPosition ? kQuantityDecimals : kMoneyDecimals},
                 [element = index](const Record& record) { return record.state[element]; });
    }
    for (std::size_t index = 0; index < metadata_.kept_column_names.size(); ++index) {
      std::string name = escape_invalid_utf8(metadata_.kept_column_names[index]);
      // SQL does not distinguish letter case.
      const auto has_name = [&](const Column& column) { return equals_ignoring_case(column.name, name); };
      while (name.empty() || std::ranges::any_of(schema_, has_name)) name.insert(0, "kept_");
      add_kept_column(std::move(name), index);
    }
  }

  const EventAnnotations& get_annotations() {
    if (std::exchange(has_annotations_, true)) return annotations_;
    annotations_.source_rows.clear();
    annotations_.times.clear();
    annotations_.keys.clear();
    for (TextColumn& column : annotations_.kept_columns) column.clear();
    if (run_.run) run_.run->decode_annotations(annotations_, 0);
    return annotations_;
  }

  ReplayMetadata metadata_;
  std::vector<std::uint8_t> is_book_selected_;
  std::uint64_t first_selected_offset_;
  TableSchema schema_;
  std::vector<ColumnFiller> fillers_;  // Each appends rows_ to a column of schema_.

  RecordDecoder decoder_;
  RecordTotals totals_;
  DecodedRun run_;
  std::uint64_t run_offset_ = 0;
  bool has_annotations_ = false;  // Whether annotations_ is that of run_.
  EventAnnotations annotations_;
  bool has_key_parts_ = false;  // Whether the next three are those of run_.
  bool are_keys_short_ascii_ = false;
  ValueBuffer padded_keys_;
  std::vector<std::string_view> key_parts_;  // By event, and then by part.
  std::array<const Record*, kMaxRunRecordCount> row_buffer_{};
  std::span<const Record* const> rows_;  // The selected records of run_.
  std::size_t first_row_ = 0;            // Of rows_ in the batch.
};

}  // namespace

std::unique_ptr<RecordSource> make_replay_source(const RunDescription& run, const RecordSelection& selection) {
  return std::make_unique<ReplaySource>(run, selection);
}

}  // namespace rankscan::replay
