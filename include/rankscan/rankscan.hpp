// The whole C++ API.
#pragma once

#include "rankscan/affine.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/communicator.hpp"
#include "rankscan/data_set.hpp"
#include "rankscan/operator.hpp"
#include "rankscan/output.hpp"
#include "rankscan/record_type.hpp"
#include "rankscan/recovery.hpp"
#include "rankscan/rounding_affine.hpp"
#include "rankscan/saved_output.hpp"
#include "rankscan/status.hpp"
#include "rankscan/step_loop.hpp"
#include "rankscan/tasks.hpp"
