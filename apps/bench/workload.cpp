#include "bench/workload.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace rankscan::bench {

namespace {

// Where a result belongs. It is hashed with the value, so a right value at another rank, call or index is an error.
struct Coordinates {
  int rank;
  std::uint64_t iteration;
  std::uint64_t index;
};

std::uint64_t make_key(const Coordinates& coordinates) {
  return static_cast<std::uint64_t>(coordinates.rank) * 0x9E3779B97F4A7C15U +
         coordinates.iteration * 0xC2B2AE3D27D4EB4FU + coordinates.index * 0x165667B19E3779F9U;
}

// Fletcher's sums cost about one cycle a word, and the second one depends on the order of the words.
std::uint64_t hash_element(std::uint64_t hash, const std::byte* element, std::size_t element_bytes) {
  std::uint64_t sum = hash;
  std::uint64_t weighted_sum = 0;
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < element_bytes; offset += sizeof sum) {
    std::uint64_t word = 0;
    std::memcpy(&word, element + offset, sizeof word);
    sum += word;
    weighted_sum += sum;
  }
  return mix_bits(sum) + weighted_sum;
}

// A null `prefix` or `total` is an output that the rank lacks.
[[gnu::hot]] std::uint64_t hash_results(const Coordinates& coordinates, const std::byte* prefix, const std::byte* total,
                                        std::size_t offset, std::size_t element_bytes) {
  std::uint64_t hash = make_key(coordinates);
  for (const std::byte* output : {prefix, total}) {
    if (output != nullptr) {
      hash = hash_element(hash, output + offset, element_bytes);
    }
  }
  return mix_bits(hash);
}

void generate_input(const ElementModel& model, std::uint64_t seed, int rank, std::uint64_t index, std::byte* element) {
  model.generate(mix_bits(make_key({rank, 0, index}) + mix_bits(seed + 1)), element);
}

void update_input(const ElementModel& model, std::uint64_t result_hash, std::byte* element) {
  const std::uint64_t word = result_hash % kTranslationBound;
  std::memcpy(element + model.variable_word_offset, &word, sizeof word);
}

std::vector<std::uint64_t> select_sampled_indices(std::uint64_t count) {
  std::vector<std::uint64_t> indices(std::min(count, kMaxSampledElements));
  for (std::size_t sample = 1; sample < indices.size(); ++sample) {
    indices[sample] = sample * (count - 1) / (indices.size() - 1);
  }
  return indices;
}

// Replays one element of every rank in one process, applying the operator from rank 0 upwards.
class SequentialFold {
 public:
  SequentialFold(const ElementModel& model, const WorkloadShape& shape)
      : model_(model),
        shape_(shape),
        stride_((model.operation.element_bytes + 63) / 64 * 64),
        inputs_(shape.rank_count, stride_),
        prefixes_(shape.rank_count + 1, stride_) {
    std::memcpy(get_prefix(0), model.operation.identity, model.operation.element_bytes);
  }

  // Returns the sum of the result hashes of all ranks in `iteration_count` dependent calls.
  std::uint64_t compute_checksum(std::uint64_t index, std::uint64_t iteration_count,
                                 const std::function<void()>& on_progress) {
    for (int rank = 0; rank < shape_.rank_count; ++rank) {
      generate_input(model_, shape_.seed, rank, index, get_input(rank));
    }
    std::uint64_t checksum = 0;
    for (std::uint64_t iteration = 0; iteration < iteration_count; ++iteration) {
      fold_inputs();
      for (int rank = 0; rank < shape_.rank_count; ++rank) {
        const std::uint64_t hash = hash_expected_results({rank, iteration, index});
        update_input(model_, hash, get_input(rank));
        checksum += hash;
      }
      on_progress();
    }
    return checksum;
  }

 private:
  std::byte* get_input(int rank) { return inputs_.data() + rank * stride_; }
  std::byte* get_prefix(int rank) { return prefixes_.data() + rank * stride_; }
  std::byte* get_total() { return get_prefix(shape_.rank_count); }

  void fold_inputs() {
    const OperatorView& operation = model_.operation;
    if (shape_.collective == Collective::kBroadcast) {
      std::memcpy(get_total(), get_input(shape_.root), operation.element_bytes);
      return;
    }
    for (int rank = 0; rank < shape_.rank_count; ++rank) {
      operation.apply(operation.context, get_prefix(rank), get_input(rank), get_prefix(rank + 1), 1);
    }
  }

  std::uint64_t hash_expected_results(const Coordinates& coordinates) {
    const int operand_count = coordinates.rank + (shape_.collective == Collective::kInclusiveScan ? 1 : 0);
    return hash_results(coordinates, shape_.has_prefix() ? get_prefix(operand_count) : nullptr,
                        shape_.has_total(coordinates.rank) ? get_total() : nullptr, 0, model_.operation.element_bytes);
  }

  const ElementModel& model_;
  const WorkloadShape& shape_;
  std::size_t stride_;
  ElementBuffer inputs_;
  ElementBuffer prefixes_;  // Element r combines the inputs of the ranks below r.
};

}  // namespace

bool WorkloadShape::has_prefix() const {
  return collective == Collective::kExclusiveScan || collective == Collective::kExclusiveScanWithTotal ||
         collective == Collective::kInclusiveScan;
}

bool WorkloadShape::has_total(int rank) const {
  return collective == Collective::kExclusiveScanWithTotal || collective == Collective::kAllReduce ||
         collective == Collective::kBroadcast || (collective == Collective::kReduce && rank == root);
}

Workload::Workload(const ElementModel& model, const WorkloadShape& shape, int rank)
    : model_(model),
      shape_(shape),
      rank_(rank),
      has_prefix_(shape.has_prefix()),
      has_total_(shape.has_total(rank)),
      sampled_indices_(select_sampled_indices(shape.count)),
      input_(shape.count, model.operation.element_bytes) {
  for (std::uint64_t index = 0; index < shape.count; ++index) {
    generate_input(model, shape.seed, rank, index, input_.data() + index * model.operation.element_bytes);
  }
}

[[gnu::hot]] void Workload::consume_results(const std::byte* prefix, const std::byte* total) {
  const std::size_t element_bytes = model_.operation.element_bytes;
  for (const std::uint64_t index : sampled_indices_) {
    const std::uint64_t hash = hash_results({rank_, iteration_count_, index}, has_prefix_ ? prefix : nullptr,
                                            has_total_ ? total : nullptr, index * element_bytes, element_bytes);
    update_input(model_, hash, input_.data() + index * element_bytes);
    checksum_ += hash;
  }
  ++iteration_count_;
}

Checksums Workload::compute_checksums(const std::byte* prefix, const std::byte* total,
                                      const std::function<void()>& on_progress) const {
  const std::size_t element_bytes = model_.operation.element_bytes;
  const auto is_sampled = [&](std::uint64_t index) {
    return std::binary_search(sampled_indices_.begin(), sampled_indices_.end(), index);
  };
  Checksums checksums{.actual = checksum_};
  for (std::uint64_t index = 0; index < shape_.count; ++index) {
    if (!is_sampled(index)) {
      checksums.actual += hash_results({rank_, 0, index}, has_prefix_ ? prefix : nullptr, has_total_ ? total : nullptr,
                                       index * element_bytes, element_bytes);
    }
  }
  if (std::cmp_less(rank_, shape_.count)) {
    SequentialFold fold(model_, shape_);
    for (std::uint64_t index = rank_; index < shape_.count; index += shape_.rank_count) {
      checksums.expected += fold.compute_checksum(index, is_sampled(index) ? iteration_count_ : 1, on_progress);
    }
  }
  return checksums;
}

}  // namespace rankscan::bench
