#include "collectives/checked_call.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

constexpr LinearMap kPrefill{0xDEAD, 0xBEEF};
constexpr int kInitialValueRank = -1;

// Scales are odd, so that no product loses the information of an operand.
std::vector<LinearMap> generate_input(const CallSpec& spec, int rank) {
  std::vector<LinearMap> input(spec.count);
  std::uint64_t state = spec.seed * 1'000'003 + rank + 2;
  for (LinearMap& element : input) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    element = {(state >> 7U) | 1U, state ^ (state >> 29U)};
  }
  return input;
}

// Names the first difference, where EXPECT_EQ would print both vectors.
void expect_equal_elements(std::span<const LinearMap> actual, std::span<const LinearMap> expected, const char* name) {
  ASSERT_EQ(actual.size(), expected.size()) << name;
  const auto equal_count = std::mismatch(actual.begin(), actual.end(), expected.begin()).first - actual.begin();
  EXPECT_EQ(equal_count, std::ssize(actual)) << name << " differs at index " << equal_count;
}

}  // namespace

OperatorView get_compose_view() {
  static const auto operation = make_operator("compose", LinearMap{}, &compose_linear_maps, {.is_exact = true});
  return operation.get_view();
}

std::ostream& operator<<(std::ostream& stream, const CallSpec& spec) {
  return stream << "collective " << static_cast<int>(spec.collective) << ", count " << spec.count << ", root "
                << spec.root << ", commit " << static_cast<int>(spec.commit) << ", is_in_place " << spec.is_in_place
                << ", has_initial " << spec.has_initial << ", seed " << spec.seed << ", operator "
                << spec.operation.name;
}

CheckedCall::CheckedCall(const Communicator& communicator, const CallSpec& spec)
    : spec_(spec), initial_(spec.has_initial ? generate_input(spec, kInitialValueRank) : std::vector<LinearMap>()) {
  const int rank = communicator.rank();
  const Collective collective = spec.collective;
  if (collective == Collective::kExclusiveScan || collective == Collective::kExclusiveScanWithTotal) {
    expected_prefix_ = fold_inputs(rank);
  } else if (collective == Collective::kInclusiveScan) {
    expected_prefix_ = fold_inputs(rank + 1);
  }
  if (collective == Collective::kExclusiveScanWithTotal || collective == Collective::kAllReduce ||
      (collective == Collective::kReduce && rank == spec.root)) {
    expected_total_ = fold_inputs(communicator.size());
  } else if (collective == Collective::kBroadcast) {
    expected_total_ = generate_input(spec, spec.root);
  }
  original_ = {generate_input(spec, rank), std::vector(expected_prefix_.size(), kPrefill),
               std::vector(expected_total_.size(), kPrefill)};
  buffers_ = original_;
}

std::vector<LinearMap> CheckedCall::fold_inputs(int rank_end) const {
  std::vector<LinearMap> result = spec_.has_initial ? initial_ : std::vector<LinearMap>(spec_.count);
  for (int rank = 0; rank < rank_end; ++rank) {
    const std::vector<LinearMap> input = generate_input(spec_, rank);
    std::transform(result.begin(), result.end(), input.begin(), result.begin(), compose_linear_maps);
  }
  return result;
}

Call CheckedCall::get_call() {
  Call call{.collective = spec_.collective,
            .commit = spec_.commit,
            .root = spec_.root,
            .count = spec_.count,
            .input = buffers_.input.data(),
            .prefix = buffers_.prefix.data(),
            .total = buffers_.total.data(),
            .initial = initial_.data(),
            .operation = spec_.operation};
  void*& first_output = call.prefix != nullptr ? call.prefix : call.total;
  if (spec_.is_in_place && first_output != nullptr) first_output = buffers_.input.data();
  return call;
}

void CheckedCall::check_buffers(const Status& status) const {
  SCOPED_TRACE(::testing::Message() << spec_);
  Buffers expected = original_;
  if (status.ok()) {
    expected.prefix = expected_prefix_;
    expected.total = expected_total_;
    std::vector<LinearMap>& first_output = expected.prefix.empty() ? expected.total : expected.prefix;
    if (spec_.is_in_place && !first_output.empty()) {
      expected.input = std::exchange(first_output, std::vector(spec_.count, kPrefill));
    }
  }
  expect_equal_elements(buffers_.input, expected.input, "input");
  expect_equal_elements(buffers_.prefix, expected.prefix, "prefix");
  expect_equal_elements(buffers_.total, expected.total, "total");
}

void CheckedCall::check_provisional(const Provisional& provisional) const {
  SCOPED_TRACE(::testing::Message() << spec_);
  ASSERT_TRUE(provisional.status.ok()) << describe_status(provisional.status);
  expect_equal_elements(provisional.get_prefix<LinearMap>(), expected_prefix_, "provisional prefix");
  expect_equal_elements(provisional.get_total<LinearMap>(), expected_total_, "provisional total");
}

Status run_checked_call(Communicator& communicator, const CallSpec& spec) {
  CheckedCall call(communicator, spec);
  Status status = communicator.run(call.get_call());
  call.check_buffers(status);
  return status;
}

void expect_success(Communicator& communicator, const CallSpec& spec) {
  const Status status = run_checked_call(communicator, spec);
  EXPECT_TRUE(status.ok()) << spec << ": " << describe_status(status);
  status.throw_if_failed();
}

}  // namespace rankscan::test
