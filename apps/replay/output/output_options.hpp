// The identity of a replay's run, and the options of its output.
#pragma once

#include <cstdint>

#include "rankscan/output.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

// These names, and the formats of their values, are stored. They determine the run's id.
inline constexpr const char* kEventCountName = "event count";
inline constexpr const char* kStepCountName = "--steps";
inline constexpr const char* kFingerprintName = "input fingerprint (of --trades or --seed)";
inline constexpr const char* kInputBookCountName = "input's book count (--books)";

// An output directory of format version 1 stores this structure.
struct RunParameters {
  std::uint64_t input_fingerprint = 0;
  std::uint64_t event_count = 0;
  std::uint64_t book_count = 0;
  std::uint64_t fee_rate = 0;
  std::uint64_t step_count = 0;
  std::uint64_t rank_count = 0;
};

[[nodiscard]] RunIdentity make_identity(const RunParameters& parameters);
[[nodiscard]] RunIdentity::value_type describe_step_division(bool is_uneven);
// The parameters of --position-limit, or none.
[[nodiscard]] RunIdentity describe_surcharge(const Surcharge& surcharge);

[[nodiscard]] OutputOptions make_output_options(const ReplayConfig& config, const EventSource& source);
// With make_metadata in place of the metadata. It refers to `source`.
[[nodiscard]] OutputOptions make_lazy_output_options(const ReplayConfig& config, const EventSource& source);

// The value of the parameter `name` of a stored identity, or 0.
[[nodiscard]] std::uint64_t get_number(const RunIdentity& identity, const char* name);

// True for --generate and its shards, whose fingerprint covers neither the book count nor the division of the steps.
[[nodiscard]] bool has_generated_books(const EventSource& source);
// True if the identity that an earlier release has stored for this run would also fit another count of generated books:
// that release stored only the book count after the merge with the opening books.
[[nodiscard]] bool has_ambiguous_identity(const EventSource& source);

}  // namespace rankscan::replay
