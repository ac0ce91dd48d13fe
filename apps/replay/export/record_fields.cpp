#include "replay/export/record_fields.hpp"

#include <fmt/core.h>

#include <bit>
#include <charconv>
#include <nlohmann/json.hpp>
#include <set>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

using Json = nlohmann::json;

constexpr int kMaxDepth = 16;
constexpr int kMaxPrecision = 38;

[[noreturn]] void throw_invalid_field(std::string_view name, std::string_view cause) {
  throw InputError(fmt::format("the field {} of the output's record_type {}", quote_value(name), cause));
}

// Returns NumPy's kind and the size of a type string such as "<i8", or a size of 0.
std::pair<char, std::size_t> parse_format(std::string_view format) {
  if (format.find_first_of("<|=") == 0) format.remove_prefix(1);
  if (format == "M8[ns]") return {'M', 8};
  std::size_t size = 0;
  if (format.empty() || std::from_chars(format.begin() + 1, format.end(), size).ptr != format.end() ||
      size > kMaxUserRecordBytes) {
    return {};
  }
  const char kind = format.front();
  const bool is_valid = (kind == 'i' && std::has_single_bit(size) && size <= 16) ||
                        (kind == 'u' && std::has_single_bit(size) && size <= 8) || (kind == 'b' && size == 1) ||
                        (kind == 'f' && (size == 4 || size == 8)) || kind == 'S' || kind == 'U' || kind == 'V';
  return {kind, is_valid ? size * (kind == 'U' ? 4 : 1) : 0};
}

class FieldParser {
 public:
  explicit FieldParser(Json decimals) : decimals_(std::move(decimals)) {}

  RecordFields parse_fields(const Json& list) {
    add_structure(list, "", "", 0);
    if (result_.fields.empty()) throw InputError("the output's record_type has no field");
    for (const auto& item : decimals_.items()) {
      if (!scaled_names_.contains(item.key())) throw_invalid_field(item.key(), "has decimals, but is no integer field");
    }
    return std::move(result_);
  }

 private:
  // A column's name has the indices of arrays, and the key of `decimals` does not.
  void add_structure(const Json& list, const std::string& name_prefix, const std::string& key_prefix, int depth) {
    if (list.empty()) throw_invalid_field(name_prefix, "is an empty structure");
    for (const Json& entry : list) {
      if (!entry.is_array() || entry.size() < 2 || entry.size() > 3 || !entry[0].is_string() ||
          (entry.size() == 3 && !entry[2].is_array())) {
        throw InputError("each entry of the output's record_type must be [NAME, TYPE] or [NAME, TYPE, SHAPE]");
      }
      const auto& name = entry[0].get_ref<const std::string&>();
      add_elements(entry, 0, name_prefix + name, key_prefix + name, depth + 1);
    }
  }

  void add_elements(const Json& entry, std::size_t dimension, const std::string& name, const std::string& key,
                    int depth) {
    if (depth > kMaxDepth) throw_invalid_field(name, fmt::format("has more than {} levels", kMaxDepth));
    if (entry.size() == 3 && dimension < entry[2].size()) {
      const Json& extent = entry[2][dimension];
      if (!extent.is_number_unsigned() || extent == 0) throw_invalid_field(name, "needs a shape of positive integers");
      for (std::uint64_t index = 0; index < extent.get<std::uint64_t>(); ++index) {
        add_elements(entry, dimension + 1, fmt::format("{}_{}", name, index), key, depth + 1);
      }
    } else if (entry[1].is_array()) {
      add_structure(entry[1], name + '_', key + '_', depth);
    } else {
      add_scalar(entry[1].is_string() ? entry[1].get<std::string>() : "", name, key,
                 !entry[0].get_ref<const std::string&>().empty());
    }
  }

  void add_scalar(std::string_view format, const std::string& name, const std::string& key, bool is_named) {
    const auto [kind, byte_count] = parse_format(format);
    if (byte_count == 0) {
      throw_invalid_field(name, fmt::format("has the type {}; expected one of <i1 to <i16, <u1 to <u8, <f4, <f8, |b1, "
                                            "|SN, <UN, <M8[ns] and |VN",
                                            quote_value(format)));
    }
    const std::size_t offset = std::exchange(result_.record_bytes, result_.record_bytes + byte_count);
    if (result_.record_bytes > kMaxUserRecordBytes) throw_invalid_field(name, "ends after the limit of 1 MiB");
    if (kind == 'V' && !is_named) return;  // Padding.
    if (result_.fields.size() == kMaxRecordFieldCount) {
      throw_invalid_field(name, fmt::format("exceeds the limit of {} columns", kMaxRecordFieldCount));
    }
    std::string folded_name = name;
    std::ranges::transform(name, folded_name.begin(), to_upper);
    if (!folded_names_.insert(folded_name).second) throw_invalid_field(name, "has an empty or repeated name");
    result_.fields.push_back({make_column(kind, byte_count, name, key), kind, offset, byte_count});
  }

  Column make_column(char kind, std::size_t byte_count, const std::string& name, const std::string& key) {
    const auto bit_count = static_cast<int>(8 * byte_count);
    if (kind == 'S' || kind == 'U' || kind == 'V') return {name, ColumnType::kText};
    if (kind == 'M') return {.name = name, .type = ColumnType::kTimestamp, .is_nullable = true};
    if (kind == 'f') return {name, ColumnType::kFloat, bit_count};
    const Json decimal_count = decimals_.contains(key) ? decimals_[key] : Json();
    if (decimal_count.is_null() && bit_count <= 64) {
      return {name, kind == 'i' ? ColumnType::kSigned : ColumnType::kUnsigned, bit_count};
    }
    if (!decimal_count.is_null() && (!decimal_count.is_number_unsigned() || decimal_count > kMaxPrecision)) {
      throw_invalid_field(name, fmt::format("needs from 0 to {} decimals", kMaxPrecision));
    }
    scaled_names_.insert(key);
    const int scale = decimal_count.is_null() ? 0 : decimal_count.get<int>();
    const int digit_count = (bit_count - static_cast<int>(kind == 'i')) * 30'103 / 100'000 + 1;
    return {name, ColumnType::kDecimal, std::clamp(digit_count, scale, kMaxPrecision), scale};
  }

  Json decimals_;
  std::set<std::string> scaled_names_;
  std::set<std::string> folded_names_{"", "_STEP", "_PARTITION", "_INDEX"};
  RecordFields result_;
};

}  // namespace

RecordFields parse_record_fields(std::string_view metadata) {
  Json object = Json::parse(metadata, nullptr, false);
  if (!object.contains("record_type") || !object["record_type"].is_array()) {
    throw InputError(
        "the output directory was not written by `rankscan replay`, and its metadata has no record_type "
        "list (see docs/reference/output-directory.md); read it with rankscan::OutputReader");
  }
  Json& decimals = object["decimals"];
  if (!decimals.is_null() && !decimals.is_object()) throw InputError("the output's decimals must be a JSON object");
  return FieldParser(std::move(decimals)).parse_fields(object["record_type"]);
}

}  // namespace rankscan::replay
