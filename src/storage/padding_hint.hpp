// For the errors of the checks that compare elements byte by byte.
#pragma once

namespace rankscan {

// Ends such a message. The C++ and Python interfaces derive the padding from the element type.
inline constexpr const char* kPaddingHint = "; in C, elements with padding need an operator with a value mask";

}  // namespace rankscan
