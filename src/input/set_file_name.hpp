// The names of a data set's files. Each shows its origin: the call of write_data_set that has created the set. Sets
// with one key can thus share a directory, and removing one touches no file of another.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace rankscan::input {

inline constexpr std::string_view kCellFileSuffix = ".cells";
inline constexpr std::string_view kIndexFileSuffix = ".index";
inline constexpr std::string_view kDamageMarkerSuffix = ".corrupt";
inline constexpr std::string_view kProbeSuffix = ".probe";

// The communicator that writes a set.
struct SetWriter {
  std::uint64_t job_id = 0;
  std::uint64_t member_hash = 0;
};

enum class SetFileKind : std::uint8_t { kRecord, kRecordDraft, kClaim, kData };

struct SetFileName {
  SetFileKind kind = SetFileKind::kData;
  std::uint64_t key = 0;
  // Absent for the key's first record, and for the data files of release 0.4, which belong to that record.
  std::optional<std::uint64_t> origin_id{};
  SetWriter writer{};  // Of a claim.
};

// A record's name has `origin_id` only while another record has the name without it.
[[nodiscard]] std::string format_record_name(std::uint64_t key, std::optional<std::uint64_t> origin_id = std::nullopt);
// Of a data file, without its suffix.
[[nodiscard]] std::string format_file_stem(std::uint64_t key, std::uint64_t origin_id, std::uint64_t file_id);
[[nodiscard]] std::string format_claim_name(std::uint64_t key, std::uint64_t origin_id, SetWriter writer);
// Returns nullopt unless the library can have created a file with exactly this name.
[[nodiscard]] std::optional<SetFileName> parse_set_file_name(std::string_view name);

}  // namespace rankscan::input
