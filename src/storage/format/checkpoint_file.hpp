// Checkpoint files, named checkpoint-STEP.ID. Each is created atomically under a name of its own and never changes, so
// a process that continues after it was replaced can only add a true checkpoint beside later ones.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "storage/format/checksum.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::storage {

struct Checkpoint {
  std::uint64_t step = 0;        // All steps before it are committed.
  std::vector<std::byte> state;  // Opaque to the storage layer.

  friend bool operator==(const Checkpoint&, const Checkpoint&) = default;
};

// A checkpoint file promises that all output before its step is durable. While some is missing, a job writes the same
// content to a file named snapshot-STEP.ID, from which a resume continues, and which readers ignore.
enum class CheckpointKind : std::uint8_t { kSaved, kSnapshot };

inline constexpr std::array<char, 8> kCheckpointMagic{'R', 'S', 'C', 'H', 'K', 'P', 'N', 'T'};

// In every format version a checkpoint file has a header, the state, and the checksum of both. Returns nullopt unless
// the content is intact and has the magic and version of a default Header.
template <typename Header>
[[nodiscard]] std::optional<Checkpoint> decode_checkpoint_with_header(std::span<const std::byte> content,
                                                                      Header& header) {
  std::uint64_t checksum = 0;
  if (content.size() < sizeof(header) + sizeof(checksum)) return std::nullopt;
  std::memcpy(&header, content.data(), sizeof(header));
  std::memcpy(&checksum, content.last(sizeof(checksum)).data(), sizeof(checksum));
  content = content.first(content.size() - sizeof(checksum));
  if (header.magic != Header().magic || header.version != Header().version || checksum != compute_checksum(content)) {
    return std::nullopt;
  }
  return Checkpoint{header.step, {content.begin() + sizeof(header), content.end()}};
}

struct CheckpointFile {
  std::uint64_t run_id = 0;
  Checkpoint checkpoint;
};

[[nodiscard]] std::vector<std::byte> encode_checkpoint(std::uint64_t run_id, const Checkpoint& checkpoint);
// Returns nullopt unless the content is an intact checkpoint of this format version.
[[nodiscard]] std::optional<CheckpointFile> decode_checkpoint(std::span<const std::byte> content);

// Returns nullopt unless the file is readable and intact.
[[nodiscard]] std::optional<CheckpointFile> read_checkpoint_file(const Directory& directory, std::string_view name);

// Returns the step, if `name` is that of a file of a kind up to max_kind.
[[nodiscard]] std::optional<std::uint64_t> parse_checkpoint_name(std::string_view name,
                                                                 CheckpointKind max_kind = CheckpointKind::kSaved);

struct CheckpointSearch {
  std::optional<Checkpoint> checkpoint;
  CheckpointKind kind = CheckpointKind::kSaved;
  // The latest corrupt file that the search skipped, if any.
  std::string corrupt_name;
  std::uint64_t corrupt_step = 0;
};

// Finds the run's latest intact checkpoint at or before max_step, of a kind up to max_kind.
[[nodiscard]] CheckpointSearch find_checkpoint(const Directory& directory, std::uint64_t run_id, std::uint64_t max_step,
                                               CheckpointKind max_kind = CheckpointKind::kSaved);
// Makes later searches ignore the corrupt files that follow the latest intact one. They would hide from readers the
// earlier checkpoints that a resumed job writes.
void retire_corrupt_checkpoints(const Directory& directory, std::uint64_t run_id, std::uint64_t step_count);

// It deletes only files that it has created and superseded itself. It keeps the latest two, and one in each sixteenth
// of the run, from which damaged output is recomputed.
class CheckpointWriter {
 public:
  CheckpointWriter(const Directory& directory, std::uint64_t run_id, std::uint64_t step_count,
                   CheckpointKind kind = CheckpointKind::kSaved)
      : directory_(directory), run_id_(run_id), step_count_(step_count), kind_(kind) {}

  void write_checkpoint(const Checkpoint& checkpoint);
  // Returns once it has read the checkpoint from the device. Writes nothing if the directory already has it.
  void ensure_checkpoint(const Checkpoint& checkpoint);

 private:
  const Directory& directory_;
  std::uint64_t run_id_;
  std::uint64_t step_count_;
  CheckpointKind kind_;
  std::deque<std::pair<std::uint64_t, std::string>> recent_files_;  // Steps and names.
  std::uint64_t retained_step_ = 0;
};

}  // namespace rankscan::storage
