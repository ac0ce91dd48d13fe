#include "input/cell_verification.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "harness/subprocess.hpp"
#include "input/set_file_name.hpp"
#include "input/set_files.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::input {
namespace {

class CellVerification : public testing::Test {
 protected:
  static constexpr std::uint64_t kFragmentBytes = 900'000;

  CellVerification() { files_.select_files(kOriginId, true); }

  void store_fragments(std::uint64_t count) {
    const std::vector<std::byte> piece(kFragmentBytes - sizeof(FragmentHeader) - sizeof(PieceEntry));
    for (; count > 0; --count, ++chunk_count_) {
      const std::uint64_t checksum = compute_piece_checksum(chunk_count_, 0, storage::compute_checksum(piece));
      std::vector<std::byte> fragment;
      append_fragment({chunk_count_, {0, 1}}, {{{checksum, piece}}}, fragment);
      ASSERT_TRUE(store_.append_fragments(fragment, {}));
    }
    store_.flush();
  }

  void damage_last_byte(std::uint64_t fragment_index) const {
    const std::string name = list_stems(directory_.list_files(), {kKey, kOriginId, true}).at(0);
    std::fstream file(directory_.get_path(name + std::string(kCellFileSuffix)));
    file.seekp(static_cast<std::streamoff>((fragment_index + 1) * kFragmentBytes - 1)).put('x');
  }

  bool verify_files() {
    return files_.verify_files(directory_, [](const std::string& /*stem*/) { return true; });
  }

 private:
  static constexpr std::uint64_t kKey = 1;
  static constexpr std::uint64_t kOriginId = 2;

  test::TemporaryDirectory root_;
  storage::Directory directory_{storage::get_kernel_file_system(), root_.get_path()};
  SetFiles files_{std::array{root_.get_path()}, kKey};
  FragmentStore store_{
      {.directory = root_.get_path(), .key = kKey, .io_timeout = std::chrono::minutes(1), .origin_id = kOriginId}};
  std::uint64_t chunk_count_ = 0;
};

TEST_F(CellVerification, ASecondCallFindsDamageInANewFragment) {
  store_fragments(3);
  ASSERT_TRUE(verify_files());
  store_fragments(2);
  damage_last_byte(3);
  EXPECT_FALSE(verify_files());
}

TEST_F(CellVerification, ASecondCallFindsDamageInThePageThatAnAppendHasRewritten) {
  store_fragments(3);
  ASSERT_TRUE(verify_files());
  store_fragments(1);
  damage_last_byte(2);
  EXPECT_FALSE(verify_files());
}

TEST_F(CellVerification, ASecondCallDoesNotReadEarlierPagesAgain) {
  store_fragments(3);
  ASSERT_TRUE(verify_files());
  store_fragments(1);
  damage_last_byte(1);
  EXPECT_TRUE(verify_files());
}

}  // namespace
}  // namespace rankscan::input
