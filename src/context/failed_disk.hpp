#pragma once

#include "rankscan/communicator.hpp"

namespace rankscan::detail {

// HostResources::has_failed_disk of the current epoch.
[[nodiscard]] bool has_failed_disk(Communicator& communicator);

}  // namespace rankscan::detail
