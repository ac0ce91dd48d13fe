#include "arrays.hpp"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "interpreter.hpp"

namespace rankscan::python {
namespace {

using py::detail::npy_api;

// Never released: static destructors run after the interpreter has been finalized.
py::handle ndarray_type;
py::handle masked_array_type;
py::handle describe_dtype;
py::handle itemsize_name;
py::handle hasobject_name;
py::handle names_name;

py::array convert_with_flags(py::handle value, int flags) {
  // py::array::ensure would discard an interrupt, which NumPy checks for while it reads a sequence.
  auto array =
      py::reinterpret_steal<py::array>(npy_api::get().PyArray_FromAny_(value.ptr(), nullptr, 0, 0, flags, nullptr));
  if (!array) throw py::error_already_set();
  return array;
}

// True if NumPy reads `value` as a whole, and not item by item.
bool has_array_protocol(py::handle value) {
  return py::hasattr(value, "__array__") || py::hasattr(value, "__array_interface__") ||
         py::hasattr(value, "__array_struct__");
}

// NumPy also drops the masks of arrays inside sequences, which are searched to `max_depth`, and the mask of an array
// that an __array__ method returns.
void check_not_masked(py::handle value, py::ssize_t max_depth, const char* parameter_name) {
  PyObject* const object = value.ptr();
  if (py::type::handle_of(value).is(ndarray_type)) return;
  if (PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(masked_array_type.ptr())) != 0) {
    throw_invalid_argument("{} is or contains a masked array, whose mask would be ignored; use numpy.ma.filled()",
                           parameter_name);
  }
  if (!PyList_CheckExact(object) && !PyTuple_CheckExact(object)) {
    if (PyLong_Check(object) || PyFloat_CheckExact(object) || PyUnicode_Check(object) ||
        PyObject_CheckBuffer(object) != 0)
      return;
    if (has_array_protocol(value)) return check_not_masked(convert_with_flags(value, 0), 0, parameter_name);
  }
  if (max_depth == 0) return;
  for (const py::handle item : value) check_not_masked(item, max_depth - 1, parameter_name);
}

void check_plain_data(const py::array& array, const char* parameter_name) {
  if (array.dtype().attr(hasobject_name).cast<bool>()) {
    throw_invalid_argument("{} has dtype {}, which holds Python objects", parameter_name, array.dtype());
  }
  check_not_masked(array, 0, parameter_name);
}

void mark_value_bytes(const py::dtype& dtype, std::span<std::byte> mask) {
  const py::dtype base(dtype.attr("base"));  // The item type of a subarray, or else `dtype` itself.
  if (base.attr("names").is_none()) {
    // The x87 format has a mantissa of 64 bits, and uses 10 of its bytes.
    const auto code = base.attr("char").cast<char>();
    const bool is_x87 = std::numeric_limits<long double>::digits == 64 && (code == 'g' || code == 'G');
    const bool is_native = base.attr("isnative").cast<bool>();
    for (std::size_t index = 0; index < mask.size(); ++index) {
      const std::size_t native_index = is_native ? index : mask.size() - 1 - index;
      if (!is_x87 || native_index % sizeof(long double) < 10) mask[index] = std::byte{0xff};
    }
    return;
  }
  for (std::size_t offset = 0; offset < mask.size(); offset += get_item_bytes(base)) {
    for (const py::handle name : base.attr("names")) {
      const py::tuple field(base.attr("fields")[name]);
      const py::dtype field_dtype(field[0]);
      mark_value_bytes(field_dtype, mask.subspan(offset + field[1].cast<std::size_t>(), get_item_bytes(field_dtype)));
    }
  }
}

}  // namespace

std::vector<std::byte> make_value_mask(const py::dtype& dtype, std::size_t item_count) {
  std::vector<std::byte> mask(item_count * get_item_bytes(dtype));
  mark_value_bytes(dtype, mask);
  return mask;
}

std::vector<std::byte> copy_without_padding(const py::array& array) {
  const std::vector<std::byte> mask = make_value_mask(array.dtype(), 1);
  const auto* const source = static_cast<const std::byte*>(array.data());
  std::vector<std::byte> bytes(get_byte_count(array));
  for (std::size_t offset = 0; offset < bytes.size(); offset += mask.size()) {
    for (std::size_t index = 0; index < mask.size(); ++index)
      bytes[offset + index] = source[offset + index] & mask[index];
  }
  return bytes;
}

bool has_padding(const py::dtype& dtype) {
  if (dtype.attr(names_name).is_none() && dtype.char_() != 'g' && dtype.char_() != 'G') return false;
  return std::ranges::count(make_value_mask(dtype, 1), std::byte{0}) != 0;
}

std::vector<std::byte> make_output_mask(const py::dtype& dtype) {
  if (dtype.attr(names_name).is_none()) return {};
  std::vector<std::byte> mask = make_value_mask(dtype, 1);
  if (std::ranges::count(mask, std::byte{0}) == 0) mask.clear();
  return mask;
}

std::size_t get_item_bytes(const py::dtype& dtype) { return dtype.attr(itemsize_name).cast<std::size_t>(); }

std::size_t get_byte_count(const py::array& array) { return array.size() * get_item_bytes(array.dtype()); }

py::array make_array(const py::dtype& dtype, Shape shape, const void* contents) {
  std::vector<py::ssize_t> strides(shape.size());
  auto stride = static_cast<py::ssize_t>(get_item_bytes(dtype));
  for (std::size_t axis = shape.size(); axis-- > 0;) {
    strides[axis] = stride;
    stride *= std::max<py::ssize_t>(shape[axis], 1);
  }
  return {dtype, py::array::ShapeContainer(shape.begin(), shape.end()), std::move(strides), contents};
}

std::string describe_array(const py::array& array) { return describe_items(array.dtype(), get_shape(array)); }

std::string describe_items(const py::dtype& dtype, Shape shape) {
  const auto dtype_text = py::reinterpret_steal<py::str>(PyObject_CallOneArg(describe_dtype.ptr(), dtype.ptr()));
  if (!dtype_text) throw py::error_already_set();
  std::string description = dtype_text.cast<std::string>() + '[';
  for (const py::ssize_t length : shape) {
    if (description.back() != '[') description += ',';
    description += std::to_string(length);
  }
  description += ']';
  return description;
}

py::array convert_to_array(py::handle value, const char* parameter_name) try {
  py::array array = convert_with_flags(value, npy_api::NPY_ARRAY_C_CONTIGUOUS_);  // It keeps a subclass.
  check_plain_data(array, parameter_name);
  const bool is_list_or_tuple = PyList_CheckExact(value.ptr()) || PyTuple_CheckExact(value.ptr());
  if (array.ndim() > 0 && !array.is(value) && (is_list_or_tuple || !has_array_protocol(value))) {
    check_not_masked(value, array.ndim(), parameter_name);
  }
  if (py::type::handle_of(array).is(ndarray_type)) return array;
  return convert_with_flags(array, npy_api::NPY_ARRAY_ENSUREARRAY_);
} catch (const py::error_already_set& error) {
  if (is_interrupt(error)) throw;
  throw_invalid_argument("{} cannot be converted to an array", parameter_name);
}

py::array require_writable_array(py::handle value, const char* parameter_name) {
  if (py::isinstance<py::array>(value)) {
    auto array = py::reinterpret_borrow<py::array>(value);
    check_plain_data(array, parameter_name);
    if (array.writeable() && (array.flags() & py::array::c_style) != 0) return array;
  }
  throw_invalid_argument("{} must be a writable, C-contiguous numpy.ndarray", parameter_name);
}

void initialize_arrays() {
  const auto import_name = [](const char* module_name, const char* name) {
    return py::getattr(py::module_::import(module_name), name).release();
  };
  ndarray_type = import_name("numpy", "ndarray");
  masked_array_type = import_name("numpy.ma", "MaskedArray");
  describe_dtype = import_name("rankscan._dtypes", "describe_dtype");
  const py::object intern_string = py::module_::import("sys").attr("intern");
  itemsize_name = intern_string("itemsize").release();
  hasobject_name = intern_string("hasobject").release();
  names_name = intern_string("names").release();
}

}  // namespace rankscan::python
