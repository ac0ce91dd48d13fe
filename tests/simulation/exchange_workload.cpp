#include "simulation/exchange_workload.hpp"

namespace rankscan::simulation {
namespace {

bool is_source(const CallSpec& spec, int rank) { return spec.collective != Collective::kScatter || rank == spec.root; }

bool is_destination(const CallSpec& spec, int rank) {
  return spec.collective != Collective::kGather || rank == spec.root;
}

std::uint64_t get_block_count(const CallSpec& spec, int source, int destination) {
  if (!is_source(spec, source) || !is_destination(spec, destination)) return 0;
  if (spec.collective == Collective::kAllGather) destination = 0;
  const std::uint64_t bits = mix_bits(mix_bits(spec.block_seed + source) + destination);
  std::uint64_t count = spec.count;
  if (spec.block_pattern == BlockPattern::kRandom) count = bits % (spec.count + 1);
  if (spec.block_pattern == BlockPattern::kSparse) count = bits % 8 == 0 ? 4 * spec.count : 0;
  if (spec.block_pattern == BlockPattern::kSkewed) count = destination == spec.root ? 4 * spec.count : bits % 2;
  return count + (spec.defective_block == std::pair(source, destination) ? 1 : 0);
}

}  // namespace

ExchangeArguments make_exchange_arguments(const CallSpec& spec, int rank, int rank_count) {
  ExchangeArguments arguments;
  for (int peer = 0; peer < rank_count; ++peer) {
    arguments.input_count += arguments.send_counts.emplace_back(get_block_count(spec, rank, peer));
    arguments.output_count += arguments.receive_counts.emplace_back(get_block_count(spec, peer, rank));
  }
  if (spec.collective == Collective::kAllGather) arguments.input_count = arguments.send_counts.front();
  const bool are_blocks_equal = spec.block_pattern == BlockPattern::kEqual && !spec.defective_block;
  if (are_blocks_equal || spec.collective <= Collective::kGather) arguments.send_counts.clear();
  if (are_blocks_equal || spec.collective == Collective::kScatter) arguments.receive_counts.clear();
  return arguments;
}

void add_count_defect(CallSpec& spec, int rank, int rank_count) {
  const int peer = has_root(spec.collective) && rank != spec.root ? spec.root : (rank + 1) % rank_count;
  const bool can_send = is_source(spec, rank) && is_destination(spec, peer);
  const bool can_receive = is_source(spec, peer) && is_destination(spec, rank);
  spec.defective_block = can_send && (!can_receive || rank % 2 == 0) ? std::pair(rank, peer) : std::pair(peer, rank);
  if (spec.collective == Collective::kAllGather) spec.defective_block->second = 0;
}

std::vector<Vector> compute_exchange_outputs(const Job& job, int call) {
  const CallSpec& spec = job.calls[call];
  const int rank_count = job.get_rank_count();
  std::vector<Vector> outputs(rank_count);
  for (int source = 0; source < rank_count; ++source) {
    const Vector input = make_input(job, call, source, make_exchange_arguments(spec, source, rank_count).input_count);
    std::span<const Element> rest = input;
    for (int destination = 0; destination < rank_count; ++destination) {
      const std::span<const Element> block = rest.first(get_block_count(spec, source, destination));
      outputs[destination].insert(outputs[destination].end(), block.begin(), block.end());
      if (spec.collective != Collective::kAllGather) rest = rest.subspan(block.size());
    }
  }
  return outputs;
}

}  // namespace rankscan::simulation
