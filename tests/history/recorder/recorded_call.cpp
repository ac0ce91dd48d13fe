#include "recorded_call.hpp"

#include <algorithm>
#include <array>

namespace rankscan::history {
namespace {

constexpr std::uint64_t kPrefillWord = 0xa5a5'5a5a'c3c3'3c3c;
constexpr std::array kCollectiveNames{
    "exclusive-scan", "exclusive-scan-with-total", "inclusive-scan", "reduce", "all-reduce", "broadcast", "barrier"};
constexpr std::array kArithmeticNames{"exact", "rounding", "minimum"};

bool has_prefix(Collective collective) { return collective <= Collective::kInclusiveScan; }

bool has_total(const CallShape& shape, int rank) {
  if (shape.collective == Collective::kReduce) return rank == shape.root;
  return shape.collective == Collective::kExclusiveScanWithTotal || shape.collective == Collective::kAllReduce ||
         shape.collective == Collective::kBroadcast;
}

// Returns the checksum and the words of the last element.
nlohmann::json describe_output(std::span<const std::uint64_t> words) {
  if (words.empty()) return nullptr;
  return {compute_checksum(words), words[words.size() - kElementWords], words.back()};
}

bool is_prefilled(const Words& words) {
  return std::ranges::all_of(words, [](std::uint64_t word) { return word == kPrefillWord; });
}

}  // namespace

template <typename Wait>
auto RecordedCall::measure_wait(Wait wait) {
  const std::int64_t start_stopped_ns = clock_.update_stopped_ns();
  const std::int64_t start_ns = get_time_ns();
  auto result = wait();
  const std::int64_t elapsed_ns = get_time_ns() - start_ns;
  longest_wait_ns_ = std::max(longest_wait_ns_, elapsed_ns - (clock_.update_stopped_ns() - start_stopped_ns));
  return result;
}

RecordedCall::RecordedCall(Communicator& communicator, StopClock& clock, const CallShape& shape, CallPosition position,
                           Words input, int batch_concurrency)
    : clock_(clock),
      shape_(shape),
      is_batch_(batch_concurrency > 0),
      input_(std::move(input)),
      original_input_(input_),
      prefix_(select_output(has_prefix(shape.collective), shape.is_in_place, prefix_buffer_)),
      total_(
          select_output(has_total(shape, communicator.rank()), shape.is_in_place && prefix_ == nullptr, total_buffer_)),
      record_{{"event", "call"},
              {"epoch", communicator.get_recovery_count()},
              {"sequence", position.sequence},
              {"group_index", position.group_index},
              {"batch_concurrency", batch_concurrency},
              {"case", shape.case_index},
              {"collective", kCollectiveNames.at(static_cast<std::size_t>(shape.collective))},
              {"arithmetic", kArithmeticNames.at(static_cast<std::size_t>(shape.arithmetic))},
              {"count", shape.count},
              {"root", shape.root},
              {"start_ns", get_time_ns()}} {
  if (shape.arithmetic == Arithmetic::kMinimum) record_["input"] = input_;
  if (is_batch_) {
    const Batch batch{
        .operation = get_operator(shape.arithmetic), .count = shape.count, .concurrency = batch_concurrency};
    const auto write_input = [this](std::span<std::byte> bytes) {
      std::ranges::copy(std::as_bytes(std::span(input_)), bytes.begin());
    };
    request_ = measure_wait([&] { return communicator.start_batch(batch, write_input); });
    return;
  }
  request_ = communicator.start({.collective = shape.collective,
                                 .commit = shape.commit,
                                 .root = shape.root,
                                 .count = shape.count,
                                 .input = input_.data(),
                                 .prefix = prefix_ == nullptr ? nullptr : prefix_->data(),
                                 .total = total_ == nullptr ? nullptr : total_->data(),
                                 .operation = get_operator(shape.arithmetic)});
}

Words* RecordedCall::select_output(bool has_output, bool is_in_place, Words& buffer) {
  if (!has_output) return nullptr;
  if (is_in_place) return &input_;
  buffer.assign(input_.size(), kPrefillWord);
  return &buffer;
}

Status RecordedCall::wait_for_value() {
  const Provisional value = measure_wait([&] { return request_.wait_provisional(); });
  if (shape_.commit == Commit::kDeferred && value.status.ok()) {
    const auto describe_view = [](std::span<const std::byte> view) {
      return describe_output(
          {reinterpret_cast<const std::uint64_t*>(view.data()), view.size() / sizeof(std::uint64_t)});
    };
    record_["provisional"] = {describe_view(value.prefix), describe_view(value.total)};
  }
  return value.status;
}

Status RecordedCall::wait_for_outcome() {
  Status status = measure_wait([&] { return request_.wait(); });
  record_["end_ns"] = get_time_ns();
  record_["wait_ns"] = longest_wait_ns_;
  record_["status"] = get_code_name(status.code());
  if (status.ok() && is_batch_) {
    record_["outputs"] = record_.value("provisional", nlohmann::json::array({nullptr, nullptr}));
    record_["is_damaged"] = false;
  } else if (status.ok()) {
    record_["outputs"] = {prefix_ == nullptr ? nullptr : describe_output(*prefix_),
                          total_ == nullptr ? nullptr : describe_output(*total_)};
    record_["is_damaged"] = prefix_ != &input_ && total_ != &input_ && input_ != original_input_;
  } else {
    record_["failure"] = {{"message", status.message()},
                          {"sequence", status.sequence()},
                          {"ranks", std::vector(status.failed_ranks().begin(), status.failed_ranks().end())}};
    record_["is_damaged"] = input_ != original_input_ || !is_prefilled(prefix_buffer_) || !is_prefilled(total_buffer_);
  }
  return status;
}

}  // namespace rankscan::history
