#include "job.hpp"

#include <algorithm>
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
#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

constexpr std::uint64_t kDefaultMaxBytes = kMaxCallBytes;
constexpr std::chrono::milliseconds kProgressInterval{1};
// One probe advances a transfer by a few fragments only.
constexpr int kProbesPerInterval = 4;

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
    return contributions;
  }

  // Returns true if all ranks are connected.
  bool agree_on_outcome(bool is_connected) {
    if (!has_failure_) gather_lengths(is_connected ? 0 : kFailureLength);
    return !has_failure_;
  }

  [[nodiscard]] bool has_failure() const { return has_failure_; }

 private:
  static constexpr int kFailureLength = -1;

  std::vector<int> gather_lengths(int length) {
    std::vector<int> lengths(size_);
    RANKSCAN_CALL_MPI(MPI_Allgather, &length, 1, MPI_INT, lengths.data(), 1, MPI_INT, world_);
    has_failure_ = std::ranges::count(lengths, kFailureLength) > 0;
    return lengths;
  }

  MPI_Comm world_;
  int size_ = 0;
  bool has_failure_ = false;
};

// Another rank may need this one to advance a transfer before it can enter the collective. No point-to-point message
// is ever sent on `world`, so the probe matches nothing and only runs MPI's progress engine. If that fails, the call is
// interrupted.
bool advance_mpi(MPI_Comm world) {
  for (int probe = 0; probe < kProbesPerInterval; ++probe) {
    int has_message = 0;
    if (PMPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, world, &has_message, MPI_STATUS_IGNORE) != MPI_SUCCESS) return false;
  }
  return true;
}

}  // namespace

std::optional<Communicator> connect_job(MPI_Comm world) {
  BootstrapExchange exchange(world);
  Bootstrap bootstrap{.all_gather = [&](const std::string& bytes) { return exchange.gather_contributions(bytes); }};
  RANKSCAN_CALL_MPI(MPI_Comm_rank, world, &bootstrap.rank);
  RANKSCAN_CALL_MPI(MPI_Comm_size, world, &bootstrap.size);
  std::optional<Communicator> communicator;
  try {
    communicator = Communicator::connect({.timeout = kNoTimeout,
                                          .agreement = Agreement::kNone,
                                          .bootstrap = bootstrap,
                                          .on_idle = [world] { return advance_mpi(world); },
                                          .idle_interval = kProgressInterval,
                                          .parenthesisation = Parenthesisation::kLayout});
  } catch (const std::exception& error) {
    if (!exchange.has_failure()) {
      std::fprintf(stderr, "rankscan_mpi: rank %d cannot connect, so all calls are forwarded to MPI: %s\n",
                   bootstrap.rank, error.what());
    }
  }
  if (!exchange.agree_on_outcome(communicator.has_value())) return std::nullopt;
  return communicator;
}

std::size_t agree_on_max_bytes(MPI_Comm world) {
  std::uint64_t max_bytes = kDefaultMaxBytes;
  if (const char* variable = std::getenv("RANKSCAN_MPI_MAX_BYTES")) {
    const std::string_view text = variable;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), max_bytes);
    if (error != std::errc() || end != text.end()) {
      throw std::invalid_argument("RANKSCAN_MPI_MAX_BYTES is \"" + std::string(text) +
                                  "\", expected a number of bytes");
    }
  }
  max_bytes = has_native_packing() ? std::min(max_bytes, kMaxCallBytes) : 0;
  RANKSCAN_CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, &max_bytes, 1, MPI_UINT64_T, MPI_MIN, world);
  return max_bytes;
}

}  // namespace rankscan::mpi
