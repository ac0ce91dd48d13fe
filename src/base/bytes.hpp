// A read-only view of encoded data.
#pragma once

#include <cstddef>
#include <span>

namespace rankscan {

using Bytes = std::span<const std::byte>;

}  // namespace rankscan
