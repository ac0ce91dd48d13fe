#include "loop/loop_key.hpp"

#include <algorithm>

#include "base/loop_state.hpp"
#include "loop/exception_status.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/manifest.hpp"
#include "storage/output_store.hpp"

namespace rankscan::loop {
namespace {

// Each signature is non-zero on one rank only, so an all-reduce gathers them.
RankSignature merge_signatures(const RankSignature& lower, const RankSignature& upper) noexcept {
  return {lower.input | upper.input, lower.launcher | upper.launcher};
}

std::uint32_t hash_launcher() { return static_cast<std::uint32_t>(storage::read_launch_id().value_or(0)); }

}  // namespace

LoopCall::LoopCall(StepProgram& program, const BlockOperator& operation, const StepLoopOptions& options,
                   std::span<const std::byte> initial, std::uint64_t configuration, int rank)
    : program_(program),
      operation_(operation),
      options_(options),
      initial_(initial),
      configuration_(configuration),
      rank_(rank) {}

std::uint64_t LoopCall::hash_vector(std::span<const std::byte> vector) const {
  const AlignedBuffer copy = operation_.copy_vector(vector.data());
  program_.clear_padding({copy.get(), vector.size()});
  return storage::compute_checksum({copy.get(), vector.size()});
}

detail::ResultHashes LoopCall::hash_result(Communicator& communicator, std::span<const std::byte> carry,
                                           std::uint64_t digest) const {
  const auto add_digest = [digest](std::uint64_t hash) {
    return storage::compute_checksum(std::as_bytes(std::span(&digest, 1)), hash);
  };
  detail::ResultHashes hashes{.reproducible = configuration_, .complete = add_digest(hash_vector(carry))};
  if (operation_.get_vector_operator().is_exact || detail::get_loop_state(communicator).has_canonical_tree) {
    // The unused bytes of a union may differ, like padding.
    hashes.reproducible ^=
        program_.clear_padding({}) && !program_.may_contain_union() ? hashes.complete : add_digest(0);
  }
  return hashes;
}

detail::LoopName LoopCall::get_name() const {
  const OutputOptions& output = options_.output;
  if (!storage::has_program_parameter(output.identity)) {
    return {output.directory.empty() ? detail::LoopNaming::kNone : detail::LoopNaming::kDirectory, configuration_};
  }
  return {detail::LoopNaming::kIdentity, storage::hash_identity(output.identity)};
}

bool LoopCall::matches_key(const LoopKey& key, MatchLevel level) {
  if (key.configuration != configuration_) return false;
  if (level == MatchLevel::kConfiguration) return true;
  if (key.signatures.empty()) return false;
  return key.signatures.at(rank_).input == hash_input(key.initial);
}

bool LoopCall::contradicts_key(const LoopKey& key) {
  const bool is_reproducible = options_.output.directory.empty() ? program_.clear_padding({})
                                                                 : key.signatures.at(rank_).launcher == hash_launcher();
  return is_reproducible && !matches_key(key, MatchLevel::kInput);
}

LoopKey LoopCall::agree_on_key(Communicator& communicator) {
  LoopKey key{configuration_, options_.step_count, true, {initial_.begin(), initial_.end()}};
  communicator.broadcast(key.initial, 0).throw_if_failed();
  key.signatures.resize(communicator.size());
  key.signatures.at(rank_) = {hash_input(key.initial), hash_launcher()};
  const auto operation = make_operator("loop-signatures", RankSignature{}, &merge_signatures, {.is_exact = true});
  communicator.all_reduce(key.signatures, key.signatures, operation).throw_if_failed();
  return key;
}

LoopKey LoopCall::estimate_key(int rank_count) {
  LoopKey key{configuration_, options_.step_count};
  if (!options_.output.directory.empty()) key.signatures.assign(rank_count, {hash_input({})});
  return key;
}

// A directory holds one run, so its path suffices, and a resume needs no input of step 0. on_start may load the
// data of `fold`, which therefore must not precede it.
std::uint32_t LoopCall::hash_input(std::span<const std::byte> initial) {
  if (!options_.output.directory.empty() || options_.on_start || options_.step_count == 0) {
    return static_cast<std::uint32_t>(
        storage::compute_checksum(std::as_bytes(std::span(options_.output.directory.native()))));
  }
  if (const std::uint64_t carry_hash = storage::compute_checksum(initial); carry_hash != folded_carry_hash_) {
    fold_hash_ = static_cast<std::uint32_t>(hash_first_fold(initial));
    folded_carry_hash_ = carry_hash;
  }
  return fold_hash_;
}

// An exception counts only when the step itself raises it.
std::uint64_t LoopCall::hash_first_fold(std::span<const std::byte> initial) const {
  const AlignedBuffer carry = operation_.copy_vector(initial.data());
  const AlignedBuffer block = operation_.allocate_blocks(1);
  operation_.initialize_block(0, block.get());
  const std::span input(operation_.get_vector(block.get()), initial.size());
  const Status error = catch_exception([&] {
    program_.fold(0, program_.get_parameters(0, {carry.get(), initial.size()}, nullptr).get(), input);
  });
  return error.ok() ? hash_vector(input) : 0;
}

}  // namespace rankscan::loop
