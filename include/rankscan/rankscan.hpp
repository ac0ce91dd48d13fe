// The whole C++ API.
#pragma once

#include "rankscan/communicator.hpp"
#include "rankscan/operator.hpp"
#include "rankscan/status.hpp"
