#include "replay/host_cache.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <system_error>
#include <thread>

#include "system/file.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;

class HostCacheTest : public testing::Test {
 protected:
  SharedArray<int> load_array(std::uint64_t key, const std::vector<int>& elements) {
    return load_cached_array<int>(path_, key, [&] {
      ++compute_count_;
      return elements;
    });
  }

  File file_ = File::create_in_memory("the cache");
  std::string path_ = file_.get_descriptor_path();
  std::atomic<int> compute_count_ = 0;
};

TEST_F(HostCacheTest, EachKeyIsComputedOnce) {
  std::vector<std::jthread> threads;
  threads.reserve(8);
  for (int thread = 0; thread < 8; ++thread) {
    threads.emplace_back([this] {
      const SharedArray<int> first = load_array(1, {1, 2});
      EXPECT_EQ(load_array(2, std::vector(100'000, 7)).elements.size(), 100'000U);
      EXPECT_THAT(load_array(3, {}).elements, ElementsAre());
      EXPECT_THAT(load_array(4, {3}).elements, ElementsAre(3));
      EXPECT_THAT(first.elements, ElementsAre(1, 2));
    });
  }
  threads.clear();
  EXPECT_EQ(compute_count_, 4);
  EXPECT_TRUE(file_.try_lock());
}

TEST_F(HostCacheTest, AnEntryWithoutItsHeaderIsReplaced) {
  std::ignore = load_array(1, std::vector(100'000, 7));
  file_.write_at(0, std::vector<std::byte>(8));
  EXPECT_THAT(load_array(1, {1}).elements, ElementsAre(1));
  EXPECT_THAT(load_array(2, {2}).elements, ElementsAre(2));
  EXPECT_THAT(load_array(1, {}).elements, ElementsAre(1));
}

TEST_F(HostCacheTest, AnUnusableFileGivesAPrivateArray) {
  path_ += "/absent";
  EXPECT_THAT(load_array(1, {1, 2}).elements, ElementsAre(1, 2));
  EXPECT_EQ(compute_count_, 1);
}

TEST_F(HostCacheTest, AFailedComputationIsNeitherRepeatedNorStored) {
  const auto throw_error = [this]() -> std::vector<int> {
    ++compute_count_;
    throw std::system_error(std::make_error_code(std::errc::io_error));
  };
  EXPECT_THROW(std::ignore = load_cached_array<int>(path_, 1, throw_error), std::system_error);
  EXPECT_EQ(compute_count_, 1);
  EXPECT_THAT(load_array(1, {5}).elements, ElementsAre(5));
}

}  // namespace
}  // namespace rankscan::replay
