#include "replay/input/text.hpp"

#include <gtest/gtest.h>

namespace rankscan::replay {
namespace {

TEST(CsvTextTest, NoFormulaFollowsASemicolonOrALineBreak) {
  EXPECT_EQ(format_csv_text("see\n=1+1\r@A1\r\n-2;+3\r\n\r\nend"), "\"see\n'=1+1\r'@A1\r\n'-2;'+3\r\n\r\nend\"");
  for (const std::string text : {"a\n=1", "a\n'=1", "a\r\n''", "\n\n\t=1", "\r;\r", "a\n'\r"}) {
    const std::string field = format_csv_text(text);
    EXPECT_EQ(unescape_csv_text(field.substr(1, field.size() - 2)), text);
  }
}

}  // namespace
}  // namespace rankscan::replay
