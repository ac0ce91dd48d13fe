// Usage: rankscan run LAUNCH_OPTIONS -- history_dense_recorder DIRECTORY sum|rounding|exact COUNT
//
// A rank that spends nearly all its time inside blocking calls, so that faults hit their commit. It therefore logs only
// failures, wrong outputs and its progress. The number of its successful calls is in a mapped file, which a kill leaves
// complete. dense_run.py checks both.
#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <system_error>

#include "history_log.hpp"
#include "workload.hpp"

namespace rankscan::history {
namespace {

constexpr std::size_t kMaxEpochCount = 1U << 16U;
// Odd, so that no buffer of the library gets the same values twice in succession.
constexpr std::uint64_t kInputCount = 3;
constexpr std::int64_t kProgressIntervalNs = 5'000'000;
constexpr std::uint64_t kStopCheckPeriod = 31;

// The operators of doubles do not round on these inputs, so that any parenthesisation gives the sequential result.
template <typename Number>
struct Map {
  Number factor = 1;
  Number offset = 0;
  bool operator==(const Map&) const = default;
};

template <typename Number>
Map<Number> compose_maps(const Map<Number>& lower, const Map<Number>& upper) noexcept {
  return {upper.factor * lower.factor, upper.factor * lower.offset + upper.offset};
}

template <typename Number>
Map<Number> make_map(std::uint64_t bits) {
  return {static_cast<Number>(1 + bits % 2), static_cast<Number>(bits >> 48U)};
}

// The file has one counter for each epoch.
std::span<std::atomic<std::uint64_t>> map_counters(const std::filesystem::path& path) {
  constexpr std::size_t kBytes = kMaxEpochCount * sizeof(std::uint64_t);
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file < 0 || ::ftruncate(file, kBytes) != 0) throw std::system_error(errno, std::generic_category(), path);
  void* const memory = ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  ::close(file);
  return {static_cast<std::atomic<std::uint64_t>*>(memory), kMaxEpochCount};
}

template <typename Operation, typename T>
class DenseRecorder {
 public:
  DenseRecorder(std::filesystem::path directory, Operation operation, std::size_t count, T identity,
                T (*make_element)(std::uint64_t), T (*combine)(const T&, const T&))
      : directory_(std::move(directory)), operation_(std::move(operation)), prefix_(count), total_(count) {
    for (std::uint64_t index = 0; index < kInputCount; ++index) {
      Case& item = cases_.emplace_back(Case{.total = std::vector(count, identity)});
      for (int rank = 0; rank < communicator_.size(); ++rank) {
        std::vector<T> input(count);
        const std::uint64_t seed = mix_bits(rank * kInputCount + index + 1);
        for (std::size_t element = 0; element < count; ++element)
          input[element] = make_element(mix_bits(seed + element));
        if (rank == communicator_.rank()) {
          item.input = input;
          item.prefix = item.total;
        }
        std::ranges::transform(item.total, input, item.total.begin(), combine);
      }
    }
  }

  void run_epochs() {
    for (Status status = run_epoch(); !status.ok(); status = run_epoch()) {
      write_event(
          "failure",
          {{"status", get_code_name(status.code())}, {"message", status.message()}, {"sequence", status.sequence()}});
      if (!status.is_transient()) status.throw_if_failed();
      communicator_.recover().throw_if_failed();
    }
    log_.write_record({{"event", "finish"}, {"start_ns", get_time_ns()}});
  }

 private:
  struct Case {
    std::vector<T> input{};
    std::vector<T> prefix{};
    std::vector<T> total{};
  };

  Status run_epoch() {
    try {
      restore_mark(communicator_);
    } catch (const Error& error) {
      return error.status();
    }
    std::atomic<std::uint64_t>& success_count = success_counts_[communicator_.get_recovery_count() % kMaxEpochCount];
    std::array<int, 1> is_stopping{};
    for (std::uint64_t index = 0; is_stopping[0] == 0; ++index) {
      Status status;
      if (index % kStopCheckPeriod == kStopCheckPeriod - 1) {
        is_stopping[0] = has_stop_file_ ? 1 : 0;
        status = communicator_.all_reduce(is_stopping, is_stopping, stop_operation_);
      } else {
        status = run_call(index);
      }
      if (!status.ok()) return status;
      success_count.store(index + 1, std::memory_order_relaxed);
      report_progress();
    }
    return {};
  }

  Status run_call(std::uint64_t index) {
    const Case& item = cases_[index % kInputCount];
    const bool has_prefix = index % 2 == 0;
    Status status = has_prefix ? communicator_.exclusive_scan_with_total(item.input, prefix_, total_, operation_)
                               : communicator_.all_reduce(item.input, total_, operation_);
    if (status.ok()) {
      expected_total_ = &item.total;
      if (has_prefix) expected_prefix_ = &item.prefix;
    }
    // A failed call leaves the outputs of the earlier ones.
    if (prefix_ != *expected_prefix_ || total_ != *expected_total_)
      write_event("wrong output", {{"status", get_code_name(status.code())}, {"index", index}});
    return status;
  }

  void report_progress() {
    if (get_time_ns() < next_report_ns_) return;
    next_report_ns_ = get_time_ns() + kProgressIntervalNs;
    has_stop_file_ = std::filesystem::exists(directory_ / "stop");
    write_event("progress", {{"status", "ok"}});
  }

  void write_event(const char* event, nlohmann::json record) {
    record.update({{"event", event}, {"epoch", communicator_.get_recovery_count()}, {"start_ns", get_time_ns()}});
    log_.write_record(record);
  }

  std::filesystem::path directory_;
  Operation operation_;
  decltype(make_sum_operator<int>()) stop_operation_ = make_sum_operator<int>();
  Communicator communicator_ = Communicator::connect();
  HistoryLog log_{directory_, communicator_};
  std::span<std::atomic<std::uint64_t>> success_counts_ =
      map_counters(directory_ / fmt::format("successes-{}", communicator_.rank()));
  std::vector<Case> cases_;
  std::vector<T> prefix_;
  std::vector<T> total_;
  std::vector<T> initial_output_ = total_;
  const std::vector<T>* expected_prefix_ = &initial_output_;
  const std::vector<T>* expected_total_ = &initial_output_;
  std::int64_t next_report_ns_ = 0;
  bool has_stop_file_ = false;
};

template <typename Number>
void record_compositions(const std::filesystem::path& directory, std::size_t count) {
  const auto compose = [](const Map<Number>& lower, const Map<Number>& upper) noexcept {
    return compose_maps(lower, upper);
  };
  auto operation = make_operator<Map<Number>>("compose", {}, compose, {.is_exact = std::is_integral_v<Number>});
  DenseRecorder<decltype(operation), Map<Number>>(directory, operation, count, {}, make_map<Number>,
                                                  compose_maps<Number>)
      .run_epochs();
}

void record_sums(const std::filesystem::path& directory, std::size_t count) {
  auto operation = make_sum_operator<double>();
  DenseRecorder<decltype(operation), double>(
      directory, operation, count, 0, [](std::uint64_t bits) { return static_cast<double>(bits >> 32U); },
      [](const double& lower, const double& upper) { return lower + upper; })
      .run_epochs();
}

}  // namespace
}  // namespace rankscan::history

int main(int argc, char** argv) {
  namespace history = rankscan::history;
  try {
    if (argc != 4) throw std::invalid_argument("expected the arguments DIRECTORY, sum|rounding|exact and COUNT");
    const std::string_view arithmetic = argv[2];
    const auto record = arithmetic == "sum"     ? history::record_sums
                        : arithmetic == "exact" ? history::record_compositions<std::uint64_t>
                                                : history::record_compositions<double>;
    record(argv[1], std::stoul(argv[3]));
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::fputs(fmt::format("history_dense_recorder: {}\n", error.what()).c_str(), stderr);
    return EXIT_FAILURE;
  }
}
