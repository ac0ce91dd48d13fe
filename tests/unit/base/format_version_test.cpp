// Fields that only some versions of a stored format have, and flags that share a byte.
#include <gtest/gtest.h>

#include "base/field_codec.hpp"

namespace rankscan {
namespace {

struct OldRow {
  std::uint8_t removed = 0;
  int kept = 0;

  static auto get_fields(auto& self) { return std::tie(self.removed, self.kept); }
};

struct NewRow {
  int kept = 0;
  bool first_flag = true;
  bool second_flag = false;

  bool operator==(const NewRow&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tuple(RemovedField<2, std::uint8_t>()), std::tie(self.kept),
                          std::tuple(mark_added_in<2>(pack_flags(self.first_flag, self.second_flag))));
  }
};

template <typename Row>
struct Table {
  std::vector<Row> rows;

  static auto get_fields(auto& self) { return std::tuple(Packed(self.rows)); }
};

TEST(FormatVersion, AnEarlierVersionLeavesAddedFieldsAtTheirDefaults) {
  EXPECT_EQ(decode_fields<NewRow>(encode_fields(OldRow{9, 7}), 1), (NewRow{7, true, false}));
  const auto table = decode_fields<Table<NewRow>>(encode_fields(Table<OldRow>{{{9, 7}, {8, 6}}}), 1);
  EXPECT_EQ(table.value().rows, (std::vector<NewRow>{{7}, {6}}));
}

TEST(FormatVersion, TheCurrentVersionRestoresAddedFields) {
  const NewRow row{7, false, true};
  EXPECT_EQ(encode_fields(row).size(), sizeof row.kept + 1);
  EXPECT_EQ(decode_fields<NewRow>(encode_fields(row)), row);
  EXPECT_EQ(decode_fields<NewRow>(encode_fields(row), 2), row);
}

TEST(FormatVersion, AnUnknownFlagIsMalformed) {
  std::vector<std::byte> bytes = encode_fields(NewRow{});
  bytes.back() |= std::byte{4};
  EXPECT_FALSE(decode_fields<NewRow>(bytes));
}

}  // namespace
}  // namespace rankscan
