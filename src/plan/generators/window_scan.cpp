// The window schedules (Träff, arXiv 2507.04785 and 2604.25667), with k = radix - 1 ports.
//
// Invariant: endpoint r has W, the combination of the `window` inputs before r. In a round with digit d it prepends
// W·x of d senders and W of k - d senders, so the window becomes (k + 1)·window + d. Windows are clipped at endpoint 0,
// except in `circulant`: its window wraps around, ends at exactly h - 1, and so yields the total too.
// Without a total, an endpoint applies the operator at most k·rounds + (nonzero digits) - 2 times.
#include <algorithm>
#include <cstdint>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

std::int64_t compute_final_window(const std::vector<int>& digits, int radix) {
  std::int64_t window = 0;
  for (const int digit : digits) {
    window = window * radix + digit;
  }
  return window;
}

// At most `inclusive_round_count` inclusive rounds, then exclusive ones until the window covers all endpoints.
std::vector<int> build_phases(int inclusive_round_count, int endpoint_count, int radix) {
  std::vector<int> digits;
  while (compute_final_window(digits, radix) < endpoint_count - 1) {
    digits.push_back(std::ssize(digits) < inclusive_round_count ? radix - 1 : 0);
  }
  return digits;
}

class WindowScan {
 public:
  WindowScan(EndpointGroup& group, const ScanRequest& request, bool wraps_payload)
      : group_(group), request_(request), wraps_payload_(wraps_payload), inclusive_(request.input) {}

  void emit_round(int digit) {
    group_.advance_rounds(1);
    const std::vector<WindowPort> ports = list_window_ports(get_size(), request_.radix, window_, digit);
    for (const WindowPort& port : ports) {
      emit_send(port);
    }
    Partial received;
    for (const WindowPort& port : ports) {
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
    window_ = static_cast<int>(std::min(std::int64_t{window_} * request_.radix + digit, std::int64_t{get_size()}));
  }

  ScanResult finish() {
    return {lower_, inclusive_, wraps_payload_ ? get_algebra().combine(inclusive_, upper_) : Partial{}};
  }

 private:
  [[nodiscard]] PartialAlgebra& get_algebra() const { return group_.get_algebra(); }
  [[nodiscard]] int get_size() const { return group_.get_size(); }
  [[nodiscard]] bool wraps() const { return wraps_payload_ || request_.must_synchronize; }

  void emit_send(const WindowPort& port) {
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
  Partial emit_receive(const WindowPort& port) {
    const bool is_wrapped = group_.get_index() < port.skip;
    const int sender = group_.get_index() - port.skip + (is_wrapped ? get_size() : 0);
    const Range lower = group_.get_ranks({std::max(sender - window_, 0), sender + (port.is_inclusive ? 1 : 0)});
    if (!wraps() && (is_wrapped || lower.is_empty())) {
      return {};
    }
    if (is_wrapped) {
      upper_ = get_algebra().combine(group_.fetch(sender, wraps_payload_ ? lower : Range{}), upper_);
      return {};
    }
    const Range upper = wraps_payload_ ? group_.get_ranks({get_size() + sender - window_, get_size()}) : Range{};
    const auto [lower_part, upper_part] = group_.receive(sender, lower, upper);
    upper_ = get_algebra().combine(upper_part, upper_);
    return lower_part;
  }

  EndpointGroup& group_;
  const ScanRequest& request_;
  bool wraps_payload_;
  bool is_doubling_ = true;
  int window_ = 0;
  Partial lower_;      // The part of the window below this endpoint.
  Partial inclusive_;  // lower_·input.
  Partial upper_;      // The part of the window that wrapped around; it ends at the last endpoint.
};

}  // namespace

std::vector<int> build_window_schedule(Algorithm algorithm, int endpoint_count, int radix) {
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
      for (int window = endpoint_count - 1; window > 0; window /= radix) {
        digits.insert(digits.begin(), window % radix);
      }
      return digits;
    default:
      return build_phases(least_round_count, endpoint_count, radix);
  }
}

std::vector<WindowPort> list_window_ports(int endpoint_count, int radix, int window, int digit) {
  std::vector<WindowPort> ports;
  ports.reserve(radix - 1);
  int covered = window;
  for (int port = 0; port < (window == 0 ? digit : radix - 1) && covered < endpoint_count - 1; ++port) {
    const int own_input_count = port < digit ? 1 : 0;
    ports.push_back({covered + own_input_count, port < digit});
    covered += window + own_input_count;
  }
  return ports;
}

ScanResult emit_window_scan(EndpointGroup& group, const ScanRequest& request, Algorithm algorithm) {
  const bool broadcasts_total = request.needs_total && algorithm != Algorithm::kCirculant;
  ScanRequest scan_request = request;
  scan_request.must_synchronize = request.must_synchronize && !broadcasts_total;
  WindowScan scan(group, scan_request, request.needs_total && !broadcasts_total);
  for (const int digit : build_window_schedule(algorithm, group.get_size(), request.radix)) {
    scan.emit_round(digit);
  }
  ScanResult result = scan.finish();
  if (broadcasts_total) {
    result.total = emit_tree_broadcast(group, result.inclusive, group.get_size() - 1, request.radix);
  }
  return result;
}

}  // namespace rankscan::plan
