#include "agent/supervisor/host_memory.hpp"

#include "base/assert.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "system/process_info.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::agent {
namespace {

// A rank's record is its process, or one of these.
constexpr pid_t kUnassigned = 0;
constexpr pid_t kNotStarted = -1;
constexpr pid_t kSucceeded = -2;

}  // namespace

struct HostMemory::Header {
  std::atomic<std::size_t> current_slot;
  std::array<std::size_t, 2> state_bytes;
  std::atomic<int> open_pipe_count;
  std::atomic<bool> is_declared_complete;
  std::atomic<bool> are_ranks_signalled;
};

// With a lesser alignment, Clang would call libatomic.
struct alignas(std::uint64_t) HostMemory::ConnectedProcess {
  pid_t process;
  std::uint32_t start_time;  // The low bits, so that one instruction writes the record.
};

std::vector<HostMemory> HostMemory::create(const job::LaunchOptions& options, std::size_t local_host_count) {
  static_assert(std::atomic<ConnectedProcess>::is_always_lock_free);
  // Over twice the size of a membership and a proposal without compression. The memory is sparse.
  const std::size_t rank_count = options.rank_count;
  const std::size_t slot_bytes = 65536 + std::size_t{512} * options.get_host_count() + 96 * rank_count +
                                 2 * protocol::OutputRegistry::get_max_bytes(options.get_host_count());
  const std::size_t host_bytes = protocol::round_up(
      sizeof(Header) + rank_count * (sizeof(ConnectedProcess) + sizeof(pid_t)) + 2 * slot_bytes, protocol::kPageBytes);
  const std::shared_ptr<std::byte> memory = map_inherited_memory(local_host_count * host_bytes);
  std::vector<HostMemory> hosts;
  hosts.reserve(local_host_count);
  for (std::size_t index = 0; index < local_host_count; ++index) {
    hosts.push_back({{memory, memory.get() + index * host_bytes}, rank_count, slot_bytes});
  }
  return hosts;
}

void HostMemory::store_state(Bytes encoded_state) const {
  if (encoded_state.size() > slot_bytes_) encoded_state = {};
  Header& header = get_header();
  const std::size_t slot = 1 - header.current_slot;
  std::ranges::copy(encoded_state, get_slot(slot));
  header.state_bytes.at(slot) = encoded_state.size();
  header.current_slot = slot;
}

protocol::DurableState HostMemory::load_state() const {
  const std::size_t slot = get_header().current_slot;
  return decode_fields<protocol::DurableState>({get_slot(slot), get_header().state_bytes.at(slot)})
      .value_or(protocol::DurableState());
}

// New ranks are recorded first, so that the host never appears to have completed while it has ranks to run.
void HostMemory::assign_ranks(const std::vector<int>& previous_ranks, const std::vector<int>& ranks) const {
  RANKSCAN_ASSERT(std::ranges::is_sorted(ranks));
  for (const int rank : ranks) {
    if (get_rank_status(rank) == kUnassigned) get_rank_status(rank) = kNotStarted;
  }
  for (const int rank : previous_ranks) {
    if (!std::ranges::binary_search(ranks, rank)) get_rank_status(rank) = kUnassigned;
  }
}

void HostMemory::record_rank_start(int rank, pid_t process) const {
  const pid_t previous_status = get_rank_status(rank).exchange(process);
  RANKSCAN_ASSERT(process > 0 && previous_status != kUnassigned && previous_status != kSucceeded);
}

void HostMemory::record_rank_success(int rank) const {
  const pid_t previous_status = get_rank_status(rank).exchange(kSucceeded);
  RANKSCAN_ASSERT(previous_status > 0);
}

bool HostMemory::has_rank_succeeded(int rank) const { return get_rank_status(rank) == kSucceeded; }

std::map<pid_t, int> HostMemory::list_started_ranks() const {
  std::map<pid_t, int> ranks;
  for (int rank = 0; std::cmp_less(rank, rank_count_); ++rank) {
    if (const pid_t process = get_rank_status(rank); process > 0) ranks[process] = rank;
  }
  return ranks;
}

std::vector<int> HostMemory::list_assigned_ranks() const {
  std::vector<int> ranks;
  for (int rank = 0; std::cmp_less(rank, rank_count_); ++rank) {
    if (get_rank_status(rank) != kUnassigned) ranks.push_back(rank);
  }
  return ranks;
}

bool HostMemory::have_all_ranks_succeeded() const {
  const std::vector<int> ranks = list_assigned_ranks();
  return !ranks.empty() && std::ranges::all_of(ranks, [this](int rank) { return has_rank_succeeded(rank); });
}

std::vector<int> HostMemory::collect_completed_ranks() const {
  if (have_all_ranks_succeeded()) return list_assigned_ranks();
  assign_ranks(list_assigned_ranks(), {});
  get_signal_flag() = false;
  return {};
}

void HostMemory::record_connected_process(int rank, pid_t process) const {
  RANKSCAN_ASSERT(rank >= 0 && std::cmp_less(rank, rank_count_));
  const std::uint64_t start_time = read_start_time(process);
  if (start_time != 0)
    get_connected_processes()[rank] = ConnectedProcess{process, static_cast<std::uint32_t>(start_time)};
}

std::optional<pid_t> HostMemory::find_connected_process(int rank) const {
  const ConnectedProcess stored = get_connected_processes()[rank];
  if (stored.process <= 0 || static_cast<std::uint32_t>(read_start_time(stored.process)) != stored.start_time)
    return std::nullopt;
  return stored.process;
}

std::set<pid_t> HostMemory::list_connected_processes() const {
  std::set<pid_t> connected_processes;
  for (int rank = 0; std::cmp_less(rank, rank_count_); ++rank) {
    if (const std::optional<pid_t> connected_process = find_connected_process(rank))
      connected_processes.insert(*connected_process);
  }
  return connected_processes;
}

std::atomic<bool>& HostMemory::get_signal_flag() const { return get_header().are_ranks_signalled; }

std::atomic<int>& HostMemory::get_open_pipe_count() const { return get_header().open_pipe_count; }

std::atomic<bool>& HostMemory::get_completion_flag() const { return get_header().is_declared_complete; }

HostMemory::Header& HostMemory::get_header() const { return *reinterpret_cast<Header*>(memory_.get()); }

std::span<std::atomic<HostMemory::ConnectedProcess>> HostMemory::get_connected_processes() const {
  return {reinterpret_cast<std::atomic<ConnectedProcess>*>(memory_.get() + sizeof(Header)), rank_count_};
}

std::span<std::atomic<pid_t>> HostMemory::get_rank_statuses() const {
  return {reinterpret_cast<std::atomic<pid_t>*>(get_connected_processes().data() + rank_count_), rank_count_};
}

std::atomic<pid_t>& HostMemory::get_rank_status(int rank) const {
  RANKSCAN_ASSERT(rank >= 0 && std::cmp_less(rank, rank_count_));
  return get_rank_statuses()[rank];
}

std::byte* HostMemory::get_slot(std::size_t index) const {
  return reinterpret_cast<std::byte*>(get_rank_statuses().data() + rank_count_) + index * slot_bytes_;
}

}  // namespace rankscan::agent
