// The output of unverified steps never reaches a file.
#include "storage/output_queue.hpp"

#include <gmock/gmock.h>

#include "storage/format/part_reader.hpp"
#include "unit/storage/model_file_system.hpp"

namespace rankscan::storage {
namespace {

class UnverifiedOutput : public testing::Test {
 protected:
  static constexpr std::uint64_t kStepCount = 30;

  UnverifiedOutput() {
    directory.create();
    parts->configure({.is_new_run = true});
    queue.set_verified_step_count(0);
  }

  // About five steps fill a block.
  static std::vector<std::byte> make_extent(std::uint64_t step, std::uint64_t variant) {
    return std::vector(100'000 + step, static_cast<std::byte>(2 * step + variant));
  }

  void append_steps(std::uint64_t first_step, std::uint64_t variant) {
    queue.begin_steps(first_step);
    for (std::uint64_t step = first_step; step < kStepCount; ++step) {
      const std::vector<std::byte> extent = make_extent(step, variant);
      std::ranges::copy(extent, queue.append(extent.size()).begin());
      queue.end_step();
    }
  }

  std::uint64_t count_written_steps() {
    EXPECT_TRUE(queue.wait_for_writes(std::chrono::minutes(1)));
    return read_extents().size();
  }

  // Of consecutive steps from 0.
  std::vector<std::vector<std::byte>> read_extents() {
    std::vector<std::vector<std::byte>> extents;
    PartReader reader(directory, "part-00000");
    while (const std::optional<StoredBlock> block = reader.read_next_block()) {
      EXPECT_EQ(block->header.first_step, extents.size());
      for (Extent extent : reader.read_index(*block)) {
        const std::span<const std::byte> bytes = reader.read_chunk(extent);
        extents.emplace_back(bytes.begin(), bytes.end());
      }
    }
    return extents;
  }

  test::ModelFileSystem file_system{std::make_shared<test::ModelDisk>()};
  Directory directory{file_system, "/output"};
  std::shared_ptr<PartWriter> parts = std::make_shared<PartWriter>(directory, PartKind::kOutput);
  IoThread io_thread{std::make_shared<IoWatchdog>(std::chrono::hours(1))};
  OutputQueue queue{io_thread, parts, PartitionMap(), 0, std::chrono::milliseconds(1)};
};

TEST_F(UnverifiedOutput, ACheckpointGetsExactlyTheVerifiedSteps) {
  append_steps(0, 0);
  for (const std::uint64_t verified_count : {0, 1, 2, 13, 29, 30}) {
    queue.set_verified_step_count(verified_count);
    queue.submit_steps();
    EXPECT_EQ(count_written_steps(), verified_count);
  }
  const auto extents = read_extents();
  for (std::uint64_t step = 0; step < kStepCount; ++step) EXPECT_TRUE(extents.at(step) == make_extent(step, 0)) << step;
}

TEST_F(UnverifiedOutput, ARecoveryReplacesIt) {
  constexpr std::uint64_t kVerifiedCount = 12;
  append_steps(0, 0);
  queue.set_verified_step_count(kVerifiedCount);
  queue.discard_unverified_steps();
  EXPECT_EQ(count_written_steps(), kVerifiedCount);
  append_steps(kVerifiedCount, 1);
  queue.submit_steps();
  EXPECT_EQ(count_written_steps(), kStepCount);
  const auto extents = read_extents();
  for (std::uint64_t step = 0; step < kStepCount; ++step)
    EXPECT_TRUE(extents.at(step) == make_extent(step, step < kVerifiedCount ? 0 : 1)) << step;
}

}  // namespace
}  // namespace rankscan::storage
