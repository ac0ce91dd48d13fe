#include <gtest/gtest.h>

#include "replay/ingest/file_version.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

namespace fs = std::filesystem;

class RangeIdentity : public testing::Test {
 protected:
  // The kernel's file times are coarse, so one change may leave the signature equal.
  void change_signature(const std::function<void()>& change_file) const {
    const std::uint64_t signature = read_file_signature(path_, true);
    while (read_file_signature(path_, true) == signature) change_file();
  }

  InputDirectory directory_;
  std::string path_ = directory_.write_file("a", "first");
};

TEST_F(RangeIdentity, AChmodDuringEachReadIsAccepted) {
  const RangeVersion range = identify_range("a", path_, true, [&] {
    change_signature([&] { fs::permissions(path_, fs::perms::owner_all); });
    return RangeVersion{0, 5};
  });
  EXPECT_EQ(range.hash, hash_file_range(path_, 0, 5));
  EXPECT_NE(range.signature, read_file_signature(path_, true)) << "the next verification must hash the range again";
}

TEST_F(RangeIdentity, AWriteThatRestoresTheSizeAndTheModificationTimeIsRefused) {
  const fs::file_time_type modification_time = fs::last_write_time(path_);
  int read_count = 0;
  const auto read_range = [&] {
    const std::string text = "text" + std::to_string(++read_count);
    change_signature([&] { fs::last_write_time(directory_.write_file("a", text), modification_time); });
    return RangeVersion{0, 5};
  };
  EXPECT_THAT([&] { return identify_range("a", path_, true, read_range); }, is_refused_with("a has changed"));
}

}  // namespace
}  // namespace rankscan::replay::test
