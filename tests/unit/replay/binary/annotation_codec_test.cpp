#include "replay/input/binary/annotation_codec.hpp"

#include <gtest/gtest.h>

#include <random>

namespace rankscan::replay {
namespace {

EventAnnotations draw_annotations(std::mt19937_64& random, std::size_t row_count) {
  const auto draw_integer = [&] { return random() >> random() % 64; };
  const auto draw_column = [&] {
    TextColumn column;
    for (std::size_t row = random() % 4 == 0 ? row_count : 0; row < row_count; ++row) {
      std::string value(random() % 6, '\0');
      for (char& character : value) character = static_cast<char>(random() % 2 * 255);
      column.push_back(value);
    }
    return column;
  };
  EventAnnotations annotations;
  annotations.source_rows.resize(random() % 2 * row_count);
  for (SourceRow& row : annotations.source_rows) row = {static_cast<std::uint32_t>(draw_integer()), draw_integer()};
  annotations.times.resize(random() % 2 * row_count);
  EventTime time;
  for (EventTime& row : annotations.times) {
    if (random() % 3 == 0) {
      time = {0,
              static_cast<std::int64_t>(draw_integer()),
              static_cast<TimeBase>(random() % 5),
              static_cast<std::uint8_t>(random()),
              static_cast<std::int16_t>(random()),
              static_cast<std::uint16_t>(random())};
    }
    time.nanoseconds = static_cast<std::int64_t>(draw_integer());
    row = time;
  }
  annotations.keys = draw_column();
  annotations.kept_columns.resize(random() % 3);
  for (TextColumn& column : annotations.kept_columns) column = draw_column();
  return annotations;
}

TEST(AnnotationCodec, KeepsAnyRowsOfAnyColumns) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    const std::size_t row_count = 1 + random() % 20;
    const EventAnnotations annotations = draw_annotations(random, row_count);
    const EventRange rows{random() % row_count, row_count};
    EventAnnotations expected;
    append_annotations(expected, 0, annotations, rows);
    EXPECT_EQ(decode_annotations(encode_annotations(annotations, rows), rows.end - rows.begin), expected) << trial;
  }
}

TEST(AnnotationCodec, RefusesATruncatedColumn) {
  EventAnnotations annotations{.source_rows = {{1, 300}}, .times = {{.nanoseconds = 1'000'000}}};
  annotations.keys.push_back("key");
  const std::vector<std::byte> bytes = encode_annotations(annotations, {0, 1});
  for (auto end = bytes.begin() + 1; end != bytes.end(); ++end) {
    EXPECT_EQ(decode_annotations(std::vector(bytes.begin(), end), 1), std::nullopt);
  }
}

}  // namespace
}  // namespace rankscan::replay
