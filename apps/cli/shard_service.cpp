#include "cli/shard_service.hpp"

#include "base/copy_placement.hpp"
#include "replay/input/shards/shard_restorer.hpp"
#include "replay/input/shards/shard_transfer.hpp"

namespace rankscan::cli {

void create_shard_service(const std::filesystem::path& directory, job::LaunchOptions& launch,
                          std::optional<launcher::HostService>& service) {
  const replay::ShardManifest manifest = replay::read_manifest(directory);
  replay::ShardSelection selection = manifest.selection;
  const int share_id = launch.input_share_host_id.value_or(kNoShare);
  const bool is_intact = share_id >= 0 || share_id == kAllShares;
  // The manifest may be a copy of any host's, so only the node rank tells which share this host replaces.
  std::optional<std::uint32_t> own_share;
  if (!is_intact && selection.is_host_share() && !launch.is_spare &&
      static_cast<std::uint32_t>(launch.node_rank) < selection.host_count) {
    own_share = selection.host = launch.node_rank;
    launch.input_share_host_id = launch.node_rank;
  }
  // A drain relies only on a share whose probe succeeds.
  service.emplace(replay::make_shard_handler(directory),
                  is_intact || own_share ? replay::make_shard_probe(directory, manifest,
                                                                    selection.list_shards(manifest.layout.shard_count))
                                         : nullptr,
                  is_intact);
  if (selection.is_host_share()) {
    service->set_background_task(
        std::bind_front(&replay::ShardRestorer::restore_continuously,
                        replay::ShardRestorer(directory, manifest, own_share, service->get_table_path())));
  }
}

}  // namespace rankscan::cli
