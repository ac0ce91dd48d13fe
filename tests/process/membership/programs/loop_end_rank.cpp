// Runs a step loop and then one barrier, which it repeats after each transient failure. On the last host, on_finish
// waits until the file GATE exists. These files beside GATE modify it:
//   marks       The program repeats the loop too, after restore_mark().
//   no-barrier  The program ends after the loop.
//   subgroup    The barrier and its recoveries are those of a subgroup of all ranks.
//
// Usage: loop_end_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <optional>
#include <rankscan/rankscan.hpp>

namespace {

// Reports when a rank has sent all messages of the loop's final barrier that do not depend on the last host. A leader
// sends them in its first poll after the arrival of its host's ranks, and a rank polls between two idle callbacks.
class BarrierObserver {
 public:
  explicit BarrierObserver(const std::filesystem::path& gate) : directory_(gate.parent_path() / "arrivals") {}

  void on_finish(const rankscan::Communicator& world) {
    rank_ = world.rank();
    early_rank_count_ = world.size() - world.size() / world.get_host_count();
  }

  bool on_idle() {
    if (!rank_) return true;
    if (have_all_arrived_) {
      fmt::print("rank {} has sent its first messages\n", *rank_);
      rank_.reset();
      return true;
    }
    std::filesystem::create_directories(directory_ / std::to_string(*rank_));
    have_all_arrived_ = std::distance(std::filesystem::directory_iterator(directory_), {}) >= early_rank_count_;
    return true;
  }

 private:
  std::filesystem::path directory_;
  std::optional<int> rank_;
  int early_rank_count_ = 0;
  bool have_all_arrived_ = false;
};

void run_loop(rankscan::Communicator& world, const std::filesystem::path& gate, BarrierObserver& observer) {
  constexpr useconds_t kPollIntervalUs = 5000;
  rankscan::StepLoopOptions options{.step_count = 10};
  options.on_finish = [&](const auto& /*summary*/, auto /*carry*/) {
    fmt::print("entered on_finish\n");
    if (world.get_host_index() != world.get_host_count() - 1) return observer.on_finish(world);
    while (!std::filesystem::exists(gate)) ::usleep(kPollIntervalUs);
  };
  rankscan::StepLoop loop(world, rankscan::make_sum_operator<int>(), options);
  loop.run(
      std::vector{0}, [](std::uint64_t /*step*/, std::span<const int> /*carry*/) { return 0; },
      [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> input) { input[0] = 1; },
      [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> /*state*/, rankscan::StepOutput& /*output*/) {});
  fmt::print("the loop has returned\n");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    BarrierObserver observer(argv[1]);
    rankscan::Communicator world = rankscan::Communicator::connect({.on_idle = [&] { return observer.on_idle(); }});
    const std::filesystem::path directory = std::filesystem::path(argv[1]).parent_path();
    if (exists(directory / "marks")) {
      rankscan::run_with_recovery(world, [&] {
        rankscan::restore_mark(world);
        run_loop(world, argv[1], observer);
        world.barrier().throw_if_failed();
      }).throw_if_failed();
      return EXIT_SUCCESS;
    }
    std::optional<rankscan::Communicator> subgroup = exists(directory / "subgroup") ? world.split(0) : std::nullopt;
    run_loop(world, argv[1], observer);
    if (exists(directory / "no-barrier")) return EXIT_SUCCESS;
    rankscan::Communicator& communicator = subgroup ? *subgroup : world;
    rankscan::run_with_recovery(communicator, [&] { communicator.barrier().throw_if_failed(); }).throw_if_failed();
  } catch (const std::exception& error) {
    fmt::print("the program failed: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
