// The checkpoint file of an output directory. docs/replay.md specifies the format.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "replay/run_identity.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

// It is written only after every rank's records before snapshot.step are durable.
struct Checkpoint {
  RunIdentity identity;
  Snapshot snapshot;

  friend bool operator==(const Checkpoint&, const Checkpoint&) = default;
};

[[nodiscard]] std::vector<std::byte> encode_checkpoint(const Checkpoint& checkpoint);
// Throws InputError unless `bytes` is an intact checkpoint of this format version.
[[nodiscard]] Checkpoint decode_checkpoint(std::span<const std::byte> bytes);

[[nodiscard]] std::filesystem::path get_checkpoint_path(const std::filesystem::path& directory);
// Returns nullopt if the directory has no checkpoint.
[[nodiscard]] std::optional<Checkpoint> read_checkpoint(const std::filesystem::path& directory);
// Atomic and durable. Hosts that share the directory write the same bytes, each through its own temporary file.
void write_checkpoint(const std::filesystem::path& directory, const Checkpoint& checkpoint, int host_index);

}  // namespace rankscan::replay
