// The floor of an all-to-all on streams: one open TCP connection for each pair of ranks, and no encryption or staging.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "rankscan/communicator.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::benchmarks {

class TcpExchange {
 public:
  // Collective, on a trusted network. Each rank listens on the address from which it reaches `host_and_port`, at that
  // port plus its rank.
  TcpExchange(Communicator& job, const std::string& host_and_port);

  void exchange_blocks(std::span<const std::byte> input, std::span<std::byte> output);

 private:
  int rank_;
  std::vector<FileDescriptor> connections_;  // By rank.
};

}  // namespace rankscan::benchmarks
