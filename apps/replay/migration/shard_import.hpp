// Lets a job replay a directory of shards of format versions 1 to 7, of which each host may have only a share.
#pragma once

#include <filesystem>

#include "replay/ingest/ingest.hpp"
#include "replay/migration/legacy_shards.hpp"

namespace rankscan::replay {

// Collective, and a stage. It copies the shards into a temporary event set with the same steps, and a partition for
// each shard. `options` supplies that set's directory, copy count and callbacks. If `may_use_other_hosts`, a host
// copies only what it has intact, so damaged copies complement each other, and the job waits for a host that has the
// rest. Otherwise a missing or damaged shard is an Error at once.
[[nodiscard]] IngestedInput import_shards(Communicator& communicator, const std::filesystem::path& directory,
                                          const ShardManifest& manifest, DataSetOptions options,
                                          bool may_use_other_hosts);

}  // namespace rankscan::replay
