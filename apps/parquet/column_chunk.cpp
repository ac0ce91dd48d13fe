#include "parquet/column_chunk.hpp"

#include <arrow/buffer.h>
#include <arrow/util/compression.h>
#include <parquet/column_page.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <stdexcept>

#include "parquet/page_encodings.hpp"

namespace rankscan::parquet_helper {
namespace {

using namespace replay;
using parquet::Encoding;
using parquet::LogicalType;
using Unsigned128 = __uint128_t;

constexpr std::size_t kMaxDictionarySize = 16'384;
constexpr std::size_t kMaxDictionaryBytes = std::size_t{1} << 20U;
constexpr std::uint32_t kNoIndex = UINT32_MAX;

Int128 get_max_decimal(int precision) {
  Int128 value = 0;
  while (precision-- > 0) value = 10 * value + 9;
  return value;
}

int get_decimal_bytes(int precision) {
  int byte_count = 1;
  while (get_max_decimal(precision) >> (8 * byte_count - 1) != 0) ++byte_count;
  return byte_count;
}

void add_plain_text(std::string_view text, ValueBuffer& page) {
  page.add_value(static_cast<std::uint32_t>(text.size()));
  page.add_text(text);
}

class PageEncoder : public ColumnChunkEncoder {
 public:
  explicit PageEncoder(const Column& column)
      : column_(column), compression_(choose_compression(column)), codec_(parquet::GetCodec(compression_)) {}

  std::size_t add_page(const ColumnView& values, std::size_t row_count) final {
    page_.truncate(0);
    if (column_.is_nullable) add_definition_levels(view_values<std::uint32_t>(values.null_rows), row_count);
    const Encoding::type encoding = encode_values(values, page_);
    has_dictionary_ = has_dictionary_ || encoding == Encoding::RLE_DICTIONARY;
    const std::size_t offset = stored_pages_.get_size();
    store_page(page_.get_bytes(), encoding);
    pages_.push_back({offset, stored_pages_.get_size() - offset, page_.get_size(), row_count, encoding});
    return pages_.back().stored_bytes;
  }

  std::int64_t write_chunk(const std::shared_ptr<arrow::io::OutputStream>& sink,
                           parquet::ColumnChunkMetaDataBuilder& metadata) final {
    const auto writer = parquet::PageWriter::Open(sink, compression_, &metadata);
    std::int64_t byte_count = 0;
    if (has_dictionary_) {
      byte_count += writer->WriteDictionaryPage(
          {wrap_bytes(dictionary_.get_bytes()), static_cast<std::int32_t>(dictionary_size_), Encoding::PLAIN});
    }
    for (const StoredPage& page : pages_) {
      byte_count += writer->WriteDataPage(
          parquet::DataPageV1(wrap_bytes(stored_pages_.get_bytes().subspan(page.offset, page.stored_bytes)),
                              static_cast<std::int32_t>(page.row_count), page.encoding, Encoding::RLE, Encoding::RLE,
                              static_cast<std::int64_t>(page.encoded_bytes)));
    }
    parquet::EncodedStatistics statistics;
    statistics.set_null_count(std::exchange(null_count_, 0));
    finish_chunk(statistics);
    metadata.SetStatistics(statistics);
    writer->Close(has_dictionary_, has_dictionary_ && pages_.back().encoding != Encoding::RLE_DICTIONARY);
    pages_.clear();
    stored_pages_.truncate(0);
    dictionary_.truncate(0);
    dictionary_size_ = 0;
    has_dictionary_ = false;
    return byte_count;
  }

 protected:
  // Appends to `page`.
  virtual Encoding::type encode_values(const ColumnView& values, ValueBuffer& page) = 0;
  // Also forgets the chunk's dictionary.
  virtual void finish_chunk(parquet::EncodedStatistics& /*statistics*/) {}

  Encoding::type add_dictionary_indices(ValueBuffer& page) const {
    const auto width = static_cast<std::uint8_t>(std::bit_width(std::max<std::size_t>(dictionary_size_, 2) - 1));
    page.add_value(width);
    add_hybrid_run(indices_, width, page);
    return Encoding::RLE_DICTIONARY;
  }

  const Column& column_;
  ValueBuffer dictionary_;  // In the PLAIN encoding.
  std::size_t dictionary_size_ = 0;
  std::vector<std::uint32_t> indices_;  // Of one page.

 private:
  struct StoredPage {
    std::size_t offset;
    std::size_t stored_bytes;
    std::size_t encoded_bytes;
    std::size_t row_count;
    Encoding::type encoding;
  };

  static std::shared_ptr<arrow::Buffer> wrap_bytes(Bytes bytes) {
    return arrow::Buffer::Wrap(bytes.data(), bytes.size());
  }

  void add_definition_levels(std::span<const std::uint32_t> null_rows, std::size_t row_count) {
    page_.add_value(std::uint32_t{0});
    if (null_rows.empty()) {
      add_varint(2 * row_count, page_);
      page_.add_value(std::uint8_t{1});
    } else {
      indices_.assign(row_count, 1);
      for (const std::uint32_t row : null_rows) indices_.at(row) = 0;
      add_hybrid_run(indices_, 1, page_);
    }
    null_count_ += std::ssize(null_rows);
    const std::size_t end = page_.get_size();
    page_.truncate(0);
    page_.add_value(static_cast<std::uint32_t>(end - sizeof(std::uint32_t)));
    page_.truncate(end);
  }

  void store_page(Bytes page, Encoding::type encoding) {
    if (!codec_) return stored_pages_.add_text({view_values<char>(page).data(), page.size()});
    if (encoding != Encoding::PLAIN) return compress_as_literal(page, stored_pages_);
    if (column_.type == ColumnType::kDecimal && !column_.is_nullable && get_decimal_bytes(column_.precision) == 16) {
      return compress_wide_decimals(page, stored_pages_);
    }
    if (column_.type == ColumnType::kText && !column_.is_nullable && compress_keys(page, stored_pages_)) return;
    const std::uint8_t* const input = view_values<std::uint8_t>(page).data();
    const std::size_t offset = stored_pages_.get_size();
    const std::int64_t capacity = codec_->MaxCompressedLen(std::ssize(page), input);
    PARQUET_ASSIGN_OR_THROW(
        const std::int64_t byte_count,
        codec_->Compress(std::ssize(page), input, capacity, stored_pages_.add_values<std::uint8_t>(capacity)));
    stored_pages_.truncate(offset + byte_count);
  }

  parquet::Compression::type compression_;
  std::unique_ptr<arrow::util::Codec> codec_;
  ValueBuffer page_;
  ValueBuffer stored_pages_;
  std::vector<StoredPage> pages_;
  bool has_dictionary_ = false;
  std::int64_t null_count_ = 0;
};

// The bounds let a reader skip row groups by offset, step or time.
class IntegerEncoder final : public PageEncoder {
 public:
  using PageEncoder::PageEncoder;

 private:
  Encoding::type encode_values(const ColumnView& values, ValueBuffer& page) override {
    const auto integers = view_values<std::int64_t>(values.values);
    extend_bounds(integers, order_mask_, least_, greatest_);
    add_delta_values(integers, column_.precision < 64, page);
    return Encoding::DELTA_BINARY_PACKED;
  }

  void finish_chunk(parquet::EncodedStatistics& statistics) override {
    const auto encode_bound = [this](std::int64_t value) {
      value ^= order_mask_;
      return std::string(reinterpret_cast<const char*>(&value), column_.precision < 64 ? 4 : 8);
    };
    if (least_ <= greatest_) statistics.set_min(encode_bound(least_)).set_max(encode_bound(greatest_));
    least_ = INT64_MAX;
    greatest_ = INT64_MIN;
  }

  std::int64_t order_mask_ =
      column_.type == ColumnType::kUnsigned ? INT64_MIN : 0;  // An exclusive or with it gives the signed order.
  std::int64_t least_ = INT64_MAX;
  std::int64_t greatest_ = INT64_MIN;
};

class FloatEncoder final : public PageEncoder {
 public:
  using PageEncoder::PageEncoder;

 private:
  Encoding::type encode_values(const ColumnView& values, ValueBuffer& page) override {
    for (const double value : view_values<double>(values.values)) {
      column_.precision == 32 ? page.add_value(static_cast<float>(value)) : page.add_value(value);
    }
    return Encoding::PLAIN;
  }
};

// A chunk's dictionary has only the labels that it uses.
class LabelEncoder final : public PageEncoder {
 public:
  using PageEncoder::PageEncoder;

 private:
  Encoding::type encode_values(const ColumnView& values, ValueBuffer& page) override {
    const auto labels = view_values<std::uint32_t>(values.values);
    indices_.resize(labels.size());
    for (std::size_t row = 0; row < labels.size(); ++row) {
      std::uint32_t& index = label_indices_.at(labels[row]);
      if (index == kNoIndex) [[unlikely]] {
        index = static_cast<std::uint32_t>(dictionary_size_++);
        add_plain_text(column_.labels[labels[row]], dictionary_);
      }
      indices_[row] = index;
    }
    return labels.empty() && dictionary_size_ == 0 ? Encoding::PLAIN : add_dictionary_indices(page);
  }

  void finish_chunk(parquet::EncodedStatistics& /*statistics*/) override {
    std::ranges::fill(label_indices_, kNoIndex);
  }

  std::vector<std::uint32_t> label_indices_ = std::vector(column_.labels.size(), kNoIndex);
};

// Uses a dictionary until a page of the chunk has too many new values, and PLAIN from then on.
class AdaptiveEncoder : public PageEncoder {
 public:
  using PageEncoder::PageEncoder;

 protected:
  // get_key(row) identifies a value, or is a hash of it if is_same(row, index) must confirm that. add_entry(row) adds
  // the value to dictionary_.
  template <typename KeyGetter, typename Comparer, typename Adder>
  bool find_dictionary_indices(std::size_t row_count, const KeyGetter& get_key, const Comparer& is_same,
                               const Adder& add_entry) {
    if (is_plain_) return false;
    const std::size_t max_size = std::min(kMaxDictionarySize, dictionary_size_ + row_count / 2 + 1);
    // The first pages of a file decide the table's size, which bounds the memory of a wide record.
    if (keys_.empty()) slots_.assign(4 * std::bit_ceil(std::min(kMaxDictionarySize, row_count + 1)), 0);
    indices_.resize(row_count);
    const std::size_t mask = slots_.size() - 1;
    for (std::size_t row = 0; row < row_count; ++row) {
      const Unsigned128 key = get_key(row);
      const Unsigned128 product =
          Unsigned128{static_cast<std::uint64_t>(key) ^ static_cast<std::uint64_t>(key >> 64U) * 31} * kMultiplier;
      std::size_t slot =
          (static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U)) * kMultiplier >> 48U &
          mask;
      while (slots_[slot] != 0 && (keys_[slots_[slot] - 1] != key || !is_same(row, slots_[slot] - 1))) {
        slot = (slot + 1) & mask;
      }
      if (slots_[slot] == 0) [[unlikely]] {
        is_plain_ = dictionary_size_ >= std::min(max_size, mask / 2) || dictionary_.get_size() > kMaxDictionaryBytes;
        if (is_plain_) return false;
        add_entry(row);
        keys_.push_back(key);
        slots_[slot] = static_cast<std::uint16_t>(++dictionary_size_);
      }
      indices_[row] = slots_[slot] - 1U;
    }
    return dictionary_size_ != 0;
  }

  void finish_chunk(parquet::EncodedStatistics& /*statistics*/) final {
    keys_.clear();
    is_plain_ = false;
  }

 private:
  static constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;

  bool is_plain_ = false;
  std::vector<std::uint16_t> slots_;  // An index plus 1, or 0.
  std::vector<Unsigned128> keys_;
};

class DecimalEncoder final : public AdaptiveEncoder {
 public:
  using AdaptiveEncoder::AdaptiveEncoder;

 private:
  Encoding::type encode_values(const ColumnView& values, ValueBuffer& page) override {
    const auto decimals = view_values<Int128>(values.values);
    const bool has_indices = find_dictionary_indices(
        decimals.size(), [&](std::size_t row) { return static_cast<Unsigned128>(decimals[row]); },
        [](std::size_t /*row*/, std::size_t /*index*/) { return true; },
        [&](std::size_t row) { add_plain_values(decimals.subspan(row, 1), dictionary_); });
    if (has_indices) return add_dictionary_indices(page);
    add_plain_values(decimals, page);
    return Encoding::PLAIN;
  }

  // Big-endian.
  void add_plain_values(std::span<const Int128> decimals, ValueBuffer& buffer) const {
    const std::size_t end = buffer.get_size() + decimals.size() * byte_count_;
    auto* cursor = buffer.add_values<std::byte>(decimals.size() * byte_count_ + sizeof(Int128));
    const Unsigned128 max_value = max_value_;
    const std::size_t byte_count = byte_count_;
    for (const Int128 value : decimals) {
      if (static_cast<Unsigned128>(value) + max_value > 2 * max_value) [[unlikely]] {
        throw std::range_error("a value of the column " + column_.name + " has more than the " +
                               std::to_string(column_.precision) + " digits of a Parquet decimal; export it as CSV");
      }
      const Unsigned128 aligned = static_cast<Unsigned128>(value) << (128 - 8 * byte_count);
      const std::array words{__builtin_bswap64(static_cast<std::uint64_t>(aligned >> 64U)),
                             __builtin_bswap64(static_cast<std::uint64_t>(aligned))};
      std::memcpy(cursor, &words[0], sizeof(words[0]));
      std::memcpy(cursor + sizeof(words[0]), &words[1], sizeof(words[1]));
      cursor += byte_count;
    }
    buffer.truncate(end);
  }

  Int128 max_value_ = get_max_decimal(column_.precision);
  std::size_t byte_count_ = get_decimal_bytes(column_.precision);
};

class TextEncoder final : public AdaptiveEncoder {
 public:
  using AdaptiveEncoder::AdaptiveEncoder;

 private:
  Encoding::type encode_values(const ColumnView& values, ValueBuffer& page) override {
    const auto ends = view_values<std::uint32_t>(values.values);
    const char* const text = view_values<char>(values.text).data();
    const auto get_text = [&](std::size_t row) {
      return std::string_view(text + (row == 0 ? 0 : ends[row - 1]), text + ends[row]);
    };
    // A short text is its own key, with its size in the last byte. A message has padding after each buffer.
    const auto get_key = [&](std::size_t row) -> Unsigned128 {
      const std::string_view value = get_text(row);
      if (value.size() >= sizeof(Unsigned128)) return std::hash<std::string_view>()(value) | Unsigned128{0xff} << 120U;
      Unsigned128 key = 0;
      std::memcpy(&key, value.data(), sizeof(key));
      return (key & ~(~Unsigned128{0} << (8 * value.size()))) | Unsigned128{value.size()} << 120U;
    };
    const auto is_same = [&](std::size_t row, std::size_t index) {
      const std::string_view value = get_text(row);
      if (value.size() < sizeof(Unsigned128)) return true;
      const auto [offset, size] = entries_[index];
      return value == std::string_view(view_values<char>(dictionary_.get_bytes()).data() + offset, size);
    };
    const auto add_entry = [&](std::size_t row) {
      entries_.resize(dictionary_size_);
      entries_.emplace_back(dictionary_.get_size() + sizeof(std::uint32_t), get_text(row).size());
      add_plain_text(get_text(row), dictionary_);
    };
    if (find_dictionary_indices(ends.size(), get_key, is_same, add_entry)) return add_dictionary_indices(page);
    char* cursor = page.add_values<char>(values.text.size() + values.values.size());
    for (std::size_t row = 0; row < ends.size(); ++row) {
      const std::string_view value = get_text(row);
      const auto size = static_cast<std::uint32_t>(value.size());
      std::memcpy(cursor, &size, sizeof(size));
      cursor = copy_padded_text(value, cursor + sizeof(size));
    }
    return Encoding::PLAIN;
  }

  std::vector<std::pair<std::size_t, std::size_t>> entries_;  // The offset and the size of each text in dictionary_.
};

}  // namespace

parquet::schema::NodePtr make_schema_node(const Column& column) {
  const auto make_node = [&](std::shared_ptr<const LogicalType> type, parquet::Type::type physical, int length = -1) {
    return parquet::schema::PrimitiveNode::Make(
        column.name, column.is_nullable ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED,
        std::move(type), physical, length);
  };
  switch (column.type) {
    case ColumnType::kSigned:
    case ColumnType::kUnsigned:
      return make_node(LogicalType::Int(column.precision, column.type == ColumnType::kSigned),
                       column.precision == 64 ? parquet::Type::INT64 : parquet::Type::INT32);
    case ColumnType::kFloat:
      return make_node(LogicalType::None(), column.precision == 64 ? parquet::Type::DOUBLE : parquet::Type::FLOAT);
    case ColumnType::kDecimal:
      return make_node(LogicalType::Decimal(column.precision, column.scale), parquet::Type::FIXED_LEN_BYTE_ARRAY,
                       get_decimal_bytes(column.precision));
    case ColumnType::kTimestamp:
      // DuckDB would truncate a time that is adjusted to UTC to microseconds.
      return make_node(LogicalType::Timestamp(false, LogicalType::TimeUnit::NANOS), parquet::Type::INT64);
    default:
      return make_node(LogicalType::String(), parquet::Type::BYTE_ARRAY);
  }
}

parquet::Compression::type choose_compression(const Column& column) {
  const bool may_be_plain =
      column.type == ColumnType::kDecimal || column.type == ColumnType::kText || column.type == ColumnType::kFloat;
  return may_be_plain ? parquet::Compression::SNAPPY : parquet::Compression::UNCOMPRESSED;
}

std::unique_ptr<ColumnChunkEncoder> make_chunk_encoder(const Column& column) {
  switch (column.type) {
    case ColumnType::kFloat:
      return std::make_unique<FloatEncoder>(column);
    case ColumnType::kDecimal:
      return std::make_unique<DecimalEncoder>(column);
    case ColumnType::kLabel:
      return std::make_unique<LabelEncoder>(column);
    case ColumnType::kText:
      return std::make_unique<TextEncoder>(column);
    default:
      return std::make_unique<IntegerEncoder>(column);
  }
}

}  // namespace rankscan::parquet_helper
