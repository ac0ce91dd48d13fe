#include "replay/worker/boundary_verification.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <stdexcept>
#include <utility>

#include "base/field_codec.hpp"
#include "rankscan/builtin_operators.hpp"
#include "replay/hash.hpp"
#include "replay/state_words.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kWordBits = 64;
// Every rank gets the results of all tasks, and each thread needs several.
constexpr std::uint64_t kJobTaskCount = 1024;
constexpr std::uint64_t kMinIntervalCount = 4;
// Of the longest band to a host's mean share. Beyond it, all hosts together read the events faster.
constexpr std::uint64_t kMaxImbalance = 4;

struct BandResult {
  std::uint64_t digest = 0;
  std::uint64_t hash_sum = 0;
  bool has_overflow = false;

  static auto get_fields(auto& self) { return std::tie(self.digest, self.hash_sum, self.has_overflow); }
};

EventRange get_interval_steps(const Partition& partition, std::size_t interval_count, std::size_t interval) {
  return Partition{partition.step_count, interval_count}.get_range(interval, 0);
}

// At the start of a step, the surcharged books follow from the positions.
std::uint64_t hash_state(SequentialState& state, const Partition& partition, std::uint64_t position) {
  if (position % partition.rank_count == 0) state.is_surcharged.clear();
  const std::vector<std::uint64_t> words = encode_state(state);
  return hash_object(hash_long_bytes(std::as_bytes(std::span(words))), position);
}

// The partitions of the longest segment.
std::uint64_t measure_longest_band(const BoundaryStates& states, std::span<const std::uint64_t> ranks) {
  std::uint64_t length = states.get_first_partition(states.get_rank_count()) -
                         states.get_first_partition(ranks.back()) + states.get_first_partition(ranks.front());
  for (std::size_t index = 1; index < ranks.size(); ++index) {
    length = std::max(length, states.get_first_partition(ranks[index]) - states.get_first_partition(ranks[index - 1]));
  }
  return length;
}

}  // namespace

std::optional<BoundaryChecker::Boundaries> BoundaryChecker::agree_on_boundaries(Communicator& communicator,
                                                                                const Partition& partition,
                                                                                const BoundaryStates& states) {
  const auto host_count = static_cast<std::uint64_t>(communicator.get_host_count());
  const auto rank = static_cast<std::uint64_t>(communicator.rank());
  std::vector<std::vector<std::uint64_t>> boundaries(
      std::min({std::max(kJobTaskCount / host_count, kMinIntervalCount), partition.step_count,
                partition.event_count / kMinVerifiedEventCount + 1}));
  const std::uint64_t word_count = (states.get_rank_count() + kWordBits - 1) / kWordBits;  // Of each interval.
  std::vector<std::uint64_t> words((boundaries.size() + 1) * word_count);  // The last are the current boundaries.
  const auto add_own_rank = [&](std::size_t row) {
    words[row * word_count + rank / kWordBits] = std::uint64_t{1} << rank % kWordBits;
  };
  if (states.is_own_boundary(states.get_first_partition(rank))) add_own_rank(boundaries.size());
  // Only a host that has the states can run their tasks, and a drain must not wait for that.
  const bool has_drain = communicator.poll_job_request() == JobRequest::kDrain;
  for (std::size_t interval = 0; interval < boundaries.size() && !has_drain; ++interval) {
    if (states.has_states(rank, get_interval_steps(partition, boundaries.size(), interval))) add_own_rank(interval);
  }
  communicator.all_reduce(words, words, make_bitwise_or_operator<std::uint64_t>()).throw_if_failed();
  std::vector<std::uint64_t> current_ranks;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::size_t row = index / word_count;
    for (std::uint64_t bits = words[index]; bits != 0; bits &= bits - 1) {
      (row < boundaries.size() ? boundaries[row] : current_ranks)
          .push_back(index % word_count * kWordBits + std::countr_zero(bits));
    }
  }
  std::uint64_t length_sum = 0;
  for (const std::vector<std::uint64_t>& ranks : boundaries) {
    if (ranks.empty()) return std::nullopt;
    length_sum += measure_longest_band(states, ranks);
  }
  const std::uint64_t band_count = std::min(host_count, partition.rank_count);
  if (length_sum * band_count > kMaxImbalance * boundaries.size() * partition.rank_count) return std::nullopt;
  return Boundaries{std::move(boundaries), std::move(current_ranks)};
}

BoundaryChecker::BoundaryChecker(const ReplayConfig& config, const Partition& partition, BoundaryStates& states,
                                 Boundaries boundaries)
    : config_(config),
      partition_(partition),
      states_(states),
      boundaries_(std::move(boundaries.by_interval)),
      current_ranks_(std::move(boundaries.current_ranks)) {
  for (std::size_t interval = 0; interval < boundaries_.size(); ++interval) {
    const std::vector<std::uint64_t>& ranks = boundaries_[interval];
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      const std::uint64_t end_rank = index + 1 < ranks.size() ? ranks[index + 1] : states_.get_rank_count();
      bands_.push_back({interval,
                        ranks[index],
                        {states_.get_first_partition(ranks[index]), states_.get_first_partition(end_rank)},
                        get_interval_steps(partition_, boundaries_.size(), interval)});
    }
  }
}

std::uint64_t BoundaryChecker::count_remote_events(const Band& band) const {
  const auto next_rank = std::ranges::upper_bound(current_ranks_, band.rank);
  const std::uint64_t local_end =
      states_.get_first_partition(next_rank == current_ranks_.end() ? states_.get_rank_count() : *next_rank);
  std::uint64_t partition_count = band.partitions.end - std::min(band.partitions.end, local_end);
  if (band.partitions.end == partition_.rank_count)
    partition_count += states_.get_first_partition(boundaries_[band.interval].front());
  return (partition_.get_step_begin(band.steps.end) - partition_.get_step_begin(band.steps.begin)) /
         partition_.rank_count * partition_count;
}

void BoundaryChecker::scatter_states(Communicator& communicator, std::span<Band> bands) {
  const auto root = static_cast<int>(bands.front().rank);
  const auto find_receiver = [&](std::size_t index) {
    return static_cast<int>((root + (index + 1) * communicator.size() / (bands.size() + 1)) % communicator.size());
  };
  std::map<int, std::vector<std::uint64_t>> steps;  // By receiver.
  for (std::size_t index = 0; index < bands.size(); ++index) {
    for (std::uint64_t step = bands[index].steps.begin; step < bands[index].steps.end; ++step)
      steps[find_receiver(index)].push_back(step);
  }
  const std::size_t word_count = count_state_words(states_.get_book_count());
  std::vector<std::uint64_t> counts(communicator.size());
  std::vector<std::uint64_t> sent_words;
  for (const auto& [receiver, receiver_steps] : steps) {
    counts[receiver] = receiver_steps.size() * word_count;
    if (communicator.rank() != root) continue;
    for (const std::uint64_t step : receiver_steps) {
      std::ranges::copy(encode_state(states_.read_state(root, step)), std::back_inserter(sent_words));
    }
  }
  std::vector<std::uint64_t> words(counts[communicator.rank()]);
  communicator.scatter(sent_words, words, root, counts).throw_if_failed();
  std::span<const std::uint64_t> remaining_words = words;
  for (const std::uint64_t step : steps[communicator.rank()]) {
    states_.add_state(bands.front().partitions.begin, step,
                      decode_state(remaining_words.first(word_count), states_.get_book_count()));
    remaining_words = remaining_words.subspan(word_count);
  }
  // This call also shows that all states are stored.
  std::array source_host{communicator.rank() == root ? host_index_ : 0};
  communicator.all_reduce(source_host, source_host, make_max_operator<int>()).throw_if_failed();
  for (Band& band : bands) band.source_host = source_host[0];
}

void BoundaryChecker::spread_remote_bands(Communicator& communicator) {
  host_index_ = communicator.get_host_index();
  std::map<std::uint64_t, std::uint64_t> event_counts;  // By boundary.
  for (const Band& band : bands_) event_counts[band.rank] += count_remote_events(band);
  // A word of a state costs the network about as much as an event, and is sent only if that saves more.
  const std::uint64_t min_event_count =
      std::max(kMinVerifiedEventCount, 2 * partition_.step_count * count_state_words(states_.get_book_count()));
  const std::size_t part_count = (communicator.get_host_count() - 1) / boundaries_.size() + 1;
  std::map<std::uint64_t, std::vector<Band>> parts;  // By boundary.
  std::erase_if(bands_, [&](const Band& band) {
    if (event_counts[band.rank] < min_event_count || count_remote_events(band) == 0) return false;
    for (std::size_t index = 0; index < part_count; ++index) {
      const EventRange steps = Partition{band.steps.end - band.steps.begin, part_count}.get_range(index, 0);
      if (steps.begin == steps.end) continue;
      parts[band.rank].push_back(
          {band.interval, band.rank, band.partitions, {band.steps.begin + steps.begin, band.steps.begin + steps.end}});
    }
    return true;
  });
  for (auto& [rank, bands] : parts) {
    scatter_states(communicator, bands);
    bands_.insert(bands_.end(), bands.begin(), bands.end());
  }
}

// The names determine all boundaries, because a later attempt of a stage with equal names keeps its results.
std::vector<Task> BoundaryChecker::list_tasks() const {
  std::vector<Task> tasks;
  tasks.reserve(bands_.size());
  for (const auto& [interval, rank, partitions, steps, source_host] : bands_) {
    tasks.push_back({fmt::format("the states of partitions {} to {} in steps {} to {}", partitions.begin,
                                 partitions.end - 1, steps.begin, steps.end - 1),
                     (partitions.end - partitions.begin) * (steps.end - steps.begin)});
  }
  return tasks;
}

TaskLocality BoundaryChecker::get_locality(std::size_t task_index) const {
  const Band& band = bands_[task_index];
  if (!states_.has_states(band.rank, band.steps)) return TaskLocality::kUnavailable;
  return band.source_host.value_or(host_index_) == host_index_ ? TaskLocality::kAvailable : TaskLocality::kPreferred;
}

std::uint64_t BoundaryChecker::find_first_boundary(std::size_t interval, std::uint64_t step) const {
  if (step == partition_.step_count) return step * partition_.rank_count;
  if (step == get_interval_steps(partition_, boundaries_.size(), interval).end) ++interval;
  return step * partition_.rank_count + states_.get_first_partition(boundaries_[interval].front());
}

EventSource BoundaryChecker::open_source(EventRange steps, EventRange partitions, const TaskContext& context) const {
  EventSource source(config_.input, context.stop_token);
  source.get_reader().select_events({partition_.get_step_begin(steps.begin), partition_.get_step_begin(steps.end)},
                                    partitions);
  return source;
}

std::vector<std::byte> BoundaryChecker::run_task(const TaskContext& context) const try {
  const Band& band = bands_[context.task_index];
  const std::uint64_t step_size = partition_.rank_count;
  const auto apply_events = [&](EventSource& source, EventRange positions, SequentialState& state) {
    replay_positions(source, config_.input.fee_rate, config_.surcharge, partition_, positions, state,
                     context.stop_token);
  };
  BandResult result;
  const auto end_segment = [&](SequentialState& state, std::uint64_t position) {
    result.hash_sum -= hash_state(state, partition_, position);
    result.digest += state.snapshot.digest;
  };
  if (band.steps.begin == 0 && band.rank == boundaries_.front().front()) {
    EventSource source = open_source({0, 1}, {0, band.partitions.begin}, context);
    SequentialState state{{.books = source.get_opening_books()}};
    apply_events(source, {0, band.partitions.begin}, state);
    end_segment(state, band.partitions.begin);
  }
  EventSource source = open_source(band.steps, band.partitions, context);
  // Of the partitions before the first boundary, if the states of partition 0 are missing.
  std::optional<EventSource> head_source;
  for (std::uint64_t step = band.steps.begin; step < band.steps.end && !context.stop_token.stop_requested(); ++step) {
    const EventRange positions{step * step_size + band.partitions.begin, step * step_size + band.partitions.end};
    SequentialState state = states_.read_state(band.rank, step);
    result.hash_sum += hash_state(state, partition_, positions.begin);
    apply_events(source, positions, state);
    const std::uint64_t end =
        band.partitions.end == step_size ? find_first_boundary(band.interval, step + 1) : positions.end;
    if (positions.end < end) {
      // The next interval can have another first boundary.
      if (const bool is_last = step + 1 == band.steps.end; is_last || !head_source) {
        head_source = open_source({step + 1, is_last ? step + 2 : band.steps.end}, {0, end - positions.end}, context);
      }
      apply_events(*head_source, {positions.end, end}, state);
    }
    end_segment(state, end);
  }
  return encode_fields(result);
} catch (const std::overflow_error&) {
  return encode_fields(BandResult{.has_overflow = true});
}

bool BoundaryChecker::is_result_confirmed(std::span<const TaskResult> tasks, const Snapshot& result) const {
  SequentialState state{result};
  BandResult total{.hash_sum = hash_state(state, partition_, partition_.step_count * partition_.rank_count)};
  for (const TaskResult& task : tasks) {
    const auto band = decode_fields<BandResult>(task.summary).value();
    total = {total.digest + band.digest, total.hash_sum + band.hash_sum, total.has_overflow || band.has_overflow};
  }
  return total.digest == result.digest && total.hash_sum == 0 && !total.has_overflow;
}

}  // namespace rankscan::replay
