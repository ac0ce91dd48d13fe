// The spellings of `--collective`.
#pragma once

#include <map>
#include <string>

#include "rankscan/call.hpp"

namespace rankscan::cli {

inline std::map<std::string, Collective> get_collective_names() {
  return {{"exclusive-scan", Collective::kExclusiveScan},
          {"exclusive-scan-with-total", Collective::kExclusiveScanWithTotal},
          {"inclusive-scan", Collective::kInclusiveScan},
          {"reduce", Collective::kReduce},
          {"all-reduce", Collective::kAllReduce},
          {"broadcast", Collective::kBroadcast},
          {"barrier", Collective::kBarrier}};
}

}  // namespace rankscan::cli
