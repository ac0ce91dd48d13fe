#include "input/fragment_store.hpp"
#include "input/set_file_name.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "harness/subprocess.hpp"

namespace rankscan::input {
namespace {

namespace fs = std::filesystem;

bool is_file_open(const fs::path& path) {
  return std::ranges::any_of(fs::directory_iterator("/proc/self/fd"), [&](const fs::directory_entry& descriptor) {
    std::error_code error;
    return fs::equivalent(descriptor.path(), path, error);
  });
}

// Returns an empty path if there is none.
fs::path find_written_cell_file(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().extension() == kCellFileSuffix && entry.file_size() > 0) return entry.path();
  }
  return {};
}

// A descriptor that is opened later need not report the failure of an earlier write.
TEST(FragmentStore, ACellFileStaysOpenFromItsFirstWriteUntilItIsSynchronised) {
  const test::TemporaryDirectory directory;
  FragmentStore store({.directory = directory.get_path(), .key = 1, .io_timeout = std::chrono::minutes(1)});
  const std::vector<std::byte> piece(1 << 20);
  std::vector<std::byte> fragment;
  append_fragment({7, {0, 1}}, {{{0, piece}}}, fragment);
  fs::path path;
  for (; path.empty(); path = find_written_cell_file(directory.get_path())) {
    ASSERT_TRUE(store.append_fragments(fragment, {}));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_TRUE(is_file_open(path));
  store.flush();
  EXPECT_TRUE(is_file_open(path));
}

}  // namespace
}  // namespace rankscan::input
