#include "replay/input/binary/annotation_hash.hpp"

#include <array>

#include "replay/hash.hpp"

namespace rankscan::replay {
namespace {

// Kept columns follow the keys.
enum ColumnNumber : std::uint8_t { kSourceRows, kTimes, kKeys };

// Returns the seed of the batch's first value in `column`. Each later row adds 1.
std::uint64_t get_first_seed(const EventBatch& batch, std::uint64_t column) noexcept {
  return hash_object(column) + batch.first_index;
}

[[gnu::flatten]] std::uint64_t hash_texts(const TextColumn& texts, std::uint64_t first_seed) noexcept {
  std::uint64_t sum = 0;
  for (std::size_t row = 0; row < texts.size(); ++row) {
    const std::string_view text = texts[row];
    if (!text.empty()) sum += hash_bytes(std::as_bytes(std::span(text)), first_seed + row);
  }
  return sum;
}

}  // namespace

std::uint64_t hash_annotations(const EventBatch& batch) noexcept {
  const EventAnnotations& annotations = batch.annotations;
  std::uint64_t sum = hash_texts(annotations.keys, get_first_seed(batch, kKeys));
  for (std::size_t column = 0; column < annotations.kept_columns.size(); ++column) {
    sum += hash_texts(annotations.kept_columns[column], get_first_seed(batch, kKeys + 1 + column));
  }
  for (std::uint64_t seed = get_first_seed(batch, kSourceRows); const SourceRow& source : annotations.source_rows) {
    if (source.line != 0) sum += hash_object(std::array<std::uint64_t, 2>{source.file_index, source.line}, seed);
    ++seed;
  }
  // An export has no other part of a time.
  for (std::uint64_t seed = get_first_seed(batch, kTimes); const EventTime& time : annotations.times) {
    const std::int64_t labels = 2 * static_cast<std::int64_t>(time.base) + (time.is_ambiguous() ? 1 : 0);
    if (time.has_value()) sum += hash_object(std::array{time.nanoseconds, labels}, seed);
    ++seed;
  }
  return sum;
}

}  // namespace rankscan::replay
