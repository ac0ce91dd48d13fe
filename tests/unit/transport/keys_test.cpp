#include "transport/keys.hpp"

#include <fstream>
#include <set>

#include "system/random_id.hpp"
#include "unit/transport/test_support.hpp"

namespace rankscan::transport {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms kOwnerOnly = fs::perms::owner_read | fs::perms::owner_write;

struct KeyFile : testing::Test {
  void TearDown() override { fs::remove(path); }

  void write_text(const std::string& text) const {
    std::ofstream(path) << text;
    fs::permissions(path, kOwnerOnly);
  }

  fs::path path = fs::temp_directory_path() / ("rankscan-key-" + std::to_string(generate_random_id()));
  protocol::Key key = generate_key();
};

TEST_F(KeyFile, IsPrivateAndReadsBack) {
  write_key_file(path, key);
  EXPECT_EQ(fs::status(path).permissions(), kOwnerOnly);
  EXPECT_EQ(read_key_file(path), key);
}

TEST_F(KeyFile, IsNeverOverwritten) {
  write_key_file(path, key);
  EXPECT_THAT([&] { write_key_file(path, generate_key()); }, throws_error(StatusCode::kInvalidArgument, "exists"));
  EXPECT_EQ(read_key_file(path), key);
}

TEST_F(KeyFile, IsRefusedIfOtherUsersHaveAccess) {
  write_key_file(path, key);
  for (const fs::perms access : {fs::perms::others_read, fs::perms::group_write}) {
    fs::permissions(path, kOwnerOnly | access);
    EXPECT_THAT([&] { read_key_file(path); }, throws_error(StatusCode::kInvalidArgument, "chmod 600"));
  }
}

TEST_F(KeyFile, MayBeReadableByItsGroupOnlyIfRootOwnsIt) {
  write_key_file(path, key);
  fs::permissions(path, kOwnerOnly | fs::perms::group_read);
  if (::geteuid() == 0) {
    EXPECT_EQ(read_key_file(path), key);
    ASSERT_EQ(::chown(path.c_str(), 1, 1), 0);
  }
  EXPECT_THAT([&] { read_key_file(path); }, throws_error(StatusCode::kInvalidArgument, "mode 0640"));
}

TEST_F(KeyFile, IsNamedIfMissing) {
  EXPECT_THAT([&] { read_key_file(path); }, throws_error(StatusCode::kInvalidArgument, path.string()));
}

TEST_F(KeyFile, AcceptsUpperCaseAndWhiteSpace) {
  write_text(" " + std::string(64, 'A') + "\r\n\r\n");
  key.fill(0xAA);
  EXPECT_EQ(read_key_file(path), key);
}

TEST_F(KeyFile, RejectsOtherContent) {
  const std::string digits = format_key(key);
  for (const std::string& text : {std::string(), digits.substr(1), digits.substr(2) + "  ", digits + "00", digits + "g",
                                  digits + std::string(1000, ' ') + "00"}) {
    write_text(text);
    EXPECT_THAT([&] { read_key_file(path); }, throws_error(StatusCode::kInvalidArgument, "64 hexadecimal")) << text;
  }
}

TEST(Keys, DerivationIsDeterministicAndSeparatesJobsEpochsAndChannels) {
  const protocol::Key job_key = generate_key();
  EXPECT_EQ(derive_epoch_key(job_key, 1), derive_epoch_key(job_key, 1));
  const std::set<protocol::Key> keys = {job_key, derive_epoch_key(job_key, 0), derive_epoch_key(job_key, 1),
                                        derive_control_key(job_key), derive_epoch_key(generate_key(), 0)};
  EXPECT_EQ(keys.size(), 5);
}

}  // namespace
}  // namespace rankscan::transport
