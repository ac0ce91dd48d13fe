#include <fmt/format.h>

#include <cstddef>
#include <exception>
#include <memory>
#include <stdexcept>

#include "c_api/arguments.hpp"
#include "c_api/handles.hpp"
#include "c_api/structures.hpp"
#include "rankscan/sparse_view.hpp"

struct rankscan_step_output {
  rankscan::StepOutput& output;
  // Fails the step even if `apply` ignores the code of rankscan_append_output.
  std::exception_ptr append_error;
};

namespace rankscan::c_api {
namespace {

struct alignas(64) CacheLine {
  std::byte bytes[64];
};

std::unique_ptr<CacheLine[]> allocate_aligned(std::size_t byte_count) {
  return std::make_unique<CacheLine[]>(byte_count / sizeof(CacheLine) + 1);
}

void throw_if_collective_error(const char* error_message) {
  throw_if_transient_failure(error_message);
  throw_if_error(error_message);
}

bool has_step_function(const rankscan_step_loop& loop) { return loop.step != nullptr || loop.step_sparse != nullptr; }

// The methods of `Base`, which is StepProgram or SparseStepProgram, that are the same for both.
template <typename Base>
class CallbackProgram : public Base {
 public:
  using Parameters = StepProgram::Parameters;

  Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                            const Parameters& candidate) override {
    if (scratch_ == nullptr) scratch_ = allocate_aligned(loop_.parameter_bytes);
    std::memset(scratch_.get(), 0, loop_.parameter_bytes);
    if (loop_.get_parameters != nullptr) {
      throw_if_error(loop_.get_parameters(loop_.context, step, carry.data(), scratch_.get()));
    }
    if (candidate != nullptr && are_equal(candidate.get(), scratch_.get())) return candidate;
    return std::move(scratch_);
  }

  bool are_equal(const void* first_parameters, const void* second_parameters) override {
    if (loop_.are_equal == nullptr) return std::memcmp(first_parameters, second_parameters, loop_.parameter_bytes) == 0;
    return loop_.are_equal(loop_.context, first_parameters, second_parameters) != 0;
  }

  // `are_equal` may exist to ignore padding.
  [[nodiscard]] ProgramTraits get_traits() override {
    ProgramTraits traits{.has_step_function = has_step_function(loop_),
                         .has_parameter_bytes = loop_.are_equal == nullptr || loop_.get_parameters == nullptr};
    traits.has_constant_parameters = loop_.get_parameters == nullptr;
    return traits;
  }

  std::span<const std::byte> get_parameter_bytes(const void* parameters) override {
    return {static_cast<const std::byte*>(parameters), loop_.parameter_bytes};
  }

  bool clear_padding(std::span<std::byte> vector) noexcept override {
    const std::vector<std::byte>& mask = loop_.operation->value_mask;
    for (std::size_t index = 0; !mask.empty() && index < vector.size(); ++index)
      vector[index] &= mask[index % mask.size()];
    return true;  // Without a mask, all bytes are part of the value.
  }

 protected:
  explicit CallbackProgram(const rankscan_step_loop& loop, auto... base_arguments)
      : Base(base_arguments...), loop_(loop) {}
  ~CallbackProgram() = default;

  [[nodiscard]] const rankscan_step_loop& get_loop() const noexcept { return loop_; }

  void call_apply(auto apply_function, auto step, const void* parameters, auto* state, StepOutput& output) const {
    rankscan_step_output handle{output, nullptr};
    const char* error_message = apply_function(loop_.context, step, parameters, state, &handle);
    if (handle.append_error) std::rethrow_exception(handle.append_error);
    throw_if_error(error_message);
  }

  void call_step(auto step_function, const StepContext& context, const void* parameters, auto* state,
                 StepOutput& output) const {
    const rankscan_step_context step{context.step, context.partition, context.input.data(), context.input.size(),
                                     context.is_prediction ? 1 : 0};
    call_apply(step_function, &step, parameters, state, output);
  }

 private:
  const rankscan_step_loop& loop_;
  std::shared_ptr<CacheLine[]> scratch_;  // Reused for as long as the parameters equal the candidate.
};

class DenseProgram final : public CallbackProgram<StepProgram> {
 public:
  explicit DenseProgram(const rankscan_step_loop& loop) : CallbackProgram(loop) {}

  void fold(const StepContext& context, const void* parameters, std::span<std::byte> input) override {
    DiscardedOutput output;
    if (get_loop().step != nullptr) return apply(context, parameters, input, output);
    throw_if_error(get_loop().fold(get_loop().context, context.step, parameters, input.data()));
  }

  void apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
             StepOutput& output) override {
    if (get_loop().step != nullptr) {
      call_step(get_loop().step, context, parameters, state.data(), output);
    } else if (get_loop().apply != nullptr) {
      call_apply(get_loop().apply, context.step, parameters, state.data(), output);
    } else if (get_loop().is_in_place != 0) {
      fold(context, parameters, state);
    }
  }
};

class SparseProgram final : public CallbackProgram<SparseStepProgram> {
 public:
  explicit SparseProgram(const rankscan_step_loop& loop) : CallbackProgram(loop, loop.operation->view.element_bytes) {}

  void fold_sparse(const StepContext& context, const void* parameters, SparseVector& input) override {
    DiscardedOutput output;
    if (get_loop().step_sparse != nullptr) return apply_sparse(context, parameters, input, output);
    call_with_handle(input, [&](rankscan_sparse_vector* handle) {
      throw_if_error(get_loop().fold_sparse(get_loop().context, context.step, parameters, handle));
    });
  }

  void apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                    StepOutput& output) override {
    const auto step_function = get_loop().step_sparse;
    if (step_function == nullptr && get_loop().apply_sparse == nullptr) return fold_sparse(context, parameters, state);
    call_with_handle(state, [&](rankscan_sparse_vector* handle) {
      if (step_function != nullptr) return call_step(step_function, context, parameters, handle, output);
      call_apply(get_loop().apply_sparse, context.step, parameters, handle, output);
    });
  }

 private:
  // An invalid index is the cause of any message that the callback returns afterwards, so it takes precedence.
  static void call_with_handle(SparseVector& vector, const auto& function) {
    try {
      function(reinterpret_cast<rankscan_sparse_vector*>(&vector));
    } catch (const std::runtime_error&) {
      vector.throw_if_failed();
      throw;
    }
  }
};

OutputOptions convert_output_options(const rankscan_output_options& options) {
  OutputOptions result{.directory = options.directory == nullptr ? "" : options.directory,
                       .resume = options.resume != 0,
                       .allows_other_rank_count = options.allows_other_rank_count != 0,
                       .metadata = options.metadata == nullptr ? "" : options.metadata};
  result.identity = convert_identity(options.identity, options.identity_count, "loop->output->identity");
  assign_duration(result.checkpoint_interval, options.checkpoint_interval_ns, "loop->output->checkpoint_interval_ns");
  assign_duration(result.io_timeout, options.io_timeout_ns, "loop->output->io_timeout_ns");
  if (options.copy_count != 0) result.copy_count = options.copy_count;
  return result;
}

rankscan_step_loop_summary convert_summary(const StepLoopSummary& summary) {
  const SpeculationStatistics& statistics = summary.statistics;
  return {.struct_size = sizeof(rankscan_step_loop_summary),
          .step_count = summary.step_count,
          .is_stopped = summary.is_stopped ? 1 : 0,
          .digest = summary.digest,
          .batch_count = statistics.batch_count,
          .rollback_count = statistics.rollback_count,
          .discarded_step_count = statistics.discarded_step_count,
          .parameter_change_count = statistics.parameter_change_count,
          .mean_window = statistics.get_mean_window(),
          .chained_step_count = statistics.chained_step_count};
}

std::optional<std::size_t> find_distant_element(const rankscan_step_loop& loop, std::span<const std::byte> expected,
                                                std::span<const std::byte> actual) {
  const std::size_t element_bytes = loop.operation->view.element_bytes;
  for (std::size_t offset = 0; offset < expected.size(); offset += element_bytes) {
    if (std::memcmp(&expected[offset], &actual[offset], element_bytes) == 0) continue;
    if (loop.are_close(loop.context, &expected[offset], &actual[offset]) == 0) return offset / element_bytes;
  }
  return std::nullopt;
}

// The result refers to `loop`.
StepLoopOptions convert_loop_options(const rankscan_step_loop& loop) {
  StepLoopOptions options{.step_count = loop.step_count,
                          .partition_count = loop.partition_count,
                          .window = loop.window,
                          .commit = loop.has_blocking_commit != 0 ? Commit::kBlocking : Commit::kDeferred,
                          .is_in_place = loop.is_in_place != 0 || loop.fold_sparse != nullptr};
  options.has_uniform_parameters = loop.has_uniform_parameters != 0 || loop.get_parameters == nullptr;
  if (loop.input != nullptr) options.input = dereference_handle(loop.input, "loop->input").data_set;
  if (loop.output != nullptr) options.output = convert_output_options(read_structure(loop.output, "loop->output"));
  if (loop.are_close != nullptr) options.find_distant_element = std::bind_front(&find_distant_element, std::cref(loop));
  if (loop.is_stop_requested != nullptr) {
    options.is_stop_requested = [&loop] { return loop.is_stop_requested(loop.context) != 0; };
  }
  if (loop.on_start != nullptr) {
    options.on_start = [&loop](std::uint64_t step) { throw_if_collective_error(loop.on_start(loop.context, step)); };
  }
  if (loop.on_progress != nullptr) {
    options.on_progress = [&loop](const StepLoopProgress& progress) {
      throw_if_error(loop.on_progress(loop.context, progress.step_count, progress.saved_step_count));
    };
  }
  if (loop.on_finish == nullptr) return options;
  options.on_finish = [&loop](const StepLoopSummary& summary, std::span<const std::byte> carry) {
    const rankscan_step_loop_summary converted = convert_summary(summary);
    // The loop's snapshot lacks the alignment of an element such as rankscan_affine_map.
    const auto aligned_carry = allocate_aligned(carry.size());
    std::memcpy(aligned_carry.get(), carry.data(), carry.size());
    throw_if_collective_error(loop.on_finish(loop.context, &converted, aligned_carry.get()));
  };
  return options;
}

void check_loop_functions(const rankscan_step_loop& loop) {
  require_pointer(has_step_function(loop) || loop.fold != nullptr || loop.fold_sparse != nullptr, "loop->fold");
  const bool has_dense_pair = loop.fold != nullptr || loop.apply != nullptr;
  const bool has_sparse_pair = loop.fold_sparse != nullptr || loop.apply_sparse != nullptr;
  if (has_dense_pair && has_sparse_pair) {
    throw Error(StatusCode::kInvalidArgument, "loop sets fold or apply, and also fold_sparse or apply_sparse");
  }
  if (has_step_function(loop) &&
      (has_dense_pair || has_sparse_pair || (loop.step != nullptr && loop.step_sparse != nullptr))) {
    throw Error(StatusCode::kInvalidArgument, "loop sets step or step_sparse, and also another function of a step");
  }
  // fold and apply could not tell the partitions apart.
  if (!has_step_function(loop) && (loop.partition_count != 0 || loop.input != nullptr)) {
    throw Error(StatusCode::kInvalidArgument, "loop->partition_count and loop->input need step or step_sparse");
  }
}

void check_loop_arguments(const rankscan_step_loop& loop, const void* carry, std::size_t count,
                          const rankscan_step_loop_summary* summary) {
  if (summary != nullptr) check_structure(summary, "summary");
  require_pointer(loop.operation != nullptr, "loop->operation");
  require_pointer(loop.get_parameters != nullptr || loop.parameter_bytes == 0, "loop->get_parameters");
  check_loop_functions(loop);
  require_pointer(carry != nullptr, "carry");
  if (loop.get_parameters != nullptr && loop.parameter_bytes == 0) {
    throw Error(StatusCode::kInvalidArgument, "loop->parameter_bytes is 0, but loop->get_parameters is set");
  }
  if (count > SIZE_MAX / loop.operation->view.element_bytes) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("count is {}, so the carry's size overflows", count));
  }
}

}  // namespace
}  // namespace rankscan::c_api

using namespace rankscan;
using namespace rankscan::c_api;

rankscan_code rankscan_run_step_loop(rankscan_communicator* communicator, const rankscan_step_loop* loop, void* carry,
                                     size_t count, rankscan_step_loop_summary* summary) {
  return invoke_guarded([&] {
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    rankscan_step_loop source{};
    StepLoopOptions options;
    try {
      source = read_structure(loop, "loop");
      check_loop_arguments(source, carry, count, summary);
      options = convert_loop_options(source);
    } catch (const Error& error) {
      return target.refuse_call(error.status());
    }
    DenseProgram dense_program(source);
    SparseProgram sparse_program(source);
    const bool is_dense = source.fold != nullptr || source.step != nullptr;
    StepProgram& program = is_dense ? static_cast<StepProgram&>(dense_program) : sparse_program;
    const OperatorView& operation = source.operation->view;
    const std::span carry_bytes(static_cast<std::byte*>(carry), count * operation.element_bytes);
    const StepLoopSummary result = run_step_loop(target, operation, program, carry_bytes, options);
    if (summary != nullptr) write_structure(summary, "summary", convert_summary(result));
    return Status();
  });
}

void* rankscan_touch_element(rankscan_sparse_vector* vector, size_t index) {
  return reinterpret_cast<SparseVector*>(vector)->touch_element(index);
}

rankscan_code rankscan_append_output(rankscan_step_output* output, const void* bytes, size_t byte_count) {
  return append_guarded(output, "output", bytes, byte_count,
                        [&](std::span<const std::byte> extent) { output->output.append_bytes(extent); });
}

void rankscan_add_to_digest(rankscan_step_output* output, uint64_t value) { output->output.add_to_digest(value); }

int rankscan_is_output_stored(const rankscan_step_output* output) { return output->output.is_stored() ? 1 : 0; }
