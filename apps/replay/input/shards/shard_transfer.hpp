// The request for a range of a shard's events, and a host's answer to it.
#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "job/replica_client.hpp"
#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/shards/shard_format.hpp"
#include "transport/request_server.hpp"

namespace rankscan::replay {

// It bounds the server's buffers.
inline constexpr std::uint64_t kMaxTransferEventCount = 16'384;

// Reads the manifest of `directory` now, and then serves only shards that match it, after checking each event.
[[nodiscard]] transport::RequestHandler make_shard_handler(const std::filesystem::path& directory);

// Each call of the result reads one block of one shard of `directory` from the device, and throws if that fails. It
// advances to the next shard only after a success. Null if the directory should have no shards.
[[nodiscard]] std::function<void()> make_shard_probe(const std::filesystem::path& directory);

// Fills `buffer` with the events `range` of `shard`, of which there are at most kMaxTransferEventCount. After a stop
// request, `buffer` may be empty or unchanged instead. Throws InputError if no host of the job has these events.
void fetch_shard_events(job::ReplicaClient& client, const ShardManifest& manifest, std::uint32_t shard,
                        EventRange range, EventBuffer& buffer, const std::stop_token& stop_token);

}  // namespace rankscan::replay
