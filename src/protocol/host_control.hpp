// The agent's side of one epoch's shared memory: freeze, publish, and retransmit on behalf of the ranks.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "protocol/call_datagram.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/host_report.hpp"
#include "protocol/platform.hpp"
#include "protocol/repair_fetcher.hpp"
#include "protocol/shared_region.hpp"

namespace rankscan::protocol {

// The local ranks that have not entered `step`, which another rank has.
struct ProgressSample {
  Step step = 0;
  std::vector<int> late_ranks;  // In ascending order.
};

class HostControl {
 public:
  // Initializes `memory`: get_shared_region_bytes(config) zero bytes, page-aligned. Ranks may map it afterwards.
  HostControl(std::byte* memory, const EpochConfig& config, Platform& platform, Network& network);

  // After this no lane of the host prepares a step until a decision covers it. The report has the first cause that a
  // rank has written, if any. Call it once.
  HostReport freeze();

  // The greatest step that a lane of this host knows every lane of the epoch to have prepared, or 0.
  [[nodiscard]] Step find_confirmed_step() const;

  // Makes `decision` visible to the ranks and wakes them, those in a socket wait too. Only the first call has effect.
  void publish(const Decision& decision);

  // While a lane lacks a commit index that the repair host has committed, requests that step's endpoint inputs. Call it
  // after publish(), and again at get_next_deadline().
  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return fetcher_ ? fetcher_->get_request_time() : kNever; }

  // Answers a retransmission or repair request that arrived at the agent's address; also after a freeze or a decision.
  // Stores the answers to its own repair requests.
  // Returns a cause if the request shows mismatched calls; the agent then starts a view change with it.
  std::optional<Cause> on_datagram(Bytes datagram);

  // Reads the ranks' progress without disturbing them. A peer's retransmission request shows its progress too.
  [[nodiscard]] ProgressSample sample_progress() const;

  // Makes waiting leaders yield, while ranks run on the cores of other lanes.
  void set_migrated_ranks(bool has_migrated_ranks) const;

 private:
  void wake_ranks();
  void answer_repair_request(const RequestHeader& request, Bytes bitmap);
  void write_message(const Address& destination, const RequestHeader& request, Bytes bitmap, int endpoint, int entry,
                     const StepDescriptor& descriptor, std::span<const plan::ValueRef> values, plan::Extent extent);
  void retransmit(const RequestHeader& request, Bytes bitmap, const StepDescriptor& descriptor);

  SharedRegion region_;
  std::vector<LaneView> local_lanes_;
  Platform& platform_;
  Network& network_;
  MessageWriter writer_;
  bool is_published_ = false;
  Step requested_step_ = 0;
  Step committed_step_ = 0;
  int committed_endpoint_ = 0;  // It has finished committed_step_, so it holds every endpoint's input.
  std::optional<RepairFetcher> fetcher_;
};

}  // namespace rankscan::protocol
