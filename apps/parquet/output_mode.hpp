// `rankscan-parquet write VERSION`, which answers the requests of replay/export/parquet_protocol.hpp.
#pragma once

#include <string_view>

namespace rankscan::parquet_helper {

// Returns at the end of the standard input.
void serve_write_requests(std::string_view protocol_version);

}  // namespace rankscan::parquet_helper
