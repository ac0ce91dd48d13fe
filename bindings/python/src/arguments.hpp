// Checks and converts the arguments that loops and data sets share. All of it requires the GIL.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "array_communicator.hpp"
#include "arrays.hpp"
#include "rankscan/output.hpp"

namespace rankscan::python {

std::uint64_t convert_count(py::handle value, std::uint64_t min_value, const char* parameter_name);
std::filesystem::path convert_path(py::handle path);
RunIdentity convert_identity(const py::object& identity);
// JSON, or an empty string for None.
std::string convert_metadata(py::handle metadata);
// None keeps `duration`.
void assign_duration(std::chrono::nanoseconds& duration, const py::object& seconds, const char* parameter_name);

// The bytes of a bytes-like object, or of an array in C order with its padding set to zero.
class DataArgument {
 public:
  explicit DataArgument(const py::object& data);
  DataArgument(const DataArgument&) = delete;
  DataArgument& operator=(const DataArgument&) = delete;

  [[nodiscard]] std::span<const std::byte> get_bytes() const { return bytes_; }
  // `offsets` are indices of the data's rows, which ascend from 0 to the row count. Returns them in bytes.
  [[nodiscard]] std::vector<std::size_t> convert_offsets(py::handle offsets) const;

 private:
  py::object owner_;
  std::vector<std::byte> copy_;  // Only of an array with padding.
  std::span<const std::byte> bytes_;
  std::size_t row_count_ = 0;
};

ArrayCommunicator& require_communicator(py::handle communicator);

// An exception of `convert`, which reads the arguments of a collective call, fails that call on all ranks.
void convert_collective_arguments(ArrayCommunicator& communicator, const std::function<void()>& convert);

}  // namespace rankscan::python
