// Which stored runs a job accepts as its own.
#include <gmock/gmock.h>

#include "storage/format/manifest.hpp"

namespace rankscan::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Manifest make_run(const RunIdentity& identity, const RunIdentity& added_identity = {}) {
  return make_manifest({.identity = identity, .added_identity = added_identity}, 10, 2);
}

Manifest store_manifest(const Manifest& manifest) { return decode_manifest(encode_manifest(manifest), "manifest"); }

TEST(RunIdentity, OnlyTheOrderOfEntriesWithOneNameMatters) {
  const Manifest stored = store_manifest(make_run({{"file", "a"}, {"day", "1"}, {"file", "b"}, {"file", "c"}}));
  check_same_run(stored, make_run({{"day", "1"}, {"file", "a"}, {"file", "b"}, {"file", "c"}}), "output");
  const Manifest swapped = make_run({{"day", "1"}, {"file", "b"}, {"file", "a"}, {"file", "c"}});
  EXPECT_THAT([&] { check_same_run(stored, swapped, "output"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("its file is a, not b")));
  EXPECT_NE(stored.run_id, swapped.run_id);
}

TEST(RunIdentity, EntriesThatHaveTheNumberedNameStayDistinct) {
  EXPECT_EQ(store_manifest(make_run({{"file", "a"}, {"file #2", "b"}, {"file", "c"}})).identity.size(), 5U);
}

TEST(RunIdentity, AddedEntriesAreComparedByTheirBytesAndOrder) {
  const RunIdentity added{{"fil\xe9", "caf\xe9"}, {"file", "a"}, {"file", "b"}};
  const Manifest stored = store_manifest(make_run({}, added));
  check_same_run(stored, make_run({}, added), "output");
  for (const RunIdentity& other : {RunIdentity{{"fil\xe9", "caf\xe8"}}, RunIdentity{{"file", "a"}, {"file", "c"}}}) {
    EXPECT_THAT([&] { check_same_run(stored, make_run({}, other), "output"); },
                ThrowsMessage<std::runtime_error>(HasSubstr("belongs to another run")));
  }
}

TEST(RunIdentity, AnAddedEntryOfRelease04ThatRepeatsANameIsCompared) {
  Manifest stored = store_manifest(make_run({{"file", "first"}}));
  stored.identity.front().second = "2";  // The added entry has overwritten it in the JSON object.
  check_same_run(stored, make_run({{"file", "first"}}, {{"file", "2"}}), "output");
  const Manifest other = make_run({{"file", "first"}}, {{"file", "3"}});
  EXPECT_THAT([&] { check_same_run(stored, other, "output"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("its file is 2, not 3")));
}

// Release 0.4 has written it for the identity {{"file", "a"}, {"file", "b"}}.
constexpr std::string_view kEarlierManifest = R"({
  "format": "rankscan-output",
  "version": 4,
  "run_id": "034df2497aa810c7",
  "identity_id": "306caf180e79dae8",
  "origin_id": "249231889833ccd4",
  "step_count": 10,
  "partition_count": 2,
  "group_host_count": 0,
  "needs_commit_record": true,
  "identity": {
    "file": "b",
    "step count": "10",
    "rank count": "2",
    "operator's name": "sum_int32",
    "initial carry's checksum": "48b2c92616fc193d"
  },
  "launch_ids": [
    "249231889833ccd4",
    "cbed25b138285748"
  ],
  "directory_id": "96059454af6e3a75",
  "checksum": "13965824b70f1b07"
}
)";

TEST(RunIdentity, ARunOfRelease04WithRepeatedNamesContinues) {
  const Manifest stored = decode_manifest(std::as_bytes(std::span(kEarlierManifest)), "manifest");
  Manifest expected = make_run({{"file", "a"}, {"file", "b"}});
  check_same_run(stored, expected, "output");
  EXPECT_THAT(
      [&] {
        check_same_run(stored, make_run({{"file", "b"}, {"file", "a"}}), "output");
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("its file is b, not a")));
  // A reader compares it with the directory of a host that the resume has added.
  expected.set_start(stored.get_start());
  Manifest added = store_manifest(expected);
  added.added_identity = added.identity;
  check_same_run(stored, added, "output");
}

}  // namespace
}  // namespace rankscan::storage
