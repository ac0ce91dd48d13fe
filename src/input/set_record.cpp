#include "input/set_record.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/field_codec.hpp"
#include "input/set_file_name.hpp"
#include "storage/format/checksum.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {
namespace {

// Of the record, and of the index and cell files. Only a record that replaces another set needs the later version.
constexpr std::uint64_t kMinFormatVersion = 2;
constexpr std::uint64_t kFormatVersion = 3;
constexpr std::uint64_t kKeySeed = 2;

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
  return storage::compute_checksum(encode_fields(sorted), kKeySeed);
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
  std::vector<std::byte> fields = encode_fields(record);
  const std::uint64_t version = record.replaced_origin_ids.empty() ? kMinFormatVersion : kFormatVersion;
  if (version == kMinFormatVersion) fields.resize(fields.size() - encode_fields(record.replaced_origin_ids).size());
  std::vector<std::byte> bytes =
      encode_fields(RecordHeader{.version = version, .checksum = storage::compute_checksum(fields, version)});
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
  if (header.version < kMinFormatVersion || header.version > kFormatVersion) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the data set has format version {}; this release reads {} to {}", header.version,
                            kMinFormatVersion, kFormatVersion));
  }
  std::optional<SetRecord> record = decode_fields<SetRecord>(reader.get_remaining_bytes(), header.version);
  if (record && !is_consistent(*record)) record.reset();
  return record;
}

std::optional<SetRecord> read_set_record(const storage::Directory& directory, const std::string& name) {
  const std::optional<std::vector<std::byte>> bytes = directory.read_file(name);
  std::optional<SetRecord> record = bytes ? decode_set_record(*bytes) : std::nullopt;
  if (!record) return std::nullopt;
  const std::uint64_t key = record->definition.compute_key();
  if (name != format_record_name(key) && name != format_record_name(key, record->origin_id)) record.reset();
  return record;
}

std::vector<SetRecord> read_set_records(const storage::Directory& directory) {
  std::vector<SetRecord> records;
  for (const std::string& name : directory.list_files()) {
    const std::optional<SetFileName> file = parse_set_file_name(name);
    if (!file || file->kind != SetFileKind::kRecord) continue;
    if (std::optional<SetRecord> record = read_set_record(directory, name)) {
      records.push_back(std::move(*record));
    } else if (directory.read_status(name)) {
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
