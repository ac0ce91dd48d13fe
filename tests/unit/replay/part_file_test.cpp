#include "replay/output/part_file.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <system_error>

namespace rankscan::replay {
namespace {

// Two jobs that start together both pass the inspection. The file is empty, as before its creator writes the header.
TEST(PartFile, ANewRunRefusesAFileThatAConcurrentJobCreated) {
  const std::filesystem::path directory = testing::TempDir() + "rankscan-part-" + std::to_string(::getpid());
  std::filesystem::create_directory(directory);
  const File other_file = File::create_new(get_part_path(directory, 0));
  EXPECT_THROW(PartFile(directory, {}, 0, 0, true), std::system_error);
  EXPECT_EQ(other_file.get_size(), 0U);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace rankscan::replay
