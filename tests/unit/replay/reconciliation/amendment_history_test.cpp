#include "replay/reconciliation/amendment_history.hpp"

#include <gmock/gmock.h>

namespace rankscan::replay::test {
namespace {

TEST(AmendmentHistory, EachIdKeepsItsFirstBookedReversal) {
  AmendmentHistory history;
  history.add_booked_reversals(std::vector<BookedReversal>{{7, {0, 1}}, {3, {0, 2}}, {7, {0, 3}}, {1, {0, 4}}});
  history.add_booked_reversals(std::vector<BookedReversal>{{9, {0, 5}}, {3, {0, 6}}, {5, {0, 7}}});
  std::vector<std::pair<int, int>> ids_and_lines;
  ids_and_lines.reserve(history.booked_reversals.size());
  for (const auto& [id, source] : history.booked_reversals) ids_and_lines.emplace_back(id, source.line);
  EXPECT_EQ(ids_and_lines, (std::vector<std::pair<int, int>>{{1, 4}, {3, 2}, {5, 7}, {7, 1}, {9, 5}}));
}

}  // namespace
}  // namespace rankscan::replay::test
