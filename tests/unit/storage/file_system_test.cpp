#include "storage/io/file_system.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;

// As on NFS, where one job retires a manifest while another has already replaced it.
TEST(FileSystem, ARenameByLinkRemovesOnlyTheFileThatItHasLinked) {
  for (const bool is_replaced : {false, true}) {
    const TemporaryDirectory directory;
    const fs::path old_path = directory.get_path() / "old";
    const fs::path new_path = directory.get_path() / "new";
    std::ofstream(old_path) << "first";
    create_hard_link(old_path, new_path);
    if (is_replaced) {
      remove(old_path);
      std::ofstream(old_path) << "the second";
    }
    EXPECT_EQ(storage::remove_linked_name(old_path, new_path), 0);
    std::vector<std::pair<fs::path, std::uintmax_t>> expected{{new_path, 5}};
    if (is_replaced) expected.emplace_back(old_path, 10);
    std::vector<std::pair<fs::path, std::uintmax_t>> files;
    for (const auto& entry : fs::directory_iterator(directory.get_path())) files.emplace_back(entry, entry.file_size());
    EXPECT_THAT(files, testing::UnorderedElementsAreArray(expected));
  }
}

}  // namespace
}  // namespace rankscan::test
