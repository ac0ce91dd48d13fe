// Binary encoding of message structures. A structure lists its members with `static auto get_fields(auto& self)`; a
// trivially copyable one without that function is copied as it is, and must not contain a bool or padding.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "base/column_codec.hpp"

namespace rankscan {

static_assert(std::endian::native == std::endian::little, "the wire format is little-endian");

template <typename Value>
concept HasFields = requires(Value& value) {
  Value::get_fields(value);
};

template <typename Value>
concept ResizableSequence = requires(Value& value) {
  value.resize(0);
};

template <typename Value>
concept ByteSequence = std::is_same_v<Value, std::string> || std::is_same_v<Value, std::vector<std::byte>>;

// In get_fields, selects pack_columns for a vector whose elements all have the same encoded size.
template <typename Rows>
struct Packed {
  explicit Packed(Rows& vector) : rows(vector) {}
  Rows& rows;
};

// In get_fields, encodes up to 8 bool members as the bits of one byte.
template <typename Flag, std::size_t kCount>
struct PackedFlags {
  static_assert(kCount <= 8);
  std::array<Flag*, kCount> flags;
};

template <typename Flag, typename... Others>
PackedFlags<Flag, 1 + sizeof...(Others)> pack_flags(Flag& first, Others&... others) {
  return {{&first, &others...}};
}

// The version of a stored format that FieldWriter writes, whatever its number is. Messages always have it.
inline constexpr std::uint64_t kCurrentFormatVersion = UINT64_MAX;

template <std::uint64_t kFirstVersion, typename Field>
struct AddedField {
  Field field;
};

// In get_fields, marks a field that stored data has only from format version `kFirstVersion` on. A reader of an earlier
// version leaves it unchanged. `field` is a member, or a wrapper such as Packed.
template <std::uint64_t kFirstVersion, typename Field>
AddedField<kFirstVersion, Field> mark_added_in(Field&& field) {
  return {std::forward<Field>(field)};
}

// In get_fields, stands for a `Value` that stored data has only before format version `kEndVersion`.
template <std::uint64_t kEndVersion, typename Value>
struct RemovedField {};

template <typename Value>
std::vector<std::byte> encode_fields(const Value& value);

class FieldWriter {
 public:
  template <typename Value>
  void write(const Value& value) {
    if constexpr (HasFields<Value>) {
      std::apply([this](const auto&... fields) { (this->write(fields), ...); }, Value::get_fields(value));
    } else if constexpr (ByteSequence<Value>) {
      write(static_cast<std::uint32_t>(value.size()));
      append_bytes(std::as_bytes(std::span(value)));
    } else if constexpr (ResizableSequence<Value>) {
      write(static_cast<std::uint32_t>(value.size()));
      for (const auto& element : value) write(element);
    } else {
      static_assert(std::is_trivially_copyable_v<Value>);
      append_bytes(std::as_bytes(std::span(&value, 1)));
    }
  }
  template <typename Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& value) {
    write(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->write(alternative); }, value);
  }
  template <typename Row>
  void write(const Packed<const std::vector<Row>>& value) {
    FieldWriter table;
    for (const Row& row : value.rows) table.write(row);
    const std::vector<std::byte> packed = pack_columns(table.bytes_, encode_fields(Row{}).size());
    write(static_cast<std::uint32_t>(packed.size()));
    append_bytes(packed);
  }
  template <std::size_t kCount>
  void write(const PackedFlags<const bool, kCount>& value) {
    unsigned bits = 0;
    for (std::size_t index = 0; index < kCount; ++index) bits |= *value.flags[index] ? 1U << index : 0;
    write(static_cast<std::uint8_t>(bits));
  }
  template <std::uint64_t kFirstVersion, typename Field>
  void write(const AddedField<kFirstVersion, Field>& value) {
    write(value.field);
  }
  template <std::uint64_t kEndVersion, typename Value>
  void write(const RemovedField<kEndVersion, Value>& /*value*/) {}

  std::vector<std::byte> take_bytes() { return std::move(bytes_); }

 private:
  // GCC 12 reports a false -Wstringop-overflow if it inlines several reallocations of one vector.
  [[gnu::noinline]] void append_bytes(Bytes bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }

  std::vector<std::byte> bytes_;
};

// Each read returns false if the input is truncated or malformed. Memory use is proportional to the input size.
class FieldReader {
 public:
  explicit FieldReader(Bytes bytes, std::uint64_t format_version = kCurrentFormatVersion)
      : bytes_(bytes), format_version_(format_version) {}

  template <typename Value>
  bool read(Value& value) {
    if constexpr (HasFields<Value>) {
      return std::apply([this](auto&&... fields) { return (this->read(fields) && ...); }, Value::get_fields(value));
    } else if constexpr (ResizableSequence<Value>) {
      std::uint32_t count = 0;
      if (!read(count) || count > bytes_.size()) return false;
      if constexpr (ByteSequence<Value>) {
        const auto* const first = reinterpret_cast<const typename Value::value_type*>(bytes_.data());
        value.assign(first, first + count);
        bytes_ = bytes_.subspan(count);
        return true;
      } else {
        value.resize(count);
        return std::ranges::all_of(value, [this](auto& element) { return this->read(element); });
      }
    } else {
      if (bytes_.size() < sizeof value) return false;
      std::memcpy(&value, bytes_.data(), sizeof value);
      bytes_ = bytes_.subspan(sizeof value);
      return true;
    }
  }
  bool read(bool& value) {
    std::uint8_t byte = 0;
    const bool is_valid = read(byte) && byte <= 1;
    value = byte == 1;
    return is_valid;
  }
  template <typename Value>
  bool read(std::optional<Value>& value) {
    bool has_value = false;
    return read(has_value) && (!has_value || read(value.emplace()));
  }
  template <typename... Alternatives>
  bool read(std::variant<Alternatives...>& value) {
    std::uint8_t index = 0;
    int candidate = 0;
    return read(index) && ((candidate++ == index && read(value.template emplace<Alternatives>())) || ...);
  }
  template <typename Row>
  bool read(Packed<std::vector<Row>>& value) {
    const std::size_t row_bytes = get_row_bytes<Row>();
    std::uint32_t packed_bytes = 0;
    if (!read(packed_bytes) || packed_bytes > bytes_.size()) return false;
    const std::optional<std::vector<std::byte>> table = unpack_columns(bytes_.first(packed_bytes), row_bytes);
    if (!table) return false;
    bytes_ = bytes_.subspan(packed_bytes);
    value.rows.resize(table->size() / row_bytes);
    FieldReader reader(*table, format_version_);
    return std::ranges::all_of(value.rows, [&reader](Row& row) { return reader.read(row); });
  }
  template <std::size_t kCount>
  bool read(PackedFlags<bool, kCount>& value) {
    std::uint8_t bits = 0;
    if (!read(bits)) return false;
    for (std::size_t index = 0; index < kCount; ++index) *value.flags[index] = (bits & 1U << index) != 0;
    return bits < 1U << kCount;
  }
  template <std::uint64_t kFirstVersion, typename Field>
  bool read(AddedField<kFirstVersion, Field>& value) {
    return format_version_ < kFirstVersion || read(value.field);
  }
  template <std::uint64_t kEndVersion, typename Value>
  bool read(RemovedField<kEndVersion, Value>& /*value*/) {
    Value discarded{};
    return format_version_ >= kEndVersion || read(discarded);
  }

  [[nodiscard]] Bytes get_remaining_bytes() const { return bytes_; }

 private:
  template <typename Row>
  [[nodiscard]] std::size_t get_row_bytes() const {
    static const std::vector<std::byte> zeros(encode_fields(Row{}).size());
    if (format_version_ == kCurrentFormatVersion) return zeros.size();
    FieldReader reader(zeros, format_version_);
    Row row{};
    reader.read(row);
    return zeros.size() - reader.bytes_.size();
  }

  Bytes bytes_;
  std::uint64_t format_version_;
};

template <typename Value>
std::vector<std::byte> encode_fields(const Value& value) {
  FieldWriter writer;
  writer.write(value);
  return writer.take_bytes();
}

template <typename Value>
std::optional<Value> decode_fields(Bytes bytes, std::uint64_t format_version = kCurrentFormatVersion) {
  FieldReader reader(bytes, format_version);
  Value value;
  if (!reader.read(value) || !reader.get_remaining_bytes().empty()) return std::nullopt;
  return value;
}

}  // namespace rankscan
