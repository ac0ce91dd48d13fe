#include "replay/input/direct_io.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "replay/ingest/file_version.hpp"
#include "replay/input/input_stream.hpp"
#include "replay/input/work_directory.hpp"

namespace rankscan::replay {
namespace {

class WindowIo : public testing::TestWithParam<std::size_t> {
 protected:
  WindowIo() {
    std::ranges::generate(bytes_, [&] { return static_cast<std::byte>(random_()); });
    File file = File::create_new(path_);
    WindowWriter writer(file);
    for (Bytes rest = bytes_; !rest.empty();) {
      const std::size_t byte_count = std::min<std::size_t>(rest.size(), random_() % 700'000);
      writer.append_bytes(std::exchange(rest, rest.subspan(byte_count)).first(byte_count));
    }
    writer.finish_file();
    file.truncate(bytes_.size());
    file.sync();
    file.drop_cached_pages();
  }

  std::mt19937_64 random_{GetParam()};
  std::vector<std::byte> bytes_ = std::vector<std::byte>(GetParam());
  WorkDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "bytes";
};

TEST_P(WindowIo, RangesHaveTheWrittenBytesInAnyOrder) {
  const File file = File::open_for_reading(path_);
  WindowReader reader(file);
  for (int index = 0; index < 60; ++index) {
    const std::size_t offset = random_() % (bytes_.size() + 100);
    const std::size_t byte_count = random_() % (index % 4 == 0 ? 2 * kIoWindowBytes : 50'000);
    const Bytes rest = Bytes(bytes_).subspan(std::min(offset, bytes_.size()));
    ASSERT_TRUE(std::ranges::equal(reader.read_range(offset, byte_count, index % 3 == 0 ? 0 : kIoWindowBytes),
                                   rest.first(std::min(byte_count, rest.size()))))
        << offset << " + " << byte_count;
  }
}

TEST_P(WindowIo, TheHashOfAFileDoesNotDependOnHowMuchAParserHasRead) {
  const std::uint64_t expected = hash_file_range(path_, 0, bytes_.size());
  for (const std::size_t read_bytes : {kInputPieceBytes, kInputPieceBytes + kIoWindowBytes, bytes_.size()}) {
    RangeHasher hasher;
    hasher.append_bytes(Bytes(bytes_).first(std::min(read_bytes, bytes_.size())));
    EXPECT_EQ(hasher.finish_range(path_, bytes_.size()), expected) << read_bytes;
  }
  File::open_for_writing(path_).write_at(bytes_.size() - 1, std::array{~bytes_.back()});
  EXPECT_NE(hash_file_range(path_, 0, bytes_.size()), expected);
}

INSTANTIATE_TEST_SUITE_P(Sizes, WindowIo, testing::Values(1, 70'001, kIoWindowBytes, 2 * kIoWindowBytes + 12'345));

}  // namespace
}  // namespace rankscan::replay
