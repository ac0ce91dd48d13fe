#include "replay/export/export_directory.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "harness/subprocess.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

void publish_file(const ExportDirectory& directory, const std::string& name) {
  const fs::path path = directory.make_staged_path();
  std::ofstream(path) << name;
  directory.remove_obsolete_files(name, [&](const std::string& other_name) { return other_name == name; });
  fs::rename(path, directory.get_path(name));
}

// The stale process belongs to the job that commits, or to an earlier one.
TEST(ExportDirectory, AStaleProcessChangesNothingAfterACommit) {
  for (const std::uint64_t stale_job_id : {1, 2}) {
    const test::TemporaryDirectory root;
    const ExportDirectory stale(root.get_path(), stale_job_id);
    const std::uint64_t directory_id = stale.open_staging(7);
    publish_file(stale, "part-old");
    const fs::path stale_path = stale.make_staged_path();
    std::ofstream(stale_path) << "stale";

    const ExportDirectory current(root.get_path(), 2);
    EXPECT_EQ(current.open_staging(7), directory_id);
    publish_file(current, "part-new");
    current.commit_marker("part-new", [&](std::uint64_t id) { EXPECT_EQ(id, directory_id); });

    stale.remove_obsolete_files("part-old", [](const std::string& /*name*/) { return false; });
    EXPECT_THROW(fs::rename(stale_path, stale.get_path("part-new")), fs::filesystem_error);
    stale.commit_marker("part-old", [](std::uint64_t /*id*/) {});
    EXPECT_EQ(current.read_marker(), "part-new");
    EXPECT_EQ(test::read_file(current.get_path("part-new")), "part-new");
    // The two files, the state directory and its id.
    EXPECT_EQ(std::distance(fs::recursive_directory_iterator(root.get_path()), {}), 4);
  }
}

}  // namespace
}  // namespace rankscan::replay
