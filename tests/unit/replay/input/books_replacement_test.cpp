// Writers of one closing file that pause between the steps of their protocol.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <sstream>

#include "replay/input/books_file.hpp"
#include "replay/input/closing_destination.hpp"
#include "replay/worker/closing_file.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kUnprivilegedUserId = 65534;
constexpr std::uint64_t kJobId = 0xfedcba9876543210;

class BooksReplacement : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(::mkdtemp(directory.data()), nullptr);
    path = directory + "/books.csv";
  }
  void TearDown() override {
    ASSERT_EQ(::seteuid(::getuid()), 0);
    ::prctl(PR_SET_DUMPABLE, 1);  // A change of the user has cleared it.
    fs::permissions(directory, fs::perms::owner_all);
    fs::remove_all(directory);
  }

  ReplayConfig make_config() { return {.closing_path = path, .launcher_id = ++launcher_count_}; }

  void run_job(const std::string& text) {
    ClosingWrite write(make_config());
    write.publish_books(text);
    EXPECT_TRUE(write.confirm_books(kJobId));
  }

  void end_launchers() const {
    for (std::uint64_t id = 1; id <= launcher_count_; ++id) remove_staged_files(path, id);
  }

  [[nodiscard]] std::string read_books() const { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }
  [[nodiscard]] auto count_files() const { return std::ranges::distance(fs::directory_iterator(directory)); }

  // Returns false unless this process can act as another user in the directory.
  [[nodiscard]] bool become_other_user() const {
    std::error_code error;
    return ::seteuid(kUnprivilegedUserId) == 0 && fs::exists(directory, error);
  }

  std::string directory = fs::temp_directory_path() / "rankscan-XXXXXX";
  std::string path;
  std::string books = format_books_file({{{"A", {1, 2, 3}}}});
  std::string later_books = format_books_file({{{"A", {4, 5, 6}}}});

 private:
  std::uint64_t launcher_count_ = 0;
};

TEST_F(BooksReplacement, TheGroupKeepsItsRightsAndNoOtherGroupGetsThem) {
  if (::geteuid() != 0) GTEST_SKIP() << "not applicable: only root can give a file to any group";
  constexpr gid_t kGroupId = 4242;
  const auto replace_books = [&] {
    run_job("symbol,position,cash,fees\n");
    end_launchers();
    struct stat status {};
    EXPECT_EQ(::stat(path.c_str(), &status), 0);
    return std::pair(status.st_gid, status.st_mode & ALLPERMS);
  };
  replace_books();
  ASSERT_EQ(::chown(path.c_str(), kUnprivilegedUserId, kGroupId), 0);
  ASSERT_EQ(::chmod(path.c_str(), 0640), 0);
  EXPECT_EQ(replace_books(), std::pair(kGroupId, 0640U));
  ASSERT_EQ(::chown(path.c_str(), kUnprivilegedUserId, kGroupId), 0);
  fs::permissions(directory, fs::perms::all);
  ASSERT_EQ(::seteuid(kUnprivilegedUserId), 0);
  EXPECT_EQ(replace_books(), std::pair(::getegid(), 0600U));
}

TEST_F(BooksReplacement, AWriterThatPausesBeforeItsRenameCannotReplaceLaterBooks) {
  ClosingWrite paused(make_config());
  run_job(later_books);
  paused.publish_books(books);
  EXPECT_FALSE(paused.confirm_books(kJobId));
  EXPECT_EQ(read_books(), later_books);
  end_launchers();
  EXPECT_EQ(count_files(), 1);
}

TEST_F(BooksReplacement, AWriterOfTheSameJobOrOfAnotherPathDoesNotFence) {
  std::vector writes{ClosingWrite(make_config()), ClosingWrite(make_config())};
  for (const char* const name : {"/books.csv.1", "/books"}) {
    path = directory + name;
    run_job(later_books);
  }
  path = directory + "/books.csv";
  for (ClosingWrite& write : writes) write.publish_books(books);
  for (const ClosingWrite& write : writes) EXPECT_TRUE(write.confirm_books(kJobId));
  EXPECT_EQ(read_books(), books);
}

TEST_F(BooksReplacement, AWriterFencesInADirectoryThatItCannotList) {
  fs::permissions(directory, fs::perms{0333});
  std::ignore = become_other_user();  // Root may list any directory.
  std::error_code list_error;
  std::error_code lookup_error;
  const fs::directory_iterator entries(directory, list_error);
  if (!list_error || !fs::exists(directory, lookup_error)) {
    GTEST_SKIP() << "not applicable: cannot create an accessible directory that cannot be listed";
  }
  ClosingWrite paused(make_config());
  run_job(later_books);
  paused.publish_books(books);
  EXPECT_EQ(read_books(), later_books);
}

TEST_F(BooksReplacement, AWriterThatContinuesDuringALaterJobCostsItAtMostOneAttempt) {
  std::vector paused{ClosingWrite(make_config()), ClosingWrite(make_config())};
  ClosingWrite later(make_config());
  paused[0].publish_books(books);
  later.publish_books(later_books);
  EXPECT_EQ(read_books(), later_books);
  paused[1].publish_books(books);
  EXPECT_FALSE(later.confirm_books(kJobId));
  run_job(later_books);
  EXPECT_EQ(read_books(), later_books);
}

TEST_F(BooksReplacement, AFileNameMayHaveTheGreatestLength) {
  path = directory + '/' + std::string(::pathconf(directory.c_str(), _PC_NAME_MAX), 'a');
  check_books_file_destination(path);
  run_job(books);
  EXPECT_EQ(read_books(), books);
}

TEST_F(BooksReplacement, NoLateWriterRecreatesARemovedFile) {
  ClosingWrite paused(make_config());
  std::vector spares{LateClosingWrite(make_config())};
  run_job(books);
  spares.emplace_back(make_config());  // It joins after the write.
  fs::remove(path);
  paused.publish_books(books);
  for (LateClosingWrite& spare : spares) EXPECT_NO_THROW(spare.write_books(books, kJobId));
  EXPECT_FALSE(fs::exists(path));
}

TEST_F(BooksReplacement, ASpareFailsAfterALaterJobWhoseFileWasRemovedToo) {
  LateClosingWrite spare(make_config());
  run_job(later_books);
  fs::remove(path);
  EXPECT_THROW(spare.write_books(books, kJobId), std::runtime_error);
  EXPECT_FALSE(fs::exists(path));
}

TEST_F(BooksReplacement, ASpareWritesBooksThatOnlyAFinishedJobHadWrittenThere) {
  run_job(books);
  end_launchers();
  LateClosingWrite spare(make_config());
  fs::remove(path);
  spare.write_books(books, kJobId);
  EXPECT_EQ(read_books(), books);
}

TEST_F(BooksReplacement, TheFileOfAKilledLauncherExpires) {
  const StagedFile killed(path, 0);
  run_job(books);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    fs::last_write_time(entry, entry.last_write_time() - std::chrono::days(8));
  }
  run_job(later_books);
  end_launchers();
  EXPECT_EQ(count_files(), 1);
}

TEST_F(BooksReplacement, TheFileOfAKilledLauncherDoesNotExcludeAnotherUser) {
  for (const int mode : {0777, 01777}) {
    ASSERT_EQ(::seteuid(::getuid()), 0);
    fs::permissions(directory, static_cast<fs::perms>(mode));
    path = directory + '/' + std::to_string(mode);
    const StagedFile killed(path, 0);
    if (!become_other_user()) GTEST_SKIP() << "not applicable: cannot act as another user";
    run_job(books);
    EXPECT_EQ(read_books(), books);
  }
}

TEST_F(BooksReplacement, TheReceiptOfAKilledLauncherDoesNotCountForARerun) {
  const LateClosingWrite killed_launcher(make_config());
  run_job(books);
  LateClosingWrite spare(make_config());
  fs::remove(path);
  spare.write_books(books, kJobId + 1);
  EXPECT_EQ(read_books(), books);
}

TEST_F(BooksReplacement, APausedSpareAcceptsTheReceiptOfARerunWithEqualBooks) {
  LateClosingWrite spare(make_config());
  run_job(books);
  fs::remove(path);
  EXPECT_NO_THROW(spare.write_books(books, kJobId - 1));
  EXPECT_FALSE(fs::exists(path));
}

}  // namespace
}  // namespace rankscan::replay
