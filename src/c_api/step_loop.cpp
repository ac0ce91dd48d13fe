#include <fmt/format.h>

#include <cstddef>
#include <exception>
#include <memory>
#include <stdexcept>

#include "c_api/handles.hpp"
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

void throw_if_error(const char* error_message) {
  if (error_message != nullptr) throw std::runtime_error(error_message);
}

// The loop recovers from the transient failure of a callback's collective call only if it gets that call's status.
void throw_if_collective_error(const char* error_message) {
  const Status& failure = get_latest_failure();
  if (failure.is_transient() && error_message == failure.message().c_str()) throw Error(failure);
  throw_if_error(error_message);
}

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
    ProgramTraits traits{.has_parameter_bytes = loop_.are_equal == nullptr || loop_.get_parameters == nullptr};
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

  void call_apply(auto apply_function, std::uint64_t step, const void* parameters, auto* state,
                  StepOutput& output) const {
    rankscan_step_output handle{output, nullptr};
    const char* error_message = apply_function(loop_.context, step, parameters, state, &handle);
    if (handle.append_error) std::rethrow_exception(handle.append_error);
    throw_if_error(error_message);
  }

 private:
  const rankscan_step_loop& loop_;
  std::shared_ptr<CacheLine[]> scratch_;  // Reused for as long as the parameters equal the candidate.
};

class DenseProgram final : public CallbackProgram<StepProgram> {
 public:
  explicit DenseProgram(const rankscan_step_loop& loop) : CallbackProgram(loop) {}

  void fold(const StepContext& context, const void* parameters, std::span<std::byte> input) override {
    throw_if_error(get_loop().fold(get_loop().context, context.step, parameters, input.data()));
  }

  void apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
             StepOutput& output) override {
    if (get_loop().apply != nullptr) {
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
    call_with_handle(input, [&](rankscan_sparse_vector* handle) {
      throw_if_error(get_loop().fold_sparse(get_loop().context, context.step, parameters, handle));
    });
  }

  void apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                    StepOutput& output) override {
    if (get_loop().apply_sparse == nullptr) return fold_sparse(context, parameters, state);
    call_with_handle(state, [&](rankscan_sparse_vector* handle) {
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

void require_pointer(bool is_present, const char* parameter_name) {
  if (!is_present) throw Error(StatusCode::kInvalidArgument, fmt::format("{} is NULL", parameter_name));
}

void assign_duration(std::chrono::nanoseconds& duration, std::int64_t value_ns, const char* field_name) {
  if (value_ns < 0) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("loop->output->{} is negative: {}", field_name, value_ns));
  }
  if (value_ns > 0) duration = std::chrono::nanoseconds(value_ns);
}

OutputOptions convert_output_options(const rankscan_output_options& options) {
  check_struct_size(options.struct_size, sizeof(options), "loop->output");
  OutputOptions result{.directory = options.directory == nullptr ? "" : options.directory,
                       .resume = options.resume != 0,
                       .allows_other_rank_count = options.allows_other_rank_count != 0,
                       .metadata = options.metadata == nullptr ? "" : options.metadata};
  require_pointer(options.identity != nullptr || options.identity_count == 0, "loop->output->identity");
  for (const rankscan_identity_entry& entry : std::span(options.identity, options.identity_count)) {
    require_pointer(entry.name != nullptr && entry.value != nullptr, "a name or value of loop->output->identity");
    result.identity.emplace_back(entry.name, entry.value);
  }
  assign_duration(result.checkpoint_interval, options.checkpoint_interval_ns, "checkpoint_interval_ns");
  assign_duration(result.io_timeout, options.io_timeout_ns, "io_timeout_ns");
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

// The result refers to `loop`.
StepLoopOptions convert_loop_options(const rankscan_step_loop& loop) {
  StepLoopOptions options{.step_count = loop.step_count,
                          .window = loop.window,
                          .commit = loop.has_blocking_commit != 0 ? Commit::kBlocking : Commit::kDeferred,
                          .is_in_place = loop.is_in_place != 0 || loop.fold_sparse != nullptr};
  options.has_uniform_parameters = loop.has_uniform_parameters != 0 || loop.get_parameters == nullptr;
  if (loop.output != nullptr) options.output = convert_output_options(*loop.output);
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
  // Always set, because it adds a barrier, and a program may set on_finish on one rank only.
  options.on_finish = [&loop](const StepLoopSummary& summary, std::span<const std::byte> carry) {
    if (loop.on_finish == nullptr) return;
    const rankscan_step_loop_summary converted = convert_summary(summary);
    // The loop's snapshot lacks the alignment of an element such as rankscan_affine_map.
    const auto aligned_carry = allocate_aligned(carry.size());
    std::memcpy(aligned_carry.get(), carry.data(), carry.size());
    throw_if_collective_error(loop.on_finish(loop.context, &converted, aligned_carry.get()));
  };
  return options;
}

void check_loop_arguments(const rankscan_step_loop* loop, const void* carry, std::size_t count,
                          const rankscan_step_loop_summary* summary) {
  require_pointer(loop != nullptr, "loop");
  check_struct_size(loop->struct_size, sizeof(*loop), "loop");
  if (summary != nullptr) check_struct_size(summary->struct_size, sizeof(*summary), "summary");
  require_pointer(loop->operation != nullptr, "loop->operation");
  require_pointer(loop->get_parameters != nullptr || loop->parameter_bytes == 0, "loop->get_parameters");
  require_pointer(loop->fold != nullptr || loop->fold_sparse != nullptr, "loop->fold");
  if ((loop->fold != nullptr || loop->apply != nullptr) &&
      (loop->fold_sparse != nullptr || loop->apply_sparse != nullptr)) {
    throw Error(StatusCode::kInvalidArgument, "loop sets fold or apply, and also fold_sparse or apply_sparse");
  }
  require_pointer(carry != nullptr, "carry");
  if (loop->get_parameters != nullptr && loop->parameter_bytes == 0) {
    throw Error(StatusCode::kInvalidArgument, "loop->parameter_bytes is 0, but loop->get_parameters is set");
  }
  if (count > SIZE_MAX / loop->operation->view.element_bytes) {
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
    StepLoopOptions options;
    try {
      check_loop_arguments(loop, carry, count, summary);
      options = convert_loop_options(*loop);
    } catch (const Error& error) {
      return target.fail_call(error.status());
    }
    DenseProgram dense_program(*loop);
    SparseProgram sparse_program(*loop);
    StepProgram& program = loop->fold != nullptr ? static_cast<StepProgram&>(dense_program) : sparse_program;
    const OperatorView& operation = loop->operation->view;
    const std::span carry_bytes(static_cast<std::byte*>(carry), count * operation.element_bytes);
    const StepLoopSummary result = run_step_loop(target, operation, program, carry_bytes, options);
    if (summary != nullptr) *summary = convert_summary(result);
    return Status();
  });
}

void* rankscan_touch_element(rankscan_sparse_vector* vector, size_t index) {
  return reinterpret_cast<SparseVector*>(vector)->touch_element(index);
}

rankscan_code rankscan_append_output(rankscan_step_output* output, const void* bytes, size_t byte_count) {
  return invoke_guarded([&] {
    rankscan_step_output& target = dereference_argument(output, "output");
    try {
      require_pointer(bytes != nullptr || byte_count == 0, "bytes");
      target.output.append_bytes({static_cast<const std::byte*>(bytes), byte_count});
    } catch (...) {
      target.append_error = std::current_exception();
      throw;
    }
    return Status();
  });
}

void rankscan_add_to_digest(rankscan_step_output* output, uint64_t value) { output->output.add_to_digest(value); }

int rankscan_is_output_stored(const rankscan_step_output* output) { return output->output.is_stored() ? 1 : 0; }
