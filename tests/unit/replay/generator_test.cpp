#include "replay/generator.hpp"

#include <gmock/gmock.h>

#include <array>

namespace rankscan::replay {
namespace {

TEST(EventGenerator, DrawsZipfBooksAndEveryKind) {
  constexpr std::uint64_t kEventCount = 1'000'000;
  constexpr double kHarmonicNumber = 761.0 / 280;
  const EventGenerator generator(1, 8);
  std::array<double, 8> book_counts{};
  std::array<int, static_cast<std::size_t>(kLastEventKind) + 1> kind_counts{};
  for (std::uint64_t index = 0; index < kEventCount; ++index) {
    const Event event = generator.get_event(index);
    ++book_counts.at(event.book);
    ++kind_counts.at(static_cast<std::size_t>(event.kind));
  }
  for (std::size_t book = 0; book < book_counts.size(); ++book) {
    EXPECT_NEAR(book_counts[book] / kEventCount, 1 / (kHarmonicNumber * static_cast<double>(book + 1)), 0.003);
  }
  EXPECT_THAT(kind_counts, testing::Each(testing::Gt(3000)));
  EXPECT_NE(generator.get_event(0), EventGenerator(2, 8).get_event(0));
}

}  // namespace
}  // namespace rankscan::replay
