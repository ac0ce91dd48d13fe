// The interval schedules (Träff, arXiv 2507.04785 and 2604.25667), with k = radix - 1 ports.
//
// Invariant: endpoint r has W, the combination of the `width` inputs before r. In a round with digit d it prepends
// W·x of d senders and W of k - d senders, so the width becomes (k + 1)·width + d. Intervals are clipped at endpoint 0,
// except in `circulant`: its interval wraps around, ends with width h - 1, and so yields the total too.
// Without a total, an endpoint applies the operator at most k·rounds + (nonzero digits) - 2 times.
#include <algorithm>
#include <cstdint>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

std::int64_t compute_final_width(const std::vector<int>& digits, int radix) {
  std::int64_t width = 0;
  for (const int digit : digits) {
    width = width * radix + digit;
  }
  return width;
}

// At most `inclusive_round_count` inclusive rounds, then exclusive ones until the interval covers all endpoints.
std::vector<int> build_phases(int inclusive_round_count, int endpoint_count, int radix) {
  std::vector<int> digits;
  while (compute_final_width(digits, radix) < endpoint_count - 1) {
    digits.push_back(std::ssize(digits) < inclusive_round_count ? radix - 1 : 0);
  }
  return digits;
}

class IntervalScan {
 public:
  IntervalScan(EndpointGroup& group, const ScanRequest& request, bool wraps_payload)
      : group_(group), request_(request), wraps_payload_(wraps_payload), inclusive_(request.input) {}

  void emit_round(int digit) {
    group_.advance_rounds(1);
    const std::vector<IntervalPort> ports = list_interval_ports(get_size(), request_.radix, width_, digit);
    for (const IntervalPort& port : ports) {
      emit_send(port);
    }
    Partial received;
    for (const IntervalPort& port : ports) {
      received = get_algebra().combine(emit_receive(port), received);
    }
    // While every round is inclusive, extending W·x directly spares an inclusive scan the applications on W.
    is_doubling_ = is_doubling_ && digit == request_.radix - 1;
    lower_ = get_algebra().combine(received, lower_);
    if (is_doubling_) {
      inclusive_ = get_algebra().combine(received, inclusive_);
    } else if (!received.ranks.is_empty()) {
      inclusive_ = get_algebra().combine(lower_, request_.input);
    }
    width_ = static_cast<int>(std::min(std::int64_t{width_} * request_.radix + digit, std::int64_t{get_size()}));
  }

  ScanResult finish() {
    return {lower_, inclusive_, wraps_payload_ ? get_algebra().combine(inclusive_, upper_) : Partial{}};
  }

 private:
  [[nodiscard]] PartialAlgebra& get_algebra() const { return group_.get_algebra(); }
  [[nodiscard]] int get_size() const { return group_.get_size(); }
  [[nodiscard]] bool wraps() const { return wraps_payload_ || request_.must_synchronize; }

  void emit_send(const IntervalPort& port) {
    const int receiver = group_.get_index() + port.skip;
    const Partial& payload = port.is_inclusive ? inclusive_ : lower_;
    if (receiver < get_size()) {
      if (wraps() || !payload.ranks.is_empty()) {
        group_.send(receiver, {payload, upper_});
      }
    } else if (wraps()) {
      group_.send(receiver - get_size(), {wraps_payload_ ? payload : Partial{}});
    }
  }

  // Returns the part of the message that precedes this endpoint, and prepends the rest to upper_.
  Partial emit_receive(const IntervalPort& port) {
    const bool is_wrapped = group_.get_index() < port.skip;
    const int sender = group_.get_index() - port.skip + (is_wrapped ? get_size() : 0);
    const Range lower = group_.get_ranks({std::max(sender - width_, 0), sender + (port.is_inclusive ? 1 : 0)});
    if (!wraps() && (is_wrapped || lower.is_empty())) {
      return {};
    }
    if (is_wrapped) {
      upper_ = get_algebra().combine(group_.fetch(sender, wraps_payload_ ? lower : Range{}), upper_);
      return {};
    }
    const Range upper = wraps_payload_ ? group_.get_ranks({get_size() + sender - width_, get_size()}) : Range{};
    const auto [lower_part, upper_part] = group_.receive(sender, lower, upper);
    upper_ = get_algebra().combine(upper_part, upper_);
    return lower_part;
  }

  EndpointGroup& group_;
  const ScanRequest& request_;
  bool wraps_payload_;
  bool is_doubling_ = true;
  int width_ = 0;
  Partial lower_;      // The part of the interval below this endpoint.
  Partial inclusive_;  // lower_·input.
  Partial upper_;      // The part of the interval that wrapped around; it ends at the last endpoint.
};

}  // namespace

std::vector<int> build_interval_schedule(Algorithm algorithm, int endpoint_count, int radix) {
  const int least_round_count = compute_ceil_log(radix, endpoint_count);
  std::vector<int> digits;
  switch (algorithm) {
    case Algorithm::kShiftDoubling:
      return build_phases(1, endpoint_count, radix);
    case Algorithm::k123Doubling:
      return build_phases(2, endpoint_count, radix);
    case Algorithm::kTwoPhase:
      for (int inclusive_round_count = 1; std::ssize(digits) != least_round_count; ++inclusive_round_count) {
        digits = build_phases(inclusive_round_count, endpoint_count, radix);
      }
      return digits;
    case Algorithm::kCirculant:
      for (int width = endpoint_count - 1; width > 0; width /= radix) {
        digits.insert(digits.begin(), width % radix);
      }
      return digits;
    default:
      return build_phases(least_round_count, endpoint_count, radix);
  }
}

std::vector<IntervalPort> list_interval_ports(int endpoint_count, int radix, int width, int digit) {
  std::vector<IntervalPort> ports;
  ports.reserve(radix - 1);
  int covered = width;
  for (int port = 0; port < (width == 0 ? digit : radix - 1) && covered < endpoint_count - 1; ++port) {
    const int own_input_count = port < digit ? 1 : 0;
    ports.push_back({covered + own_input_count, port < digit});
    covered += width + own_input_count;
  }
  return ports;
}

ScanResult emit_interval_scan(EndpointGroup& group, const ScanRequest& request, Algorithm algorithm) {
  const bool broadcasts_total = request.needs_total && algorithm != Algorithm::kCirculant;
  ScanRequest scan_request = request;
  scan_request.must_synchronize = request.must_synchronize && !broadcasts_total;
  IntervalScan scan(group, scan_request, request.needs_total && !broadcasts_total);
  for (const int digit : build_interval_schedule(algorithm, group.get_size(), request.radix)) {
    scan.emit_round(digit);
  }
  ScanResult result = scan.finish();
  if (broadcasts_total) {
    result.total = emit_tree_broadcast(group, result.inclusive, group.get_size() - 1, request.radix);
  }
  return result;
}

}  // namespace rankscan::plan
