// The DataSetWriter of one task. It sends each chunk as soon as it is full, so a task's output can have any size.
#pragma once

#include "stage/chunk_sender.hpp"

namespace rankscan::stage {

// A task's entry in the log. Chunk ids are hashes of the content, so two runs have equal ones only for equal output.
struct TaskOutput {
  std::vector<input::ChunkDescriptor> chunks{};
  std::vector<std::byte> summary{};

  static auto get_fields(auto& self) { return std::tie(self.chunks, self.summary); }
};

class TaskWriter final : public DataSetWriter {
 public:
  TaskWriter(const TaskContext& context, std::uint64_t step_count, std::uint64_t partition_count,
             input::ChunkBuilder& builder, ChunkSender& sender);

  void append(std::uint64_t step, std::uint64_t partition, std::span<const std::byte> bytes) override;
  void set_summary(std::span<const std::byte> summary) override {
    output_.summary.assign(summary.begin(), summary.end());
  }
  [[nodiscard]] const TaskContext& get_context() const noexcept override { return context_; }

  [[nodiscard]] TaskOutput finish_task();

 private:
  void send_chunk();

  const TaskContext& context_;
  std::uint64_t step_count_;
  std::uint64_t partition_count_;
  input::ChunkBuilder& builder_;
  ChunkSender& sender_;
  TaskOutput output_;
};

}  // namespace rankscan::stage
