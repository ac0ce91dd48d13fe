// The values of an event are combined linearly, with a weight for each column, and then multiplied by a hash of its
// index.
#include "replay/input/binary/annotation_hash.hpp"

#include <vector>

#include "replay/input/decimal_hash.hpp"

namespace rankscan::replay {
namespace {

// Kept columns follow the keys.
enum ColumnNumber : std::uint8_t { kFileIndices, kLines, kNanoseconds, kTimeLabels, kKeys };

constexpr std::uint64_t get_weight(std::uint64_t column) noexcept {
  const std::uint64_t bits = (column + 1) * 0xd6e8'feb8'6659'fd93;
  return (bits ^ bits >> 32U) * 0xbf58'476d'1ce4'e5b9 | 1U;
}

std::uint64_t fold_product(std::uint64_t left, std::uint64_t right) noexcept {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

class AnnotationHasher {
 public:
  explicit AnnotationHasher(std::size_t row_count) : sums_(row_count) {}

  template <typename Function>
  void add_source_rows(const Function get_source_row) {
    for (std::size_t row = 0; std::uint64_t & sum : sums_) {
      const SourceRow source = get_source_row(row++);
      sum += source.line == 0 ? 0 : source.file_index * get_weight(kFileIndices) + source.line * get_weight(kLines);
    }
  }

  // An export has no other part of a time than these.
  static std::uint64_t weigh_time_labels(const EventTime& time) noexcept {
    return (2 * static_cast<std::uint64_t>(time.base) + (time.is_ambiguous() ? 1 : 0)) * get_weight(kTimeLabels);
  }
  void add_time(std::size_t row, const EventTime& time) {
    if (!time.has_value()) return;
    sums_[row] += static_cast<std::uint64_t>(time.nanoseconds) * get_weight(kNanoseconds) + weigh_time_labels(time);
  }
  // All rows have the format of `first`.
  void add_times(const EventTime& first, const IntegerView nanoseconds) {
    if (!first.has_value()) return;
    const std::uint64_t labels = weigh_time_labels(first);
    for (std::size_t row = 0; std::uint64_t & sum : sums_) {
      sum += static_cast<std::uint64_t>(nanoseconds[row++]) * get_weight(kNanoseconds) + labels;
    }
  }

  template <typename Texts>
  void add_texts(const Texts& keys, const std::vector<Texts>& kept_columns) {
    add_text_column(keys, get_weight(kKeys));
    for (std::size_t column = 0; column < kept_columns.size(); ++column) {
      add_text_column(kept_columns[column], get_weight(kKeys + 1 + column));
    }
  }

  [[nodiscard]] std::uint64_t finish_hash(std::uint64_t first_index) const noexcept {
    std::uint64_t hash = 0;
    for (std::uint64_t index = first_index; const std::uint64_t sum : sums_) {
      hash += fold_product(sum, fold_product(++index * 0x9e37'79b9'7f4a'7c15, 0xc2b2'ae3d'27d4'eb4f));
    }
    return hash;
  }

 private:
  void add_text_column(const TextColumn& texts, std::uint64_t weight) {
    for (std::size_t row = 0; row < texts.size(); ++row) sums_[row] += hash_exact_text(texts[row]) * weight;
  }
  void add_text_column(const TextValues& values, std::uint64_t weight) {
    hash_texts(values, hash_exact_text, text_hashes_);
    for (std::uint64_t* sum = sums_.data(); const std::uint64_t hash : text_hashes_) *sum++ += hash * weight;
  }

  std::vector<std::uint64_t> sums_;  // By row.
  std::vector<std::uint64_t> text_hashes_;
};

}  // namespace

std::uint64_t hash_annotations(const EventBatch& batch) {
  const EventAnnotations& annotations = batch.annotations;
  if (annotations == EventAnnotations()) return 0;
  AnnotationHasher hasher(batch.events.size());
  if (!annotations.source_rows.empty())
    hasher.add_source_rows([&](std::size_t row) { return annotations.source_rows[row]; });
  for (std::size_t row = 0; row < annotations.times.size(); ++row) hasher.add_time(row, annotations.times[row]);
  hasher.add_texts(annotations.keys, annotations.kept_columns);
  return hasher.finish_hash(batch.first_index);
}

std::uint64_t hash_annotations(const EventColumns& columns) {
  if (columns.row_count == 0) return 0;
  AnnotationHasher hasher(columns.row_count);
  hasher.add_source_rows([files = columns.file_indices.get_view(), lines = columns.lines.get_view()](std::size_t row) {
    return SourceRow{static_cast<std::uint32_t>(files[row]), static_cast<std::uint64_t>(lines[row])};
  });
  if (columns.has_times && columns.time_formats.values.size() == 1) {
    hasher.add_times(columns.get_time(0), columns.nanoseconds.get_view());
  } else if (columns.has_times) {
    for (std::size_t row = 0; row < columns.row_count; ++row) hasher.add_time(row, columns.get_time(row));
  }
  hasher.add_texts(columns.keys, columns.kept_columns);
  return hasher.finish_hash(columns.first_index);
}

}  // namespace rankscan::replay
