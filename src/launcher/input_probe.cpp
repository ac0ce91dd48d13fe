#include "launcher/input_probe.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

#include "system/diagnostic.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::launcher {
namespace {

constexpr std::chrono::seconds kReadInterval{1};
constexpr int kMaxEmptySampleCount = 20;

constexpr std::byte kNoResult{0};
constexpr std::byte kSuccess{1};
constexpr std::byte kFailure{2};

}  // namespace

InputProbe::InputProbe(std::function<void()> read_input, bool is_readable)
    : read_input_(std::move(read_input)), result_(map_inherited_memory(1)), has_failed_(!is_readable) {}

void InputProbe::run_reads() const {
  while (!read_input_) ::pause();
  for (bool has_warned = has_failed_;; std::this_thread::sleep_for(kReadInterval)) {
    try {
      read_input_();
      get_result().store(kSuccess);
      has_warned = false;
    } catch (const std::exception& error) {
      get_result().store(kFailure);
      if (!std::exchange(has_warned, true)) print_diagnostic(fmt::format("warning: {}", error.what()));
    }
  }
}

bool InputProbe::sample_failure() {
  if (!read_input_) return false;
  const std::byte result = get_result().exchange(kNoResult);
  empty_sample_count_ = result == kNoResult ? std::min(empty_sample_count_ + 1, kMaxEmptySampleCount) : 0;
  if (result == kNoResult && empty_sample_count_ < kMaxEmptySampleCount) return has_failed_;
  const bool has_failed = result != kSuccess;
  if (std::exchange(has_failed_, has_failed) != has_failed) {
    print_diagnostic(has_failed ? "warning: a drain will not rely on this host's input, because its reads fail or block"
                                : "this host can read its input again");
  }
  return has_failed;
}

}  // namespace rankscan::launcher
