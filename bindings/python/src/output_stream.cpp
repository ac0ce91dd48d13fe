#include "output_stream.hpp"

#include <pybind11/stl.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "rankscan/output.hpp"

namespace rankscan::python {
namespace {

class OutputStream : public OutputReader {
 public:
  OutputStream(const std::vector<std::string>& directories, bool allows_partial)
      : OutputReader(std::vector<std::filesystem::path>(directories.begin(), directories.end()), {allows_partial}) {}

  // `buffer` is a contiguous memoryview of bytes.
  std::size_t read_into(const py::buffer& buffer) {
    const py::buffer_info view = buffer.request(true);
    const GilRelease release;
    const std::lock_guard lock(mutex_);
    return read({static_cast<std::byte*>(view.ptr), static_cast<std::size_t>(view.size)});
  }

  std::uint64_t skip_bytes(std::uint64_t byte_count) {
    const GilRelease release;
    const std::lock_guard lock(mutex_);
    return skip(byte_count);
  }

 private:
  std::mutex mutex_;
};

}  // namespace

void define_output_stream(py::module_& module) {
  py::class_<OutputStream>(module, "OutputStream")
      .def(py::init<const std::vector<std::string>&, bool>())
      .def("get_identity", [](const OutputStream& self) { return self.get_identity(); })
      .def("get_metadata", [](const OutputStream& self) { return self.get_metadata(); })
      .def("get_step_count", [](const OutputStream& self) { return self.get_step_count(); })
      .def("get_saved_step_count", [](const OutputStream& self) { return self.get_saved_step_count(); })
      .def("read_into", &OutputStream::read_into)
      .def("skip", &OutputStream::skip_bytes);
}

}  // namespace rankscan::python
