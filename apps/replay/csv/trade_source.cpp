#include "replay/csv/trade_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "replay/csv/foreign_format.hpp"
#include "replay/csv/row_converter.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kScanBytes = 256 << 10;

// A filter with one value leaves one owner.
bool may_name_owner(const BoundColumn& column) {
  const RoleSet roles = column.declaration.roles;
  return roles.empty() ? std::ranges::count(column.filters, false, &RowFilter::is_excluding) > 1
                       : roles.intersects({Role::kIgnore, Role::kKeep, Role::kKeyScope}) &&
                             !roles.intersects({Role::kAccount, Role::kSymbol});
}

}  // namespace

void TradeSource::throw_file_error(const InputError& error) const {
  throw InputError(fmt::format("{}: {}", file_.path, error.what()));
}

TradeSource::TradeSource(InputFile file, const Schema& schema,
                         const std::function<bool(std::string_view)>& is_other_format, InputObserver observe_input)
    : file_(std::move(file)), schema_(schema) {
  const std::filesystem::file_status status = read_required_status(file_.get_data_path());
  is_regular_file_ = std::filesystem::is_regular_file(status);
  if (std::filesystem::is_directory(status)) return;
  try {
    stream_ = std::make_unique<InputStream>(file_.get_data_path(), std::move(observe_input));
    const std::string_view head = stream_->peek_text(csv::kHeadBytes);
    if (is_other_format && is_other_format(head)) return;
    kind_ = head.empty() && file_.may_be_empty ? SourceKind::kEmpty : SourceKind::kRows;
    if (kind_ == SourceKind::kRows) read_header(head);
  } catch (const InputError& error) {
    throw_file_error(error);
  }
}

void TradeSource::read_header(std::string_view head) {
  if (is_parquet_file(head) && is_regular_file_ && !stream_->is_compressed())
    parquet_file_.emplace(stream_->get_file());
  layout_ = std::make_shared<const csv::FileLayout>(parquet_file_ ? parquet_file_->detect_layout(file_.path, schema_)
                                                                  : csv::detect_layout(head, file_.path, schema_));
  try {
    check_binding(layout_->binding, schema_);
    if (!layout_->time_error.empty()) throw InputError(layout_->time_error);
  } catch (const InputError& error) {
    csv::throw_line_error(layout_->header_line, error.what());
  }
  if (parquet_file_) parquet_file_->check_column_types(*layout_);
  const std::uint64_t size = is_regular_file_ ? stream_->get_file().get_size() : 0;
  if (!stream_->is_compressed() && size >= head.size()) {
    size_ = size;
  } else {
    stream_->skip_peeked_bytes(layout_->data_start.offset);
  }
}

FileDescription TradeSource::describe_file() const {
  const ColumnBinding& binding = layout_->binding;
  FileDescription description{.column_summary = describe_binding(binding),
                              .has_accounts = !binding.get_columns(Role::kAccount).empty(),
                              .has_symbol_column = !binding.get_columns(Role::kSymbol).empty(),
                              .has_fees = !binding.get_columns(Role::kFee).empty(),
                              .may_name_owners = std::ranges::any_of(binding.columns, may_name_owner),
                              .is_compressed = stream_->is_compressed(),
                              .is_regular_file = is_regular_file_};
  for (const Role role : {Role::kKey, Role::kKeyScope}) {
    for (const std::size_t column : binding.get_columns(role)) {
      if (!binding.get_columns(Role::kKey).empty()) {
        description.key_names.push_back(normalize_name(binding.columns[column].name));
      }
    }
  }
  return description;
}

csv::ByteRange TradeSource::get_data_bytes(const FileRange& range) const {
  const std::uint64_t data_begin = layout_->data_start.offset;
  const std::uint64_t data_end = std::max(data_begin, size_.value_or(0));
  return {std::clamp(range.begin, data_begin, data_end), std::clamp(range.end, data_begin, data_end)};
}

RangeScan TradeSource::scan_range(const FileRange& range) const {
  if (parquet_file_) return {.line_count = parquet_file_->count_rows(get_data_bytes(range))};
  RangeScan scan;
  csv::RangeReader reader;
  try {
    for (csv::ByteRange rest = get_data_bytes(range); rest.begin < rest.end; rest.begin += kScanBytes) {
      scan.transition.append_transition(reader.load_range(stream_->get_file(),
                                                          {rest.begin, std::min(rest.begin + kScanBytes, rest.end)},
                                                          layout_->dialect, rest.begin == layout_->data_start.offset));
      scan.line_count += reader.count_line_starts();
    }
  } catch (const InputError& error) {
    throw_file_error(error);
  }
  return scan;
}

csv::ParseState TradeSource::make_initial_state() const { return csv::make_initial_state(*layout_); }

void TradeSource::check_file_end(const csv::ParseState& state) const {
  try {
    csv::check_file_end(*layout_, schema_, state);
    // A compressed file may end after any of its members, so its checksums do not show that it is complete.
    if (!state.summary.unterminated_column.empty()) {
      throw InputError(
          fmt::format("the last row has no line end, so its {} may be truncated; copy the file again or, if the row is "
                      "complete, add the line end or pass --allow-missing-line-end",
                      quote_value(state.summary.unterminated_column)));
    }
  } catch (const InputError& error) {
    throw_file_error(error);
  }
}

}  // namespace rankscan::replay
