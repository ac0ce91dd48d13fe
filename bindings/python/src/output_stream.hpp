// rankscan._core.OutputStream, which rankscan.OutputReader wraps.
#pragma once

#include "interpreter.hpp"

namespace rankscan::python {

void define_output_stream(py::module_& module);

}  // namespace rankscan::python
