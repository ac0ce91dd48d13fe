// Manifests of versions 1 to 7, and their shards, which have version 1. The functions throw InputError or
// std::system_error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "replay/input/shards/shard_format.hpp"

namespace rankscan::replay {

// `directory` has the file of the amounts that do not fit the manifest.
[[nodiscard]] ShardManifest read_legacy_manifest(const std::shared_ptr<File>& file,
                                                 const std::filesystem::path& directory);

// Checks that `file` is `shard` of the input of `manifest`, and has the right size.
[[nodiscard]] std::unique_ptr<EventFile> open_legacy_shard(std::shared_ptr<File> file, const ShardManifest& manifest,
                                                           std::uint32_t shard);

}  // namespace rankscan::replay
