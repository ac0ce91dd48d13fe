// The records of completed subgroup loops that the job's ranks exchange, so that a restarted rank recognises the loops
// of its earlier process. See journal/order-of-subgroup-loops.md.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <set>

namespace rankscan::detail {

// A call on the job's communicator. All ranks number the calls alike. The default value precedes all calls.
struct JobCallId {
  std::uint64_t recovery_count = 0;
  std::uint64_t sequence = 0;

  [[nodiscard]] JobCallId get_next() const { return {recovery_count, sequence + 1}; }
  auto operator<=>(const JobCallId&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

inline constexpr JobCallId kMaxJobCallId{UINT64_MAX, UINT64_MAX};

// The hashes by which loops are compared, each by itself. The last two include the configuration, which includes the
// identity.
enum LoopHashKind : std::uint8_t { kIdentityHash, kConfigurationHash, kPathHash, kResultHash, kLoopHashCount };

template <typename T>
using PerLoopHash = std::array<T, kLoopHashCount>;

// What distinguishes a loop from others with the same settings.
enum class LoopNaming : std::uint8_t { kNone, kDirectory, kIdentity };

struct LoopName {
  LoopNaming naming = LoopNaming::kNone;
  std::uint64_t hash = 0;  // Of the identity, or without one of the configuration.
};

struct SubgroupLoopRecord {
  JobCallId previous_call = kMaxJobCallId;  // The latest that the rank had started when it completed the loop.
  std::uint64_t member_hash = 0;
  PerLoopHash<std::uint64_t> hashes{};

  auto operator<=>(const SubgroupLoopRecord&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

// By member_hash. No set is empty.
using SubgroupLoopRecords = std::map<std::uint64_t, std::set<SubgroupLoopRecord>>;

// Returns the previous_call of the first loop in `records` that `loop` may repeat according to its hash of `kind`, or
// kMaxJobCallId. Loops of other subgroups count from `min_call` on. `has_split` is true if the program uses split(),
// which publishes records.
JobCallId find_repeated_loop(const SubgroupLoopRecords& records, const SubgroupLoopRecord& loop, LoopNaming naming,
                             std::size_t kind, JobCallId min_call, bool has_split);

}  // namespace rankscan::detail
