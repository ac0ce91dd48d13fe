#include "job.hpp"

#include <sched.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "datatype.hpp"
#include "idle_work.hpp"
#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

MPI_Comm private_world = MPI_COMM_NULL;

std::string_view get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

int get_connect_timeout_seconds(int rank_count) { return 5 + rank_count / 256; }

// The other ranks cannot distinguish a late rank from an unreachable one.
std::string describe_connect_timeout(int rank_count, bool has_several_hosts) {
  const std::string timeout = std::to_string(get_connect_timeout_seconds(rank_count)) + " s";
  std::string cause =
      "a rank was paused or slow in MPI_Init for over " + timeout + "; set RANKSCAN_RECOVER_TIMEOUT to wait longer";
  if (has_several_hosts) {
    cause = "either " + cause + ". Or not all hosts reached the host of rank 0 over UDP within " + timeout +
            "; open all of rankscan's ports in the firewall, or set RANKSCAN_RENDEZVOUS to a reachable HOST:PORT of "
            "that host";
  }
  return cause;
}

// An all-gather in which a rank whose connect() has failed takes part once more, so that no other waits for it forever.
class BootstrapExchange {
 public:
  explicit BootstrapExchange(MPI_Comm world) : world_(world) { RANKSCAN_CALL_MPI(MPI_Comm_size, world, &size_); }

  std::vector<std::string> gather_contributions(const std::string& contribution) {
    const std::vector<int> lengths = gather_lengths(static_cast<int>(contribution.size()));
    if (has_failure_) throw Error(StatusCode::kUnavailable, "another rank failed to connect");
    std::vector<int> offsets(size_);
    std::exclusive_scan(lengths.begin(), lengths.end(), offsets.begin(), 0);
    std::string bytes(offsets.back() + lengths.back(), '\0');
    RANKSCAN_CALL_MPI(MPI_Allgatherv, contribution.data(), static_cast<int>(contribution.size()), MPI_BYTE,
                      bytes.data(), lengths.data(), offsets.data(), MPI_BYTE, world_);
    std::vector<std::string> contributions(size_);
    for (int rank = 0; rank < size_; ++rank) contributions[rank] = bytes.substr(offsets[rank], lengths[rank]);
    // The first exchange of connect() has each rank's host.
    if (!has_several_hosts_) has_several_hosts_ = std::ranges::count(contributions, contribution) != size_;
    return contributions;
  }

  // Returns true if all ranks are connected.
  bool agree_on_outcome(bool is_connected) {
    if (!has_failure_) gather_lengths(is_connected ? 0 : kFailureLength);
    return !has_failure_;
  }

  [[nodiscard]] bool has_failure() const { return has_failure_; }
  [[nodiscard]] bool has_several_hosts() const { return has_several_hosts_.value_or(true); }
  [[nodiscard]] int get_first_failed_rank() const { return first_failed_rank_; }

 private:
  static constexpr int kFailureLength = -1;

  std::vector<int> gather_lengths(int length) {
    std::vector<int> lengths(size_);
    RANKSCAN_CALL_MPI(MPI_Allgather, &length, 1, MPI_INT, lengths.data(), 1, MPI_INT, world_);
    first_failed_rank_ = static_cast<int>(std::ranges::find(lengths, kFailureLength) - lengths.begin());
    has_failure_ = first_failed_rank_ < size_;
    return lengths;
  }

  MPI_Comm world_;
  int size_ = 0;
  bool has_failure_ = false;
  int first_failed_rank_ = 0;
  std::optional<bool> has_several_hosts_;
};

// Collective. With a core for each rank, a waiting rank polls MPI without a pause, as in MPI's own collectives.
// Otherwise it must sleep, and the interval keeps the wake-ups of a core's ranks to about a tenth of its time.
std::chrono::nanoseconds choose_progress_interval() {
  constexpr std::chrono::microseconds kIntervalPerRank{50};
  constexpr std::chrono::microseconds kMaxInterval{1000};
  MPI_Comm host = MPI_COMM_NULL;
  int rank_count = 0;
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  RANKSCAN_CALL_MPI(MPI_Comm_split_type, private_world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
  RANKSCAN_CALL_MPI(MPI_Comm_size, host, &rank_count);
  RANKSCAN_CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, &cores, sizeof(cores), MPI_BYTE, MPI_BOR, host);
  RANKSCAN_CALL_MPI(MPI_Comm_free, &host);
  const int core_count = std::max(CPU_COUNT(&cores), 1);
  if (rank_count <= core_count) return {};
  return std::min(kIntervalPerRank * rank_count / core_count, kMaxInterval);
}

std::uint64_t read_max_bytes() {
  std::uint64_t max_bytes = kMaxCallBytes;
  if (const std::string_view text = get_variable("RANKSCAN_MPI_MAX_BYTES"); !text.empty()) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), max_bytes);
    if (error != std::errc() || end != text.end()) {
      throw std::invalid_argument("RANKSCAN_MPI_MAX_BYTES is \"" + std::string(text) +
                                  "\", expected a number of bytes");
    }
  }
  return has_native_packing() ? std::min(max_bytes, kMaxCallBytes) : 0;
}

bool may_forward_for_speed() {
  const std::string_view mode = get_variable("RANKSCAN_MPI_EXECUTE");
  if (!mode.empty() && mode != "all" && mode != "auto") {
    throw std::invalid_argument("RANKSCAN_MPI_EXECUTE is \"" + std::string(mode) + "\", expected auto or all");
  }
  return mode == "auto";
}

}  // namespace

void create_private_world() {
  RANKSCAN_CALL_MPI(MPI_Comm_dup, MPI_COMM_WORLD, &private_world);
  // A rank that left the start-up exchange alone would block the others.
  RANKSCAN_CALL_MPI(MPI_Comm_set_errhandler, private_world, MPI_ERRORS_ARE_FATAL);
}

void free_private_world() { RANKSCAN_CALL_MPI(MPI_Comm_free, &private_world); }

MPI_Comm get_private_world() { return private_world; }

Settings agree_on_settings() {
  std::array<std::uint64_t, 2> values = {read_max_bytes(), may_forward_for_speed() ? 1U : 0U};
  RANKSCAN_CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, values.data(), 2, MPI_UINT64_T, MPI_MIN, private_world);
  return {.max_bytes = values[0], .forwards_short_vectors = values[1] != 0};
}

std::chrono::nanoseconds get_connect_timeout(int rank_count) {
  if (!get_variable("RANKSCAN_RECOVER_TIMEOUT").empty()) return kNoTimeout;
  return std::chrono::seconds(get_connect_timeout_seconds(rank_count));
}

std::optional<Communicator> connect_job() {
  // Threads inherit a binding, so it would confine the program's OpenMP regions to one core. RANKSCAN_NO_PIN=0 is for
  // single-threaded programs with more ranks than cores, whose calls it makes faster. See
  // journal/decisions/mpi-progress.md.
  Bootstrap bootstrap{.may_bind_threads = get_variable("RANKSCAN_NO_PIN") == "0"};
  RANKSCAN_CALL_MPI(MPI_Comm_rank, private_world, &bootstrap.rank);
  RANKSCAN_CALL_MPI(MPI_Comm_size, private_world, &bootstrap.size);
  BootstrapExchange exchange(private_world);
  std::optional<ScopedWaitLimit> wait_limit;
  bootstrap.all_gather = [&](const std::string& contribution) {
    std::vector<std::string> contributions = exchange.gather_contributions(contribution);
    wait_limit.emplace(get_connect_timeout(bootstrap.size));
    return contributions;
  };
  const std::chrono::nanoseconds progress_interval = choose_progress_interval();
  // One probe advances a transfer by a few fragments only.
  const int probe_count = progress_interval.count() == 0 ? 1 : 4;
  const auto print_failure = [&](const std::string& cause) {
    std::fprintf(stderr, "rankscan_mpi: rank %d cannot connect: %s\n", bootstrap.rank, cause.c_str());
  };
  std::optional<Communicator> communicator;
  bool has_timed_out = false;
  try {
    communicator = Communicator::connect({.timeout = kNoTimeout,
                                          .bootstrap = bootstrap,
                                          .on_idle = [probe_count] { return run_idle_work(probe_count); },
                                          .idle_interval = progress_interval});
    // The ranks use other ports than the agents, and later calls have no timeout.
    communicator->barrier().throw_if_failed();
  } catch (const std::exception& error) {
    communicator.reset();
    // The rank with the earliest deadline interrupts the barrier on all ranks.
    const auto* const call_error = dynamic_cast<const Error*>(&error);
    const bool is_interrupted = call_error != nullptr && call_error->status().code() == StatusCode::kInterrupted;
    has_timed_out = wait_limit && (is_interrupted || wait_limit->has_expired());
    if (!has_timed_out && !exchange.has_failure()) print_failure(error.what());
  }
  wait_limit.reset();
  if (exchange.agree_on_outcome(communicator.has_value())) return communicator;
  if (has_timed_out && exchange.get_first_failed_rank() == bootstrap.rank)
    print_failure(describe_connect_timeout(bootstrap.size, exchange.has_several_hosts()));
  return std::nullopt;
}

}  // namespace rankscan::mpi
