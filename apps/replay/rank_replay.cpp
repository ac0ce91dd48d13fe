#include "replay/rank_replay.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "replay/collectives.hpp"

namespace rankscan::replay {
namespace {

constexpr unsigned kHalfDigestBits = 32;

// A rank keeps a snapshot and writes its records about every 2,048 events, and at least every 32 steps. This bounds
// both the work that a recovery repeats and the size of a batch.
std::uint64_t choose_history_interval(const Partition& partition) {
  const std::uint64_t part_length = partition.event_count / partition.step_count / partition.rank_count;
  return std::bit_floor(std::clamp<std::uint64_t>(2048 / (part_length + 1), 1, 32));
}

}  // namespace

RankReplay::RankReplay(Communicator& communicator, const ReplayConfig& config)
    : communicator_(communicator),
      kernel_(config.input),
      partition_(kernel_.get_source().select_rank(config.step_count, communicator.size(), communicator.rank())),
      rank_(communicator.rank()),
      commit_(config.is_blocking ? Commit::kBlocking : Commit::kDeferred),
      history_interval_(choose_history_interval(partition_)),
      state_{.books = kernel_.get_source().get_opening_books()},
      timer_(config.step_count),
      identity_{.input_fingerprint = kernel_.get_source().get_fingerprint(),
                .event_count = partition_.event_count,
                .book_count = state_.books.size(),
                .fee_rate = config.input.fee_rate.numerator,
                .step_count = partition_.step_count,
                .rank_count = partition_.rank_count},
      history_(state_) {
  fee_rates_.assign(state_.books.size(), config.input.fee_rate);
  if (!config.output_directory.empty()) {
    output_ = std::make_unique<OutputCoordinator>(communicator, config, identity_);
  }
}

[[gnu::hot]] ReplayResult RankReplay::run_attempt(bool is_host_leader, Observer* observer) {
  observer_ = observer;
  requests_ = {};
  check_same_parameters();
  restore_state(is_host_leader);
  communicator_.reset_statistics();
  if (observer_ != nullptr) {
    observer_->on_start(first_step_);
  }
  if (!std::exchange(is_timer_started_, true)) {
    timer_.start();
  }
  while (state_.step < partition_.step_count) {
    run_step();
  }
  timer_.stop();
  // The caller knows the start-up time; a restarted rank does not.
  apps::LoopReport report = apps::gather_loop_report(communicator_, timer_, sizeof(AffineMap), 0);
  finish_steps();
  return {state_, std::move(report)};
}

// Each host reads its own command line and its own copy of the input.
void RankReplay::check_same_parameters() {
  RunIdentity reference = identity_;
  communicator_.broadcast(std::span(&reference, 1), 0).throw_if_failed();
  check_same_run(reference, identity_, "rank 0");
}

void RankReplay::restore_state(bool is_host_leader) {
  std::uint64_t max_step = partition_.step_count;
  if (output_) {
    max_step = output_->open(is_host_leader);
    if (const std::optional<Checkpoint>& checkpoint = output_->get_writer().get_stored_checkpoint()) {
      history_.set_checkpoint(checkpoint->snapshot);
    }
  }
  state_ = select_latest_snapshot(communicator_, history_.find_latest(max_step));
  first_step_ = state_.step;
  previous_digest_ = 0;
}

[[gnu::hot]] void RankReplay::run_step() {
  maps_.assign(std::max<std::size_t>(state_.books.size(), kCounterCount), {});
  const std::span<AffineMap> maps = maps_;
  kernel_.fold_events(partition_.get_range(state_.step, rank_), fee_rates_, maps);
  maps[kDigestLowCounter].counter = static_cast<std::uint32_t>(previous_digest_);
  maps[kDigestHighCounter].counter = static_cast<std::uint32_t>(previous_digest_ >> kHalfDigestBits);
  maps[kSignalCounter].counter = output_ ? output_->get_signals(is_history_step()) : 0;

  Request& request = requests_[state_.step % 2];
  request = start_scan(maps);
  const Provisional value = request.wait_provisional();
  value.status.throw_if_failed();
  // This step's scan carried the previous step's agreement, so this wait sends nothing.
  requests_[(state_.step + 1) % 2].wait().throw_if_failed();

  const std::span<const AffineMap> total = value.get_total<AffineMap>();
  const std::int64_t signals = total[kSignalCounter].counter;
  state_.digest += static_cast<std::uint64_t>(total[kDigestLowCounter].counter) +
                   (static_cast<std::uint64_t>(total[kDigestHighCounter].counter) << kHalfDigestBits);
  on_committed(signals);
  replay_events(value.get_prefix<AffineMap>(), maps[kRecordCounter].counter);
  ++state_.step;
  if (rank_ == 0 || is_history_step() || state_.step == partition_.step_count) {
    store_total(total, state_);
  }
  timer_.record_step();
  if (observer_ != nullptr) {
    observer_->on_step(state_.step);
  }
  if (output_ && OutputCoordinator::is_pause_requested(signals)) {
    request.wait().throw_if_failed();
    output_->wait_for_writers();
  }
}

// A blocking call copies its outputs, and a deferred call is read where the library computed it.
[[gnu::hot]] Request RankReplay::start_scan(std::span<const AffineMap> maps) {
  if (rank_ == 0) {
    load_initial_value(state_, initial_);
  }
  const CallOptions<AffineMap> options = with_initial(initial_, commit_);
  if (commit_ == Commit::kDeferred) {
    return communicator_.start_exclusive_scan_with_total(maps, {}, {}, operation_, options);
  }
  outputs_.resize(2 * maps.size());
  const std::span<AffineMap> outputs = outputs_;
  return communicator_.start_exclusive_scan_with_total(maps, outputs.first(maps.size()), outputs.last(maps.size()),
                                                       operation_, options);
}

// All steps before state_.step are committed, and at a history step state_ is their complete result.
[[gnu::hot]] void RankReplay::on_committed(std::int64_t signals) {
  if (is_history_step()) {
    history_.add_recent(state_);
  }
  if (!output_) {
    return;
  }
  if (state_.step > first_step_) {
    output_->get_writer().commit_step(state_.step - 1);
  }
  if (is_history_step()) {
    output_->get_writer().flush();
  }
  const Snapshot* saved = output_->on_signals(signals, state_);
  if (saved != nullptr && observer_ != nullptr) {
    observer_->on_saved(saved->step);
  }
}

[[gnu::hot]] void RankReplay::replay_events(std::span<const AffineMap> prefix, std::uint64_t record_count) {
  Record* records = output_ ? output_->get_writer().begin_extent(state_.step, record_count) : nullptr;
  maps_.assign(prefix.begin(), prefix.end());
  records_.clear();
  previous_digest_ = kernel_.replay_events(partition_.get_range(state_.step, rank_), fee_rates_, maps_,
                                           records != nullptr ? &records_ : nullptr);
  if (records != nullptr) {
    std::ranges::copy(records_, records);
    output_->get_writer().end_extent(prefix[kRecordCounter].counter, previous_digest_);
  }
}

void RankReplay::finish_steps() {
  for (Request& request : requests_) {
    request.wait().throw_if_failed();
  }
  state_.digest += reduce_sum(communicator_, previous_digest_);
  history_.add_recent(state_);
  if (output_) {
    output_->get_writer().commit_step(state_.step - 1);
    output_->finish(state_);
    if (observer_ != nullptr) {
      observer_->on_saved(state_.step);
    }
  }
}

}  // namespace rankscan::replay
