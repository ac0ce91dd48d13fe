#include "protocol/messaging/message_outbox.hpp"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/assert.hpp"
#include "base/fragments.hpp"

namespace rankscan::protocol {

// The entry's count of ready instructions publishes it.
struct MessageOutbox::Table {
  struct alignas(std::uint64_t) AlignedRange : OffsetRange {};
  static_assert(std::atomic<AlignedRange>::is_always_lock_free);

  struct Row {
    std::atomic<std::uint32_t> instruction_index;
    std::atomic<AlignedRange> range;
  };

  std::atomic<ExecutionIndex> execution;
  std::atomic<std::uint32_t> row_count;
  std::uint32_t used_bytes;  // Only the leader accesses it.
  std::array<Row, 511> rows;
};

MessageOutbox::MessageOutbox(std::span<std::byte> memory, ExecutionIndex execution)
    : table_(*reinterpret_cast<Table*>(memory.data())),
      payloads_(memory.subspan(sizeof(Table))),
      execution_(execution) {
  RANKSCAN_ASSERT(memory.size() >= sizeof(Table) && memory.size() <= UINT32_MAX);
}

std::span<std::byte> MessageOutbox::get_free_bytes() {
  if (table_.execution.load(std::memory_order_relaxed) != execution_) {
    table_.execution.store(execution_, std::memory_order_relaxed);
    table_.row_count.store(0, std::memory_order_relaxed);
    table_.used_bytes = 0;
  }
  if (table_.row_count.load(std::memory_order_relaxed) == table_.rows.size()) return {};
  return payloads_.subspan(table_.used_bytes);
}

void MessageOutbox::add_message(std::uint32_t instruction_index, Bytes message) {
  const auto begin = static_cast<std::uint32_t>(message.data() - payloads_.data());
  const OffsetRange range{begin, static_cast<std::uint32_t>(begin + message.size())};
  const std::uint32_t row_count = table_.row_count.load(std::memory_order_relaxed);
  RANKSCAN_ASSERT(row_count < table_.rows.size() && range.end <= payloads_.size());
  table_.rows[row_count].instruction_index.store(instruction_index, std::memory_order_relaxed);
  table_.rows[row_count].range.store({range}, std::memory_order_relaxed);
  table_.row_count.store(row_count + 1, std::memory_order_release);
  table_.used_bytes = std::max(table_.used_bytes, range.end);
}

std::optional<Bytes> MessageOutbox::find_message(std::uint32_t instruction_index) const {
  if (table_.execution.load(std::memory_order_relaxed) != execution_) return std::nullopt;
  for (const Table::Row& row : std::span(table_.rows).first(table_.row_count.load(std::memory_order_acquire))) {
    if (row.instruction_index.load(std::memory_order_relaxed) != instruction_index) continue;
    const OffsetRange range = row.range.load(std::memory_order_relaxed);
    return payloads_.subspan(range.begin, range.get_size());
  }
  return std::nullopt;
}

}  // namespace rankscan::protocol
