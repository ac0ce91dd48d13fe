// rankscan.DataSet, and the functions that write and open one.
#pragma once

#include <pybind11/pybind11.h>

#include "rankscan/data_set.hpp"

namespace rankscan::python {

// Throws std::invalid_argument unless `value` is a rankscan.DataSet of this process.
const DataSet& require_data_set(pybind11::handle value);

void define_data_set(pybind11::module_& module);

}  // namespace rankscan::python
