// The events of a job on several machines: from this host's shards, or else from any other host that has a copy.
#pragma once

#include <filesystem>
#include <map>
#include <stop_token>

#include "job/replica_client.hpp"
#include "replay/input/shards/shard_reader.hpp"

namespace rankscan::replay {

// Throws InputError with `cause` once `elapsed_ns` has reached `timeout_ns`. Until then it prints a warning on request.
void report_shard_wait(const std::string& cause, Nanoseconds elapsed_ns, Nanoseconds timeout_ns, bool should_warn);

// A read throws RecoveryRequest if no host answers that may have its events, and InputError if all hosts lack them.
class ClusterShardReader final : public EventReader {
 public:
  // `directory` need not exist. Unless `timeout_ns` is 0, a read waits that long for a host and then throws InputError,
  // instead of RecoveryRequest. That is only for a thread that takes no part in collective calls.
  ClusterShardReader(std::filesystem::path directory, ShardManifest manifest, job::HostTable hosts,
                     Nanoseconds timeout_ns);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return local_.get_summary(); }
  [[nodiscard]] std::optional<std::uint64_t> get_stored_step_count() const noexcept override {
    return local_.get_stored_step_count();
  }
  // Only of the shards that this host has.
  [[nodiscard]] EventAnnotations read_annotations(EventRange range) override { return local_.read_annotations(range); }
  void prepare_reads(const ReadPlan& plan) override;
  [[nodiscard]] std::optional<std::string> wait_for_step(std::uint64_t step, std::chrono::nanoseconds timeout) override;

 private:
  struct RemoteShard {
    RemoteShard(ClusterShardReader& reader, std::uint32_t index);
    RemoteShard(const RemoteShard&) = delete;
    RemoteShard& operator=(const RemoteShard&) = delete;
    ~RemoteShard() { stop_source.request_stop(); }

    std::stop_source stop_source;  // Ends the fetches, for which the buffer's destructor waits.
    ShardBuffer buffer;
  };

  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] const StoredMetadata* get_stored_metadata() const noexcept override {
    return local_.get_manifest().metadata.get();
  }
  [[nodiscard]] std::span<const Event> read_remote_events(const ShardLocation& location);

  ShardReader local_;
  job::ReplicaClient client_;
  Nanoseconds timeout_ns_;
  bool has_warned_ = false;
  ReadPlan plan_;
  std::map<std::uint32_t, RemoteShard> remote_shards_;
};

}  // namespace rankscan::replay
