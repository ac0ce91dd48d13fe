// Gives equal floating-point numbers equal bytes, for the verification of a step loop.
#pragma once

#include <pybind11/numpy.h>

#include <cstddef>
#include <functional>

namespace rankscan::python {

// The result replaces each -0.0 with 0.0, and each NaN with one NaN, in `byte_count` bytes of items of `dtype`. It does
// not need the GIL. It is empty unless `dtype` has native fields of float32, float64 or their complex types.
std::function<void(std::byte* items)> make_number_normalizer(const pybind11::dtype& dtype, std::size_t byte_count);

}  // namespace rankscan::python
