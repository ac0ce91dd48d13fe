#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <utility>

#include "replay/input/csv/books_file.hpp"

namespace rankscan::replay {
namespace {

class BooksReplacement : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  [[nodiscard]] std::string get_path() const { return directory + "/books.csv"; }

  // Another writer runs between the first check and the rename. A second check throws std::domain_error.
  void write_with_concurrent_writer(const std::string& other_path, const std::vector<NamedBook>& other_books) const {
    bool has_checked = false;
    write_books_file(get_path(), books, [&] {
      if (std::exchange(has_checked, true)) throw std::domain_error("the target has changed");
      write_books_file(other_path, other_books);
    });
  }

  std::string directory = std::filesystem::temp_directory_path() / "rankscan-XXXXXX";
  std::vector<NamedBook> books{{"A", {1, 2, 3}}};
  std::vector<NamedBook> later_books{{"A", {4, 5, 6}}};
};

TEST_F(BooksReplacement, AWriterThatPausesBeforeItsRenameCannotReplaceLaterBooks) {
  EXPECT_THROW(write_with_concurrent_writer(get_path(), later_books), std::domain_error);
  EXPECT_TRUE(read_books_file(get_path()) == later_books);
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory)), 1);
}

TEST_F(BooksReplacement, AWriterOfEqualBooksOrOfAnotherPathDoesNotFence) {
  EXPECT_NO_THROW(write_with_concurrent_writer(get_path(), books));
  EXPECT_NO_THROW(write_with_concurrent_writer(get_path() + ".1", later_books));
  EXPECT_NO_THROW(write_with_concurrent_writer(directory + "/books", later_books));
  EXPECT_TRUE(read_books_file(get_path()) == books);
}

using KnownIssueBooksReplacement = BooksReplacement;

TEST_F(KnownIssueBooksReplacement, AWriterFencesInADirectoryThatItCannotList) {
  constexpr uid_t kUnprivilegedUserId = 65534;
  std::filesystem::permissions(directory, std::filesystem::perms{0333});
  ::setfsuid(kUnprivilegedUserId);  // It affects only root, which may list any directory.
  std::error_code list_error;
  std::error_code lookup_error;
  const std::filesystem::directory_iterator entries(directory, list_error);
  const bool is_applicable = list_error && std::filesystem::exists(directory, lookup_error);
  if (is_applicable) {
    EXPECT_NO_THROW(write_with_concurrent_writer(get_path(), later_books));
  }
  ::setfsuid(::geteuid());
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  if (!is_applicable) GTEST_SKIP() << "not applicable: cannot create an accessible directory that cannot be listed";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(read_books_file(get_path()) == books) << "earlier books", "earlier books");
}

// A later job takes the new modification time for another job's write. See journal/stale-host-fails-a-later-job.md.
TEST_F(KnownIssueBooksReplacement, APausedWriterOfEqualBooksKeepsTheModificationTime) {
  std::filesystem::file_time_type version;
  write_books_file(get_path(), books, [&] {
    write_books_file(get_path(), books);
    std::filesystem::last_write_time(get_path(), std::filesystem::last_write_time(get_path()) - std::chrono::hours(1));
    version = std::filesystem::last_write_time(get_path());
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::filesystem::last_write_time(get_path()) == version), "version");
}

// See journal/long-closing-file-name.md.
TEST_F(KnownIssueBooksReplacement, AFileNameMayHave219Bytes) {
  if (::pathconf(directory.c_str(), _PC_NAME_MAX) != 255) GTEST_SKIP() << "not applicable: NAME_MAX is not 255";
  EXPECT_NO_THROW(write_books_file(directory + '/' + std::string(218, 'a'), books));
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(write_books_file(directory + '/' + std::string(219, 'a'), books)),
                          "File name too long");
}

}  // namespace
}  // namespace rankscan::replay
