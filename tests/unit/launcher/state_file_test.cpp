#include "launcher/state_file.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <fstream>
#include <thread>

#include "harness/subprocess.hpp"
#include "transport/keys.hpp"

namespace {

// While it is positive, all files have the attributes that sshfs reports, with other inode numbers for each value.
thread_local int sshfs_mount_number = 0;

}  // namespace

extern "C" int statx(int dirfd, const char* path, int flags, unsigned mask, struct statx* buf) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_statx, dirfd, path, flags, mask, buf));
  if (result != 0 || sshfs_mount_number == 0) return result;
  buf->stx_mask &= ~STATX_BTIME;
  buf->stx_ino += sshfs_mount_number;
  buf->stx_mtime.tv_nsec = 0;
  buf->stx_ctime = buf->stx_mtime;
  return 0;
}

extern "C" int fstatfs(int fildes, struct statfs* buf) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_fstatfs, fildes, buf));
  if (result == 0 && sshfs_mount_number > 0) buf->f_type = FUSE_SUPER_MAGIC;
  return result;
}

namespace rankscan::launcher {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::byte> encode_state(std::uint64_t job_id) {
  protocol::DurableState state;
  state.incarnations = {{7, job_id}};
  state.job_id = job_id;
  return encode_fields(state);
}

// Every optional part is present, so that a change to the encoding of any of them changes the bytes.
protocol::DurableState make_version_1_state() {
  const protocol::Membership membership{
      .job_id = 42,
      .version = {5, 12},
      .placement_version = {{4, 13}},
      .job_epoch_id = 14,
      .epoch_count = 3,
      .key_salt = {15, 16},
      .settings = {.rank_count = 3, .host_count = 2, .timeout_ns = 17, .takeover_after_ns = 18},
      .costs = {19, 20, 21, 22, 23, 65536},
      .max_payload_bytes = 1400,
      .proposer = 1,
      .hosts = {{0, 24, {.port = 7000}}, {1, 7, {.port = 7001}}},
      .endpoints = {{.first_rank = 0, .rank_count = 2}, {.first_rank = 2, .host = 1}},
      .ports = {7002, 7003},
      .initial_rank_counts = {2, 1},
      .former_hosts = {{2, 25, {.port = 7004}}},
      .idle_hosts = {{{3, 26, {.port = 7005}}, true}},
      .superseded_job_ids = {41},
      .policy = {.penalties = {{2, 1, 27, 2, 28}},
                 .evictions = {{2, protocol::EvictionReason::kBrokenLink}},
                 .broken_links = {{1, 2, true}},
                 .silent_hosts = {{1, 29}}}};
  protocol::DurableState state{.incarnations = {{7, 42, true}},
                               .job_id = 42,
                               .host_id = 1,
                               .launcher_id = 30,
                               .was_voter = true,
                               .membership = membership,
                               .promise = {3, 1, 7},
                               .ended_jobs = {{41, {{protocol::OutcomeKind::kStopped, "stopped", 143}}, {31}}},
                               .retirements = {{40, 32}}};
  state.accepted = {{2, 0, 24}, {{4, 13}, membership, {2}}};
  return state;
}

protocol::DurableState make_version_2_state() {
  protocol::DurableState state = make_version_1_state();
  protocol::JobSettings& settings = state.membership.value().settings;
  settings.should_evict_slow_hosts = false;
  settings.needs_node_majority = true;
  state.has_abandoned_job = true;
  state.former_incarnations = {{33, 41, true}};
  return state;
}

protocol::DurableState make_version_3_state() {
  protocol::DurableState state = make_version_2_state();
  state.membership.value().identity = {{{"name", "value"}}, {"first:7000"}};
  state.membership.value().witness_ids = {0, -1, 1};
  state.declared_outcome = {protocol::OutcomeKind::kComplete, "complete", 0};
  return state;
}

protocol::DurableState make_state_with_output(std::uint64_t disk_id, bool is_maintained) {
  protocol::DurableState state = make_version_3_state();
  state.membership.value().outputs.add_report({34, "/output", CopyTable({{{0, 35, disk_id}, {1, 30}}}), is_maintained});
  return state;
}

protocol::DurableState make_complete_state() { return make_state_with_output(36, true); }

class StateFileTest : public testing::Test {
 public:
  [[nodiscard]] StateFile open_file() const { return {directory, options, key}; }

  test::TemporaryDirectory root;
  fs::path directory = root.get_path() / "missing" / "state";
  job::LaunchOptions options{.node_count = 3, .node_rank = 1, .rendezvous = "first:7000"};
  protocol::Key key = transport::generate_key();
};

TEST_F(StateFileTest, TheNextLauncherLoadsTheLatestState) {
  EXPECT_EQ(open_file().load_state().job_id, 0U);
  for (const std::uint64_t job_id : {41, 42}) ASSERT_TRUE(open_file().store_state(encode_state(job_id)));
  EXPECT_EQ(encode_fields(open_file().load_state()), encode_state(42));
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(open_file().get_path()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

class StateFileOnSshfs : public StateFileTest {
 protected:
  void SetUp() override {
    sshfs_mount_number = 1;
    ASSERT_TRUE(open_file().store_state(encode_state(42)));
    path = open_file().get_path();
  }
  void TearDown() override { sshfs_mount_number = 0; }

  [[nodiscard]] bool has_vote_in_next_mount() const {
    ++sshfs_mount_number;
    const protocol::DurableState state = open_file().load_state();
    EXPECT_EQ(state.job_id, 42U);
    return !state.incarnations.empty();
  }

  fs::path path;
};

TEST_F(StateFileOnSshfs, KeepsItsVotesInEachMountUntilItsLockIsDeleted) {
  EXPECT_TRUE(has_vote_in_next_mount());
  EXPECT_TRUE(has_vote_in_next_mount());
  fs::remove(fs::path(path).replace_extension("lock"));
  EXPECT_FALSE(has_vote_in_next_mount());
}

TEST_F(StateFileOnSshfs, ACopyHasNoVotes) {
  fs::copy_file(path, directory / "backup");
  fs::rename(directory / "backup", path);
  EXPECT_FALSE(has_vote_in_next_mount());
}

TEST_F(StateFileOnSshfs, ASupersededFileWithItsOwnTimeHasNoVotes) {
  fs::create_hard_link(path, directory / "backup");
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  ASSERT_TRUE(open_file().store_state(encode_state(43)));
  fs::rename(directory / "backup", path);
  EXPECT_FALSE(has_vote_in_next_mount());
}

// If this fails, increase kFormatVersion and store a file of the new version.
TEST_F(StateFileTest, AStoredFileOfFormatVersion5KeepsItsMeaning) {
  const StateFile file = open_file();
  fs::copy_file(RANKSCAN_SOURCE_DIRECTORY "/tests/unit/launcher/stored/version-5.state", file.get_path());
  protocol::DurableState expected = make_complete_state();
  const std::vector<std::byte> encoded = encode_fields(expected);
  EXPECT_THAT(test::read_file(file.get_path()),
              testing::EndsWith(std::string(reinterpret_cast<const char*>(encoded.data()), encoded.size())));
  expected.revoke_votes();  // The file is a copy.
  EXPECT_EQ(encode_fields(file.load_state()), encode_fields(expected));
}

TEST_F(StateFileTest, AStoredFileOfFormatVersion4KeepsItsMeaning) {
  const StateFile file = open_file();
  fs::copy_file(RANKSCAN_SOURCE_DIRECTORY "/tests/unit/launcher/stored/version-4.state", file.get_path());
  protocol::DurableState expected = make_state_with_output(StorageHost::kNoDisk, false);
  expected.revoke_votes();
  EXPECT_EQ(encode_fields(file.load_state()), encode_fields(expected));
}

// The releases of that version kept a second file beside it, which applied only to their own running job.
TEST_F(StateFileTest, AStoredFileOfFormatVersion3KeepsItsMeaningBesideAnOutputsFile) {
  const fs::path path = open_file().get_path();
  fs::copy_file(RANKSCAN_SOURCE_DIRECTORY "/tests/unit/launcher/stored/version-3.state", path);
  std::ofstream(fs::path(path).replace_extension("outputs")) << "any contents";
  protocol::DurableState expected = make_version_3_state();
  expected.revoke_votes();
  EXPECT_EQ(encode_fields(open_file().load_state()), encode_fields(expected));
}

TEST_F(StateFileTest, AStoredFileOfFormatVersion2KeepsItsMeaning) {
  const StateFile file = open_file();
  fs::copy_file(RANKSCAN_SOURCE_DIRECTORY "/tests/unit/launcher/stored/version-2.state", file.get_path());
  protocol::DurableState expected = make_version_2_state();
  expected.revoke_votes();
  EXPECT_EQ(encode_fields(file.load_state()), encode_fields(expected));
}

TEST_F(StateFileTest, AStoredFileOfFormatVersion1KeepsItsMeaning) {
  const StateFile file = open_file();
  fs::copy_file(RANKSCAN_SOURCE_DIRECTORY "/tests/unit/launcher/stored/version-1.state", file.get_path());
  protocol::DurableState expected = make_version_1_state();
  expected.revoke_votes();
  EXPECT_EQ(encode_fields(file.load_state()), encode_fields(expected));
}

TEST_F(StateFileTest, TheDefaultNameDependsOnTheKeyTheRendezvousTheNodeCountAndTheRole) {
  std::set<fs::path> paths = {open_file().get_path()};
  const auto is_path_new = [&] { return paths.insert(open_file().get_path()).second; };
  options.rank_count = 9;
  EXPECT_FALSE(is_path_new());
  key = transport::generate_key();
  EXPECT_TRUE(is_path_new());
  options.rendezvous = "first:7001";
  EXPECT_TRUE(is_path_new());
  options.node_count = 4;
  EXPECT_TRUE(is_path_new());
  options.node_rank = 0;
  EXPECT_TRUE(is_path_new());
  options.is_spare = true;
  EXPECT_TRUE(is_path_new());
}

TEST_F(StateFileTest, AnExplicitDirectoryKeepsTheStateOnlyForTheSameFirstRendezvousAddress) {
  options.state_directory = directory;
  ASSERT_TRUE(open_file().store_state(encode_state(42)));
  options.rendezvous = "first:7000,second:7000";
  EXPECT_EQ(open_file().load_state().job_id, 42U);
  options.rendezvous = "second:7000";
  EXPECT_EQ(open_file().load_state().job_id, 0U);
}

TEST_F(StateFileTest, AFileWithTheNameOfAnEarlierReleaseKeepsItsVotes) {
  // Within a --state-directory, the earlier name was that of an empty rendezvous.
  const std::string rendezvous = std::exchange(options.rendezvous, "");
  ASSERT_TRUE(open_file().store_state(encode_state(42)));
  options.rendezvous = rendezvous;
  options.state_directory = directory;
  EXPECT_EQ(encode_fields(open_file().load_state()), encode_state(42));
}

// See journal/bugs/membership/earlier-state-file-and-another-rendezvous.md.
using KnownIssueStateFile = StateFileTest;

TEST_F(KnownIssueStateFile, TheEndedJobsOfAnEarlierReleaseAreKnownAtEachRendezvous) {
  protocol::DurableState state;
  state.ended_jobs = make_version_1_state().ended_jobs;
  options.rendezvous = "";
  ASSERT_TRUE(open_file().store_state(encode_fields(state)));
  options.state_directory = directory;
  options.rendezvous = "first:7000";
  ASSERT_EQ(open_file().load_state().ended_jobs.size(), 1U);
  options.rendezvous = "first:7001";
  const std::size_t ended_job_count = open_file().load_state().ended_jobs.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ended_job_count, 1U), "Which is: 0");
}

TEST_F(StateFileTest, TwoRunningLaunchersNeverShareAState) {
  for (const bool is_spare : {false, true}) {
    options.is_spare = is_spare;
    StateFile first = open_file();
    ASSERT_TRUE(first.store_state(encode_state(41)));
    StateFile second = open_file();
    EXPECT_EQ(second.load_state().job_id, 0U);
    ASSERT_TRUE(second.store_state(encode_state(42)));
    EXPECT_EQ(first.load_state().job_id, 41U);
  }
}

TEST_F(StateFileTest, AnExplicitDirectoryRefusesASecondLauncherOfTheNodeRank) {
  options.state_directory = directory;
  const StateFile first = open_file();
  EXPECT_THAT([&] { return open_file(); }, ThrowsMessage<Error>(HasSubstr("is locked by another launcher")));
}

TEST_F(StateFileTest, EveryTruncationAndEveryModifiedByteGivesAnEmptyState) {
  StateFile file = open_file();
  ASSERT_TRUE(file.store_state(encode_state(42)));
  const std::string contents = test::read_file(file.get_path());
  testing::internal::CaptureStderr();
  for (std::size_t index = 0; index < contents.size(); ++index) {
    std::string modified = contents;
    ++modified[index];
    for (const std::string& damaged : {modified, contents.substr(0, index)}) {
      std::ofstream(file.get_path(), std::ios::binary) << damaged;
      EXPECT_EQ(encode_fields(file.load_state()), encode_fields(protocol::DurableState())) << index;
    }
  }
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("is damaged"));
}

TEST_F(StateFileTest, AnotherFormatVersionIsRefusedUnlessANewJobIsForced) {
  const std::array<std::uint64_t, 2> version_and_checksum = {99, XXH3_64bits_withSeed(nullptr, 0, 99)};
  (std::ofstream(open_file().get_path(), std::ios::binary) << "RSCNHOST")
      .write(reinterpret_cast<const char*>(version_and_checksum.data()), sizeof version_and_checksum);
  EXPECT_THAT([&] { return open_file().load_state(); }, ThrowsMessage<Error>(HasSubstr("format version 99")));
  options.is_new_job_forced = true;
  EXPECT_EQ(open_file().load_state().job_id, 0U);
}

TEST_F(StateFileTest, ARestoredCopyHasTheJobButNoVotes) {
  ASSERT_TRUE(open_file().store_state(encode_state(41)));
  fs::copy(directory, root.get_path() / "backup", fs::copy_options::recursive);
  ASSERT_TRUE(open_file().store_state(encode_state(42)));
  fs::remove_all(directory);
  fs::rename(root.get_path() / "backup", directory);
  const protocol::DurableState state = open_file().load_state();
  EXPECT_EQ(state.job_id, 41U);
  EXPECT_TRUE(state.incarnations.empty());
}

TEST_F(StateFileTest, HardLinksKeepTheVotesOnlyWhileTheirStateIsTheLatest) {
  ASSERT_TRUE(open_file().store_state(encode_state(41)));
  fs::copy(directory, root.get_path() / "backup", fs::copy_options::recursive | fs::copy_options::create_hard_links);
  EXPECT_EQ(encode_fields(open_file().load_state()), encode_state(41));
  std::this_thread::sleep_for(std::chrono::milliseconds(50));  // Birth times have the resolution of a timer tick.
  ASSERT_TRUE(open_file().store_state(encode_state(42)));
  fs::remove_all(directory);
  fs::rename(root.get_path() / "backup", directory);
  const protocol::DurableState state = open_file().load_state();
  EXPECT_EQ(state.job_id, 41U);
  EXPECT_TRUE(state.incarnations.empty());
}

TEST_F(StateFileTest, ADirectoryThatIsRenamedAndRestoredHasTheLatestState) {
  {
    StateFile file = open_file();
    ASSERT_TRUE(file.store_state(encode_state(41)));
    fs::rename(directory, root.get_path() / "renamed");
    ASSERT_TRUE(file.store_state(encode_state(42)));
  }
  fs::rename(root.get_path() / "renamed", directory);
  EXPECT_EQ(encode_fields(open_file().load_state()), encode_state(42));
}

TEST_F(StateFileTest, AHostKeepsItsVoteIfTheDirectoryIsDeleted) {
  StateFile file = open_file();
  ASSERT_TRUE(file.store_state(encode_state(41)));
  fs::remove_all(directory);
  EXPECT_TRUE(file.store_state(encode_state(42)));
}

TEST_F(StateFileTest, OnlyOldUnlockedFilesOfEndedJobsAreRemoved) {
  const auto create_file = [this](bool has_ended, int age_days) {
    key = transport::generate_key();
    StateFile file = open_file();
    protocol::DurableState state;
    if (!has_ended) state.membership.emplace();
    EXPECT_TRUE(file.store_state(encode_fields(state)));
    EXPECT_EQ(file.load_state().membership.has_value(), !has_ended);
    fs::last_write_time(file.get_path(), fs::file_time_type::clock::now() - std::chrono::days(age_days));
    return file;
  };
  const StateFile locked_file = create_file(true, 8);
  const fs::path recent_path = create_file(true, 6).get_path();
  const fs::path running_path = create_file(false, 8).get_path();
  const fs::path unrelated_path = recent_path.parent_path() / "other.lock";
  std::ofstream(unrelated_path) << "another program's";
  fs::last_write_time(unrelated_path, fs::last_write_time(running_path));
  fs::path expired_path = create_file(true, 8).get_path();
  key = transport::generate_key();
  const StateFile next_file = open_file();
  for (const fs::path& path : {locked_file.get_path(), recent_path, running_path, unrelated_path}) {
    EXPECT_TRUE(fs::exists(path)) << path;
  }
  EXPECT_FALSE(fs::exists(expired_path));
  EXPECT_FALSE(fs::exists(expired_path.replace_extension("lock")));
}

TEST_F(StateFileTest, AFailedWriteRemovesTheOlderStateAndALaterWriteMaySucceed) {
  StateFile file = open_file();
  ASSERT_TRUE(file.store_state(encode_state(41)));
  const fs::path temporary_path = fs::path(file.get_path()).replace_extension("tmp");
  fs::create_directory(temporary_path);
  EXPECT_TRUE(file.store_state(encode_state(42)));
  EXPECT_FALSE(fs::exists(file.get_path()));
  fs::remove(temporary_path);
  EXPECT_TRUE(file.store_state(encode_state(43)));
  EXPECT_EQ(file.load_state().job_id, 43U);
}

TEST_F(StateFileTest, ADeletedLockFileDoesNotLetTwoLaunchersShareVotes) {
  StateFile first = open_file();
  ASSERT_TRUE(first.store_state(encode_state(41)));
  ASSERT_TRUE(fs::remove(fs::path(first.get_path()).replace_extension("lock")));
  const StateFile second = open_file();
  ASSERT_TRUE(first.store_state(encode_state(42)));
  EXPECT_EQ(second.load_state().job_id, 42U);
  EXPECT_TRUE(second.load_state().incarnations.empty());
}

TEST_F(StateFileTest, StoringFailsIfThePathCanBeNeitherReplacedNorRemoved) {
  StateFile file = open_file();
  fs::create_directories(file.get_path() / "entry");
  EXPECT_FALSE(file.store_state(encode_state(42)));
}

TEST_F(StateFileTest, AnUnusableDirectoryIsAWarning) {
  std::ofstream(root.get_path() / "missing") << "a file";
  for (const fs::path& path : {directory, fs::path()}) {
    testing::internal::CaptureStderr();
    StateFile file(path, options, key);
    EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("in memory only"));
    EXPECT_TRUE(file.store_state(encode_state(42)));
    EXPECT_EQ(file.load_state().job_id, 0U);
  }
}

TEST(StateDirectory, TheOptionPrecedesXdgStateHomeWhichPrecedesHome) {
  std::map<std::string, std::string> variables;
  job::LaunchOptions options;
  const auto find_directory = [&] {
    return find_state_directory(options, [&](const std::string& name) {
      return variables.contains(name) ? std::optional(variables.at(name)) : std::nullopt;
    });
  };
  EXPECT_EQ(find_directory(), "");
  variables = {{"HOME", "/home/user"}, {"XDG_STATE_HOME", "relative"}};
  EXPECT_EQ(find_directory(), "/home/user/.local/state/rankscan");
  variables["XDG_STATE_HOME"] = "/state";
  EXPECT_EQ(find_directory(), "/state/rankscan");
  options.state_directory = "/option";
  EXPECT_EQ(find_directory(), "/option");
}

}  // namespace
}  // namespace rankscan::launcher
