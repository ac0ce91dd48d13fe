#include "input/set_claim.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "harness/subprocess.hpp"
#include "input/set_directory.hpp"
#include "system/process_info.hpp"

namespace rankscan::input {
namespace {

constexpr std::uint64_t kKey = 7;
constexpr std::uint64_t kOriginId = 9;
constexpr SetWriter kWriter{.job_id = 1};
constexpr SetWriter kOtherJob{.job_id = 2};

// No process has the lock, as while the set's leader is being replaced. The test's process stands for the agent.
class UnlockedClaim : public testing::Test {
 protected:
  UnlockedClaim() {
    SetClaim(claim_name_).create_file(directory_, ::getpid());
    std::ignore = directory_.create_file(cell_name_);
  }

  bool is_kept_by(SetWriter writer) const {
    remove_abandoned_sets(directory_, writer, {});
    return directory_.read_status(cell_name_).has_value();
  }

  test::TemporaryDirectory root_;
  storage::Directory directory_{storage::get_kernel_file_system(), root_.get_path()};
  std::string claim_name_ = format_claim_name(kKey, kOriginId, kWriter);
  std::string cell_name_ = format_file_stem(kKey, kOriginId, 3) + std::string(kCellFileSuffix);
};

TEST_F(UnlockedClaim, AnotherJobKeepsTheFilesWhileTheAgentRuns) { EXPECT_TRUE(is_kept_by(kOtherJob)); }

TEST_F(UnlockedClaim, ItsOwnCommunicatorRemovesThem) { EXPECT_FALSE(is_kept_by(kWriter)); }

TEST_F(UnlockedClaim, ALaterProcessWithTheAgentsIdentifierDoesNotKeepThem) {
  std::ofstream(directory_.get_path(claim_name_)) << ::getpid() << " 1 " << get_boot_id() << '\n';
  EXPECT_FALSE(is_kept_by(kOtherJob));
}

}  // namespace
}  // namespace rankscan::input
