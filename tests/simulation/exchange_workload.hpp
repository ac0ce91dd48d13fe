// The blocks of simulated exchanges, and their reference results.
#pragma once

#include "simulation/workload.hpp"

namespace rankscan::simulation {

// What one rank passes to an exchange. A list of counts is empty where the blocks may be left equal.
struct ExchangeArguments {
  std::uint64_t input_count = 0;
  std::uint64_t output_count = 0;
  std::vector<std::uint64_t> send_counts;
  std::vector<std::uint64_t> receive_counts;
};

ExchangeArguments make_exchange_arguments(const CallSpec& spec, int rank, int rank_count);

// Makes `rank` disagree with another rank on the count of one block.
void add_count_defect(CallSpec& spec, int rank, int rank_count);

// By rank.
std::vector<Vector> compute_exchange_outputs(const Job& job, int call);

}  // namespace rankscan::simulation
