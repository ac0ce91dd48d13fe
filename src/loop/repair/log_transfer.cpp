#include "loop/repair/log_transfer.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstring>

#include "base/lane.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

using Clock = std::chrono::steady_clock;

// The last entry exceeds the limit, so both are below a power of two.
constexpr std::size_t kMinTransferBytes = std::size_t{14} << 10U;
constexpr std::size_t kMaxTransferBytes = 256 * kMinTransferBytes;
// A short transfer can fit the burst of a rate limiter, and so overstate the rate.
constexpr std::size_t kMaxGrowthFactor = 4;
constexpr int kTransfersPerTimeout = 4;

// Each entry follows its size.
std::vector<std::byte> join_entries(const storage::LogEntries& entries) {
  std::vector<std::byte> bytes;
  for (const std::vector<std::byte>& entry : entries) {
    const std::uint64_t entry_bytes = entry.size();
    const std::size_t offset = bytes.size();
    bytes.resize(offset + sizeof(entry_bytes));
    std::memcpy(&bytes[offset], &entry_bytes, sizeof(entry_bytes));
    bytes.insert(bytes.end(), entry.begin(), entry.end());
  }
  return bytes;
}

void append_entries(std::span<const std::byte> bytes, std::uint64_t first_step, std::span<LogSegment* const> segments) {
  for (std::uint64_t step = first_step; !bytes.empty(); ++step) {
    std::uint64_t entry_bytes = 0;
    std::memcpy(&entry_bytes, bytes.data(), sizeof(entry_bytes));
    const std::span<const std::byte> entry = bytes.subspan(sizeof(entry_bytes), entry_bytes);
    bytes = bytes.subspan(sizeof(entry_bytes) + entry_bytes);
    for (LogSegment* const segment : segments) {
      if (segment->get_received_end() == step && step < segment->steps.end)
        segment->entries.emplace_back(entry.begin(), entry.end());
    }
  }
}

}  // namespace

std::size_t choose_transfer_bytes(std::size_t byte_count, std::chrono::duration<double> duration,
                                  std::chrono::duration<double> timeout) {
  const double factor = std::min<double>(timeout / kTransfersPerTimeout / duration, kMaxGrowthFactor);
  const auto limit = static_cast<std::size_t>(static_cast<double>(byte_count) * factor);
  return std::bit_floor(std::clamp(limit, kMinTransferBytes, kMaxTransferBytes) / kMinTransferBytes) *
         kMinTransferBytes;
}

RepairOutcome transfer_log_entries(LogSource& source, storage::StepRange& steps, std::span<LogSegment* const> segments,
                                   bool must_stop) {
  RepairOutcome outcome = must_stop ? RepairOutcome::kStopped : RepairOutcome::kRunning;
  Communicator& communicator = source.broadcaster.get_communicator();
  const bool is_reader = communicator.rank() == source.reader_index;
  std::vector<std::byte> bytes;
  std::array<std::uint64_t, 4> header{};
  auto& [agreed_outcome, byte_count, entry_count, lane_index] = header;
  if (is_reader && !must_stop) {
    if (const auto entries =
            source.reader.read_entries(source.log_rank, steps, std::max(source.transfer_bytes, kMinTransferBytes))) {
      bytes = join_entries(*entries);
      byte_count = bytes.size();
      entry_count = entries->size();
      lane_index = detail::Lane(communicator).get_geometry().lane_index;
      if (entries->empty()) outcome = RepairOutcome::kFailed;
    }
  }
  agreed_outcome = static_cast<std::uint64_t>(outcome);
  communicator.all_reduce(header, header, make_max_operator<std::uint64_t>()).throw_if_failed();
  outcome = static_cast<RepairOutcome>(agreed_outcome);
  if (outcome != RepairOutcome::kRunning || entry_count == 0) return outcome;

  const storage::StepRange sent_steps{steps.begin, steps.begin + entry_count};
  const bool needs_entries = std::ranges::any_of(
      segments, [&](const LogSegment* segment) { return !segment->steps.intersect(sent_steps).is_empty(); });
  bytes.resize(is_reader || needs_entries ? byte_count : 0);
  const Clock::time_point start_time = Clock::now();
  source.broadcaster.broadcast_bytes({source.reader_index, static_cast<int>(lane_index), byte_count}, bytes);
  source.transfer_bytes = choose_transfer_bytes(byte_count, Clock::now() - start_time, communicator.get_timeout());
  append_entries(bytes, sent_steps.begin, segments);
  steps.begin = sent_steps.end;
  return outcome;
}

}  // namespace rankscan::loop
