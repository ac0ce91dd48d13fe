#include "input/cell_reader.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "input/linked_stop_source.hpp"
#include "input/task_stop_token.hpp"
#include "rankscan/recovery.hpp"
#include "system/host_error.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::input {
namespace {

constexpr std::uint64_t kMinBlockBytes = 8 << 10U;
constexpr std::uint64_t kMaxBlockBytes = 64 << 10U;
constexpr std::uint64_t kBytesOfAllPartitions = 16 << 20U;  // Of one block.
constexpr std::uint64_t kMinCachedBytes = 4 << 20U;
constexpr std::size_t kReadAheadBlockCount = 4;
// Of each partition, whatever their size: one for a loop's folds, one for its applications, and those that are loading.
constexpr std::size_t kMinCachedBlockCount = 2 + kReadAheadBlockCount;
constexpr std::size_t kMaxThreadCount = 4;
constexpr std::chrono::milliseconds kStopPollInterval{20};
// A shorter wait, as for one lost connection, is not worth a recovery.
constexpr std::chrono::seconds kHandoverDelay{1};

std::uint64_t choose_block_bytes(std::uint64_t partition_count) {
  return std::clamp(kBytesOfAllPartitions / partition_count, kMinBlockBytes, kMaxBlockBytes);
}

std::uint64_t count_block_bytes(const CellBlock& block) {
  constexpr std::uint64_t kSlotBytes = 256;  // So that empty blocks are evicted too.
  return kSlotBytes + block.bytes.size() + std::span(block.cells).size_bytes();
}

[[noreturn]] void throw_stopped() { throw Error(StatusCode::kInterrupted, "a read of a data set was stopped"); }

}  // namespace

CellReader::CellReader(std::shared_ptr<const DataSetState> set, const DataSetReaderOptions& options)
    : set_(std::move(set)),
      user_stop_token_(options.stop_token),
      partition_count_(std::clamp<std::uint64_t>(options.partition_count, 1, kMaxDataSetPartitionCount)),
      max_cached_bytes_(std::max(kMinCachedBytes, 8 * partition_count_ * choose_block_bytes(partition_count_))),
      loader_(std::make_shared<const BlockLoader>(*set_, choose_block_bytes(partition_count_))) {
  if (options.is_lockstep) host_read_ahead_.emplace(*set_, loader_->get_plan(), HostReadAhead::Scope::kRunning);
  CellRange cells = options.scanned_cells;
  cells.end_partition = std::min(cells.end_partition, set_->get_record()->definition.partition_count);
  if (cells.first_partition < cells.end_partition) scanner_.emplace(*set_, cells);
}

CellReader::~CellReader() { stop_source_.request_stop(); }

[[gnu::hot]] std::optional<Bytes> CellReader::read_cell(std::uint64_t step, std::uint64_t partition,
                                                        std::chrono::nanoseconds timeout) {
  const SetDefinition& definition = set_->get_record()->definition;
  if (step >= definition.step_count || partition >= definition.partition_count) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("cannot read step {} of partition {}: the data set has {} steps and {} partitions", step,
                            partition, definition.step_count, definition.partition_count));
  }
  if (scanner_ && timeout == kNoTimeout && !has_scanner_failed_ && scanner_->has_cell(step, partition)) {
    if (const std::optional<Bytes> cell = scan_cell(*scanner_, step, partition)) return cell;
    has_scanner_failed_ = true;
  }
  if (step < latest_steps_.begin || step >= latest_steps_.end) {
    latest_block_ = loader_->get_plan().find_block(step);
    latest_steps_ = loader_->get_plan().get_steps(latest_block_);
  }
  if (const auto entry = slots_.find(make_key(partition, latest_block_)); entry != slots_.end()) {
    if (const std::optional<CellBlock>& block = entry->second.block) return block->find_cell(step);
  }
  const CellBlock* const block = load_block(partition, latest_block_, timeout);
  return block != nullptr ? std::optional(block->find_cell(step)) : std::nullopt;
}

std::string CellReader::describe_unreachable_cell() const {
  return set_->get_remote()->get_client().describe_blocked_transfer();
}

void CellReader::throw_if_removed() const {
  if (set_->is_removed()) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the data set in {} was removed", set_->get_files()->get_path()));
  }
}

std::optional<Bytes> CellReader::scan_cell(CellScanner& scanner, std::uint64_t step, std::uint64_t partition) const {
  if (const std::optional<Bytes> cell = scanner.find_cell(step, partition)) return *cell;
  throw_if_removed();
  const LinkedStopSource stop_source(user_stop_token_, get_task_stop_token());
  if (scanner.load_window(step, partition, stop_source.get_token())) return scanner.find_cell(step, partition).value();
  if (stop_source.get_token().stop_requested()) throw_stopped();
  return std::nullopt;
}

CellReader::Slot& CellReader::add_slot(std::uint64_t key) {
  const auto [entry, is_new] = slots_.try_emplace(key);
  if (is_new) keys_.push_back(key);
  return entry->second;
}

const CellBlock* CellReader::load_block(std::uint64_t partition, std::size_t block, std::chrono::nanoseconds timeout) {
  throw_if_removed();
  const auto deadline =
      timeout == kNoTimeout ? std::chrono::steady_clock::time_point::max() : std::chrono::steady_clock::now() + timeout;
  if (host_read_ahead_) host_read_ahead_->advance_to(block);
  evict_blocks(make_key(partition, block));
  Slot& slot = add_slot(make_key(partition, block));
  slot.failure.throw_if_failed();
  if (!slot.result.valid()) slot.block = loader_->load_locally(partition, block, buffers_);
  while (!slot.block) {
    if (!slot.result.valid()) start_load(slot, partition, block, true);
    *slot.is_needed = true;
    if (AwaitedRead* const read = timeout == kNoTimeout ? AwaitedRead::find_current() : nullptr) {
      if (!wait_for_load(slot, std::chrono::steady_clock::now() + kHandoverDelay))
        hand_over_blocked_read(*read, partition, block);
    } else if (!wait_for_load(slot, deadline)) {
      return nullptr;
    }
  }
  const CellBlock& loaded = *slot.block;
  cached_bytes_ += count_block_bytes(loaded);
  const std::size_t end_block = std::min(block + 1 + kReadAheadBlockCount, loader_->get_plan().get_block_count());
  if (!loaded.was_slow) return &loaded;
  for (std::size_t next_block = block + 1; next_block < end_block; ++next_block) {
    const std::uint64_t key = make_key(partition, next_block);
    if (!slots_.contains(key)) start_load(add_slot(key), partition, next_block, false);
  }
  return &loaded;
}

void CellReader::hand_over_blocked_read(AwaitedRead& read, std::uint64_t partition, std::size_t block) const {
  const std::string description = describe_unreachable_cell();
  if (description.empty()) return;
  // Only an open set gets the placement of the next epoch.
  read.start_read([set = set_, loader = loader_, partition, block](const std::stop_token& stop_token) {
    std::ignore = loader->load_from_any_host(partition, block, true, stop_token);
  });
  throw RecoveryRequest(description);
}

void CellReader::start_load(Slot& slot, std::uint64_t partition, std::size_t block, bool is_needed) {
  const std::size_t thread_index = load_count_++ % std::min<std::uint64_t>(kMaxThreadCount, partition_count_);
  if (thread_index == threads_.size()) {
    threads_.push_back(std::make_unique<storage::IoThread>(std::make_shared<IoWatchdog>(kNoTimeout)));
    if (const std::shared_ptr<const SetPlacement> placement = set_->get_remote()->get_placement()) {
      threads_.back()->submit_task([placement] { enter_host_thread(placement->layout->own_host.resources); });
    }
  }
  slot.is_needed = std::make_shared<std::atomic<bool>>(is_needed);
  const auto task = std::make_shared<std::packaged_task<std::optional<CellBlock>()>>(
      [loader = loader_, partition, block, flag = slot.is_needed, stop_token = stop_source_.get_token()] {
        return loader->load_from_any_host(partition, block, *flag, stop_token);
      });
  slot.result = task->get_future();
  threads_[thread_index]->submit_task([task] { (*task)(); });
}

// Returns false at the deadline. A load that has ended may have given up.
bool CellReader::wait_for_load(Slot& slot, std::chrono::steady_clock::time_point deadline) {
  while (slot.result.wait_until(std::min(deadline, std::chrono::steady_clock::now() + kStopPollInterval)) !=
         std::future_status::ready) {
    if (user_stop_token_.stop_requested() || get_task_stop_token().stop_requested()) throw_stopped();
    if (std::chrono::steady_clock::now() >= deadline) return false;
    if (const std::optional<IoTimeout> timeout = find_io_timeout(); timeout && timeout->is_final) {
      throw HostError(ETIMEDOUT, timeout->message);
    }
  }
  try {
    slot.block = slot.result.get();
  } catch (const Error& error) {
    slot.failure = error.status();
    throw;
  }
  return true;
}

void CellReader::evict_blocks(std::uint64_t kept_key) {
  while (!keys_.empty() && keys_.front() != kept_key) {
    const auto entry = slots_.find(keys_.front());
    const Slot& slot = entry->second;
    const bool is_released =
        loader_->get_plan().get_steps(entry->first / kMaxDataSetPartitionCount).end <= released_step_;
    const std::size_t min_slot_count = kMinCachedBlockCount * partition_count_;
    if (!is_released && (cached_bytes_ <= max_cached_bytes_ || keys_.size() <= min_slot_count)) return;
    if (slot.block) cached_bytes_ -= count_block_bytes(*slot.block);
    if (slot.is_needed) *slot.is_needed = false;
    slots_.erase(entry);
    keys_.pop_front();
  }
}

}  // namespace rankscan::input
