#include "replay/export/export_directory.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "harness/subprocess.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kExportId = 7;

std::string get_file_name(std::uint64_t plan_id) { return fmt::format("part-{:016x}-00000.csv", plan_id); }

void publish_file(const ExportDirectory& directory, std::uint64_t plan_id) {
  directory.open_staging();
  directory.record_plan(plan_id, "plan");
  const fs::path path = directory.make_staged_path();
  std::ofstream(path) << plan_id;
  directory.revoke_other_jobs();
  fs::rename(path, directory.get_path(get_file_name(plan_id)));
}

void commit_plan(const ExportDirectory& directory, std::uint64_t plan_id) {
  directory.commit_marker(std::to_string(plan_id),
                          [&](const std::string& name) { return name != get_file_name(plan_id); });
}

// The stale process belongs to the job that commits, or to an earlier one.
TEST(ExportDirectory, AStaleProcessChangesNothingAfterACommit) {
  for (const std::uint64_t stale_job_id : {1, 2}) {
    const test::TemporaryDirectory root;
    const ExportDirectory stale(root.get_path(), kExportId, stale_job_id);
    publish_file(stale, 1);
    const fs::path stale_path = stale.make_staged_path();
    std::ofstream(stale_path) << "stale";

    const ExportDirectory current(root.get_path(), kExportId, 2);
    publish_file(current, 2);
    commit_plan(current, 2);

    stale.revoke_other_jobs();
    EXPECT_THROW(fs::rename(stale_path, stale.get_path(get_file_name(2))), fs::filesystem_error);
    commit_plan(stale, 1);
    EXPECT_EQ(current.read_marker(), "2");
    EXPECT_EQ(test::read_file(current.get_path(get_file_name(2))), "2");
    // The two files, the state directory, its id and the two plans.
    EXPECT_EQ(std::distance(fs::recursive_directory_iterator(root.get_path()), {}), 6);
  }
}

// That release has recorded no plan. The second file was copied there after the interruption.
TEST(ExportDirectory, OnlyTheFilesThatAnInterruptedJobOfRelease04HasPublishedAreRemoved) {
  const test::TemporaryDirectory root;
  const ExportDirectory interrupted(root.get_path(), kExportId, 1);
  interrupted.open_staging();
  const fs::path staged_path = interrupted.make_staged_path();
  std::ofstream(staged_path) << "own";
  fs::rename(staged_path, interrupted.get_path(get_file_name(1)));
  const fs::path foreign_path = interrupted.get_path(get_file_name(3));
  do {
    std::ofstream(foreign_path) << "foreign";
  } while (fs::last_write_time(foreign_path) <= fs::last_write_time(staged_path.parent_path()));

  const ExportDirectory resumed(root.get_path(), kExportId, 2);
  publish_file(resumed, 2);
  commit_plan(resumed, 2);
  EXPECT_FALSE(exists(resumed.get_path(get_file_name(1))));
  EXPECT_EQ(test::read_file(foreign_path), "foreign");
}

TEST(ExportDirectory, AFailedListingIsNoAnswer) {
  const test::TemporaryDirectory root;
  EXPECT_FALSE(has_unrecorded_file(root.get_path() / "missing"));
  std::ofstream(root.get_path() / "file") << "no directory";
  EXPECT_THROW(std::ignore = has_unrecorded_file(root.get_path() / "file"), std::system_error);
}

TEST(ExportDirectory, AnExportIsRemovedOnlyAfterItsReplacementIsCommitted) {
  const test::TemporaryDirectory root;
  const ExportDirectory first(root.get_path(), kExportId, 1);
  publish_file(first, 1);
  commit_plan(first, 1);
  const ExportDirectory second(root.get_path(), kExportId, 2);
  publish_file(second, 2);
  EXPECT_EQ(second.read_marker(), "1");
  EXPECT_TRUE(exists(second.get_path(get_file_name(1))));
  second.commit_marker("2", [&](const std::string& name) {
    EXPECT_EQ(second.read_marker(), "2");
    return name == get_file_name(1);
  });
  EXPECT_FALSE(exists(second.get_path(get_file_name(1))));
}

TEST(ExportDirectory, ACopyOfADirectoryDoesNotSeeItsLaterProbes) {
  const test::TemporaryDirectory root;
  const ExportDirectory original(root.get_path() / "original", kExportId, 1);
  original.open_staging();
  fs::copy(root.get_path() / "original", root.get_path() / "copy", fs::copy_options::recursive);
  original.create_probe(5);
  EXPECT_EQ(ExportDirectory(root.get_path() / "original", kExportId, 1).list_probe_tokens(),
            std::set<std::uint64_t>{5});
  EXPECT_TRUE(ExportDirectory(root.get_path() / "copy", kExportId, 1).list_probe_tokens().empty());
}

}  // namespace
}  // namespace rankscan::replay
