// Which outputs a collective has.
#pragma once

#include "rankscan/call.hpp"

namespace rankscan::plan {

constexpr bool is_exclusive_scan(Collective collective) {
  return collective == Collective::kExclusiveScan || collective == Collective::kExclusiveScanWithTotal;
}

constexpr bool has_prefix(Collective collective) {
  return is_exclusive_scan(collective) || collective == Collective::kInclusiveScan;
}

// A barrier counts as an all-reduce without payload.
constexpr bool has_total(Collective collective) {
  return collective != Collective::kExclusiveScan && collective != Collective::kInclusiveScan;
}

}  // namespace rankscan::plan
