#include "replay/csv/schema_draft.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <span>

#include "replay/csv/chunker.hpp"
#include "replay/csv/file_layout.hpp"
#include "replay/csv/foreign_format.hpp"
#include "replay/csv/parquet_file.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/code_reader.hpp"
#include "replay/schema/schema_file.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaxListedValueCount = 24;
constexpr std::size_t kExampleCount = 3;
constexpr std::size_t kChunkBytes = 1 << 20;

struct DraftColumn {
  BoundColumn column;
  std::set<std::string, std::less<>> values;  // At most one more than are listed.
  std::size_t file_count = 0;
};

struct Draft {
  std::vector<DraftColumn> columns;
  std::size_t file_count = 0;
  bool has_header = true;
  std::set<std::string> notes;
};

std::string quote_json(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Returns the index in `draft` of each column of a file. Columns that share a name are selected by number.
std::vector<std::size_t> add_columns(const csv::FileLayout& layout, Draft& draft) {
  const auto columns =
      std::span(layout.binding.columns).first(layout.binding.columns.size() - layout.constant_column_count);
  std::vector<std::size_t> indices;
  for (BoundColumn column : columns) {
    if (std::ranges::count(columns, column.name, &BoundColumn::name) > 1) {
      column.name = std::to_string(indices.size() + 1);
    }
    const auto get_name = [](const DraftColumn& other) -> const std::string& { return other.column.name; };
    indices.push_back(std::ranges::find(draft.columns, column.name, get_name) - draft.columns.begin());
    if (indices.back() == draft.columns.size()) {
      draft.columns.push_back({std::move(column)});
    }
    ++draft.columns[indices.back()].file_count;
  }
  return indices;
}

void add_file(const InputFile& file, const Schema& syntax, Draft& draft) {
  InputStream stream(file.path);
  const std::string_view head = stream.peek_text(csv::kHeadBytes);
  if (head.empty() && file.may_be_empty) {
    return;
  }
  std::optional<ParquetFile> parquet_file;
  if (is_parquet_file(head) && !stream.is_compressed() && std::filesystem::is_regular_file(file.path)) {
    parquet_file.emplace(stream.get_file());
  }
  const csv::FileLayout layout =
      parquet_file ? parquet_file->detect_layout(file.path, syntax) : csv::detect_layout(head, file.path, syntax);
  const std::unique_ptr<ParquetRowReader> parquet_rows =
      parquet_file ? parquet_file->open_range({0, UINT64_MAX}, nullptr, '.') : nullptr;
  const auto read_rows = [&](std::string& text) {
    if (parquet_rows) return parquet_rows->read_rows(text);
    csv::read_stream_rows(stream, kChunkBytes, layout.dialect, text);
  };
  const std::vector<std::size_t> indices = add_columns(layout, draft);
  ++draft.file_count;
  draft.has_header = layout.shape.has_header;
  stream.skip_peeked_bytes(layout.data_start.offset);
  csv::ParseState state{layout.data_start.line};
  csv::Fields fields;
  for (std::string text; read_rows(text), !text.empty();) {
    csv::Tokenizer tokenizer(text, layout.dialect, state.line);
    try {
      while (tokenizer.read_row(fields)) {
        state.line = tokenizer.get_line();
        if (!layout.shape.is_data_row(fields, tokenizer.get_row_text(), state)) {
          continue;
        }
        if (fields.size() < layout.shape.names.size() && !layout.shape.names.back().empty()) {
          if (draft.notes.size() < kExampleCount) {
            draft.notes.insert(fmt::format(R"(The row {} lacks fields. If it ends the file, declare a "trailer".)",
                                           quote_value(tokenizer.get_row_text())));
          }
          continue;
        }
        fields.resize(layout.shape.names.size());
        fields.insert(fields.end(), layout.path_values.begin(), layout.path_values.end());
        for (std::size_t index = 0; index < indices.size(); ++index) {
          auto& values = draft.columns[indices[index]].values;
          if (values.size() <= kMaxListedValueCount && !values.contains(fields[index])) {
            values.emplace(fields[index]);
          }
        }
      }
    } catch (const InputError& error) {
      csv::throw_line_error(tokenizer.get_line(), error.what());
    }
    state.line = tokenizer.get_next_line();
  }
}

std::string format_code(const std::string& value, const BoundColumn& column) {
  const std::optional<RowMeaning> meaning = find_code_meaning(value, column, {});
  const std::string_view name = !meaning        ? kUndecided
                                : meaning->side ? get_side_name(*meaning->side)
                                                : get_action_name(meaning->action);
  return fmt::format("{}: {}", quote_json(value), quote_json(name));
}

// Returns the column's definition, and a comment on it.
std::pair<std::string, std::string> format_column(const DraftColumn& draft, bool is_optional) {
  const BoundColumn& column = draft.column;
  std::string_view role = kUndecided;
  for (std::size_t index = 0; index < kRoleCount; ++index) {
    role = column.has_role(static_cast<Role>(index)) ? get_role_name(static_cast<Role>(index)) : role;
  }
  const bool has_codes = column.declaration.roles.intersects({Role::kSide, Role::kAction});
  std::vector<std::string> items;
  items.reserve(draft.values.size());
  for (const std::string& value : draft.values) {
    items.push_back(has_codes ? format_code(value, column) : quote_json(value));
  }
  std::string options = is_optional ? R"(, "optional": true)" : "";
  const auto is_documented = [&](const std::string& value) { return find_code_meaning(value, column, {}).has_value(); };
  std::string comment;
  if (items.size() > kMaxListedValueCount) {
    comment = role == kUndecided ? fmt::format("{}, ...", fmt::join(std::span(items).last(kExampleCount), ", ")) : "";
  } else if (has_codes && !std::ranges::all_of(draft.values, is_documented)) {
    options += fmt::format(R"(, "codes": {{{}}})", fmt::join(items, ", "));
  } else if (role == kUndecided) {
    options += fmt::format(R"(, "values": [{}])", fmt::join(items, ", "));
  }
  if (column.has_role(Role::kKey)) {
    comment = R"(Unique in the whole input. Add the role "key-scope" to any column that it needs for that.)";
  }
  return {options.empty() ? quote_json(role) : fmt::format(R"({{"role": {}{}}})", quote_json(role), options), comment};
}

}  // namespace

std::string draft_schema(std::span<const InputFile> files, const Schema& syntax) {
  Draft draft;
  for (const InputFile& file : files) {
    try {
      add_file(file, syntax, draft);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", file.path, error.what()));
    }
  }
  std::erase_if(draft.columns, [](const DraftColumn& column) {
    return !column.column.has_name && std::ranges::all_of(column.values, &std::string::empty);
  });
  std::string text = R"(// Replace each "undecided", and pass this file as --schema.
// Roles: symbol, account, side, quantity, price, multiplier, fee, amount, charge, currency, date, time, zone,
//   original-time, sequence, action, key, reference, key-scope, keep, ignore.
// A side or action column has "codes", each one of: buy, sell, financing, dividend, split, fee-settlement, close-out,
//   book, cancel, reverse, correct, skip.
// A row with a value that "values" lacks is refused. Remove that list where new values are harmless.
)";
  for (const std::string& note : draft.notes) {
    text += fmt::format("// {}\n", note);
  }
  text += draft.has_header ? "{\n" : "{\n  \"header_line\": 0,\n";
  text += "  \"columns\": {\n";
  for (const DraftColumn& column : draft.columns) {
    const auto [definition, comment] = format_column(column, column.file_count < draft.file_count);
    text += fmt::format("    {}: {}{}{}{}\n", quote_json(column.column.name), definition,
                        &column == &draft.columns.back() ? "" : ",", comment.empty() ? "" : "  // ", comment);
  }
  return text + "  }\n}\n";
}

}  // namespace rankscan::replay
