#include "replay/boundary_states.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <vector>

#include "base/job_scale.hpp"
#include "rankscan/builtin_operators.hpp"
#include "replay/state_words.hpp"

namespace rankscan::replay {
namespace {

// About the size of a stored event. A state that is larger than a host's events of a step saves nothing.
constexpr std::uint64_t kMaxBytesPerEvent = 8;
constexpr std::uint64_t kSizeCheckIntervalBytes = 1 << 20;
constexpr std::byte kPresent{1};

}  // namespace

BoundaryStates::BoundaryStates(const std::string& path, const Partition& partition, std::size_t book_count,
                               std::uint64_t rank_count, std::uint64_t max_bytes)
    : file_(File::open_for_writing(path)),
      partition_(partition),
      book_count_(book_count),
      state_bytes_(count_state_words(book_count) * sizeof(std::uint64_t)),
      rank_count_(rank_count),
      max_bytes_(max_bytes) {}

void BoundaryStates::find_own_boundary(Communicator& communicator) {
  own_partition_.reset();
  const auto host_count = static_cast<std::uint64_t>(communicator.get_host_count());
  const std::uint64_t host_bytes = state_bytes_ * partition_.step_count;
  // Without states each task reads from all hosts. In a large job those requests cost more than their bytes.
  const std::uint64_t reader_count = std::min<std::uint64_t>(host_count, kMaxSmallJobHostCount);
  if (host_count == 1 || host_bytes > kMaxBytesPerEvent * partition_.event_count / reader_count) return;
  const auto rank = static_cast<std::uint64_t>(communicator.rank());
  const bool has_partitions = get_first_partition(rank) < get_first_partition(rank + 1);
  const auto host = static_cast<std::uint32_t>(communicator.get_host_index() + 1);
  const std::array<std::uint64_t, 1> own{has_partitions ? rank << 32U | host : 0};
  std::array<std::uint64_t, 1> previous{};
  communicator.exclusive_scan(own, previous, make_max_operator<std::uint64_t>()).throw_if_failed();
  if (has_partitions && static_cast<std::uint32_t>(previous[0]) != host) own_partition_ = get_first_partition(rank);
}

bool BoundaryStates::reserve_space() {
  if (unchecked_bytes_ < state_bytes_) {
    struct stat status {};
    if (::stat(file_.get_name().c_str(), &status) != 0) return false;
    const std::uint64_t used_bytes = static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
    if (used_bytes + state_bytes_ > max_bytes_) return false;
    unchecked_bytes_ = std::max(state_bytes_, std::min(kSizeCheckIntervalBytes, max_bytes_ - used_bytes));
  }
  unchecked_bytes_ -= state_bytes_;
  return true;
}

void BoundaryStates::add_state(std::uint64_t partition, std::uint64_t step, const SequentialState& state) try {
  if (!reserve_space()) return;
  const std::uint64_t rank = ((partition + 1) * rank_count_ - 1) / partition_.rank_count;
  const std::vector<std::uint64_t> words = encode_state(state);
  file_.write_at(get_state_offset(rank, step), std::as_bytes(std::span(words)));
  file_.write_at(get_flag_offset(rank, step), {&kPresent, 1});
} catch (const std::system_error&) {
  max_bytes_ = unchecked_bytes_ = 0;  // As under a limit on file sizes.
}

bool BoundaryStates::has_states(std::uint64_t rank, EventRange steps) const {
  std::vector<std::byte> flags(steps.end - steps.begin);
  return file_.read_at(get_flag_offset(rank, steps.begin), flags) == flags.size() &&
         std::ranges::count(flags, kPresent) == std::ssize(flags);
}

SequentialState BoundaryStates::read_state(std::uint64_t rank, std::uint64_t step) const {
  std::vector<std::uint64_t> words(count_state_words(book_count_));
  std::ignore = file_.read_at(get_state_offset(rank, step), std::as_writable_bytes(std::span(words)));
  return decode_state(words, book_count_);
}

}  // namespace rankscan::replay
