// rankscan.StepOutput, and the function behind rankscan.StepLoop.run.
#pragma once

#include "interpreter.hpp"

namespace rankscan::python {

void define_step_loop(py::module_& module);

}  // namespace rankscan::python
