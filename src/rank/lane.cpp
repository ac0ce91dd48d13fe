#include "context/lane.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "context/failed_disk.hpp"
#include "rank/communicator_state.hpp"

namespace rankscan::detail {
namespace {

[[gnu::hot]] Status wait_in_turn(runtime::RankEpoch& epoch, protocol::TurnWait wait,
                                 std::span<const Bytes> working_set = {}) {
  epoch.wait_until(epoch.get_engine().begin_turn_wait(wait), protocol::Goal::kTurn, working_set);
  Status status = epoch.get_engine().end_turn_wait();
  epoch.rethrow_idle_exception();
  return status;
}

}  // namespace

Lane::Lane(Communicator& communicator) : communicator_(communicator) {
  const protocol::SharedRegion& region = communicator.state_->get_epoch().get_region();
  const protocol::LaneView lane = region.find_lane(communicator.rank());
  geometry_ = {.rank_index = communicator.rank() - lane.first_rank,
               .rank_count = lane.rank_count,
               .lane_index = lane.index,
               .lane_count = region.get_topology(BatchScope::kLane).get_rank_count(),
               .min_rank_count = lane.rank_count,
               .max_rank_count = protocol::find_max_lane_rank_count(region.get_topology().endpoints)};
  for (const plan::EndpointLayout& endpoint : region.get_topology().endpoints) {
    geometry_.min_rank_count = std::min(geometry_.min_rank_count, endpoint.rank_count / endpoint.lane_count);
  }
  memory_ = region.get_lane_memory(communicator.rank());
  control_state_ = &lane.control->state;
}

[[gnu::hot]] bool Lane::is_frozen() const noexcept {
  return (control_state_->load(std::memory_order_relaxed) & protocol::LaneControl::kFrozen) != 0;
}

std::span<std::byte> Lane::get_host_memory() const {
  return communicator_.state_->get_epoch().get_region().get_host_memory();
}

bool has_failed_disk(Communicator& communicator) {
  return Lane(communicator).describe_host().resources.has_failed_disk;
}

HostDescription Lane::describe_host() const {
  const protocol::SharedRegion& region = communicator_.state_->get_epoch().get_region();
  const protocol::EpochSettings& settings = region.get_settings();
  const protocol::Address& address =
      region.get_endpoint_address(region.get_topology().find_endpoint(communicator_.rank()));
  return {address.ip,
          address.port,
          settings.link_local_interface,
          settings.job_machine_count,
          settings.initial_machine_count,
          settings.is_oversubscribed,
          region.get_job_request().is_host_draining.load(),
          region.get_agent_address(settings.host).port,
          settings.epoch_id,
          settings.resources};
}

bool Lane::is_epoch_ending() const {
  const protocol::LaneControl& control = communicator_.state_->get_epoch().get_engine().get_lane_control();
  return (control.state.load() & protocol::LaneControl::kFrozen) != 0;
}

void Lane::publish_stage_work(const StageWork& work) const {
  communicator_.state_->get_epoch().get_region().get_stage_work().store_work(work);
}

void Lane::set_spinning_enabled(bool is_enabled) const {
  communicator_.state_->get_epoch().set_spinning_enabled(is_enabled);
}

bool Lane::run_idle_callback() const {
  const std::function<bool()>& on_idle = communicator_.state_->get_options().on_idle;
  return !on_idle || on_idle();
}

bool Lane::has_last_call_succeeded() const {
  return get_loop_state(communicator_).group_depth == 0 &&
         communicator_.state_->get_epoch().get_engine().has_last_call_succeeded();
}

std::uint64_t Lane::get_failed_epoch_hash() { return protocol::RankEngine::get_failed_epoch_hash(); }

[[gnu::hot]] Request Lane::start_batch(const Batch& batch, BatchScope scope, const InputWriter& write_input,
                                       BatchPlanning planning, BatchChain* chain) {
  RANKSCAN_ASSERT(planning.chaining == Chaining::kNone || chain != nullptr || !is_leader());
  return communicator_.start_batch(batch, scope, write_input, planning, chain);
}

bool Lane::should_chain(const Batch& batch, BatchScope scope, BatchPlanning planning) const {
  return communicator_.should_chain(batch, scope, planning);
}

std::uint64_t Lane::find_max_batch_count(const Batch& batch, BatchScope scope) const {
  return communicator_.find_max_batch_count(batch, scope);
}

[[gnu::hot]] std::span<const std::byte> Lane::get_rank_prefix(const Request& request, int rank_index) const {
  const protocol::PendingCall& pending = *request.call_;
  RANKSCAN_ASSERT(is_leader() && pending.batch.scope == BatchScope::kLedRanks && pending.is_value_read &&
                  pending.owner != nullptr);
  const std::byte* prefix = pending.rank_prefixes.at(rank_index);
  return {prefix, prefix == nullptr ? 0 : pending.get_byte_count()};
}

[[gnu::hot]] void Lane::pass_turn(TurnOrder order) noexcept {
  communicator_.state_->get_epoch().get_engine().pass_turn(order);
}

[[gnu::hot]] Status Lane::wait_for_turn(TurnOrder order, std::span<const Bytes> working_set) {
  return wait_in_turn(communicator_.state_->get_epoch(),
                      order == TurnOrder::kSequential ? protocol::TurnWait::kPreviousRank : protocol::TurnWait::kLeader,
                      working_set);
}

[[gnu::hot]] Status Lane::wait_for_followers() {
  return wait_in_turn(communicator_.state_->get_epoch(), protocol::TurnWait::kFollowers);
}

void Lane::advance_calls() {
  runtime::RankEpoch& epoch = communicator_.state_->get_epoch();
  epoch.get_engine().advance_calls(epoch.get_time());
}

}  // namespace rankscan::detail
