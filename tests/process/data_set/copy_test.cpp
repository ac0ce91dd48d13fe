// What counts as a copy of a cell, and the replacement of damaged ones.
#include "data_set/data_set_job.hpp"
#include "input/fragment_index.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class DataSetCopies : public DataSetJob {
 protected:
  DataSetCopies() { timeout_options_ = "--timeout 30s"; }

  // Damages each fragment that an index of the directory lists, in all its pieces. Returns their count.
  static int corrupt_fragments(const std::filesystem::path& directory) {
    int count = 0;
    if (!std::filesystem::exists(directory)) return count;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (entry.path().extension() != ".index") continue;
      input::decode_index(
          std::as_bytes(std::span<const char>(read_file(entry.path()))), [&](const input::IndexEntry& fragment) {
            for (std::uint64_t offset = 0; offset + 10 < fragment.header.count_encoded_bytes(); offset += 500) {
              corrupt_file(std::filesystem::path(entry.path()).replace_extension(".cells"),
                           static_cast<std::streamoff>(fragment.offset + offset));
            }
            return ++count != 0;
          });
    }
    return count;
  }

  // It reads every cell that the directory lists.
  [[nodiscard]] bool is_intact(int host) const try {
    const DataSet set = DataSet::open_local(get_directory(host));
    DataSetReader reader = set.make_reader();
    for (int partition = 0; partition < kPartitionCount; ++partition) {
      for (std::uint64_t step = 0; step < set.get_step_count() && set.is_local(partition); ++step)
        reader.read(step, partition);
    }
    return true;
  } catch (const Error&) {
    return false;
  }
};

TEST_F(DataSetCopies, CellsThatAreDamagedBeforeTheCommitAreStoredAgain) {
  for (const int host_count : {1, 3}) {
    std::filesystem::remove_all(get_directory(0));
    std::filesystem::remove(get_path("gate"));
    start_job_until_gate(host_count, "parse", 12);
    ASSERT_TRUE(wait_until([&] { return corrupt_fragments(get_directory(0)) > 0; }));
    open_gate();
    EXPECT_THAT(wait_for_job(0), HasSubstr(".cells is damaged"));
    for (int host = 0; host < host_count; ++host) EXPECT_TRUE(is_intact(host));
  }
  EXPECT_EQ(count_min_copies({0, 1, 2}), 2);
}

TEST_F(DataSetCopies, AResumeWritesCellsAgainWhoseCopiesAreAllDamaged) {
  start_job(2);
  const std::string fingerprint = expect_success();
  for (const int host : {0, 1}) corrupt_fragments(get_directory(host));
  start_job(2);
  EXPECT_EQ(expect_success(), fingerprint);
  EXPECT_TRUE(is_intact(0) && is_intact(1));
}

TEST_F(DataSetCopies, AReaderReplacesTheDamagedCopyThatItMeets) {
  start_job(2);
  expect_success();
  corrupt_fragments(get_directory(0));
  ASSERT_FALSE(is_intact(0));
  settings_ = {{"OPEN", "1"}, {"GATE", "end"}};
  start_job(2);
  EXPECT_TRUE(wait_until([&] { return is_intact(0); }));
  open_gate();
  expect_success();
}

TEST_F(DataSetCopies, ALaterJobReplacesACopyThatIsMarkedAsDamaged) {
  start_job(2);
  expect_success();
  corrupt_fragments(get_directory(0));
  settings_["OPEN"] = "1";
  start_machine("-n 2");
  EXPECT_THAT(wait_for_job(1), HasSubstr(".cells is damaged"));
  start_job_until_gate(2, "check", 0);
  EXPECT_TRUE(wait_until([&] { return is_intact(0); }));
  open_gate();
  expect_success();
}

TEST_F(DataSetCopies, ARecomputableSetWhoseOnlyCopyIsDamagedIsWrittenAgain) {
  settings_ = {{"SHUFFLE", "1"}, {"GATE", "pack"}};
  start_machine("-n 2");
  wait_for_runs("pack", 1);
  ASSERT_GT(corrupt_fragments(get_directory(0) += "-shuffle"), 0);
  open_gate();
  expect_success();
  EXPECT_GT(list_runs("parse").size(), kTaskCount);
}

TEST_F(DataSetCopies, ADirectoryThatTwoOfThreeHostsUseIsOneCopy) {
  sharing_host_ = 1;
  start_job(3);
  expect_success();
  EXPECT_EQ(count_min_copies({0, 2}), 2);
}

TEST_F(DataSetCopies, AJobThatGrowsFromOneMachineStoresASecondCopy) {
  start_job_until_gate(1, "check", 0);
  added_host_role_ = "--join";
  start_host(1);
  EXPECT_TRUE(wait_until([&] { return count_min_copies({0, 1}) == 2; }));
  open_gate();
  expect_success();
}

}  // namespace
}  // namespace rankscan::test
