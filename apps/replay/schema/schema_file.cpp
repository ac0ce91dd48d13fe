#include "replay/schema/schema_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "replay/input/decimal.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/input_stream.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/currency.hpp"
#include "replay/schema/time_scanner.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

using Json = nlohmann::ordered_json;
using KeyReaders = std::map<std::string_view, std::function<void(const Json&)>>;

constexpr std::size_t kMaxSchemaBytes = 1 << 20;
constexpr int kMaxDepth = 8;

void require(bool condition, std::string_view expectation, const Json& value) {
  if (!condition) {
    throw InputError(fmt::format("expected {}, but found {}", expectation, quote_value(value.dump())));
  }
}

Json parse_json(std::string_view text) {
  std::vector<std::set<std::string>> open_objects;
  const auto check_structure = [&](int depth, Json::parse_event_t event, const Json& value) {
    if (depth > kMaxDepth) {
      throw InputError(fmt::format("the values are nested more than {} deep", kMaxDepth));
    }
    if (event == Json::parse_event_t::object_start) {
      open_objects.emplace_back();
    } else if (event == Json::parse_event_t::object_end) {
      open_objects.pop_back();
    } else if (event == Json::parse_event_t::key && !open_objects.back().insert(value.get<std::string>()).second) {
      throw InputError(fmt::format("the key {} is repeated", value.dump()));
    }
    return true;
  };
  try {
    return Json::parse(text, check_structure, true, true);
  } catch (const Json::exception& error) {
    const std::string_view message = error.what();
    throw InputError(fmt::format("invalid JSON: {:?}", message.substr(message.find(' ') + 1, 300)));
  }
}

// Prefixes an error with the key at which it occurs.
void for_each_member(const Json& object, const std::function<void(const std::string&, const Json&)>& read_member) {
  require(object.is_object(), "an object", object);
  for (const auto& [key, value] : object.items()) {
    try {
      read_member(key, value);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", quote_value(key), error.what()));
    }
  }
}

template <typename Map>
std::string list_keys(const Map& map) {
  std::string keys;
  for (const auto& [key, value] : map) {
    keys.append(keys.empty() ? "" : ", ").append(key);
  }
  return keys;
}

void read_members(const Json& object, const KeyReaders& readers) {
  for_each_member(object, [&](const std::string& key, const Json& value) {
    if (!readers.contains(key)) {
      throw InputError(fmt::format("unknown key; the keys here are {}", list_keys(readers)));
    }
    readers.at(key)(value);
  });
}

std::string read_text(const Json& value) {
  require(value.is_string(), "a string", value);
  return value.get<std::string>();
}

// One string, or an array of them.
std::vector<std::string> read_texts(const Json& value) {
  std::vector<std::string> texts;
  for (const Json& element : value.is_array() ? value : Json::array({value})) {
    texts.emplace_back(trim_field(read_text(element)));
  }
  return texts;
}

bool read_flag(const Json& value) {
  require(value.is_boolean(), "true or false", value);
  return value.get<bool>();
}

std::uint64_t read_count(const Json& value) {
  require(value.is_number_unsigned(), "a non-negative integer", value);
  return value.get<std::uint64_t>();
}

char read_character(const Json& value) {
  const std::string text = read_text(value);
  require(text.size() == 1 && text.find_first_of(std::string_view("\0\"\\\r\n", 5)) == std::string::npos &&
              !is_digit(text.front()),
          "one ASCII character other than a digit, a quote, a backslash or a line end", value);
  return text.front();
}

std::int64_t read_decimal(const Json& value) {
  const ParsedDecimal<std::int64_t> number =
      parse_decimal(value.is_number() ? value.dump() : read_text(value), kPriceDecimals);
  require(number.error == DecimalError::kNone && number.value >= 0, "a non-negative number with up to 8 decimals",
          value);
  return number.value;
}

template <typename Value>
Value read_choice(const Json& value, const std::map<std::string_view, Value>& choices) {
  if (value == kUndecided) {
    throw InputError(fmt::format("replace \"{}\" by one of {}", kUndecided, list_keys(choices)));
  }
  const std::string text = read_text(value);
  require(choices.contains(text), "one of " + list_keys(choices), value);
  return choices.at(text);
}

RoleSet read_roles(const Json& value) {
  std::map<std::string_view, Role> choices;
  for (std::size_t role = 0; role < kRoleCount; ++role) {
    choices.emplace(get_role_name(static_cast<Role>(role)), static_cast<Role>(role));
  }
  RoleSet roles;
  for (const std::string& name : read_texts(value)) {
    roles.insert(read_choice(name, choices));
  }
  return roles;
}

Code read_code(std::string_view text, const Json& value) {
  std::map<std::string_view, Code> choices;
  for (const RowAction action :
       {RowAction::kBook, RowAction::kCancel, RowAction::kReverse, RowAction::kCorrect, RowAction::kSkip}) {
    choices[get_action_name(action)].action = action;
  }
  for (int index = -1; index <= static_cast<int>(kLastEventKind); ++index) {
    const SideMeaning side{static_cast<EventKind>(std::max(index, 0)), index < 0};
    choices[get_side_name(side)].side = side;
  }
  Code code{std::string(trim_field(text))};
  for (const std::string& name : read_texts(value)) {
    const Code part = read_choice(name, choices);
    require(!(code.side && part.side) && !(code.action && part.action), "at most one side and one action", value);
    code.side = part.side ? part.side : code.side;
    code.action = part.action ? part.action : code.action;
  }
  require(code.side || code.action, "a side or an action", value);
  return code;
}

ColumnUnit read_unit(const std::string& column_name, bool is_zone, const Json& value) {
  const std::string text(trim_field(read_text(value)));
  if (equals_ignoring_case(text, "none")) return {column_name, is_zone, ""};
  require(!text.empty() && (is_zone ? scan_zone(text).has_value() : parse_currency(text).has_value()),
          is_zone ? R"("none" or a zone such as "+08:00")" : R"("none" or a currency such as "GBX")", value);
  return {column_name, is_zone, text};
}

ColumnDeclaration read_column(std::string_view name, const Json& definition, std::vector<ColumnUnit>& units) {
  ColumnDeclaration column{std::string(trim_field(name))};
  std::optional<bool> is_optional;
  const auto add_code = [&](const std::string& text, const Json& value) {
    column.codes.push_back(read_code(text, value));
  };
  read_members(
      definition.is_object() ? definition : Json{{"role", definition}},
      {{"role", [&](const Json& value) { column.roles = read_roles(value); }},
       {"codes", [&](const Json& value) { for_each_member(value, add_code); }},
       {"separator", [&](const Json& value) { column.code_separator = read_character(value); }},
       {"values", [&](const Json& value) { column.allowed_values = read_texts(value); }},
       {"format", [&](const Json& value) { column.time_format = read_text(value); }},
       {"zone", [&](const Json& value) { units.push_back(read_unit(column.name, true, value)); }},
       {"currency", [&](const Json& value) { units.push_back(read_unit(column.name, false, value)); }},
       {"tolerance", [&](const Json& value) { column.tolerance = Int128{read_decimal(value)} * kQuantityScale; }},
       {"default", [&](const Json& value) { column.default_value = read_decimal(value); }},
       {"optional", [&](const Json& value) { is_optional = read_flag(value); }},
       {"sign", [&](const Json& value) {
          column.sign = read_choice<SignConvention>(value, {{"unsigned", SignConvention::kUnsigned},
                                                            {"cash", SignConvention::kCash},
                                                            {"cost", SignConvention::kCost}});
        }}});
  column.is_optional =
      is_optional.value_or(column.roles == RoleSet{Role::kIgnore} || column.roles == RoleSet{Role::kKeep} ||
                           column.roles == RoleSet{Role::kIgnore, Role::kKeep});
  return column;
}

Trailer read_trailer(const Json& object) {
  Trailer trailer;
  read_members(object, {{"first_field", [&](const Json& value) { trailer.first_field = read_text(value); }},
                        {"row_count_field", [&](const Json& value) { trailer.row_count_field = read_count(value); }}});
  require(!trailer.first_field.empty(), "a \"first_field\"", object);
  return trailer;
}

}  // namespace

Schema parse_schema(std::string_view text) {
  if (text.size() > kMaxSchemaBytes) {
    throw InputError(fmt::format("a schema has at most {} bytes", kMaxSchemaBytes));
  }
  Schema schema;
  const auto add_column = [&](const std::string& name, const Json& value) {
    schema.columns.push_back(read_column(name, value, schema.column_units));
  };
  read_members(
      parse_json(text),
      {{"columns", [&](const Json& value) { for_each_member(value, add_column); }},
       {"symbol", [&](const Json& value) { schema.symbol = trim_field(read_text(value)); }},
       {"multiplier", [&](const Json& value) { schema.multiplier = read_decimal(value); }},
       {"signed_quantities", [&](const Json& value) { schema.has_signed_quantities = read_flag(value); }},
       {"opposite_cancellations", [&](const Json& value) { schema.has_opposite_cancellations = read_flag(value); }},
       {"single_owner", [&](const Json& value) { schema.has_single_owner = read_flag(value); }},
       {"allow_missing_line_end", [&](const Json& value) { schema.allows_missing_line_end = read_flag(value); }},
       {"reinstate_cancelled", [&](const Json& value) { schema.reinstates_cancelled_trades = read_flag(value); }},
       {"null_markers", [&](const Json& value) { schema.null_markers = read_texts(value); }},
       {"comment_prefix", [&](const Json& value) { schema.comment_prefix = read_text(value); }},
       {"header_line", [&](const Json& value) { schema.header_line = read_count(value); }},
       {"trailer", [&](const Json& value) { schema.trailer = read_trailer(value); }},
       {"delimiter", [&](const Json& value) { schema.delimiter = read_character(value); }},
       {"decimal_separator",
        [&](const Json& value) { schema.decimal_separator = read_choice(value, get_separator_names()); }},
       {"escape", [&](const Json& value) { schema.escape = read_choice(value, get_escape_names()); }},
       {"date_order", [&](const Json& value) { schema.date_layout = read_choice(value, get_date_layout_names()); }}});
  check_schema(schema);
  return schema;
}

Schema read_schema_file(const std::filesystem::path& path) {
  try {
    return parse_schema(InputStream(path).peek_text(kMaxSchemaBytes + 1));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace rankscan::replay
