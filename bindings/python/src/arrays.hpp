// Creates, checks and describes NumPy arrays.
//
// pybind11 before 2.12 reads a dtype with the memory layout of NumPy 1, and under NumPy 2 gets wrong sizes without an
// error. Use these functions instead of itemsize(), nbytes(), dtype::flags() and array constructors without strides.
#pragma once

#include <pybind11/numpy.h>

#include <cstddef>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "interpreter.hpp"

namespace rankscan::python {

using Shape = std::span<const py::ssize_t>;

template <typename... Arguments>
[[noreturn]] void throw_invalid_argument(const char* format, const Arguments&... arguments) {
  throw std::invalid_argument(py::str(format).format(arguments...));
}

inline Shape get_shape(const py::array& array) { return {array.shape(), static_cast<std::size_t>(array.ndim())}; }
std::size_t get_item_bytes(const py::dtype& dtype);
std::size_t get_byte_count(const py::array& array);

// `item_count` items of `dtype` in which exactly the padding bytes are 0, as in OperatorView::value_mask.
std::vector<std::byte> make_value_mask(const py::dtype& dtype, std::size_t item_count);
// Returns the bytes of `array`, which is C-contiguous, with all padding set to zero.
std::vector<std::byte> copy_without_padding(const py::array& array);
bool has_padding(const py::dtype& dtype);
// For Call::output_mask; empty unless `dtype` is a padded record. In a view such as books[["price"]], the padding holds
// the other fields.
std::vector<std::byte> make_output_mask(const py::dtype& dtype);

// A new C-contiguous array. `contents` is copied if it is not null.
py::array make_array(const py::dtype& dtype, Shape shape, const void* contents = nullptr);

// The dtype and the shape, such as "<f8[2,3]".
std::string describe_array(const py::array& array);
std::string describe_items(const py::dtype& dtype, Shape shape);

// The following throw std::invalid_argument. That includes masked arrays, whose mask would be dropped, and elements
// that refer to Python objects, which only one process has.

// Copies only what is not a C-contiguous array already.
py::array convert_to_array(py::handle value, const char* parameter_name);
py::array require_writable_array(py::handle value, const char* parameter_name);

// Call it once, when the module is imported.
void initialize_arrays();

}  // namespace rankscan::python
