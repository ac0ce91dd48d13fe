#include "replay/export/parquet_column.hpp"

#include <algorithm>
#include <bit>
#include <stdexcept>
#include <utility>

#include "replay/export/parquet_encodings.hpp"

namespace rankscan::replay {
namespace {

using Unsigned128 = __uint128_t;

constexpr std::size_t kMaxDictionarySize = 16'384;
constexpr std::size_t kMaxDictionaryBytes = std::size_t{1} << 20U;
constexpr std::uint32_t kNoIndex = UINT32_MAX;

void add_plain_text(std::string_view text, ValueBuffer& page) {
  page.add_value(static_cast<std::uint32_t>(text.size()));
  page.add_text(text);
}

class PageEncoder : public ColumnChunkEncoder {
 public:
  PageEncoder(const Column& column, PageCompressor compress_page)
      : column_(column), compress_page_(std::move(compress_page)) {}

  std::size_t add_page(const ColumnValues& values, std::size_t row_count) final {
    if (summary_.encodings.empty()) stored_pages_.truncate(0);
    page_.truncate(0);
    if (column_.is_nullable) add_definition_levels(view_values<std::uint32_t>(values.null_rows.get_bytes()), row_count);
    const PageEncoding encoding = encode_values(values, page_);
    summary_.encodings.push_back(encoding);
    return store_page({.value_count = row_count, .encoding = encoding}, page_.get_bytes(), stored_pages_);
  }

  ChunkSummary finish_chunk(std::vector<Bytes>& parts) final {
    if (std::ranges::count(summary_.encodings, PageEncoding::kDictionary) != 0) {
      stored_dictionary_.truncate(0);
      store_page({.is_dictionary = true, .value_count = dictionary_size_}, dictionary_.get_bytes(), stored_dictionary_);
      summary_.dictionary_bytes = std::ssize(parts.emplace_back(stored_dictionary_.get_bytes()));
    }
    parts.push_back(stored_pages_.get_bytes());
    finish_values(summary_);
    dictionary_.truncate(0);
    dictionary_size_ = 0;
    return std::exchange(summary_, {});
  }

 protected:
  // Appends to `page`.
  virtual PageEncoding encode_values(const ColumnValues& values, ValueBuffer& page) = 0;
  // Also forgets the chunk's dictionary.
  virtual void finish_values(ChunkSummary& /*summary*/) {}

  PageEncoding add_dictionary_indices(ValueBuffer& page) const {
    const auto width = static_cast<std::uint8_t>(std::bit_width(std::max<std::size_t>(dictionary_size_, 2) - 1));
    page.add_value(width);
    add_hybrid_run(indices_, width, page);
    return PageEncoding::kDictionary;
  }

  const Column& column_;
  ValueBuffer dictionary_;  // In the PLAIN encoding.
  std::size_t dictionary_size_ = 0;
  std::vector<std::uint32_t> indices_;  // Of one page.

 private:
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
    summary_.null_count += std::ssize(null_rows);
    const std::size_t end = page_.get_size();
    page_.truncate(0);
    page_.add_value(static_cast<std::uint32_t>(end - sizeof(std::uint32_t)));
    page_.truncate(end);
  }

  Bytes compress_page(const PageHeader& header, Bytes page) {
    if (!has_snappy_pages(column_)) return page;
    compressed_page_.truncate(0);
    if (header.encoding != PageEncoding::kPlain || header.is_dictionary) {
      compress_as_literal(page, compressed_page_);
    } else if (column_.type == ColumnType::kDecimal && !column_.is_nullable &&
               get_decimal_bytes(column_.precision) == 16) {
      compress_wide_decimals(page, compressed_page_);
    } else if (column_.type != ColumnType::kText || column_.is_nullable || !compress_keys(page, compressed_page_)) {
      return compress_page_(page);
    }
    return compressed_page_.get_bytes();
  }

  // Returns the size that it has added to `target`.
  std::size_t store_page(PageHeader header, Bytes page, ValueBuffer& target) {
    const Bytes stored = compress_page(header, page);
    header.uncompressed_bytes = page.size();
    header.stored_bytes = stored.size();
    const std::size_t offset = target.get_size();
    add_page_header(header, target);
    const std::size_t header_bytes = target.get_size() - offset;
    std::ranges::copy(stored, target.add_values<std::byte>(stored.size()));
    summary_.stored_bytes += static_cast<std::int64_t>(header_bytes + stored.size());
    summary_.uncompressed_bytes += static_cast<std::int64_t>(header_bytes + page.size());
    return header_bytes + stored.size();
  }

  PageCompressor compress_page_;
  ValueBuffer page_;
  ValueBuffer compressed_page_;
  ValueBuffer stored_dictionary_;
  ValueBuffer stored_pages_;
  ChunkSummary summary_;
};

// The bounds let a reader skip row groups by offset, step or time.
class IntegerEncoder final : public PageEncoder {
 public:
  using PageEncoder::PageEncoder;

 private:
  PageEncoding encode_values(const ColumnValues& values, ValueBuffer& page) override {
    const auto integers = view_values<std::int64_t>(values.values.get_bytes());
    extend_bounds(integers, order_mask_, least_, greatest_);
    add_delta_values(integers, column_.precision < 64, page);
    return PageEncoding::kDelta;
  }

  void finish_values(ChunkSummary& summary) override {
    const auto encode_bound = [this](std::int64_t value) {
      value ^= order_mask_;
      return std::string(reinterpret_cast<const char*>(&value), column_.precision < 64 ? 4 : 8);
    };
    if (least_ <= greatest_) {
      summary.least = encode_bound(least_);
      summary.greatest = encode_bound(greatest_);
    }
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
  PageEncoding encode_values(const ColumnValues& values, ValueBuffer& page) override {
    for (const double value : view_values<double>(values.values.get_bytes())) {
      column_.precision == 32 ? page.add_value(static_cast<float>(value)) : page.add_value(value);
    }
    return PageEncoding::kPlain;
  }
};

// A chunk's dictionary has only the labels that it uses.
class LabelEncoder final : public PageEncoder {
 public:
  using PageEncoder::PageEncoder;

 private:
  PageEncoding encode_values(const ColumnValues& values, ValueBuffer& page) override {
    const auto labels = view_values<std::uint32_t>(values.values.get_bytes());
    indices_.resize(labels.size());
    for (std::size_t row = 0; row < labels.size(); ++row) {
      std::uint32_t& index = label_indices_.at(labels[row]);
      if (index == kNoIndex) [[unlikely]] {
        index = static_cast<std::uint32_t>(dictionary_size_++);
        add_plain_text(column_.labels[labels[row]], dictionary_);
      }
      indices_[row] = index;
    }
    return labels.empty() && dictionary_size_ == 0 ? PageEncoding::kPlain : add_dictionary_indices(page);
  }

  void finish_values(ChunkSummary& /*summary*/) override { std::ranges::fill(label_indices_, kNoIndex); }

  std::vector<std::uint32_t> label_indices_ = std::vector(column_.labels.size(), kNoIndex);
};

// Uses a dictionary until the chunk has too many distinct values, and PLAIN from then on.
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
    // The chunk's first page decides the table's size, which bounds the memory of a wide record.
    if (keys_.empty()) slots_.assign(std::min(4 * kMaxDictionarySize, 16 * std::bit_ceil(row_count + 1)), 0);
    value_count_ += row_count;
    const std::size_t max_size =
        std::min({kMaxDictionarySize, slots_.size() / 2, slots_.size() / 16 + value_count_ / 4});
    indices_.resize(row_count);
    const std::size_t mask = slots_.size() - 1;
    std::uint16_t* const slots = slots_.data();
    std::uint32_t* const indices = indices_.data();
    const Unsigned128* keys = keys_.data();
    for (std::size_t row = 0; row < row_count; ++row) {
      const Unsigned128 key = get_key(row);
      const Unsigned128 product =
          Unsigned128{static_cast<std::uint64_t>(key) ^ static_cast<std::uint64_t>(key >> 64U) * 31} * kMultiplier;
      std::size_t slot =
          (static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U)) * kMultiplier >> 48U &
          mask;
      while (slots[slot] != 0 && (keys[slots[slot] - 1] != key || !is_same(row, slots[slot] - 1))) [[unlikely]] {
          slot = (slot + 1) & mask;
        }
      if (slots[slot] == 0) [[unlikely]] {
        is_plain_ = dictionary_size_ >= max_size || dictionary_.get_size() > kMaxDictionaryBytes;
        if (is_plain_) return false;
        add_entry(row);
        keys_.push_back(key);
        keys = keys_.data();
        slots[slot] = static_cast<std::uint16_t>(++dictionary_size_);
      }
      indices[row] = slots[slot] - 1U;
    }
    return dictionary_size_ != 0;
  }

  void finish_values(ChunkSummary& /*summary*/) final {
    keys_.clear();
    value_count_ = 0;
    is_plain_ = false;
  }

 private:
  static constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;

  bool is_plain_ = false;
  std::size_t value_count_ = 0;       // Of the chunk.
  std::vector<std::uint16_t> slots_;  // An index plus 1, or 0.
  std::vector<Unsigned128> keys_;
};

class DecimalEncoder final : public AdaptiveEncoder {
 public:
  using AdaptiveEncoder::AdaptiveEncoder;

 private:
  PageEncoding encode_values(const ColumnValues& values, ValueBuffer& page) override {
    const auto decimals = view_values<Int128>(values.values.get_bytes());
    const bool has_indices = find_dictionary_indices(
        decimals.size(), [&](std::size_t row) { return static_cast<Unsigned128>(decimals[row]); },
        [](std::size_t /*row*/, std::size_t /*index*/) { return true; },
        [&](std::size_t row) { add_plain_values(decimals.subspan(row, 1), dictionary_); });
    if (has_indices) return add_dictionary_indices(page);
    add_plain_values(decimals, page);
    return PageEncoding::kPlain;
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
  PageEncoding encode_values(const ColumnValues& values, ValueBuffer& page) override {
    const auto ends = view_values<std::uint32_t>(values.values.get_bytes());
    const char* const text = view_values<char>(values.text.get_bytes()).data();
    const auto get_text = [&](std::size_t row) {
      return std::string_view(text + (row == 0 ? 0 : ends[row - 1]), text + ends[row]);
    };
    // A short text is its own key, with its size in the last byte. A ValueBuffer has padding.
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
    char* cursor = page.add_values<char>(values.text.get_size() + values.values.get_size());
    for (std::size_t row = 0; row < ends.size(); ++row) {
      const std::string_view value = get_text(row);
      const auto size = static_cast<std::uint32_t>(value.size());
      std::memcpy(cursor, &size, sizeof(size));
      cursor = copy_padded_text(value, cursor + sizeof(size));
    }
    return PageEncoding::kPlain;
  }

  std::vector<std::pair<std::size_t, std::size_t>> entries_;  // The offset and the size of each text in dictionary_.
};

}  // namespace

std::unique_ptr<ColumnChunkEncoder> make_chunk_encoder(const Column& column, PageCompressor compress_page) {
  switch (column.type) {
    case ColumnType::kFloat:
      return std::make_unique<FloatEncoder>(column, std::move(compress_page));
    case ColumnType::kDecimal:
      return std::make_unique<DecimalEncoder>(column, std::move(compress_page));
    case ColumnType::kLabel:
      return std::make_unique<LabelEncoder>(column, std::move(compress_page));
    case ColumnType::kText:
      return std::make_unique<TextEncoder>(column, std::move(compress_page));
    default:
      return std::make_unique<IntegerEncoder>(column, std::move(compress_page));
  }
}

}  // namespace rankscan::replay
