// The requests for a range of a shard's events and for the bytes of its file, and a host's answers to them.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <stop_token>
#include <vector>

#include "job/replica_client.hpp"
#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/shards/shard_format.hpp"
#include "transport/request_server.hpp"

namespace rankscan::replay {

// It bounds the server's buffers.
inline constexpr std::uint64_t kMaxTransferEventCount = 16'384;

// Reads the manifest of `directory` now, and then serves only shards that match it, after checking each event.
[[nodiscard]] transport::RequestHandler make_shard_handler(const std::filesystem::path& directory);

// Each call of the result reads one block of one of `shards` from the device, and throws if that fails. It advances to
// the next shard only after a success. Until all shards have been usable once, it also throws unless they are.
// Null if there are no shards.
[[nodiscard]] std::function<void()> make_shard_probe(const std::filesystem::path& directory, ShardManifest manifest,
                                                     std::vector<std::uint32_t> shards);

// The hosts that store `shard` in place of those of `written_hosts` that `hosts` lists as lost: one for each, as long
// as there are other hosts. The choice is by rendezvous hashing, so it spreads the copies and rarely changes.
[[nodiscard]] std::vector<int> list_substitute_hosts(std::uint32_t shard, std::span<const int> written_hosts,
                                                     const job::HostList& hosts);

// Fills `buffer` with the events `range` of `shard`, of which there are at most kMaxTransferEventCount. After a stop
// request, `buffer` may be empty or unchanged instead. Throws InputError if no host of the job has these events.
void fetch_shard_events(job::ReplicaClient& client, const ShardManifest& manifest, std::uint32_t shard,
                        EventRange range, EventBuffer& buffer, const std::stop_token& stop_token);

using FilePartSink = std::function<void(std::uint64_t file_bytes, std::uint64_t offset, Bytes bytes)>;

// Passes the bytes of one copy of `shard` in order, unverified, until its end or a stop request. Throws InputError if
// no host of the job has the shard, or if the chosen copy disappears.
void fetch_shard_file(job::ReplicaClient& client, const ShardManifest& manifest, std::uint32_t shard,
                      const FilePartSink& write_part, const std::stop_token& stop_token);

}  // namespace rankscan::replay
