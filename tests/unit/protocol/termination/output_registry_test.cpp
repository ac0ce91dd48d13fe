#include "protocol/termination/output_registry.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace rankscan::protocol {
namespace {

OutputReport make_report(std::uint64_t output_id, int first_host_id, int second_host_id) {
  return {output_id, "name",
          CopyTable({{{first_host_id, 100U + first_host_id}, {second_host_id, 100U + second_host_id}}})};
}

std::set<CopySet> collect_copy_sets(const OutputRegistry& registry) {
  std::set<CopySet> copy_sets;
  EXPECT_FALSE(registry.find_lost_output([&](const CopySet& copy_set) {
    copy_sets.insert(copy_set);
    return false;
  }));
  return copy_sets;
}

TEST(CopyTable, DependsNeitherOnOrderNorOnRepetitions) {
  const StorageHost first{0, 7};
  const StorageHost second{1, 5};
  const StorageHost third{1, 6};
  const CopyTable table({{third, first}, {second, first, second}, {first, third}});
  EXPECT_EQ(table, CopyTable({{first, second}, {first, third}}));
  EXPECT_EQ(decode_fields<CopyTable>(encode_fields(table)).value().list_copy_sets(),
            (std::vector<CopySet>{{first, second}, {first, third}}));
}

TEST(OutputRegistry, HasExactlyTheCopySetsOfTheLatestReportOfEachOutput) {
  std::mt19937 random(1);
  OutputRegistry registry;
  std::map<std::uint64_t, OutputReport> latest_reports;
  for (int index = 0; index < 2000; ++index) {
    OutputReport report = make_report(random() % 6, static_cast<int>(random() % 3), static_cast<int>(random() % 3));
    if (random() % 4 == 0) report.copies = {};
    registry.add_report(report);
    registry = decode_fields<OutputRegistry>(encode_fields(registry)).value();
    latest_reports[report.output_id] = report;
    std::set<CopySet> expected;
    for (const auto& [output_id, latest] : latest_reports) {
      ASSERT_TRUE(registry.contains(latest));
      for (const CopySet& copy_set : latest.copies.list_copy_sets()) expected.insert(copy_set);
    }
    ASSERT_EQ(collect_copy_sets(registry), expected);
  }
}

TEST(OutputRegistry, KeepsTheCopySetsOfOutputsWhoseIdentifiersItHasDropped) {
  OutputRegistry registry;
  const std::uint64_t output_count = 3 * OutputRegistry::kMaxOutputIdCount;
  for (std::uint64_t output_id = 0; output_id < output_count; ++output_id)
    registry.add_report(make_report(output_id, 0, 1));
  EXPECT_LT(encode_fields(registry).size(), 9 * OutputRegistry::kMaxOutputIdCount);
  for (std::uint64_t output_id = 1; output_id < output_count; ++output_id)
    registry.add_report(make_report(output_id, 2, 3));
  EXPECT_EQ(collect_copy_sets(registry).size(), 2U);
}

TEST(OutputRegistry, HasRoomForEightPartnersOfEachOfTheMostHostsButNotWithoutLimit) {
  constexpr int kHostCount = 1 << 14;
  std::mt19937_64 random(1);
  std::vector<StorageHost> hosts(kHostCount);
  for (int host_id = 0; host_id < kHostCount; ++host_id) hosts[host_id] = {host_id, random()};
  std::vector<CopySet> copy_sets(std::size_t{8} * kHostCount);
  for (std::size_t index = 0; index < copy_sets.size(); ++index) {
    copy_sets[index] = {hosts[index / 8], hosts[random() % kHostCount]};
  }
  const OutputReport report{1, "name", CopyTable(copy_sets)};
  EXPECT_TRUE(OutputRegistry().has_room_for(report, kHostCount));
  EXPECT_FALSE(OutputRegistry().has_room_for(report, 64));
}

}  // namespace
}  // namespace rankscan::protocol
