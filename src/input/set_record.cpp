#include "input/set_record.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <numeric>

#include "base/field_codec.hpp"
#include "storage/format/checksum.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {
namespace {

constexpr std::uint64_t kFormatVersion = 2;  // Of the record, and of the index and cell files.
constexpr std::string_view kNamePrefix = "set-";
constexpr std::size_t kKeyDigitCount = 16;

// The record's fields follow it.
struct RecordHeader {
  std::array<char, 8> magic{'R', 'S', 'D', 'A', 'T', 'S', 'E', 'T'};
  std::uint64_t version = kFormatVersion;
  std::uint64_t checksum = 0;  // Seeded with the version.
};

bool is_consistent(const SetRecord& record) {
  const SetDefinition& definition = record.definition;
  const auto is_in_range = [&](const ChunkDescriptor& chunk) {
    return !chunk.steps.is_empty() && chunk.steps.end <= definition.step_count && !chunk.partitions.is_empty() &&
           chunk.partitions.end <= definition.partition_count && chunk.byte_count <= kMaxChunkBytes;
  };
  return definition.step_count <= kMaxStepCount && definition.partition_count > 0 &&
         definition.partition_count <= kMaxDataSetPartitionCount && record.copy_count > 0 &&
         record.chunk_counts.size() == definition.task_count && record.summaries.size() == definition.task_count &&
         std::accumulate(record.chunk_counts.begin(), record.chunk_counts.end(), 0UL) == record.chunks.size() &&
         std::ranges::all_of(record.chunks, is_in_range);
}

std::string find_values(const RunIdentity& identity, const std::string& name) {
  std::string values;
  for (const auto& [other_name, value] : identity) {
    if (other_name == name) values += fmt::format("{}\"{}\"", values.empty() ? "" : " and ", value);
  }
  return values.empty() ? "not set" : values;
}

}  // namespace

std::vector<IdentityEntry> make_identity_entries(const RunIdentity& identity) {
  std::vector<IdentityEntry> entries;
  for (const auto& [name, value] : identity) entries.push_back({name, value});
  return entries;
}

std::uint64_t SetDefinition::compute_key() const {
  SetDefinition sorted = *this;
  std::ranges::stable_sort(sorted.identity, {}, &IdentityEntry::name);
  return storage::compute_checksum(encode_fields(sorted), kFormatVersion);
}

RunIdentity SetDefinition::get_identity() const {
  RunIdentity result;
  for (const IdentityEntry& entry : identity) result.emplace_back(entry.name, entry.value);
  return result;
}

RunIdentity SetDefinition::list_settings() const {
  RunIdentity settings = get_identity();
  settings.insert(settings.end(), {{"step count", std::to_string(step_count)},
                                   {"partition count", std::to_string(partition_count)},
                                   {"task count", std::to_string(task_count)},
                                   {"hash of the task names", fmt::format("{:016x}", task_name_hash)},
                                   {"hash of the metadata", fmt::format("{:016x}", storage::hash_text(metadata))}});
  return settings;
}

std::uint64_t SetRecord::compute_fingerprint() const {
  std::vector<std::uint64_t> words{definition.step_count, definition.partition_count};
  for (const ChunkDescriptor& chunk : chunks) words.push_back(chunk.id);
  return storage::compute_checksum(std::as_bytes(std::span(words)));
}

std::uint64_t SetRecord::compute_content_hash() const {
  return storage::compute_checksum(encode_fields(summaries), compute_fingerprint() + definition.compute_key());
}

std::vector<std::byte> encode_set_record(const SetRecord& record) {
  const std::vector<std::byte> fields = encode_fields(record);
  std::vector<std::byte> bytes =
      encode_fields(RecordHeader{.checksum = storage::compute_checksum(fields, kFormatVersion)});
  bytes.insert(bytes.end(), fields.begin(), fields.end());
  return bytes;
}

std::optional<SetRecord> decode_set_record(Bytes bytes) {
  FieldReader reader(bytes);
  RecordHeader header;
  if (!reader.read(header) || header.magic != RecordHeader().magic ||
      header.checksum != storage::compute_checksum(reader.get_remaining_bytes(), header.version)) {
    return std::nullopt;
  }
  if (header.version != kFormatVersion) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the data set has format version {}; this release reads version {}", header.version,
                            kFormatVersion));
  }
  std::optional<SetRecord> record = decode_fields<SetRecord>(reader.get_remaining_bytes());
  if (record && !is_consistent(*record)) record.reset();
  return record;
}

std::string format_record_name(std::uint64_t key) { return fmt::format("{}{:016x}.commit", kNamePrefix, key); }

std::optional<std::uint64_t> parse_file_key(std::string_view name) {
  if (!name.starts_with(kNamePrefix) || name.find('.') != kNamePrefix.size() + kKeyDigitCount) return std::nullopt;
  const char* const first = name.data() + kNamePrefix.size();
  std::uint64_t key = 0;
  if (std::from_chars(first, first + kKeyDigitCount, key, 16).ptr != first + kKeyDigitCount) return std::nullopt;
  return key;
}

std::vector<SetRecord> read_set_records(const storage::Directory& directory) {
  std::vector<SetRecord> records;
  for (const std::string& name : directory.list_files()) {
    const std::optional<std::uint64_t> key = parse_file_key(name);
    if (!key || name != format_record_name(*key)) continue;
    const std::optional<std::vector<std::byte>> bytes = directory.read_file(name);
    if (!bytes) continue;
    std::optional<SetRecord> record = decode_set_record(*bytes);
    if (record && record->definition.compute_key() == *key) {
      records.push_back(std::move(*record));
    } else {
      print_diagnostic(fmt::format("warning: {} is damaged", directory.get_path(name)));
    }
  }
  return records;
}

std::string describe_difference(const RunIdentity& found, const RunIdentity& expected) {
  for (const RunIdentity* const names : {&found, &expected}) {
    for (const auto& entry : *names) {
      const std::string found_values = find_values(found, entry.first);
      const std::string expected_values = find_values(expected, entry.first);
      if (found_values == expected_values) continue;
      return fmt::format("the {} is {}, but {} was expected", entry.first, found_values, expected_values);
    }
  }
  return {};
}

std::string describe_different_sets(std::string_view location, const RunIdentity& found, const RunIdentity& expected) {
  const std::string difference = describe_difference(found, expected);
  return fmt::format("{} has another data set: {}", location,
                     difference.empty() ? "its identity is the same, but its cells differ" : difference);
}

}  // namespace rankscan::input
