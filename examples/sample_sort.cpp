// rankscan run -n 4 --max-restarts 1 -- example_sample_sort
// Sorts the keys of all ranks: each rank gets one range of them. Rank 1 is killed before the exchange of the keys.
// That call fails on all ranks and changes no buffer, the launcher restarts the rank, and all ranks sort again.
#include <algorithm>
#include <array>
#include <csignal>
#include <cstdint>
#include <iostream>
#include <numeric>
#include <random>
#include <rankscan/rankscan.hpp>
#include <vector>

using Keys = std::vector<std::uint64_t>;
using Counts = std::vector<std::uint64_t>;

// A restarted rank must get the same keys again, as it would from a file. The ranks have different numbers of them.
Keys read_keys(int rank) {
  std::mt19937_64 random(rank);
  Keys keys(100'000 + 10'000 * (rank % 8));
  for (std::uint64_t& key : keys) key = random() >> (random() % 16);
  return keys;
}

// Returns the least key of the range of each rank but rank 0. `keys` is sorted and not empty.
Keys choose_splitters(rankscan::Communicator& job, const Keys& keys) {
  constexpr std::size_t kSampleCount = 64;
  Keys samples(kSampleCount);
  for (std::size_t index = 0; index < kSampleCount; ++index) samples[index] = keys[index * keys.size() / kSampleCount];
  Keys all_samples(kSampleCount * job.size());
  job.all_gather(samples, all_samples).throw_if_failed();
  std::ranges::sort(all_samples);
  Keys splitters;
  for (int rank = 1; rank < job.size(); ++rank) splitters.push_back(all_samples[rank * kSampleCount]);
  return splitters;
}

Keys sort_keys(rankscan::Communicator& job, Keys keys) {
  std::ranges::sort(keys);
  Counts send_counts;
  auto begin = keys.begin();
  for (const std::uint64_t splitter : choose_splitters(job, keys)) {
    const auto end = std::lower_bound(begin, keys.end(), splitter);
    send_counts.push_back(end - begin);
    begin = end;
  }
  send_counts.push_back(keys.end() - begin);

  Counts receive_counts(job.size());
  job.all_to_all(send_counts, receive_counts).throw_if_failed();
  if (job.rank() == 1 && job.get_recovery_count() == 0) std::raise(SIGKILL);
  Keys range(std::reduce(receive_counts.begin(), receive_counts.end()));
  job.all_to_all(keys, range, send_counts, receive_counts).throw_if_failed();
  std::ranges::sort(range);
  return range;
}

// Rank 0 prints the number of keys, their sum modulo 2^64, and whether the ranges ascend.
void print_summary(rankscan::Communicator& job, const Keys& range) {
  struct Summary {
    std::uint64_t count, sum, first, last;
  };
  std::array own = {Summary{range.size(), std::reduce(range.begin(), range.end()), 0, 0}};
  if (!range.empty()) std::tie(own[0].first, own[0].last) = std::pair(range.front(), range.back());
  std::vector<Summary> summaries(job.rank() == 0 ? job.size() : 0);
  job.gather(own, summaries, 0).throw_if_failed();
  if (job.rank() != 0) return;
  Summary total{};
  bool is_sorted = true;
  for (const Summary& summary : summaries) {
    if (summary.count == 0) continue;
    is_sorted = is_sorted && total.last <= summary.first;
    total = {total.count + summary.count, total.sum + summary.sum, 0, summary.last};
  }
  std::cout << total.count << " keys with sum " << total.sum << (is_sorted ? " are" : " are not")
            << " sorted, recovery count " << job.get_recovery_count() << '\n';
}

int main() try {
  auto job = rankscan::Communicator::connect();
  rankscan::run_with_recovery(job, [&] {
    rankscan::restore_mark(job);  // Without a state: all ranks repeat all the work.
    print_summary(job, sort_keys(job, read_keys(job.rank())));
  }).throw_if_failed();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
