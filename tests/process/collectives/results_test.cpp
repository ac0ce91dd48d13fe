// Every collective equals the sequential fold, for every algorithm, agreement level and layout.
#include <fmt/format.h>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "plan/planner.hpp"

namespace rankscan::test {
namespace {

// The options of a job are a complete string here, -n included.
Records run_job(const std::string& launch, const std::function<void(Communicator&)>& body) {
  return run_on_ranks(launch + " --timeout 20s", body);
}

// Seeds differ between calls, so that a stale value cannot pass.
void check_collectives(Communicator& communicator, CallSpec spec, bool is_every_root_checked) {
  static std::uint64_t next_seed = 0;
  std::vector<Collective> collectives(kCombiningCollectives.begin(), kCombiningCollectives.end());
  collectives.push_back(Collective::kBroadcast);
  for (const Collective collective : collectives) {
    spec.collective = collective;
    const bool has_root = collective == Collective::kReduce || collective == Collective::kBroadcast;
    const int last_root = has_root ? communicator.size() - 1 : 0;
    for (spec.root = is_every_root_checked ? 0 : last_root; spec.root <= last_root; ++spec.root) {
      spec.seed = ++next_seed;
      expect_success(communicator, spec);
    }
  }
  EXPECT_TRUE(communicator.barrier().ok());
}

void check_short_vectors(Communicator& communicator) {
  static const auto throwing = make_operator(
      "throwing", LinearMap{}, [](LinearMap lower, LinearMap upper) { return compose_linear_maps(lower, upper); },
      {.is_exact = true});
  static const auto inexact = make_operator("inexact", LinearMap{}, &compose_linear_maps);
  for (const Commit commit : {Commit::kBlocking, Commit::kDeferred}) {
    check_collectives(communicator, {.count = 5, .commit = commit}, true);
    check_collectives(communicator, {.count = 64, .commit = commit, .operation = throwing.get_view()}, false);
    check_collectives(communicator, {.count = 1, .commit = commit, .operation = inexact.get_view()}, false);
  }
}

std::vector<std::string> list_algorithm_jobs() {
  const std::vector<std::string> layouts{"-n 2 --flat",
                                         "-n 3 --flat",
                                         "-n 7 --flat --max-ports 1",
                                         "-n 6 --flat",
                                         "-n 8 --virtual-nodes 3",
                                         "-n 11 --virtual-nodes 5 --cores 1"};
  std::vector<std::string> jobs;
  for (const std::string& algorithm : plan::list_algorithm_names()) {
    for (const std::string agreement : {"uniform", "survivors", "none"}) {
      // The default level runs on every layout, and each other level on half of them.
      const std::size_t stride = agreement == "uniform" ? 1 : 2;
      for (std::size_t index = agreement == "none" ? 1 : 0; index < layouts.size(); index += stride) {
        const std::string& layout = layouts[index];
        // A one-ported butterfly exists only for a power of two.
        if (algorithm == "butterfly" && layout.find("--max-ports 1") != std::string::npos) continue;
        jobs.push_back(fmt::format("{} --algorithm {} --agreement {}", layout, algorithm, agreement));
      }
    }
  }
  return jobs;
}

std::vector<std::string> list_layout_jobs() {
  std::vector<std::string> jobs{"-n 1", "-n 2", "-n 13 --cores 4"};
  for (const std::string& layout : list_layouts()) {
    for (const char* agreement : {"uniform", "survivors", "none"}) {
      jobs.push_back(fmt::format("-n 5 {} --agreement {}", layout, agreement));
    }
  }
  return jobs;
}

using AlgorithmResults = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Jobs, AlgorithmResults, ::testing::ValuesIn(list_algorithm_jobs()), make_layout_name);

TEST_P(AlgorithmResults, EqualTheSequentialFold) { run_job(GetParam(), check_short_vectors); }

using LayoutResults = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Jobs, LayoutResults, ::testing::ValuesIn(list_layout_jobs()), make_layout_name);

TEST_P(LayoutResults, EqualTheSequentialFold) { run_job(GetParam(), check_short_vectors); }

TEST_P(LayoutResults, InPlaceCallsEqualOutOfPlaceCalls) {
  run_job(GetParam(), [](Communicator& communicator) {
    check_collectives(communicator, {.count = 7, .is_in_place = true}, true);
    check_collectives(communicator, {.count = kPipelinedCount, .is_in_place = true}, false);
  });
}

TEST_P(LayoutResults, TheInitialValueIsAppliedOnce) {
  run_job(GetParam(), [](Communicator& communicator) {
    for (const Collective collective : kCombiningCollectives) {
      expect_success(communicator, {.collective = collective, .has_initial = true});
    }
    expect_success(communicator, {.count = kPipelinedCount, .has_initial = true});
  });
}

TEST_P(LayoutResults, CountZeroSucceedsWithoutAnApplication) {
  run_job(GetParam(), [](Communicator& communicator) {
    check_collectives(communicator, {.count = 0}, false);
    EXPECT_EQ(communicator.get_statistics().applications, 0U);
  });
}

TEST_P(LayoutResults, AnOperatorThatIsNotElementWiseGetsWholeVectors) {
  run_job(GetParam(), [](Communicator& communicator) {
    constexpr std::size_t kCount = 3001;
    const auto operation = make_operator(
        "whole-vector", LinearMap{},
        [](std::span<const LinearMap> lower, std::span<const LinearMap> upper, std::span<LinearMap> result) {
          EXPECT_EQ(result.size(), std::size_t{kCount});
          std::transform(lower.begin(), lower.end(), upper.begin(), result.begin(), compose_linear_maps);
        },
        {.is_exact = true});
    check_collectives(communicator, {.count = kCount, .operation = operation.get_view()}, false);
  });
}

std::vector<std::string> list_pipeline_jobs() {
  std::vector<std::string> jobs{"-n 3", "-n 7 --cores 2", "-n 6 --virtual-nodes 3 --link-loss 2 --link-jitter 200us"};
  for (const char* algorithm : {"auto", "binary-tree", "two-tree", "linear"}) {
    for (const char* layout : {"-n 3 --flat", "-n 6 --flat", "-n 7 --virtual-nodes 5"}) {
      jobs.push_back(fmt::format("{} --algorithm {}", layout, algorithm));
    }
  }
  return jobs;
}

using PipelinedResults = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Jobs, PipelinedResults, ::testing::ValuesIn(list_pipeline_jobs()), make_layout_name);

TEST_P(PipelinedResults, EqualTheSequentialFoldAtCountsThatNoSegmentDivides) {
  run_job(GetParam(), [](Communicator& communicator) {
    check_collectives(communicator, {.count = 4099}, false);
    check_collectives(communicator, {.count = kPipelinedCount}, false);
    expect_success(communicator, {.count = kPipelinedCount, .commit = Commit::kDeferred});
  });
}

// The job runs in a network namespace of its own, whose loopback interface has the MTU.
TEST(SmallMtuResults, FragmentedMessagesEqualTheSequentialFoldUnderLoss) {
  const std::string setup = "ip link set lo mtu 576";
  if (!is_rank_process() && !can_isolate(setup)) {
    GTEST_SKIP() << "this system allows no user and network namespace, or lacks iproute2";
  }
  const auto check_sizes = [] {
    Communicator communicator = Communicator::connect();
    for (const std::uint64_t count : {31, 64, 1001}) check_collectives(communicator, {.count = count}, false);
    expect_success(communicator, {.count = kPipelinedCount});
  };
  run_processes("-n 5 --virtual-nodes 3 --link-loss 2 --link-jitter 100us --timeout 20s", check_sizes,
                make_isolated_command(setup));
}

}  // namespace
}  // namespace rankscan::test
