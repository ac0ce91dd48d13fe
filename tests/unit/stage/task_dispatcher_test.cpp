#include "stage/task_dispatcher.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <random>

namespace rankscan::stage {
namespace {

using GetLocality = std::function<TaskLocality(std::size_t host, std::size_t task_index)>;

TaskDispatcher make_dispatcher(const std::vector<std::uint64_t>& costs, std::size_t host_count,
                               const GetLocality& get_locality) {
  std::vector<std::vector<LocalityRun>> localities(host_count);
  for (std::size_t host = 0; host < host_count; ++host) {
    for (std::size_t index = 0; index < costs.size(); ++index)
      localities[host].push_back({index + 1, get_locality(host, index)});
  }
  TaskDispatcher dispatcher(costs, localities);
  for (std::size_t index = 0; index < costs.size(); ++index) dispatcher.add_task(index);
  return dispatcher;
}

// Each host has one thread, and a task takes as many rounds as its cost. Returns the rounds until the last one ends.
std::uint64_t simulate_rounds(const std::vector<std::uint64_t>& costs, std::size_t host_count,
                              const GetLocality& get_locality) {
  TaskDispatcher dispatcher = make_dispatcher(costs, host_count, get_locality);
  std::vector<std::uint64_t> end_rounds(host_count);
  std::set<std::size_t> assigned;
  for (std::uint64_t round = 0; assigned.size() < costs.size() && round < 100'000; ++round) {
    std::map<std::size_t, TaskDemand> demands;
    for (std::size_t host = 0; host < host_count; ++host) demands[host].idle_count = end_rounds[host] <= round ? 1 : 0;
    for (const auto& [host, task_indices] : dispatcher.assign_tasks(demands, round * std::chrono::milliseconds(100))) {
      for (const std::size_t index : task_indices) {
        EXPECT_NE(get_locality(host, index), TaskLocality::kUnavailable);
        EXPECT_TRUE(assigned.insert(index).second);
        end_rounds[host] = round + costs[index];
      }
    }
  }
  EXPECT_EQ(assigned.size(), costs.size());
  return std::ranges::max(end_rounds);
}

TEST(TaskDispatcher, UnevenTasksOnTwoHostsEachEndNearTheIdealRound) {
  for (int seed = 0; seed < 5; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<std::uint64_t> costs(3000);
    std::vector<std::array<std::size_t, 2>> hosts(costs.size());
    std::uint64_t total_cost = 0;
    for (std::size_t index = 0; index < costs.size(); ++index) {
      total_cost += costs[index] = random() % 100 == 0 ? 80 : 2 + random() % 4;
      hosts[index] = {random() % 64, random() % 64};
    }
    const auto get_locality = [&](std::size_t host, std::size_t index) {
      return std::ranges::count(hosts[index], host) != 0 ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
    };
    EXPECT_LE(simulate_rounds(costs, 64, get_locality), total_cost / 64 * 11 / 10) << "seed " << seed;
  }
}

TEST(TaskDispatcher, APreferredTaskMovesOnlyFromALongBacklog) {
  const auto get_locality = [](std::size_t host, std::size_t) {
    return host == 0 ? TaskLocality::kPreferred : TaskLocality::kAvailable;
  };
  EXPECT_EQ(simulate_rounds(std::vector<std::uint64_t>(20, 1), 4, get_locality), 20U);
  EXPECT_LT(simulate_rounds(std::vector<std::uint64_t>(400, 1), 4, get_locality), 130U);
}

TEST(TaskDispatcher, ListsTheWaitingTasksThatNoHostHas) {
  TaskDispatcher dispatcher = make_dispatcher({1, 1, 9, 1}, 2, [](std::size_t, std::size_t index) {
    return index == 0 ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
  });
  dispatcher.remove_task(3);
  EXPECT_THAT(dispatcher.list_unavailable_tasks(), testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace rankscan::stage
