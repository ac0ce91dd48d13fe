// Fuses short calls into few longer ones, so that they share messages and one agreement.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "protocol/engine/pending_call.hpp"

namespace rankscan::protocol {

// One call whose single element concatenates the vectors of its members, and whose operator applies theirs.
class FusedCall {
 public:
  // Whether `call` fits, and one collective can serve both it and the members.
  [[nodiscard]] bool can_add(const Call& call) const;
  // Copies the input. An invalid member makes the fused call fail on all ranks.
  void add_member(PendingCall& pending, int rank, int rank_count);

  // Points into this object.
  [[nodiscard]] Call make_call(Commit commit);
  [[nodiscard]] ArgumentErrorKind get_argument_error_kind() const { return {error_.code(), error_.cause()}; }
  // Sets the outcome of every member and, on success, its values and outputs.
  void finish_members(const Status& status, int rank);

 private:
  struct Member {
    PendingCall* pending;
    std::uint64_t offset;
  };

  static void apply_operators(const void* context, const void* lower, const void* upper, void* result,
                              std::size_t count);
  void append_input(Member& member, int rank);

  std::vector<Member> members_;
  std::vector<std::byte> input_;  // The prefix overwrites it.
  std::vector<std::byte> total_;
  std::uint64_t alignment_ = 1;
  std::uint64_t signature_hash_ = 0;  // Of all members, so that different groups are a mismatch.
  bool has_exclusive_prefix_ = false;
  bool has_inclusive_prefix_ = false;
  bool has_total_ = false;
  bool can_fail_ = false;
  bool is_exact_ = true;
  std::string name_;
  Status error_;  // Of the first invalid member.
};

// Calls that succeed or fail together.
struct CallGroup {
  static bool is_short_enough(const Call& call);

  // Requires is_short_enough(pending.call).
  void add_member(PendingCall& pending, int rank, int rank_count);

  std::deque<FusedCall> fused_calls;
  std::vector<PendingCall*> started_calls;  // One for each fused call. The last one commits the others.
};

}  // namespace rankscan::protocol
