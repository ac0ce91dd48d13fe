#include "loop/repair/log_transfer.hpp"

#include <array>
#include <cstring>

#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

// Every rank holds this much during a transfer.
constexpr std::size_t kMaxTransferBytes = std::size_t{1} << 20U;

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

}  // namespace

RepairOutcome transfer_log_entries(LogSource& source, storage::StepRange& steps, std::span<LogSegment* const> segments,
                                   bool must_stop) {
  RepairOutcome outcome = must_stop ? RepairOutcome::kStopped : RepairOutcome::kRunning;
  std::vector<std::byte>& bytes = source.buffer;
  std::uint64_t byte_count = 0;
  if (source.communicator.rank() == source.reader_index && !must_stop) {
    if (const auto entries = source.reader.read_entries(source.log_rank, steps, kMaxTransferBytes)) {
      bytes = join_entries(*entries);
      byte_count = bytes.size();
      if (entries->empty()) outcome = RepairOutcome::kFailed;
    }
  }
  std::array<std::uint64_t, 2> header{static_cast<std::uint64_t>(outcome), byte_count};
  source.communicator.all_reduce(header, header, make_max_operator<std::uint64_t>()).throw_if_failed();
  outcome = static_cast<RepairOutcome>(header[0]);
  if (outcome != RepairOutcome::kRunning || header[1] == 0) return outcome;
  bytes.reserve(2 * kMaxTransferBytes);  // The last entry exceeds the limit by a varying amount.
  bytes.resize(header[1]);
  source.communicator.broadcast(bytes, source.reader_index).throw_if_failed();
  for (std::span<const std::byte> rest = bytes; !rest.empty(); ++steps.begin) {
    std::uint64_t entry_bytes = 0;
    std::memcpy(&entry_bytes, rest.data(), sizeof(entry_bytes));
    const std::span<const std::byte> entry = rest.subspan(sizeof(entry_bytes), entry_bytes);
    rest = rest.subspan(sizeof(entry_bytes) + entry_bytes);
    for (LogSegment* const segment : segments) {
      if (segment->get_received_end() == steps.begin && steps.begin < segment->steps.end)
        segment->entries.emplace_back(entry.begin(), entry.end());
    }
  }
  return outcome;
}

}  // namespace rankscan::loop
