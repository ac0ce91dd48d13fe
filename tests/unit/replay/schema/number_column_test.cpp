#include "replay/schema/number_column.hpp"

#include <gtest/gtest.h>

#include <random>
#include <string>

#include "replay/schema/number_text.hpp"

namespace rankscan::replay {
namespace {

TEST(NumberColumn, AgreesWithTheReaderOfOneNumber) {
  using namespace std::string_view_literals;
  constexpr std::string_view kOtherBytes = "..,,--+/: e\xb0\0"sv;
  std::mt19937_64 random(1);
  int valid_count = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const std::size_t row_count = 1 + random() % kMaxBlockRowCount;
    std::string text;
    std::vector<std::uint32_t> offsets{0};
    while (offsets.size() <= row_count) {
      if (random() % 4 == 0) text += '-';
      for (std::size_t count = random() % (trial % 4 == 0 ? 19 : 9); count > 0; --count) {
        text += random() % 8 == 0 ? kOtherBytes[random() % kOtherBytes.size()] : static_cast<char>('0' + random() % 10);
      }
      text += "-.5;"[random() % 4];  // The byte after a field must not count.
      offsets.push_back(static_cast<std::uint32_t>(text.size()));
    }
    text.append(kPaddingBytes, '1');
    const FieldColumn fields{text.data(), offsets.data(), 1};
    const char separator = ".,"[trial % 3];
    BlockValues<std::int64_t> numbers{};
    parse_plain_numbers(fields, row_count, separator, numbers);
    for (std::size_t row = 0; row < row_count; ++row) {
      ASSERT_EQ(numbers[row], parse_plain_number(fields[row], separator)) << fields[row] << " in trial " << trial;
      valid_count += numbers[row] != kNoPlainNumber ? 1 : 0;
    }
  }
  EXPECT_GT(valid_count, 100'000);
}

}  // namespace
}  // namespace rankscan::replay
