#pragma once

#include <optional>

#include "base/instruction_set.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::operators {

// find_builtin_operator for an instruction set that the processor supports.
[[nodiscard]] std::optional<OperatorView> find_builtin_kernel(BuiltinOperator kind, DataType type,
                                                              InstructionSet instruction_set) noexcept;

}  // namespace rankscan::operators
