#include <fmt/format.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <stdexcept>

#include "c_api/handles.hpp"
#include "rankscan/affine.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::c_api {
namespace {

constexpr int kBuiltinKindCount = RANKSCAN_LOGICAL_XOR + 1;
constexpr int kDataTypeCount = RANKSCAN_FLOAT64 + 1;
constexpr std::uint32_t kKnownFlags = RANKSCAN_OPERATOR_EXACT | RANKSCAN_OPERATOR_ELEMENT_WISE |
                                      RANKSCAN_OPERATOR_INFALLIBLE | RANKSCAN_OPERATOR_EXACT_IDENTITY;

static_assert(RANKSCAN_LOGICAL_XOR == static_cast<int>(BuiltinOperator::kLogicalXor));
static_assert(RANKSCAN_FLOAT64 == static_cast<int>(DataType::kFloat64));
static_assert(sizeof(rankscan_affine_map) == sizeof(AffineMap));
static_assert(offsetof(rankscan_affine_map, counter) == offsetof(AffineMap, counter));
static_assert(offsetof(rankscan_affine_map, translation) == offsetof(AffineMap, translation));

// An undefined combination has a null `view.apply`.
auto make_builtin_table() {
  std::array<std::array<rankscan_operator, kDataTypeCount>, kBuiltinKindCount> table;
  for (int kind = 0; kind < kBuiltinKindCount; ++kind) {
    for (int type = 0; type < kDataTypeCount; ++type) {
      table[kind][type].view = find_builtin_operator(static_cast<BuiltinOperator>(kind), static_cast<DataType>(type))
                                   .value_or(OperatorView{});
    }
  }
  return table;
}

void apply_user_function(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
  const auto& operation = *static_cast<const rankscan_operator*>(context);
  const char* error_message = operation.function(operation.context, lower, upper, result, count);
  if (error_message == nullptr) return;
  if (operation.view.can_fail) throw std::runtime_error(error_message);
  // Other ranks may have returned success already, so the call can no longer fail.
  fmt::print(stderr, "rankscan: operator {} has RANKSCAN_OPERATOR_INFALLIBLE and returned an error: {}\n",
             operation.name, error_message);
  std::abort();
}

void check_operator_arguments(rankscan_operator_function function, std::size_t element_bytes, std::uint32_t flags) {
  dereference_argument(function, "function");
  if (element_bytes == 0 || element_bytes > kMaxSegmentBytes) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("element_bytes is {}, expected 1 to {}", element_bytes, kMaxSegmentBytes));
  }
  if ((flags & ~kKnownFlags) != 0) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("flags has the unknown bits {:#x}", flags & ~kKnownFlags));
  }
}

}  // namespace
}  // namespace rankscan::c_api

using namespace rankscan::c_api;

const rankscan_operator* rankscan_get_builtin_operator(int kind, int data_type) {
  // Neither function's operators are ever destroyed: a program may use them in its exit handlers.
  static const auto& table = *new auto(make_builtin_table());
  if (kind < 0 || kind >= kBuiltinKindCount || data_type < 0 || data_type >= kDataTypeCount) return nullptr;
  const rankscan_operator& operation = table[kind][data_type];
  return operation.view.apply == nullptr ? nullptr : &operation;
}

const rankscan_operator* rankscan_get_affine_operator() {
  static const auto& affine = *new auto(rankscan::make_affine_operator());
  static const auto& operation = *new rankscan_operator{.view = affine.get_view()};
  return &operation;
}

rankscan_code rankscan_create_operator(const char* name, rankscan_operator_function function, void* context,
                                       const void* identity, size_t element_bytes, uint32_t flags,
                                       rankscan_operator** operation) {
  return invoke_guarded([&] {
    dereference_argument(operation, "operation") = nullptr;
    check_operator_arguments(function, element_bytes, flags);
    auto created = std::make_unique<rankscan_operator>();
    created->name = &dereference_argument(name, "name");
    created->function = function;
    created->context = context;
    if (identity != nullptr) {
      created->identity.resize(element_bytes / sizeof(std::max_align_t) + 1);
      std::memcpy(created->identity.data(), identity, element_bytes);
    }
    created->view = {.name = created->name,
                     .apply = &apply_user_function,
                     .context = created.get(),
                     .identity = identity == nullptr ? nullptr : created->identity.data(),
                     .element_bytes = element_bytes,
                     .can_fail = (flags & RANKSCAN_OPERATOR_INFALLIBLE) == 0,
                     .is_exact = (flags & RANKSCAN_OPERATOR_EXACT) != 0,
                     .is_element_wise = (flags & RANKSCAN_OPERATOR_ELEMENT_WISE) != 0,
                     .has_exact_identity = (flags & RANKSCAN_OPERATOR_EXACT_IDENTITY) != 0};
    *operation = created.release();
    return rankscan::Status();
  });
}

rankscan_code rankscan_set_value_mask(rankscan_operator* operation, const void* mask) {
  return invoke_guarded([&] {
    rankscan_operator& target = dereference_argument(operation, "operation");
    const std::byte* const bytes = &dereference_argument(static_cast<const std::byte*>(mask), "mask");
    target.value_mask.assign(bytes, bytes + target.view.element_bytes);
    target.view.value_mask = target.value_mask.data();
    return rankscan::Status();
  });
}

void rankscan_destroy_operator(rankscan_operator* operation) { delete operation; }
