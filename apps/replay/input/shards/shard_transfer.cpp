#include "replay/input/shards/shard_transfer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/assert.hpp"
#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint16_t kTransferVersion = 2;  // Of the request and of the event codec.
constexpr std::uint64_t kFilePartBytes = 256 << 10;

enum class RequestKind : std::uint16_t { kEvents, kFilePart };

// It has no path, so it cannot name any other file.
struct ShardRequest {
  std::uint16_t version = kTransferVersion;
  RequestKind kind = RequestKind::kEvents;
  std::uint32_t shard = 0;
  std::uint64_t input_id = 0;
  ShardLayout layout;
  // The events. For a part of the file: its offset, and the copy_id of the earlier parts, if the offset is not 0.
  EventRange range;
};

// It precedes the bytes in a reply. Two conversions can give a shard different bytes, and then different headers.
struct FilePartHeader {
  std::uint64_t file_bytes = 0;
  std::uint64_t copy_id = 0;  // The hash of the shard's header.
};

ShardRequest decode_request(Bytes message, const ShardManifest& manifest) {
  const std::optional<ShardRequest> request = decode_fields<ShardRequest>(message);
  if (!request || request->version != kTransferVersion || request->kind > RequestKind::kFilePart) {
    throw transport::RequestRefusal("the request has another protocol version");
  }
  if (request->input_id != get_input_id(manifest.summary) || request->layout != manifest.layout) {
    throw transport::RequestRefusal("its shards were written for another input, --ranks or --steps");
  }
  const auto [begin, end] = request->range;
  if (request->shard >= manifest.layout.shard_count ||
      (request->kind == RequestKind::kEvents &&
       (begin >= end || end - begin > kMaxTransferEventCount || end > manifest.layout.count_events(request->shard)))) {
    throw transport::RequestRefusal(
        fmt::format("events [{}, {}) of shard {} are out of range", begin, end, request->shard));
  }
  return *request;
}

std::vector<std::byte> read_file_part(const std::filesystem::path& directory, const ShardManifest& manifest,
                                      const ShardRequest& request) {
  const std::unique_ptr<EventFile> shard = open_shard(directory, manifest, request.shard);
  const File& file = shard->get_file();
  const FilePartHeader header{file.get_size(), hash_bytes(read_range(file, 0, sizeof(ShardHeader)).bytes)};
  const auto [offset, copy_id] = request.range;
  if (offset >= header.file_bytes || (offset != 0 && copy_id != header.copy_id)) {
    throw transport::RequestRefusal("its copy is from another conversion");
  }
  std::vector<std::byte> reply = encode_fields(header);
  reply.resize(sizeof(header) + std::min(kFilePartBytes, header.file_bytes - offset));
  read_exactly(file, offset, std::span(reply).subspan(sizeof(header)));
  return reply;
}

// Throws InputError if all hosts refuse.
void send_request(job::ReplicaClient& client, const ShardManifest& manifest, const ShardRequest& request,
                  std::size_t max_reply_bytes, std::function<bool(Bytes)> decode_reply,
                  const std::stop_token& stop_token) {
  const std::vector<int> written_hosts = manifest.selection.is_host_share()
                                             ? manifest.selection.list_hosts(manifest.layout.shard_count, request.shard)
                                             : std::vector<int>();
  try {
    client.fetch({.file_name = get_shard_path("", request.shard),
                  .replica_host_ids = written_hosts,
                  .message = encode_fields(request),
                  .max_reply_bytes = max_reply_bytes,
                  .decode_reply = std::move(decode_reply),
                  .list_substitute_hosts = std::bind_front(list_substitute_hosts, request.shard, written_hosts)},
                 stop_token);
  } catch (const job::NoReplicaError& error) {
    throw InputError(error.what());
  }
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
      const ShardRequest request = decode_request(message, manifest);
      return request.kind == RequestKind::kEvents ? read_packed_events(directory, manifest, request)
                                                  : read_file_part(directory, manifest, request);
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

std::function<void()> make_shard_probe(const std::filesystem::path& directory, ShardManifest manifest,
                                       std::vector<std::uint32_t> shards) {
  if (shards.empty()) return nullptr;
  return [directory, manifest = std::move(manifest), shards = std::move(shards), usable_count = std::size_t{0},
          index = std::size_t{0}]() mutable {
    for (; usable_count < shards.size(); ++usable_count)
      std::ignore = open_shard(directory, manifest, shards[usable_count]);
    open_shard(directory, manifest, shards[index])->get_file().probe_device();
    index = (index + 1) % shards.size();
  };
}

std::vector<int> list_substitute_hosts(std::uint32_t shard, std::span<const int> written_hosts,
                                       const job::HostList& hosts) {
  std::size_t lost_count = 0;
  std::vector<int> candidates;
  for (const job::HostEntry& host : hosts.hosts) {
    const bool is_written = std::ranges::count(written_hosts, host.host_id) != 0;
    if (host.role == job::HostRole::kLost && is_written) ++lost_count;
    if (host.role != job::HostRole::kLost && !is_written) candidates.push_back(host.host_id);
  }
  const auto end = candidates.begin() + std::min(lost_count, candidates.size());
  if (lost_count != 0) {
    std::ranges::partial_sort(candidates, end, {}, [shard](int host_id) { return hash_object(host_id, shard); });
  }
  candidates.erase(end, candidates.end());
  return candidates;
}

void fetch_shard_events(job::ReplicaClient& client, const ShardManifest& manifest, std::uint32_t shard,
                        EventRange range, EventBuffer& buffer, const std::stop_token& stop_token) {
  RANKSCAN_ASSERT(range.end - range.begin <= kMaxTransferEventCount);
  const auto decode_reply = [&](Bytes reply) {
    return buffer.fill_events(range, [&](std::span<Event> events) {
      return unpack_events(reply, manifest.summary.book_names.size(), events);
    });
  };
  const ShardRequest request{
      .shard = shard, .input_id = get_input_id(manifest.summary), .layout = manifest.layout, .range = range};
  send_request(client, manifest, request, get_max_packed_bytes(range.end - range.begin), decode_reply, stop_token);
}

void fetch_shard_file(job::ReplicaClient& client, const ShardManifest& manifest, std::uint32_t shard,
                      const FilePartSink& write_part, const std::stop_token& stop_token) {
  FilePartHeader header{.file_bytes = UINT64_MAX};
  std::uint64_t offset = 0;
  const auto decode_reply = [&](Bytes reply) {
    FieldReader reader(reply);
    if (reply.size() <= sizeof(header) || !reader.read(header)) return false;
    write_part(header.file_bytes, offset, reader.get_remaining_bytes());
    offset += reader.get_remaining_bytes().size();
    return true;
  };
  while (offset < header.file_bytes && !stop_token.stop_requested()) {
    const ShardRequest request{.kind = RequestKind::kFilePart,
                               .shard = shard,
                               .input_id = get_input_id(manifest.summary),
                               .layout = manifest.layout,
                               .range = {offset, header.copy_id}};
    send_request(client, manifest, request, sizeof(header) + kFilePartBytes, decode_reply, stop_token);
  }
}

}  // namespace rankscan::replay
