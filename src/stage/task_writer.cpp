#include "stage/task_writer.hpp"

#include <fmt/core.h>

namespace rankscan::stage {

TaskWriter::TaskWriter(const TaskContext& context, std::uint64_t step_count, std::uint64_t partition_count,
                       input::ChunkBuilder& builder, ChunkSender& sender)
    : context_(context),
      step_count_(step_count),
      partition_count_(partition_count),
      builder_(builder),
      sender_(sender) {
  builder_.clear();  // The thread's previous task may have thrown.
}

void TaskWriter::append(std::uint64_t step, std::uint64_t partition, std::span<const std::byte> bytes) {
  if (step >= step_count_ || partition >= partition_count_) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("task {} appends to step {} of partition {}, but the data set has {} steps and {} partitions",
                    context_.task_index, step, partition, step_count_, partition_count_));
  }
  while (true) {
    bytes = bytes.subspan(builder_.append(step, partition, bytes));
    if (bytes.empty()) return;
    send_chunk();
  }
}

void TaskWriter::send_chunk() {
  if (context_.stop_token.stop_requested()) throw Error(StatusCode::kInterrupted, "the task was stopped");
  const input::Chunk chunk = builder_.finish_chunk(context_.task_index, output_.chunks.size());
  output_.chunks.push_back(chunk.descriptor);
  sender_.send_chunk(chunk, context_.stop_token);
  builder_.clear();
}

TaskOutput TaskWriter::finish_task() {
  if (!builder_.is_empty()) send_chunk();
  return std::move(output_);
}

}  // namespace rankscan::stage
