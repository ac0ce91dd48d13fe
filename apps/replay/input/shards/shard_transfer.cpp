#include "replay/input/shards/shard_transfer.hpp"

#include <fmt/core.h>

#include <system_error>

#include "base/assert.hpp"
#include "base/field_codec.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint32_t kTransferVersion = 2;  // Of the request and of the event codec.

// It has no path, so it cannot name any other file.
struct ShardRequest {
  std::uint32_t version = kTransferVersion;
  std::uint32_t shard = 0;
  std::uint64_t input_id = 0;
  ShardLayout layout;
  EventRange range;
};

ShardRequest decode_request(Bytes message, const ShardManifest& manifest) {
  const std::optional<ShardRequest> request = decode_fields<ShardRequest>(message);
  if (!request || request->version != kTransferVersion) {
    throw transport::RequestRefusal("the request has another protocol version");
  }
  if (request->input_id != get_input_id(manifest.summary) || request->layout != manifest.layout) {
    throw transport::RequestRefusal("its shards were written for another input, --ranks or --steps");
  }
  const auto [begin, end] = request->range;
  if (request->shard >= manifest.layout.shard_count || begin >= end || end - begin > kMaxTransferEventCount ||
      end > manifest.layout.count_events(request->shard)) {
    throw transport::RequestRefusal(
        fmt::format("events [{}, {}) of shard {} are out of range", begin, end, request->shard));
  }
  return *request;
}

std::vector<std::byte> read_packed_events(const std::filesystem::path& directory, const ShardManifest& manifest,
                                          const ShardRequest& request) {
  const std::unique_ptr<EventFile> shard = open_shard(directory, manifest, request.shard);
  // As for a local read, filling the page cache with data that is read once can take longer than the disk does.
  if (!shard->get_file().is_cached(shard->locate_bytes(request.range).end - 1)) shard->get_file().try_direct_reads();
  std::vector<Event> events(request.range.end - request.range.begin);
  shard->read_events(request.range.begin, events);
  return pack_events(events);
}

}  // namespace

transport::RequestHandler make_shard_handler(const std::filesystem::path& directory) {
  return [directory, manifest = read_manifest(directory)](Bytes message) {
    try {
      return read_packed_events(directory, manifest, decode_request(message, manifest));
    } catch (const InputError& error) {
      throw transport::RequestRefusal(error.what());
    } catch (const std::system_error& error) {
      // A shortage may end, so the client must ask again.
      if (error.code() == std::errc::too_many_files_open || error.code() == std::errc::too_many_files_open_in_system ||
          error.code() == std::errc::not_enough_memory) {
        throw;
      }
      throw transport::RequestRefusal(error.what());
    }
  };
}

std::function<void()> make_shard_probe(const std::filesystem::path& directory) {
  const ShardManifest manifest = read_manifest(directory);
  const std::vector<std::uint32_t> shards = manifest.selection.list_shards(manifest.layout.shard_count);
  if (shards.empty()) return nullptr;
  return [directory, manifest, shards, index = std::size_t{0}]() mutable {
    open_shard(directory, manifest, shards[index])->get_file().probe_device();
    index = (index + 1) % shards.size();
  };
}

void fetch_shard_events(job::ReplicaClient& client, const ShardManifest& manifest, std::uint32_t shard,
                        EventRange range, EventBuffer& buffer, const std::stop_token& stop_token) {
  RANKSCAN_ASSERT(range.end - range.begin <= kMaxTransferEventCount);
  const auto decode_reply = [&](Bytes reply) {
    return buffer.fill_events(range, [&](std::span<Event> events) {
      return unpack_events(reply, manifest.summary.book_names.size(), events);
    });
  };
  const ShardRequest request{kTransferVersion, shard, get_input_id(manifest.summary), manifest.layout, range};
  try {
    client.fetch({.file_name = get_shard_path("", shard),
                  .replica_host_ids = manifest.selection.is_host_share()
                                          ? manifest.selection.list_hosts(manifest.layout.shard_count, shard)
                                          : std::vector<int>(),
                  .message = encode_fields(request),
                  .max_reply_bytes = get_max_packed_bytes(range.end - range.begin),
                  .decode_reply = decode_reply},
                 stop_token);
  } catch (const job::NoReplicaError& error) {
    throw InputError(error.what());
  }
}

}  // namespace rankscan::replay
