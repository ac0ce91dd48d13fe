// Times and checks calls on long buffers of 64-bit integers, through rankscan or through MPI.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace rankscan::benchmarks {

enum class BulkCall : std::uint8_t { kAllToAll, kAllGather, kGather, kScatter, kAllReduce };

inline const std::map<std::string, BulkCall> kBulkCallNames{{"all-to-all", BulkCall::kAllToAll},
                                                            {"all-gather", BulkCall::kAllGather},
                                                            {"gather", BulkCall::kGather},
                                                            {"scatter", BulkCall::kScatter},
                                                            {"all-reduce", BulkCall::kAllReduce}};

// Rank 0 is the root.
class BulkLibrary {
 public:
  virtual ~BulkLibrary() = default;
  [[nodiscard]] virtual int get_rank() const = 0;
  [[nodiscard]] virtual int get_rank_count() const = 0;
  // Returns once all ranks have their outputs.
  virtual void run_call(BulkCall call, std::span<const std::uint64_t> input, std::span<std::uint64_t> output) = 0;
  virtual std::uint64_t compute_maximum(std::uint64_t value) = 0;
  // Collective. Returns further JSON members on the calls since the previous use.
  virtual std::string report_traffic(int /*call_count*/, double /*seconds*/) { return {}; }
};

struct BulkOptions {
  std::vector<std::string> calls{"all-to-all", "all-gather", "gather", "scatter", "all-reduce"};
  std::vector<std::uint64_t> sizes{1 << 20, 16 << 20};
  double seconds = 0.5;

  void add_options(CLI::App& app) {
    app.option_defaults()->always_capture_default()->delimiter(',');
    app.add_option("--calls", calls)->check(CLI::IsMember(kBulkCallNames));
    app.add_option("--bytes", sizes, "Of the buffer with a block for each rank, or of the vector");
    app.add_option("--seconds", seconds, "Duration of each timed loop")->check(CLI::PositiveNumber);
  }
};

class BulkMeasurement {
 public:
  BulkMeasurement(BulkLibrary& library, BulkCall call, std::uint64_t byte_count)
      : library_(library),
        call_(call),
        rank_(library.get_rank()),
        rank_count_(library.get_rank_count()),
        block_count_(std::max<std::uint64_t>(byte_count / sizeof(std::uint64_t) / rank_count_, 1)) {
    const std::uint64_t root_blocks = rank_ == 0 ? rank_count_ : 0;
    const bool has_one_input_block = call == BulkCall::kAllGather || call == BulkCall::kGather;
    input_.resize(block_count_ * (call == BulkCall::kScatter ? root_blocks : has_one_input_block ? 1 : rank_count_));
    output_.resize(block_count_ * (call == BulkCall::kGather    ? root_blocks
                                   : call == BulkCall::kScatter ? 1
                                                                : rank_count_));
    for (std::uint64_t index = 0; index < input_.size(); ++index) input_[index] = make_value(rank_, index);
  }

  // Collective. Returns the members of a JSON object.
  std::string measure_calls(double seconds) {
    constexpr int kMinCallCount = 3;
    time_call();
    const std::uint64_t warm_call_ns = library_.compute_maximum(time_call());
    const int call_count = std::max(kMinCallCount, static_cast<int>(seconds * 1e9 / static_cast<double>(warm_call_ns)));
    std::ranges::fill(output_, 0);
    library_.report_traffic(1, 1);
    std::vector<std::uint64_t> durations_ns(call_count);
    double total_seconds = 0;
    for (std::uint64_t& duration_ns : durations_ns)
      total_seconds += static_cast<double>(duration_ns = time_call()) / 1e9;
    const std::string traffic = library_.report_traffic(call_count, total_seconds);
    std::ranges::sort(durations_ns);
    is_verified_ = library_.compute_maximum(is_output_correct() ? 0 : 1) == 0;
    return fmt::format(R"("calls": {}, "p50_us": {:.1f}, "max_us": {:.1f}{}, "verified": {})", call_count,
                       static_cast<double>(durations_ns[call_count / 2]) / 1e3,
                       static_cast<double>(durations_ns.back()) / 1e3, traffic, is_verified_);
  }

  [[nodiscard]] bool is_verified() const { return is_verified_; }

 private:
  static std::uint64_t make_value(std::uint64_t rank, std::uint64_t index) { return (rank << 40U) + index + 1; }

  std::uint64_t time_call() {
    const auto start = std::chrono::steady_clock::now();
    library_.run_call(call_, input_, output_);
    return std::chrono::nanoseconds(std::chrono::steady_clock::now() - start).count();
  }

  [[nodiscard]] bool is_output_correct() const {
    const bool has_own_block = call_ == BulkCall::kAllToAll || call_ == BulkCall::kScatter;
    const std::uint64_t first_index = has_own_block ? rank_ * block_count_ : 0;
    for (std::uint64_t index = 0; index < output_.size(); ++index) {
      const std::uint64_t expected = call_ == BulkCall::kAllReduce
                                         ? (rank_count_ * (rank_count_ - 1) / 2 << 40U) + rank_count_ * (index + 1)
                                         : make_value(index / block_count_, first_index + index % block_count_);
      if (output_[index] != expected) return false;
    }
    return true;
  }

  BulkLibrary& library_;
  BulkCall call_;
  std::uint64_t rank_;
  std::uint64_t rank_count_;
  std::uint64_t block_count_;
  std::vector<std::uint64_t> input_;
  std::vector<std::uint64_t> output_;
  bool is_verified_ = false;
};

// Rank 0 prints one JSON line for each size and call. Returns the exit status.
inline int run_bulk_measurements(BulkLibrary& library, const BulkOptions& options) {
  int exit_status = EXIT_SUCCESS;
  for (const std::uint64_t byte_count : options.sizes) {
    for (const std::string& name : options.calls) {
      BulkMeasurement measurement(library, kBulkCallNames.at(name), byte_count);
      const std::string members = measurement.measure_calls(options.seconds);
      if (!measurement.is_verified()) exit_status = EXIT_FAILURE;
      if (library.get_rank() == 0) fmt::print("{{\"call\": \"{}\", \"bytes\": {}, {}}}\n", name, byte_count, members);
      std::fflush(stdout);
    }
  }
  return exit_status;
}

}  // namespace rankscan::benchmarks
