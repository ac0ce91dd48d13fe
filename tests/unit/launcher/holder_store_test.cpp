#include "agent/holder_store.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "harness/subprocess.hpp"

namespace rankscan::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class HolderStoreTest : public testing::Test {
 protected:
  void start_launcher(std::uint64_t job_id) {
    std::ostringstream contents;
    contents << std::ifstream(path).rdbuf();
    const Bytes bytes = std::as_bytes(std::span(contents.view()));
    options_.contents.assign(bytes.begin(), bytes.end());
    memory_ = HolderFile::create_file();
    start_agent(job_id);
  }

  void start_agent(std::uint64_t job_id) {
    file = std::make_unique<HolderFile>(HolderFile::get_path(::getpid(), memory_));
    store_ = std::make_unique<HolderStore>(options_, *file, kNever);
    store_->begin_job(job_id);
  }

  void store_entry(const HolderEntry& entry) {
    file->append_entries({&entry, 1});
    ASSERT_TRUE(store_->is_pending(file->get_byte_count()));
    tick_until([&] { return !store_->is_pending(file->get_byte_count()); });
  }

  void tick_until(const std::function<bool()>& is_done) {
    ASSERT_TRUE(test::wait_until([&] {
      store_->on_tick(now_ += 1'000'000'000);
      return is_done();
    }));
  }

  void finish_writes() {
    tick_until([&] { return store_->get_next_deadline() == kNever; });
  }

  test::TemporaryDirectory root;
  std::filesystem::path path = root.get_path() / "job.outputs";
  std::unique_ptr<HolderFile> file;

 private:
  FileDescriptor directory_{::open(root.get_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  HolderStoreOptions options_{directory_.get(), path.filename()};
  FileDescriptor memory_;
  std::unique_ptr<HolderStore> store_;
  Nanoseconds now_ = 0;
};

TEST_F(HolderStoreTest, RestoresTheEntriesBeforeAndAfterAnInterruptedWrite) {
  start_launcher(1);
  store_entry(LoopOutput{.loop_id = 5});
  store_entry(LoopOutput{.loop_id = 6});
  resize_file(path, file_size(path) - 11);
  start_launcher(1);
  store_entry(LoopOutput{.loop_id = 7});
  start_launcher(1);
  EXPECT_THAT(file->load_state().loops, ElementsAre(Key(5), Key(7)));
}

TEST_F(HolderStoreTest, ContinuesAFileOfVersion1) {
  constexpr int kVersionOffset = 8;
  start_launcher(1);
  store_entry(LoopOutput{.loop_id = 5});
  std::fstream(path).seekp(kVersionOffset).put(1);
  start_launcher(1);
  store_entry(RetainedLoop{5});
  start_launcher(1);
  EXPECT_THAT(file->load_state().loops, ElementsAre(Key(5)));
  EXPECT_THAT(file->load_state().retained_loop_ids, ElementsAre(5));
  EXPECT_EQ(std::ifstream(path).seekg(kVersionOffset).get(), 2);
}

TEST_F(HolderStoreTest, AnotherJobReplacesTheEntries) {
  start_launcher(1);
  store_entry(LoopOutput{.loop_id = 5});
  store_entry(LoopOutput{.loop_id = 6});
  start_launcher(2);
  EXPECT_THAT(file->load_state().loops, IsEmpty());
  store_entry(LoopOutput{.loop_id = 7});
  start_launcher(2);
  EXPECT_THAT(file->load_state().loops, ElementsAre(Key(7)));
}

TEST_F(HolderStoreTest, OnlyANewLauncherVerifiesItsDirectoriesAgain) {
  const HeldDirectory held{.token = 3, .mount = {"/", 9}};
  start_launcher(1);
  store_entry(LoopOutput{.loop_id = 5});
  store_entry(held);
  start_launcher(1);
  EXPECT_EQ(file->load_state().held_directories.at(3).mount.file_system_id, Mount::kUnverifiedId);
  store_entry(held);
  start_agent(1);
  EXPECT_EQ(file->load_state().held_directories.at(3).mount, held.mount);
}

TEST_F(HolderStoreTest, AFailedWriteEndsTheWaitAndIsRepeatedWithAllEntries) {
  start_launcher(1);
  store_entry(LoopOutput{.loop_id = 5});
  remove(path);
  store_entry(LoopOutput{.loop_id = 6});
  finish_writes();
  start_launcher(1);
  EXPECT_THAT(file->load_state().loops, ElementsAre(Key(5), Key(6)));
}

}  // namespace
}  // namespace rankscan::agent
