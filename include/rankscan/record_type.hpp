// Describes a step loop's fixed-size records for `rankscan records`; see docs/reference/output-directory.md.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>

#include "rankscan/status.hpp"

namespace rankscan {
namespace detail {

__extension__ using RecordInt128 = __int128;

// get_format() is NumPy's type string, and get_shape() lists an array's extents, each with a leading comma.
template <typename Field>
struct FieldTraits {
  static_assert(std::is_arithmetic_v<Field> || std::is_enum_v<Field> || std::is_same_v<Field, RecordInt128>,
                "a field is a number, an enumeration, an array of char, or an array of those");
  static_assert(!std::is_same_v<Field, long double>, "the export has no type for long double");

  static std::string get_format() {
    if constexpr (std::is_enum_v<Field>) return FieldTraits<std::underlying_type_t<Field>>::get_format();
    if (std::is_same_v<Field, char>) return "|S1";
    const bool is_signed = std::is_signed_v<Field> || std::is_same_v<Field, RecordInt128>;
    return (std::is_floating_point_v<Field> ? "<f" : is_signed ? "<i" : "<u") + std::to_string(sizeof(Field));
  }
  static std::string get_shape() { return {}; }
};

template <typename Element, std::size_t kSize>
struct FieldTraits<std::array<Element, kSize>> {
  static constexpr bool kIsText = std::is_same_v<Element, char>;

  static std::string get_format() {
    return kIsText ? "|S" + std::to_string(kSize) : FieldTraits<Element>::get_format();
  }
  static std::string get_shape() {
    return kIsText ? "" : ',' + std::to_string(kSize) + FieldTraits<Element>::get_shape();
  }
};

template <typename Element, std::size_t kSize>
struct FieldTraits<Element[kSize]> : FieldTraits<std::array<Element, kSize>> {};

inline std::string quote_json_text(std::string_view text) {
  std::string quoted = "\"";
  for (const char character : text) {
    if (static_cast<unsigned char>(character) >= ' ' && character != '"' && character != '\\') {
      quoted += character;
    } else {
      quoted.append("\\u00").append({"0123456789abcdef"[character / 16], "0123456789abcdef"[character % 16]});
    }
  }
  return quoted + '"';
}

}  // namespace detail

//   options.output.metadata = RecordType<Entry>().add_field("account", &Entry::account)
//                                 .add_decimal("balance", &Entry::balance_cents, 2).make_metadata();
// The columns follow the order of the members. A member that is not added is not exported.
template <typename Record>
class RecordType {
 public:
  // An array of char is text up to its trailing zero bytes. Any other array has a column for each element.
  template <typename Field>
  RecordType& add_field(std::string_view name, Field Record::*member) {
    const auto record = std::make_unique<Record>();
    const auto offset = static_cast<std::size_t>(reinterpret_cast<const char*>(std::addressof((*record).*member)) -
                                                 reinterpret_cast<const char*>(record.get()));
    const std::string shape = detail::FieldTraits<Field>::get_shape();
    std::string text = '[' + detail::quote_json_text(name);
    text.append(",\"").append(detail::FieldTraits<Field>::get_format()).append("\"");
    if (!shape.empty()) text.append(",[").append(shape, 1).append("]");
    if (!fields_.emplace(offset, FieldText{text + ']', sizeof(Field)}).second) {
      throw Error(StatusCode::kInvalidArgument, "the member of the field " + std::string(name) + " was already added");
    }
    return *this;
  }

  // For integers that are 10^decimal_count times their value.
  template <typename Field>
  RecordType& add_decimal(std::string_view name, Field Record::*member, unsigned decimal_count) {
    add_field(name, member);
    decimals_.append(decimals_.empty() ? "" : ",").append(detail::quote_json_text(name));
    decimals_.append(":").append(std::to_string(decimal_count));
    return *this;
  }

  // For OutputOptions::metadata.
  [[nodiscard]] std::string make_metadata() const {
    std::string list;
    std::size_t end = 0;
    const auto append_padding = [&](std::size_t offset) {
      if (offset > end) list.append(R"(["","|V)").append(std::to_string(offset - end)).append("\"],");
    };
    for (const auto& [offset, field] : fields_) {
      append_padding(offset);
      list.append(field.text).append(",");
      end = offset + field.byte_count;
    }
    append_padding(sizeof(Record));
    list.pop_back();
    return R"({"record_type":[)" + list + R"(],"decimals":{)" + decimals_ + "}}";
  }

 private:
  struct FieldText {
    std::string text;
    std::size_t byte_count;
  };

  std::map<std::size_t, FieldText> fields_;  // By offset.
  std::string decimals_;
};

}  // namespace rankscan
