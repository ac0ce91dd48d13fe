// A call on generated inputs, with the sequential fold that it must equal.
#pragma once

#include <array>
#include <cstdint>
#include <ostream>
#include <vector>

#include "linear_map.hpp"
#include "rankscan/rankscan.hpp"

namespace rankscan::test {

// An exact operator that cannot fail. The view is valid for the life of the process.
OperatorView get_compose_view();

inline constexpr std::array kCombiningCollectives{Collective::kExclusiveScan, Collective::kExclusiveScanWithTotal,
                                                  Collective::kInclusiveScan, Collective::kReduce,
                                                  Collective::kAllReduce};

// Above kMaxSegmentBytes, so it is always pipelined, and prime, so no segment size divides it.
inline constexpr std::uint64_t kPipelinedCount = 70'001;

struct CallSpec {
  Collective collective = Collective::kExclusiveScanWithTotal;
  std::uint64_t count = 8;
  int root = 0;
  Commit commit = Commit::kBlocking;
  bool is_in_place = false;  // The first output is the input buffer.
  bool has_initial = false;
  std::uint64_t seed = 0;
  OperatorView operation = get_compose_view();
};

std::ostream& operator<<(std::ostream& stream, const CallSpec& spec);

class CheckedCall {
 public:
  CheckedCall(const Communicator& communicator, const CallSpec& spec);

  // Points into this object.
  [[nodiscard]] Call get_call();

  // After success, expects the sequential fold in the outputs; after a failure, expects unchanged buffers.
  void check_buffers(const Status& status) const;
  void check_provisional(const Provisional& provisional) const;

 private:
  struct Buffers {
    std::vector<LinearMap> input;
    std::vector<LinearMap> prefix;
    std::vector<LinearMap> total;
  };

  // The initial value, if any, then the inputs of the ranks below `rank_end`.
  [[nodiscard]] std::vector<LinearMap> fold_inputs(int rank_end) const;

  CallSpec spec_;
  std::vector<LinearMap> initial_;
  std::vector<LinearMap> expected_prefix_;  // Empty if this rank has no such output.
  std::vector<LinearMap> expected_total_;
  Buffers original_;
  Buffers buffers_;
};

// Runs the call, and checks its buffers whatever the outcome.
Status run_checked_call(Communicator& communicator, const CallSpec& spec);

// The same, and expects success.
void expect_success(Communicator& communicator, const CallSpec& spec);

}  // namespace rankscan::test
