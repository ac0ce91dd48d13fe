#include "replay/output/output_writer.hpp"

#include <fmt/core.h>

#include <bit>
#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// The job pauses while both limits are exceeded, which bounds memory for small and for large batches.
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;
constexpr std::uint64_t kMaxQueuedTaskCount = 2;

}  // namespace

OutputWriter::OutputWriter(std::filesystem::path directory, const RunIdentity& identity, std::uint64_t rank)
    : directory_(std::move(directory)), identity_(identity), rank_(rank) {}

void OutputWriter::start_inspection(bool must_be_new) {
  ticket_ = io_thread_.submit([this, must_be_new] { inspect_directory(must_be_new); });
}

void OutputWriter::inspect_directory(bool must_be_new) {
  const std::filesystem::path part_path = get_part_path(directory_, rank_);
  const bool has_part = std::filesystem::exists(part_path);
  if (must_be_new && (has_part || std::filesystem::exists(get_checkpoint_path(directory_)))) {
    throw InputError(fmt::format("{} already holds a run; continue it with --resume, or choose another --output",
                                 directory_.string()));
  }
  stored_checkpoint_ = read_checkpoint(directory_);
  if (stored_checkpoint_) {
    check_same_run(stored_checkpoint_->identity, identity_, get_checkpoint_path(directory_).string());
  }
  if (has_part) {
    std::ignore = check_part_header(File::open_for_reading(part_path), identity_, rank_);
  }
}

void OutputWriter::start_opening(bool trusts_checkpoint, bool must_be_new) {
  ticket_ = io_thread_.submit([this, trusts_checkpoint, must_be_new] {
    if (!file_) {
      open_part(trusts_checkpoint, must_be_new);
    }
  });
}

void OutputWriter::open_part(bool trusts_checkpoint, bool must_be_new) {
  const std::uint64_t saved_step = stored_checkpoint_ ? stored_checkpoint_->snapshot.step : 0;
  step_count_ = file_.emplace(directory_, identity_, rank_, trusts_checkpoint ? saved_step : 0, must_be_new)
                    .get_initial_step_count();
  // Records that are recomputed are not durable yet, so the checkpoint must stop claiming that they are.
  if (step_count_ < saved_step) {
    std::filesystem::remove(get_checkpoint_path(directory_));
    File::open_for_reading(directory_).sync();
  }
}

void OutputWriter::start_sync(bool is_final) {
  flush();
  ticket_ = io_thread_.submit([this, is_final] {
    if (is_final) {
      file_->trim();
    }
    file_->sync();
  });
}

void OutputWriter::start_checkpoint(const Snapshot& snapshot, int host_index) {
  ticket_ = io_thread_.submit([this, checkpoint = Checkpoint{identity_, snapshot}, host_index] {
    write_checkpoint(directory_, checkpoint, host_index);
  });
}

bool OutputWriter::is_congested() const {
  return io_thread_.get_pending_count() > kMaxQueuedTaskCount &&
         queued_bytes_.load(std::memory_order_relaxed) > kMaxQueuedBytes;
}

Record* OutputWriter::begin_extent(std::uint64_t step, std::uint64_t record_count) {
  if (step < step_count_) {
    return nullptr;
  }
  batch_.resize(committed_slot_count_ + 1 + record_count);
  return batch_.data() + committed_slot_count_ + 1;
}

void OutputWriter::end_extent(std::uint64_t first_offset, std::uint64_t digest) {
  ExtentHeader extent{step_count_, first_offset, batch_.size() - committed_slot_count_ - 1, digest};
  extent.checksum = compute_checksum(extent);
  batch_[committed_slot_count_] = std::bit_cast<Record>(extent);
}

void OutputWriter::commit_step(std::uint64_t step) noexcept {
  if (step == step_count_ && batch_.size() > committed_slot_count_) {
    committed_slot_count_ = batch_.size();
    ++step_count_;
  }
}

void OutputWriter::flush() {
  batch_.resize(std::exchange(committed_slot_count_, 0));
  if (batch_.empty()) {
    return;
  }
  const std::size_t slot_count = batch_.size();
  queued_bytes_.fetch_add(slot_count * sizeof(Record), std::memory_order_relaxed);
  io_thread_.submit([this, batch = std::exchange(batch_, {})] {
    file_->append(std::as_bytes(std::span(batch)));
    queued_bytes_.fetch_sub(batch.size() * sizeof(Record), std::memory_order_relaxed);
  });
  batch_.reserve(slot_count + slot_count / 4);
}

}  // namespace rankscan::replay
