// The collectives of one epoch, among threads.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "storage/rank_group.hpp"

namespace rankscan::test {

class ThreadEpoch {
 public:
  using Contributions = std::vector<std::vector<std::byte>>;

  explicit ThreadEpoch(std::size_t rank_count) : pending_(rank_count) {}

  // Returns the bytes of every rank. Throws Error once the epoch has failed.
  Contributions exchange_bytes(std::uint32_t rank, std::span<const std::byte> bytes) {
    std::unique_lock lock(mutex_);
    status_.throw_if_failed();
    pending_[rank].assign(bytes.begin(), bytes.end());
    const std::size_t end_count = (arrival_count_ / pending_.size() + 1) * pending_.size();
    if (++arrival_count_ == end_count) {
      result_ = pending_;
      condition_.notify_all();
    }
    condition_.wait(lock, [&] { return arrival_count_ >= end_count || !status_.ok(); });
    if (arrival_count_ < end_count) throw Error(status_);
    return result_;
  }

  // The first failure counts.
  void fail_epoch(const Status& status) {
    const std::scoped_lock lock(mutex_);
    if (status_.ok()) status_ = status;
    condition_.notify_all();
  }

  Status get_status() {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  Contributions pending_;
  Contributions result_;
  std::size_t arrival_count_ = 0;
  Status status_;
};

class ThreadGroup final : public storage::RankGroup {
 public:
  ThreadGroup(std::uint32_t rank, std::uint32_t rank_count, int host_index)
      : rank_(rank), rank_count_(rank_count), host_index_(host_index) {}

  [[nodiscard]] std::uint32_t get_rank() const override { return rank_; }
  [[nodiscard]] std::uint32_t get_rank_count() const override { return rank_count_; }
  [[nodiscard]] int get_host_index() const override { return host_index_; }

  void reduce_maxima(std::span<std::uint64_t> values) override {
    const std::vector<std::uint64_t> all_values = all_gather<std::uint64_t>(values);
    for (std::size_t index = 0; index < all_values.size(); ++index)
      values[index % values.size()] = std::max(values[index % values.size()], all_values[index]);
  }

  std::uint64_t scan_last(std::uint64_t value) override {
    std::vector<std::uint64_t> values = all_gather<std::uint64_t>({&value, 1});
    values.resize(rank_);
    std::erase(values, 0);
    return values.empty() ? 0 : values.back();
  }

  std::vector<std::byte> all_gather_bytes(std::span<const std::byte> bytes,
                                          const storage::GatherOptions& options) override {
    if (!options.maxima.empty()) reduce_maxima(options.maxima);
    return gather_bytes(bytes, true);
  }

  std::vector<std::byte> gather_bytes(std::span<const std::byte> bytes, bool is_receiver) override {
    std::vector<std::byte> all_bytes;
    for (const auto& part : epoch->exchange_bytes(rank_, bytes))
      all_bytes.insert(all_bytes.end(), part.begin(), part.end());
    if (!is_receiver) all_bytes.clear();
    return all_bytes;
  }

  std::shared_ptr<ThreadEpoch> epoch;

 private:
  std::uint32_t rank_;
  std::uint32_t rank_count_;
  int host_index_;
};

}  // namespace rankscan::test
