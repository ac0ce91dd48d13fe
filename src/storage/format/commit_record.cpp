#include "storage/format/commit_record.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <stdexcept>
#include <system_error>

#include "storage/format/checksum.hpp"
#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

constexpr std::string_view kNamePrefix = "commit-";
constexpr std::ptrdiff_t kIdDigitCount = 16;
constexpr int kMaxWriteCount = 3;

// The ranges follow it, and then the checksum of both.
struct Header {
  std::array<char, 8> magic{'R', 'S', 'C', 'O', 'M', 'M', 'I', 'T'};
  std::uint64_t version = 1;
  std::uint64_t run_id = 0;
  std::uint64_t step_count = 0;
  std::uint64_t directory_index = 0;
};
static_assert(sizeof(CommittedRange) == 48 && std::has_unique_object_representations_v<CommittedRange>);

// Sequence numbers and names, latest first.
std::vector<std::pair<std::uint64_t, std::string>> list_commit_files(const Directory& directory) {
  std::vector<std::pair<std::uint64_t, std::string>> files;
  for (std::string& name : directory.list_files()) {
    if (const std::optional<std::uint64_t> sequence = parse_commit_name(name))
      files.emplace_back(*sequence, std::move(name));
  }
  std::ranges::sort(files, std::greater());
  return files;
}

std::optional<CommitRecord> read_commit_file(const Directory& directory, const std::string& name) try {
  directory.flush_file(name);
  return decode_commit_record(directory.read_file(name).value_or(std::vector<std::byte>()));
} catch (const std::system_error& error) {
  if (!is_file_damaged(error)) throw;
  return std::nullopt;
}

}  // namespace

std::uint64_t hash_extent(std::uint64_t step, const Extent& extent) noexcept {
  const std::array words{step, extent.byte_count, extent.checksum};
  return compute_checksum(std::as_bytes(std::span(words)));
}

std::vector<std::byte> encode_commit_record(const CommitRecord& record) {
  const Header header{
      .run_id = record.run_id, .step_count = record.step_count, .directory_index = record.directory_index};
  const std::span<const std::byte> ranges = std::as_bytes(std::span(record.ranges));
  const std::size_t checksum_offset = sizeof(header) + ranges.size();
  std::vector<std::byte> content(checksum_offset + sizeof(std::uint64_t));
  std::memcpy(content.data(), &header, sizeof(header));
  std::ranges::copy(ranges, content.begin() + sizeof(header));
  const std::uint64_t checksum = compute_checksum(std::span(content).first(checksum_offset));
  std::memcpy(&content[checksum_offset], &checksum, sizeof(checksum));
  return content;
}

std::optional<CommitRecord> decode_commit_record(std::span<const std::byte> content) {
  Header header;
  std::uint64_t checksum = 0;
  if (content.size() < sizeof(header) + sizeof(checksum)) return std::nullopt;
  std::memcpy(&header, content.data(), sizeof(header));
  std::memcpy(&checksum, content.last(sizeof(checksum)).data(), sizeof(checksum));
  content = content.first(content.size() - sizeof(checksum));
  const std::span<const std::byte> ranges = content.subspan(sizeof(header));
  if (header.magic != Header().magic || header.version != Header().version || checksum != compute_checksum(content) ||
      ranges.size() % sizeof(CommittedRange) != 0) {
    return std::nullopt;
  }
  CommitRecord record{header.run_id, header.step_count, header.directory_index,
                      std::vector<CommittedRange>(ranges.size() / sizeof(CommittedRange))};
  std::ranges::copy(ranges, std::as_writable_bytes(std::span(record.ranges)).begin());
  return record;
}

std::optional<std::uint64_t> parse_commit_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  const char* const name_end = name.data() + name.size();
  std::uint32_t sequence = 0;
  const auto [number_end, error] = std::from_chars(name.data() + kNamePrefix.size(), name_end, sequence);
  if (error != std::errc() || name_end - number_end != 1 + kIdDigitCount || *number_end != '.') return std::nullopt;
  return sequence;
}

std::optional<CommitRecord> find_commit_record(const Directory& directory, std::uint64_t run_id) {
  for (const auto& [sequence, name] : list_commit_files(directory)) {
    if (std::optional<CommitRecord> record = read_commit_file(directory, name); record && record->run_id == run_id)
      return record;
  }
  return std::nullopt;
}

void ensure_commit_record(const Directory& directory, const CommitRecord& record) {
  if (find_commit_record(directory, record.run_id) == record) return directory.sync();
  for (int write_count = 0; write_count < kMaxWriteCount; ++write_count) {
    const auto files = list_commit_files(directory);
    const std::string name =
        fmt::format("{}{}.{:016x}", kNamePrefix, files.empty() ? 1 : files.front().first + 1, generate_random_id());
    directory.publish_file(name, encode_commit_record(record));
    if (read_commit_file(directory, name) == record) return;
  }
  throw std::runtime_error(fmt::format("the commit record in {} is missing or corrupt after {} writes",
                                       directory.get_path(), kMaxWriteCount));
}

}  // namespace rankscan::storage
