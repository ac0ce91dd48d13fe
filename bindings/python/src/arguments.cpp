#include "arguments.hpp"

#include <algorithm>

namespace rankscan::python {

std::uint64_t convert_count(py::handle value, std::uint64_t min_value, const char* parameter_name) {
  if (PyIndex_Check(value.ptr()) == 0 || value < py::int_(min_value) || value > py::int_(UINT64_MAX)) {
    throw_invalid_argument("{} is {!r}; expected a 64-bit integer of at least {}", parameter_name, value, min_value);
  }
  return value.cast<std::uint64_t>();
}

std::filesystem::path convert_path(py::handle path) {
  return py::module_::import("os").attr("fsencode")(path).cast<std::string>();
}

RunIdentity convert_identity(const py::object& identity) {
  RunIdentity result;
  for (const auto& [name, value] : py::dict(identity)) {
    if (!py::isinstance<py::str>(name) || !py::isinstance<py::str>(value)) {
      throw_invalid_argument("identity has the item {!r}: {!r}; expected two strings", name, value);
    }
    result.emplace_back(py::str(name), py::str(value));
  }
  return result;
}

std::string convert_metadata(py::handle metadata) {
  if (metadata.is_none()) return {};
  return py::str(py::module_::import("json").attr("dumps")(metadata, py::arg("allow_nan") = false));
}

void assign_duration(std::chrono::nanoseconds& duration, const py::object& seconds, const char* parameter_name) {
  if (!seconds.is_none()) duration = convert_duration(py::float_(seconds), parameter_name);
}

DataArgument::DataArgument(const py::object& data) : owner_(data) {
  if (PyBytes_Check(data.ptr())) {
    bytes_ = std::as_bytes(std::span(data.cast<std::string_view>()));
    row_count_ = bytes_.size();
    return;
  }
  // NumPy arrays of some dtypes, such as datetime64, lack the buffer protocol.
  if (!py::isinstance<py::array>(data) && PyObject_CheckBuffer(data.ptr()) == 0) {
    throw py::type_error("data must be an array or a bytes-like object");
  }
  const py::array array = convert_to_array(data, "data");
  owner_ = array;
  bytes_ = {static_cast<const std::byte*>(array.data()), get_byte_count(array)};
  if (has_padding(array.dtype())) bytes_ = copy_ = copy_without_padding(array);
  row_count_ = array.ndim() == 0 ? 1 : array.shape(0);
}

std::vector<std::size_t> DataArgument::convert_offsets(py::handle offsets) const {
  const py::array given = convert_to_array(offsets, "offsets");
  if (given.ndim() != 1 || (given.dtype().kind() != 'i' && given.dtype().kind() != 'u')) {
    throw_invalid_argument("offsets is {!r}; expected a sequence of integers", offsets);
  }
  const py::array integers = given.attr("astype")("uint64");
  const std::span rows(static_cast<const std::uint64_t*>(integers.data()), static_cast<std::size_t>(integers.shape(0)));
  if (rows.empty() || rows.front() != 0 || rows.back() != row_count_ || !std::ranges::is_sorted(rows)) {
    throw_invalid_argument("offsets is {!r}; expected ascending indices from 0 to len(data), which is {}", offsets,
                           row_count_);
  }
  std::vector<std::size_t> result(rows.begin(), rows.end());
  for (std::size_t& offset : result) offset *= bytes_.size() / std::max<std::size_t>(row_count_, 1);
  return result;
}

ArrayCommunicator& require_communicator(py::handle communicator) {
  if (!py::isinstance<ArrayCommunicator>(communicator)) {
    throw py::type_error("communicator must be a rankscan.Communicator");
  }
  return communicator.cast<ArrayCommunicator&>();
}

void convert_collective_arguments(ArrayCommunicator& communicator, const std::function<void()>& convert) {
  try {
    convert();
  } catch (const py::error_already_set& error) {
    communicator.refuse_call(record_python_error(error));
  } catch (const std::exception& error) {
    communicator.refuse_call(error.what());
  }
}

}  // namespace rankscan::python
