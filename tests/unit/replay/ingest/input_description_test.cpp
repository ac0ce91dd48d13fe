#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "replay/ingest/event_set.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

std::string make_description(std::size_t book_count) {
  InputDescription description{{7, 9, {}}, {.kept_column_names = {"order"}}, true};
  for (std::size_t book = 0; book < book_count; ++book) {
    description.summary.book_names.push_back(fmt::format("S{}", book));
    description.metadata.books.push_back({.currency = "USD", .last_event_hash = book});
  }
  description.metadata.attachments["history"].append_block(std::vector<std::byte>(100));
  return encode_input_description(description);
}

// The identity of a night that release 0.4.0 has stored covers this text for each of its converted files.
TEST(InputDescription, KeepsTheTextOfTheFirstVersion) {
  EXPECT_THAT(make_description(1), testing::StartsWith("rankscan events 1\n"));
}

TEST(InputDescription, EachStoredFormHasAllFields) {
  for (const std::size_t book_count : {3, 5000}) {
    const std::string text = make_description(book_count);
    const std::string metadata = make_event_set_metadata(text);
    EXPECT_EQ(metadata.size() < text.size() / 4, text.size() > kMaxPlainDescriptionBytes);
    for (const std::string& stored : {text, metadata}) {
      const InputOverview overview = decode_input_overview(stored);
      EXPECT_THAT(overview.totals, testing::FieldsAre(7, 9, book_count));
      EXPECT_THAT(overview.kept_column_names, testing::ElementsAre("order"));
      EXPECT_TRUE(overview.has_default_steps);
      EXPECT_EQ(decode_input_book_names(stored).back(), fmt::format("S{}", book_count - 1));
      EXPECT_EQ(encode_input_description(decode_input_description(stored)), text);
    }
  }
}

TEST(InputDescription, ATruncatedCompressedFormIsRefused) {
  const std::string metadata = make_event_set_metadata(make_description(5000));
  std::mt19937 random(1);
  for (std::size_t trial = 0; trial < 200; ++trial) {
    const std::size_t length = trial < 100 ? trial : random() % metadata.size();
    EXPECT_THROW(std::ignore = decode_input_description(metadata.substr(0, length)), InputError) << length;
  }
}

}  // namespace
}  // namespace rankscan::replay
