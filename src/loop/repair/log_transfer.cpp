#include "loop/repair/log_transfer.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>

#include "base/lane.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

using Clock = std::chrono::steady_clock;

// The last entry exceeds the limit, so both are below a power of two.
constexpr std::size_t kMinTransferBytes = std::size_t{224} << 10U;
constexpr std::size_t kMaxTransferBytes = 16 * kMinTransferBytes;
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

std::size_t choose_transfer_bytes(const LogSource& source) {
  const std::chrono::duration<double> max_time =
      source.broadcaster.get_communicator().get_timeout() / kTransfersPerTimeout;
  return static_cast<std::size_t>(
      std::clamp<double>(source.bytes_per_second * max_time.count(), kMinTransferBytes, kMaxTransferBytes));
}

}  // namespace

RepairOutcome transfer_log_entries(LogSource& source, storage::StepRange& steps, std::span<LogSegment* const> segments,
                                   bool must_stop) {
  RepairOutcome outcome = must_stop ? RepairOutcome::kStopped : RepairOutcome::kRunning;
  Communicator& communicator = source.broadcaster.get_communicator();
  const bool is_reader = communicator.rank() == source.reader_index;
  std::vector<std::byte> bytes;
  std::array<std::uint64_t, 4> header{};
  auto& [agreed_outcome, byte_count, entry_count, lane_index] = header;
  if (is_reader && !must_stop) {
    if (const auto entries = source.reader.read_entries(source.log_rank, steps, choose_transfer_bytes(source))) {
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
  source.bytes_per_second =
      static_cast<double>(byte_count) / std::chrono::duration<double>(Clock::now() - start_time).count();
  append_entries(bytes, sent_steps.begin, segments);
  steps.begin = sent_steps.end;
  return outcome;
}

}  // namespace rankscan::loop
