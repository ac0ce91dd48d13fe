#include "system/host_error.hpp"

#include <gtest/gtest.h>

#include <cerrno>
#include <filesystem>
#include <future>
#include <new>

namespace rankscan {
namespace {

TEST(HostError, DiskPermissionAndResourceErrorsAreOfTheHost) {
  for (const int number : {EIO, ENOSPC, EDQUOT, EROFS, EACCES, EUCLEAN, ESTALE, EMFILE}) {
    EXPECT_TRUE(is_host_error(std::system_error(number, std::generic_category()))) << number;
    EXPECT_TRUE(is_host_error(std::filesystem::filesystem_error("", {number, std::system_category()}))) << number;
  }
  EXPECT_TRUE(is_host_error(std::bad_alloc()));
  EXPECT_TRUE(is_host_error(HostError(ECHILD, "the child process has died")));
}

TEST(HostError, OtherErrorsAreOfTheInput) {
  for (const int number : {ENOENT, ENOTDIR, EISDIR, EEXIST, EINVAL}) {
    EXPECT_FALSE(is_host_error(std::system_error(number, std::generic_category()))) << number;
  }
  EXPECT_FALSE(is_host_error(std::system_error(EPERM, std::future_category())));
  EXPECT_FALSE(is_host_error(std::runtime_error("Input/output error")));
}

TEST(HostError, ItsMessageIsTheGivenOne) { EXPECT_STREQ(HostError(ETIMEDOUT, "too slow").what(), "too slow"); }

}  // namespace
}  // namespace rankscan
