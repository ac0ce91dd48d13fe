#include "storage/format/checkpoint_file.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <tuple>

#include "base/assert.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/manifest.hpp"
#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

constexpr std::array<std::string_view, 2> kNamePrefixes{"checkpoint-", "snapshot-"};  // By CheckpointKind.
constexpr std::string_view kRetiredSuffix = ".corrupt";
constexpr std::ptrdiff_t kIdDigitCount = 16;
constexpr std::size_t kRecentFileCount = 2;
constexpr std::uint64_t kRetainedFileCount = 16;
constexpr int kMaxWriteCount = 3;

// The state follows it, and then the checksum of both.
struct Header {
  std::array<char, 8> magic = kCheckpointMagic;
  std::uint64_t version = kFormatVersion;
  std::uint64_t run_id = 0;
  std::uint64_t step = 0;
};

std::string_view get_name_prefix(CheckpointKind kind) { return kNamePrefixes.at(static_cast<std::size_t>(kind)); }

// Steps and names, latest first. Of one step, checkpoints precede snapshots.
std::vector<std::pair<std::uint64_t, std::string>> list_checkpoints(const Directory& directory, std::uint64_t max_step,
                                                                    CheckpointKind max_kind) {
  const std::vector<std::string> names = directory.list_files();
  std::vector<std::pair<std::uint64_t, std::string>> files;
  for (const std::string& name : names) {
    const std::optional<std::uint64_t> step = parse_checkpoint_name(name, max_kind);
    if (step && *step <= max_step) files.emplace_back(*step, name);
  }
  for (const std::string& name : names) {
    if (!name.ends_with(kRetiredSuffix)) continue;
    std::erase_if(files, [&](const auto& file) { return file.second + std::string(kRetiredSuffix) == name; });
  }
  std::ranges::sort(files, [](const auto& left, const auto& right) {
    return std::tie(right.first, left.second) < std::tie(left.first, right.second);
  });
  return files;
}

// Returns nullopt if the file is missing, and no bytes if it is unreadable.
std::optional<std::vector<std::byte>> read_content(const Directory& directory, std::string_view name) {
  try {
    return directory.read_file(name);
  } catch (const std::system_error& error) {
    if (!is_file_damaged(error)) throw;
    return std::vector<std::byte>();
  }
}

}  // namespace

std::vector<std::byte> encode_checkpoint(std::uint64_t run_id, const Checkpoint& checkpoint) {
  const Header header{.run_id = run_id, .step = checkpoint.step};
  const std::size_t checksum_offset = sizeof(header) + checkpoint.state.size();
  std::vector<std::byte> content(checksum_offset + sizeof(std::uint64_t));
  std::memcpy(content.data(), &header, sizeof(header));
  std::ranges::copy(checkpoint.state, content.begin() + sizeof(header));
  const std::uint64_t checksum = compute_checksum(std::span(content).first(checksum_offset));
  std::memcpy(&content[checksum_offset], &checksum, sizeof(checksum));
  return content;
}

std::optional<CheckpointFile> decode_checkpoint(std::span<const std::byte> content) {
  Header header;
  std::optional<Checkpoint> checkpoint = decode_checkpoint_with_header(content, header);
  if (!checkpoint) return std::nullopt;
  return CheckpointFile{header.run_id, std::move(*checkpoint)};
}

std::optional<CheckpointFile> read_checkpoint_file(const Directory& directory, std::string_view name) {
  return decode_checkpoint(read_content(directory, name).value_or(std::vector<std::byte>()));
}

std::optional<std::uint64_t> parse_checkpoint_name(std::string_view name, CheckpointKind max_kind) {
  const std::string_view prefix =
      name.starts_with(get_name_prefix(max_kind)) ? get_name_prefix(max_kind) : get_name_prefix(CheckpointKind::kSaved);
  if (!name.starts_with(prefix)) return std::nullopt;
  const char* const name_end = name.data() + name.size();
  std::uint64_t step = 0;
  const auto [step_end, error] = std::from_chars(name.data() + prefix.size(), name_end, step);
  if (error != std::errc() || name_end - step_end != 1 + kIdDigitCount || *step_end != '.') return std::nullopt;
  return step;
}

CheckpointSearch find_checkpoint(const Directory& directory, std::uint64_t run_id, std::uint64_t max_step,
                                 CheckpointKind max_kind) {
  CheckpointSearch search;
  auto files = list_checkpoints(directory, max_step, max_kind);
  for (std::size_t index = 0; index < files.size();) {
    const auto [step, name] = files[index++];
    const std::optional<std::vector<std::byte>> content = read_content(directory, name);
    if (!content) {
      // A running job has superseded the file.
      if (auto current_files = list_checkpoints(directory, max_step, max_kind); current_files != files) {
        files = std::move(current_files);
        index = 0;
      }
    } else if (std::optional<CheckpointFile> file = decode_checkpoint(*content);
               !file || file->checkpoint.step != step) {
      if (search.corrupt_name.empty()) search = {.corrupt_name = name, .corrupt_step = step};
    } else if (file->run_id == run_id) {
      search.checkpoint = std::move(file->checkpoint);
      search.kind = parse_checkpoint_name(name) ? CheckpointKind::kSaved : CheckpointKind::kSnapshot;
      break;
    }
  }
  return search;
}

void retire_corrupt_checkpoints(const Directory& directory, std::uint64_t run_id, std::uint64_t step_count) {
  std::string name;
  // A listing that does not show the marker yet ends the loop too.
  while (true) {
    const CheckpointSearch search = find_checkpoint(directory, run_id, step_count);
    if (search.corrupt_name.empty() || search.corrupt_name == name) return;
    name = search.corrupt_name;
    directory.publish_file(name + std::string(kRetiredSuffix), {});
  }
}

void CheckpointWriter::write_checkpoint(const Checkpoint& checkpoint) {
  RANKSCAN_ASSERT(checkpoint.step <= step_count_);
  const std::string name =
      fmt::format("{}{:08}.{:016x}", get_name_prefix(kind_), checkpoint.step, generate_random_id());
  directory_.publish_file(name, encode_checkpoint(run_id_, checkpoint));
  recent_files_.emplace_back(checkpoint.step, name);
  if (recent_files_.size() <= kRecentFileCount) return;
  const auto [old_step, old_name] = recent_files_.front();
  recent_files_.pop_front();
  if (old_step > retained_step_ + step_count_ / kRetainedFileCount) {
    retained_step_ = old_step;
  } else if (old_step <= checkpoint.step) {
    directory_.remove_file(old_name);
  }
}

void CheckpointWriter::ensure_checkpoint(const Checkpoint& checkpoint) {
  for (int write_count = 0;; ++write_count) {
    for (const auto& [step, name] : list_checkpoints(directory_, checkpoint.step, kind_)) {
      if (step == checkpoint.step) directory_.flush_file(name);
    }
    const CheckpointSearch search = find_checkpoint(directory_, run_id_, checkpoint.step, kind_);
    if (search.checkpoint && search.checkpoint->step == checkpoint.step) {
      if (write_count == 0) directory_.sync();
      return;
    }
    if (write_count == kMaxWriteCount) {
      throw std::runtime_error(fmt::format("the checkpoint of step {} in {} is missing or corrupt after {} writes",
                                           checkpoint.step, directory_.get_path(), write_count));
    }
    write_checkpoint(checkpoint);
  }
}

}  // namespace rankscan::storage
