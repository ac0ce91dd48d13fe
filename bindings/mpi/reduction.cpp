#include "reduction.hpp"

#include <algorithm>
#include <cstring>
#include <vector>

#include "datatype.hpp"
#include "predefined.hpp"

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
    PMPI_Reduce_local(lower_vector, upper_vector, get_count(), arguments.datatype, arguments.operation);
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

// The whole vector is one element, so that 4 x MPI_INT matches 1 x a contiguous type of 4. The operator is declared
// inexact, because MPI_Allreduce must give all ranks the same bits even if it rounds.
OperatorView make_view(const Reduction& reduction, OperatorView::Function apply, const LocalOperator& local) {
  return {.name = reduction.operator_name,
          .apply = apply,
          .context = &local,
          .element_bytes = reduction.byte_count,
          .can_fail = false};
}

bool has_output(const Arguments& arguments, int rank) {
  if (arguments.collective == Collective::kReduce) return rank == arguments.root;
  return arguments.collective != Collective::kExclusiveScan || rank != 0;
}

Status run_call(const Arguments& arguments, const Reduction& reduction, OperatorView operation, const void* input,
                void* output, Communicator& communicator) {
  operation.identity = nullptr;  // MPI_Exscan leaves rank 0's receive buffer untouched; it may even be null.
  Call call{.collective = arguments.collective,
            .root = arguments.root,
            .count = reduction.byte_count / operation.element_bytes,
            .input = input,
            .operation = operation};
  const bool is_reduction =
      arguments.collective == Collective::kReduce || arguments.collective == Collective::kAllReduce;
  if (has_output(arguments, communicator.rank())) (is_reduction ? call.total : call.prefix) = output;
  return communicator.run(call);
}

Status run_with_packing(const Arguments& arguments, const Reduction& reduction, const void* input,
                        Communicator& communicator) {
  const auto count = static_cast<int>(arguments.count);
  const UnpackedVector lower(count, arguments.datatype);
  const UnpackedVector upper(count, arguments.datatype);
  const LocalOperator local{arguments, reduction.byte_count, &lower, &upper};
  std::vector<std::byte> packed(reduction.byte_count);
  pack_vector(input, count, arguments.datatype, packed.data(), packed.size());
  Status status = run_call(arguments, reduction, make_view(reduction, &apply_to_other_layout, local), packed.data(),
                           packed.data(), communicator);
  if (status.ok() && has_output(arguments, communicator.rank())) {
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
    if (operation->builtin && type->data_type) {
      reduction.builtin = find_builtin_operator(*operation->builtin, *type->data_type);
    }
  }
  MPI_Count element_bytes = 0;
  PMPI_Type_size_x(arguments.datatype, &element_bytes);
  const std::size_t limit = std::min<std::size_t>(max_bytes, reduction.builtin ? kMaxCallBytes : kMaxSegmentBytes);
  if (element_bytes <= 0 || arguments.count > static_cast<MPI_Count>(limit) / element_bytes) return std::nullopt;
  reduction.byte_count = arguments.count * element_bytes;
  return reduction;
}

bool has_valid_buffers(const Arguments& arguments, const Communicator& communicator) {
  if (arguments.root < 0 || arguments.root >= communicator.size()) return false;
  if (arguments.collective == Collective::kReduce && communicator.rank() != arguments.root) {
    return arguments.send_buffer != MPI_IN_PLACE;
  }
  return arguments.receive_buffer != MPI_IN_PLACE;
}

Status execute_reduction(const Arguments& arguments, const Reduction& reduction, Communicator& communicator) {
  const void* input = arguments.send_buffer == MPI_IN_PLACE ? arguments.receive_buffer : arguments.send_buffer;
  if (reduction.builtin) {
    return run_call(arguments, reduction, *reduction.builtin, input, arguments.receive_buffer, communicator);
  }
  if (!is_packed_layout(arguments.datatype, reduction.byte_count / arguments.count)) {
    return run_with_packing(arguments, reduction, input, communicator);
  }
  const LocalOperator local{arguments, reduction.byte_count};
  return run_call(arguments, reduction, make_view(reduction, &apply_to_packed_layout, local), input,
                  arguments.receive_buffer, communicator);
}

}  // namespace rankscan::mpi
