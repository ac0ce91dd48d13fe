// The parameters of a call that must be equal on all ranks.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "context/batch_chain.hpp"
#include "context/lane_types.hpp"
#include "context/program_position.hpp"
#include "protocol/decision.hpp"
#include "rankscan/call.hpp"

namespace rankscan::protocol {

// Trivially copyable and without padding, so it is hashed and sent as bytes.
struct Signature {
  std::uint64_t count = 0;
  std::uint64_t element_bytes = 0;
  std::uint64_t operator_hash = 0;  // Of the whole name and Call::data_description.
  std::int32_t root = 0;
  std::uint32_t element_alignment = 1;
  Collective collective = Collective::kBarrier;
  Commit commit = Commit::kBlocking;
  std::uint8_t can_fail = 0;
  std::uint8_t is_builtin = 0;
  std::uint8_t is_exact = 1;
  std::uint8_t is_element_wise = 1;
  std::uint8_t is_inserted = 0;        // A barrier that the library inserted.
  std::uint8_t is_group = 0;           // It fuses the calls of a call group.
  std::uint8_t batch_concurrency = 0;  // 0 unless the call is a batch.
  detail::BatchScope batch_scope = detail::BatchScope::kRanks;
  std::uint8_t has_format = 0;  // Batch::format is set, so messages carry encoded elements.
  detail::BatchPlanning batch_planning{};
  // The name, a null byte and Call::data_description. Truncated, and not terminated if full.
  std::array<char, 41> operator_name{};
  ProgramPosition position{};  // Unset in a plan, which serves all positions.

  bool operator==(const Signature&) const = default;
};

std::string_view get_call_name(const Signature& signature);

// Parameters that the collective ignores are normalized, so that they cannot cause a mismatch.
Signature make_signature(const Call& call);

// Names the first parameter that differs and both of its values. No rank can commit `execution`.
Cause describe_mismatch(ExecutionIndex execution, int first_rank, const Signature& first, int second_rank,
                        const Signature& second);

}  // namespace rankscan::protocol
