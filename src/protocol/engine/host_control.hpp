// The agent's side of one epoch's shared memory: freeze, publish, and retransmit on behalf of the ranks.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "protocol/engine/message_source.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/host_report.hpp"
#include "protocol/messaging/repair_fetcher.hpp"
#include "protocol/platform.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/status/job_progress.hpp"

namespace rankscan::protocol {

// The local ranks that have not entered `execution`, which another rank has.
struct ProgressSample {
  ExecutionIndex execution = 0;
  std::vector<int> late_ranks;   // In ascending order.
  std::vector<int> turn_owners;  // Likewise. Other ranks of their lanes wait for them, even if no lane is late.
};

class HostControl {
 public:
  // Initializes `memory`: get_shared_region_bytes(config) zero bytes, page-aligned. Ranks may map it afterwards.
  HostControl(std::byte* memory, const EpochConfig& config, Platform& platform, Network& network);

  // After this no lane of the host prepares an execution until a decision covers it. The report has the first cause
  // that a rank has written, if any. Call it once.
  HostReport freeze();

  // The greatest execution that a lane of this host knows every lane of the epoch to have prepared, or 0.
  [[nodiscard]] ExecutionIndex find_confirmed_execution() const;
  [[nodiscard]] bool has_call_timed_out() const { return region_.has_timeout(); }

  // Makes `decision` visible to the ranks and wakes them, those in a socket wait too. Only the first call has effect.
  void publish(const Decision& decision);

  // Sends granted bytes. While a lane lacks a commit index that the repair host has committed, requests that
  // execution's endpoint inputs. Call it after publish() and on_datagram(), and again at get_next_deadline().
  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;

  // Queues the answer to a request that arrived at the agent's address; also after a freeze or a decision.
  // Stores the answers to its own repair requests.
  // Returns a cause if the request shows mismatched calls; the agent then starts a view change with it.
  std::optional<Cause> on_datagram(Bytes datagram);

  // Reads the ranks' progress without disturbing them. A peer's retransmission request shows its progress too.
  [[nodiscard]] ProgressSample sample_progress() const;

  // True if every rank has entered as many executions as it may have in flight, or as its waiting leader has.
  [[nodiscard]] bool are_all_ranks_blocked() const;
  // As the host's first rank has published it for this epoch.
  [[nodiscard]] JobProgress read_job_progress() const;

  // Makes waiting leaders yield, while ranks run on the cores of other lanes.
  void set_migrated_ranks(bool has_migrated_ranks) const;

 private:
  void wake_ranks();

  SharedRegion region_;
  std::vector<LaneView> local_lanes_;
  Platform& platform_;
  Network& network_;
  MessageSource source_;
  bool is_published_ = false;
  std::optional<RepairFetcher> fetcher_;
};

}  // namespace rankscan::protocol
