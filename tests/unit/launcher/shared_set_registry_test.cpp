#include "job/shared_set_registry.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "harness/subprocess.hpp"

namespace rankscan::job {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::uint64_t kJobId = 7;
constexpr std::uint64_t kHostSetId = 100;

RegisteredSet make_set(const std::string& directory, std::uint16_t min_copy_count = 0) {
  return {.key = 1, .origin_id = 2, .directory = directory, .is_shared = true, .min_copy_count = min_copy_count};
}

class SetRegistryTest : public testing::Test {
 protected:
  [[nodiscard]] std::unique_ptr<SharedSetRegistry> start_launcher(bool has_job_ended = false) const {
    auto registry = std::make_unique<SharedSetRegistry>(path_, [=](std::uint64_t /*job_id*/) { return has_job_ended; });
    registry->select_job(kJobId, kHostSetId);
    return registry;
  }

  // The launcher's writes to the file end in the background.
  void add_set(std::uint64_t set_id, const RegisteredSet& set) const {
    const std::unique_ptr<SharedSetRegistry> registry = start_launcher();
    const std::uintmax_t byte_count = file_size(path_);
    registry->add_set(set_id, set);
    while (file_size(path_) == byte_count) std::this_thread::yield();
  }

  test::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "job.sets";
};

TEST_F(SetRegistryTest, TheLauncherSeesTheChangesOfARank) {
  const std::unique_ptr<SharedSetRegistry> launcher = start_launcher();
  std::vector<FileDescriptor> descriptors;
  for (const int descriptor : launcher->list_descriptors()) descriptors.emplace_back(::dup(descriptor));
  SharedSetRegistry rank(std::move(descriptors));
  rank.select_job(kJobId, kHostSetId);
  EXPECT_FALSE(launcher->summarize_sets().has_sets);
  rank.add_set(1, make_set("/a", 1));
  rank.add_set(2, make_set("/b", 2));
  EXPECT_EQ(launcher->summarize_sets().min_copy_count, 1);
  rank.remove_sets([](std::uint64_t set_id, const RegisteredSet& /*set*/) { return set_id == 1; });
  rank.add_set(1, make_set("/a", 1));
  EXPECT_EQ(launcher->summarize_sets().min_copy_count, 2);
  EXPECT_TRUE(launcher->is_removed(1));
}

TEST_F(SetRegistryTest, ACountAppliesOnlyToItsHostsAndASetOnlyToItsJob) {
  const std::unique_ptr<SharedSetRegistry> registry = start_launcher();
  registry->add_set(1, make_set("/a", 2));
  registry->select_job(kJobId, kHostSetId + 1);
  EXPECT_THAT(registry->list_sets(), ElementsAre(Pair(1, make_set("/a", 0))));
  registry->select_job(kJobId + 1, kHostSetId);
  EXPECT_THAT(registry->list_sets(), IsEmpty());
}

TEST_F(SetRegistryTest, OnlyTheJobGivesASetANewId) {
  const std::unique_ptr<SharedSetRegistry> registry = start_launcher();
  registry->add_set(1, make_set("/a"));
  RegisteredSet subgroup_set = make_set("/a");
  subgroup_set.is_shared = false;
  registry->add_set(2, subgroup_set);
  EXPECT_THAT(registry->list_sets(), ElementsAre(Pair(1, make_set("/a"))));
  registry->add_set(3, make_set("/a"));
  EXPECT_THAT(registry->list_sets(), ElementsAre(Pair(3, make_set("/a"))));
}

TEST_F(SetRegistryTest, TheNextLauncherSkipsAChangeThatWasCutAtAnyByte) {
  add_set(1, make_set("/a"));
  const std::uintmax_t first_end = file_size(path_);
  add_set(2, make_set("/b"));
  const std::uintmax_t second_end = file_size(path_);
  std::string bytes(second_end, '\0');
  std::ifstream(path_, std::ios::binary).read(bytes.data(), std::ssize(bytes));
  for (std::uintmax_t end = first_end; end < second_end; ++end) {
    std::ofstream(path_, std::ios::binary) << bytes.substr(first_end, end - first_end) << bytes.substr(0, first_end);
    EXPECT_THAT(start_launcher()->list_sets(), ElementsAre(Pair(1, make_set("/a")))) << end;
  }
}

TEST_F(SetRegistryTest, TheFileOfAnEndedJobIsCleared) {
  add_set(1, make_set("/a"));
  EXPECT_THAT(start_launcher(/*has_job_ended=*/true)->list_sets(), IsEmpty());
  EXPECT_EQ(file_size(path_), 0);
}

TEST_F(SetRegistryTest, ItWorksWithoutAFile) {
  path_.clear();
  const std::unique_ptr<SharedSetRegistry> registry = start_launcher();
  registry->add_set(1, make_set("/a"));
  EXPECT_THAT(registry->list_sets(), ElementsAre(Pair(1, make_set("/a"))));
}

}  // namespace
}  // namespace rankscan::job
