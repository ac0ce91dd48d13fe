#include "storage/missing_output.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

namespace rankscan::storage {
namespace {

constexpr std::uint32_t kRankCount = 12;
constexpr std::uint64_t kStepCount = 1000;

StoredSteps make_log(std::uint32_t rank, StepRange steps, std::uint32_t reader_rank) {
  return {kRankCount, rank, rank + 1, reader_rank, steps};
}

std::vector<std::string> describe_groups(const MissingOutput& missing) {
  std::vector<std::string> texts;
  for (const RepairGroup& group : missing.groups) {
    std::string& text =
        texts.emplace_back(fmt::format("ranks {}-{} from rank {}:", group.first_rank,
                                       group.get_member_rank(group.member_count - 1), group.reader_rank));
    for (const StepRange range : group.steps.get_ranges()) text += fmt::format(" [{}, {})", range.begin, range.end);
  }
  return texts;
}

TEST(MissingOutput, ALogThatIsSplitOverDisksServesAllButTheStepsAtItsBreaks) {
  const std::vector<StoredSteps> parts{{kRankCount, 0, 6, 0, {0, kStepCount}}, {kRankCount, 9, 12, 9, {0, kStepCount}}};
  const std::vector logs{make_log(2, {0, kStepCount}, 2), make_log(5, {0, 290}, 5), make_log(5, {300, 640}, 10),
                         make_log(5, {640, kStepCount}, 5)};
  EXPECT_THAT(describe_groups(find_missing_output(parts, logs, kStepCount, kRankCount)),
              testing::UnorderedElementsAre("ranks 5-8 from rank 5: [0, 290)", "ranks 5-8 from rank 10: [321, 640)",
                                            "ranks 5-8 from rank 5: [641, 1000)",
                                            "ranks 2-8 from rank 2: [290, 321) [640, 641)"));
}

TEST(MissingOutput, EachMissingExtentIsInOneGroupWhoseReaderHasTheLog) {
  std::mt19937_64 random(1);
  const auto draw_range = [&] {
    return StepRange{random() % 3 == 0 ? 0 : random() % kStepCount, random() % (kStepCount + 1)};
  };
  const auto draw_rank = [&] { return static_cast<std::uint32_t>(random() % kRankCount); };
  for (int trial = 0; trial < 100; ++trial) {
    std::vector<StoredSteps> parts;
    std::vector logs{make_log(draw_rank(), {0, kStepCount}, draw_rank())};
    for (int index = 0; index < 5 + trial; ++index) {
      const std::uint32_t rank = draw_rank();
      parts.push_back({kRankCount, rank, std::max(rank, draw_rank()) + 1, 0, draw_range()});
      if (index % 10 == 0) logs.push_back(make_log(draw_rank(), draw_range(), draw_rank()));
    }
    const MissingOutput missing = find_missing_output(parts, logs, kStepCount, kRankCount);
    for (std::uint64_t extent = 0; extent < kRankCount * kStepCount; ++extent) {
      const auto rank = static_cast<std::uint32_t>(extent % kRankCount);
      const StepRange step{extent / kRankCount, extent / kRankCount + 1};
      const bool is_stored = std::ranges::any_of(parts, [&](const StoredSteps& part) {
        return part.first_rank <= rank && rank < part.end_rank && part.steps.intersect(step) == step;
      });
      const auto has_extent = [&](const RepairGroup& group) {
        return group.has_member(rank) && group.steps.contains(step);
      };
      // A group also runs the ranks between its log and its gaps.
      ASSERT_THAT(std::ranges::count_if(missing.groups, has_extent), testing::AnyOf(1, is_stored ? 0 : 1));
    }
    for (const RepairGroup& group : missing.groups) {
      const StepRange needed = group.get_logged_steps(group.steps.get_hull());
      EXPECT_TRUE(std::ranges::any_of(logs, [&](const StoredSteps& log) {
        return log.first_rank == group.first_rank && log.reader_rank == group.reader_rank &&
               log.steps.intersect(needed) == needed;
      }));
    }
  }
}

}  // namespace
}  // namespace rankscan::storage
