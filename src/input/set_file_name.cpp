#include "input/set_file_name.hpp"

#include <fmt/core.h>

#include <charconv>
#include <vector>

namespace rankscan::input {
namespace {

constexpr std::string_view kRecordSuffix = ".commit";
constexpr std::string_view kClaimSuffix = ".claim";
constexpr std::size_t kIdDigitCount = 16;

// Removes `prefix` and an id from the beginning of `text`, if it has both.
std::optional<std::uint64_t> take_id(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return std::nullopt;
  const std::string_view digits = text.substr(prefix.size(), kIdDigitCount);
  if (digits.size() != kIdDigitCount || digits.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return std::nullopt;
  }
  std::uint64_t id = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), id, 16);
  text.remove_prefix(prefix.size() + kIdDigitCount);
  return id;
}

}  // namespace

std::string format_record_name(std::uint64_t key, std::optional<std::uint64_t> origin_id) {
  return fmt::format("set-{:016x}{}{}", key, origin_id ? fmt::format(".{:016x}", *origin_id) : "", kRecordSuffix);
}

std::string format_file_stem(std::uint64_t key, std::uint64_t origin_id, std::uint64_t file_id) {
  return fmt::format("set-{:016x}.{:016x}.{:016x}", key, origin_id, file_id);
}

std::string format_claim_name(std::uint64_t key, std::uint64_t origin_id, SetWriter writer) {
  return fmt::format("{}.{:016x}{}", format_file_stem(key, origin_id, writer.job_id), writer.member_hash, kClaimSuffix);
}

std::optional<SetFileName> parse_set_file_name(std::string_view name) {
  const std::optional<std::uint64_t> key = take_id(name, "set-");
  if (!key) return std::nullopt;
  std::vector<std::uint64_t> ids;
  while (const std::optional<std::uint64_t> id = take_id(name, ".")) ids.push_back(*id);
  const auto get_origin_id = [&](std::size_t id_count) {
    return ids.size() == id_count ? std::optional(ids.front()) : std::nullopt;
  };
  if (ids.size() <= 1 && name == kRecordSuffix) return SetFileName{SetFileKind::kRecord, *key, get_origin_id(1)};
  if (ids.size() == 3 && name == kClaimSuffix) return SetFileName{SetFileKind::kClaim, *key, ids[0], {ids[1], ids[2]}};
  const bool has_data_suffix =
      name == kCellFileSuffix || name == kIndexFileSuffix || name == kDamageMarkerSuffix || name == kProbeSuffix;
  if ((ids.size() == 1 || ids.size() == 2) && has_data_suffix) {
    return SetFileName{SetFileKind::kData, *key, get_origin_id(2)};
  }
  // See Directory::publish_file.
  if (ids.size() <= 1 && take_id(name, fmt::format("{}.", kRecordSuffix)) && name == ".tmp") {
    return SetFileName{SetFileKind::kRecordDraft, *key, get_origin_id(1)};
  }
  return std::nullopt;
}

}  // namespace rankscan::input
