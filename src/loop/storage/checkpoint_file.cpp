#include "loop/storage/checkpoint_file.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <functional>

#include "base/assert.hpp"
#include "loop/storage/checksum.hpp"
#include "loop/storage/manifest.hpp"

namespace rankscan::storage {
namespace {

constexpr std::string_view kNamePrefix = "checkpoint-";
constexpr std::ptrdiff_t kIdDigitCount = 16;
constexpr std::size_t kRecentFileCount = 2;
constexpr std::uint64_t kRetainedFileCount = 16;

// The state follows it, and then the checksum of both.
struct Header {
  std::array<char, 8> magic = kCheckpointMagic;
  std::uint64_t version = kFormatVersion;
  std::uint64_t run_id = 0;
  std::uint64_t step = 0;
};

// Steps and names, latest first.
std::vector<std::pair<std::uint64_t, std::string>> list_checkpoints(const Directory& directory,
                                                                    std::uint64_t max_step) {
  std::vector<std::pair<std::uint64_t, std::string>> files;
  for (std::string& name : directory.list_files()) {
    const std::optional<std::uint64_t> step = parse_checkpoint_name(name);
    if (step && *step <= max_step) files.emplace_back(*step, std::move(name));
  }
  std::ranges::sort(files, std::greater());
  return files;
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

std::optional<std::uint64_t> parse_checkpoint_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  const char* const name_end = name.data() + name.size();
  std::uint64_t step = 0;
  const auto [step_end, error] = std::from_chars(name.data() + kNamePrefix.size(), name_end, step);
  if (error != std::errc() || name_end - step_end != 1 + kIdDigitCount || *step_end != '.') return std::nullopt;
  return step;
}

CheckpointSearch find_checkpoint(const Directory& directory, std::uint64_t run_id, std::uint64_t max_step) {
  CheckpointSearch search;
  auto files = list_checkpoints(directory, max_step);
  for (std::size_t index = 0; index < files.size();) {
    const auto [step, name] = files[index++];
    const std::optional<std::vector<std::byte>> content = directory.read_file(name);
    if (!content) {
      // A running job has superseded the file.
      if (auto current_files = list_checkpoints(directory, max_step); current_files != files) {
        files = std::move(current_files);
        index = 0;
      }
    } else if (std::optional<CheckpointFile> file = decode_checkpoint(*content);
               !file || file->checkpoint.step != step) {
      if (search.corrupt_name.empty()) search = {.corrupt_name = name, .corrupt_step = step};
    } else if (file->run_id == run_id) {
      search.checkpoint = std::move(file->checkpoint);
      break;
    }
  }
  return search;
}

void CheckpointWriter::write_checkpoint(const Checkpoint& checkpoint) {
  RANKSCAN_ASSERT(checkpoint.step <= step_count_);
  const std::string name = fmt::format("{}{:08}.{:016x}", kNamePrefix, checkpoint.step, generate_unique_id());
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
  const CheckpointSearch search = find_checkpoint(directory_, run_id_, checkpoint.step);
  if (search.checkpoint && search.checkpoint->step == checkpoint.step) {
    directory_.sync();
  } else {
    write_checkpoint(checkpoint);
  }
}

}  // namespace rankscan::storage
