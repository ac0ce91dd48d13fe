#include "reduction.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <new>
#include <utility>
#include <vector>

#include "datatype.hpp"
#include "mpi_error.hpp"
#include "operand_storage.hpp"
#include "predefined.hpp"
#include "user_operators.hpp"

namespace rankscan::mpi {
namespace {

// Applies this rank's MPI operator to whole packed vectors, which may be those of other ranks.
struct LocalOperator {
  const Arguments& arguments;
  std::size_t byte_count;
  const UnpackedVector* lower = nullptr;  // Both are null for a packed layout.
  const UnpackedVector* upper = nullptr;

  [[nodiscard]] int get_count() const { return static_cast<int>(arguments.count); }

  // MPI_Reduce_local(a, b) computes b = a·b.
  void reduce_into(const void* lower_vector, void* upper_vector) const {
    RANKSCAN_CALL_MPI(MPI_Reduce_local, lower_vector, upper_vector, get_count(), arguments.datatype,
                      arguments.operation);
  }
};

void apply_to_packed_layout(const void* context, const void* lower, const void* upper, void* result, std::size_t) {
  const auto& local = *static_cast<const LocalOperator*>(context);
  std::memcpy(result, upper, local.byte_count);
  local.reduce_into(lower, result);
}

void apply_to_other_layout(const void* context, const void* lower, const void* upper, void* result, std::size_t) {
  const auto& local = *static_cast<const LocalOperator*>(context);
  MPI_Datatype datatype = local.arguments.datatype;
  unpack_vector(lower, local.byte_count, local.lower->get_base(), local.get_count(), datatype);
  unpack_vector(upper, local.byte_count, local.upper->get_base(), local.get_count(), datatype);
  local.reduce_into(local.lower->get_base(), local.upper->get_base());
  pack_vector(local.upper->get_base(), local.get_count(), datatype, result, local.byte_count);
}

// The result may be another rank's, and other ranks may have returned already, so the call can no longer fail.
template <OperatorView::Function kApply>
void apply_or_abort(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
  try {
    kApply(context, lower, upper, result, count);
  } catch (const MpiError& error) {
    abort_job(error);
  }
}

// The whole vector is one element, so that 4 x MPI_INT matches 1 x a contiguous type of 4. The operator is declared
// inexact, because MPI_Allreduce must give all ranks the same bits even if it rounds.
OperatorView make_view(const Reduction& reduction, OperatorView::Function apply, const LocalOperator& local) {
  return {.name = reduction.operator_name,
          .apply = apply,
          .context = &local,
          .element_bytes = reduction.byte_count,
          .can_fail = false};
}

bool overlaps_partially(const void* input, const void* output, std::size_t byte_count) {
  const auto [lower, upper] =
      std::minmax({reinterpret_cast<std::uintptr_t>(input), reinterpret_cast<std::uintptr_t>(output)});
  return lower != upper && upper - lower < byte_count;
}

// MPI does not detect a partial overlap, so the other ranks expect the call to proceed.
const void* prepare_packed_input(const Arguments& arguments, const Reduction& reduction, int rank) {
  const void* input = arguments.get_input();
  if (!arguments.has_output(rank) || !overlaps_partially(input, arguments.receive_buffer, reduction.byte_count)) {
    return input;
  }
  return std::memmove(arguments.receive_buffer, input, reduction.byte_count);
}

Call make_call(const Arguments& arguments, const Reduction& reduction, OperatorView operation, const void* input,
               void* output, int rank) {
  operation.identity = nullptr;  // MPI_Exscan leaves rank 0's receive buffer untouched; it may even be null.
  Call call{.collective = arguments.collective,
            .root = arguments.root,
            .count = reduction.byte_count / operation.element_bytes,
            .input = input,
            .operation = operation};
  const bool is_reduction =
      arguments.collective == Collective::kReduce || arguments.collective == Collective::kAllReduce;
  if (arguments.has_output(rank)) (is_reduction ? call.total : call.prefix) = output;
  return call;
}

Call make_packed_call(const Arguments& arguments, const Reduction& reduction, const OperatorView& operation, int rank) {
  return make_call(arguments, reduction, operation, prepare_packed_input(arguments, reduction, rank),
                   arguments.receive_buffer, rank);
}

Status run_with_packing(const Arguments& arguments, const Reduction& reduction, const void* input,
                        Communicator& communicator) {
  const auto count = static_cast<int>(arguments.count);
  std::unique_ptr<OperandStorage> operands;
  std::vector<std::byte> packed;
  try {
    operands = acquire_operand_storage(reduction.layout, count, arguments.datatype);
    packed.resize(reduction.byte_count);
    pack_vector(input, count, arguments.datatype, packed.data(), packed.size());
  } catch (const std::bad_alloc&) {
    return communicator.fail_call(
        {StatusCode::kResourceExhausted, "cannot allocate two operands with the extent of the datatype"});
  } catch (const MpiError& error) {
    return communicator.fail_call({StatusCode::kInvalidArgument, error.what()});
  }
  const LocalOperator local{arguments, reduction.byte_count, &operands->lower, &operands->upper};
  const OperatorView operation = make_view(reduction, &apply_or_abort<apply_to_other_layout>, local);
  Status status =
      communicator.run(make_call(arguments, reduction, operation, packed.data(), packed.data(), communicator.rank()));
  cache_operand_storage(std::move(operands));
  if (status.ok() && arguments.has_output(communicator.rank())) {
    unpack_vector(packed.data(), packed.size(), arguments.receive_buffer, count, arguments.datatype);
  }
  return status;
}

}  // namespace

std::optional<Reduction> classify_reduction(const Arguments& arguments, std::size_t max_bytes) {
  if (arguments.count <= 0 || arguments.datatype == MPI_DATATYPE_NULL) return std::nullopt;
  Reduction reduction{.operator_name = "MPI user operator"};
  if (const PredefinedOperator* operation = find_predefined_operator(arguments.operation)) {
    const PredefinedType* type = find_predefined_type(arguments.datatype);
    if (type == nullptr || (type->group & operation->type_groups) == 0) return std::nullopt;
    reduction.operator_name = operation->name;
    reduction.builtin = find_builtin_view(*operation, *type);
    reduction.is_predefined = true;
  } else if (!is_user_operator(arguments.operation)) {
    return std::nullopt;
  }
  // The progress thread must not call MPI_Reduce_local or a user's function.
  if (arguments.request && !reduction.builtin) return std::nullopt;
  MPI_Count element_bytes = 0;
  RANKSCAN_CALL_MPI(MPI_Type_size_x, arguments.datatype, &element_bytes);
  const std::size_t limit = std::min<std::size_t>(max_bytes, reduction.builtin ? kMaxCallBytes : kMaxSegmentBytes);
  if (element_bytes <= 0 || arguments.count > static_cast<MPI_Count>(limit) / element_bytes) return std::nullopt;
  reduction.byte_count = arguments.count * element_bytes;
  if (!reduction.builtin) reduction.layout = get_layout(arguments.datatype, element_bytes);
  return reduction;
}

Status execute_reduction(const Arguments& arguments, const Reduction& reduction, Communicator& communicator) {
  if (reduction.layout != kPackedLayout) {
    return run_with_packing(arguments, reduction, arguments.get_input(), communicator);
  }
  const LocalOperator local{arguments, reduction.byte_count};
  const OperatorView operation =
      reduction.builtin ? *reduction.builtin : make_view(reduction, &apply_or_abort<apply_to_packed_layout>, local);
  return communicator.run(make_packed_call(arguments, reduction, operation, communicator.rank()));
}

Call make_builtin_call(const Arguments& arguments, const Reduction& reduction) {
  int rank = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_rank, arguments.communicator, &rank);
  return make_packed_call(arguments, reduction, reduction.builtin.value(), rank);
}

}  // namespace rankscan::mpi
