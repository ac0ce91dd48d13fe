#include "protocol/view_change_message.hpp"

#include <algorithm>
#include <string_view>
#include <utility>

#include "protocol/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr Ballot kMaxBallot = Ballot{1} << 62U;  // The next ballot cannot overflow.

// Integers are LEB128. Writer and Reader have the same methods, so that `transfer_message` states the layout once.
class Writer {
 public:
  template <typename T>
  void transfer_integer(const T& value, std::uint64_t /*max_value*/ = 0) {
    auto rest = static_cast<std::uint64_t>(value);
    for (; rest >= 0x80; rest >>= 7U) transfer_byte(rest | 0x80U);
    transfer_byte(rest);
  }

  template <typename T>
  void transfer_byte(const T& value) {
    bytes_.push_back(static_cast<std::byte>(value));
  }

  void transfer_text(const std::string& text, std::size_t max_bytes) {
    const std::string truncated = truncate_text(text, max_bytes);
    transfer_integer(truncated.size());
    for (const char character : truncated) transfer_byte(character);
  }

  void transfer_ranks(const std::vector<int>& ranks, std::size_t max_range_count) {
    std::vector<IndexRange> ranges = find_ranges(ranks);
    ranges.resize(std::min(ranges.size(), max_range_count));
    transfer_integer(ranges.size());
    int end = 0;
    for (const IndexRange range : ranges) {
      transfer_integer(range.first - end);
      transfer_integer(range.count);
      end = range.first + range.count;
    }
  }

  void transfer_hosts(const std::vector<int>& hosts) {
    std::vector<unsigned> bitmap;
    for (const int host : hosts) {
      if (host >= kMaxListedHostCount) break;
      bitmap.resize(host / 8 + 1);
      bitmap.back() |= 1U << static_cast<unsigned>(host % 8);
    }
    transfer_integer(bitmap.size());
    for (const unsigned bits : bitmap) transfer_byte(bits);
  }

  void transfer_optional_host(int host) { transfer_integer(host + 1); }

  void transfer_call(const std::optional<LaneCall>& call) {
    transfer_integer(call ? call->rank + 1 : 0);
    if (!call) return;
    transfer_integer(call->hash);
    for (const std::byte byte : std::as_bytes(std::span(&call->signature, 1))) transfer_byte(byte);
  }

  std::vector<std::byte> take_bytes() { return std::move(bytes_); }

 private:
  std::vector<std::byte> bytes_;
};

// After an error it yields zeros, so that the caller checks only once, at the end.
class Reader {
 public:
  Reader(Bytes bytes, int host_count, int rank_count)
      : bytes_(bytes), host_count_(host_count), rank_count_(rank_count) {}

  template <typename T>
  void transfer_integer(T& value, std::uint64_t max_value = UINT64_MAX) {
    value = static_cast<T>(read_integer(max_value));
  }

  template <typename T>
  void transfer_byte(T& value) {
    value = static_cast<T>(read_byte());
  }

  void transfer_text(std::string& text, std::size_t max_bytes) {
    text.resize(read_integer(max_bytes));
    for (char& character : text) transfer_byte(character);
  }

  void transfer_ranks(std::vector<int>& ranks, std::size_t max_range_count) {
    int end = 0;
    for (std::uint64_t remaining = read_integer(max_range_count); remaining > 0; --remaining) {
      const int first = end + static_cast<int>(read_integer(rank_count_ - end));
      end = first + static_cast<int>(read_integer(rank_count_ - first));
      append_range(ranks, {first, end - first});
    }
  }

  void transfer_hosts(std::vector<int>& hosts) {
    const auto byte_count = static_cast<int>(read_integer(kMaxListedHostCount / 8));
    for (int first = 0; first < 8 * byte_count; first += 8) {
      int host = first;
      for (unsigned bits = read_byte(); bits != 0; bits >>= 1U, ++host) {
        if ((bits & 1U) != 0) hosts.push_back(host);
      }
    }
    if (!hosts.empty() && hosts.back() >= host_count_) has_error_ = true;
  }

  void transfer_optional_host(int& host) { host = static_cast<int>(read_integer(host_count_)) - 1; }

  void transfer_call(std::optional<LaneCall>& call) {
    const int rank = static_cast<int>(read_integer(rank_count_)) - 1;
    if (rank < 0) return;
    call = {.rank = rank, .hash = read_integer(UINT64_MAX)};
    for (std::byte& byte : std::as_writable_bytes(std::span(&call->signature, 1))) transfer_byte(byte);
  }

  [[nodiscard]] bool is_complete() const { return !has_error_ && bytes_.empty(); }

 private:
  unsigned read_byte() {
    if (bytes_.empty()) has_error_ = true;
    if (has_error_) return 0;
    const auto value = static_cast<unsigned>(bytes_.front());
    bytes_ = bytes_.subspan(1);
    return value;
  }

  std::uint64_t read_integer(std::uint64_t max_value) {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const unsigned byte = read_byte();
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (value > max_value) break;
      if (byte < 0x80) return value;
    }
    has_error_ = true;
    return 0;
  }

  Bytes bytes_;
  int host_count_;
  int rank_count_;
  bool has_error_ = false;
};

constexpr auto kMaxCode = static_cast<std::uint64_t>(StatusCode::kUnavailable);

void transfer_report(auto& stream, auto& report) {
  stream.transfer_integer(report.prepared);
  stream.transfer_integer(report.committed);
  stream.transfer_integer(report.cause.code, kMaxCode);
  stream.transfer_text(report.cause.message, kMaxCauseBytes);
  stream.transfer_ranks(report.cause.ranks, kMaxReportRangeCount);
  stream.transfer_integer(report.cause.invalid_step);
  stream.transfer_integer(report.least_entered);
  stream.transfer_integer(report.greatest_entered);
  stream.transfer_ranks(report.least_entered_ranks, kMaxReportRangeCount);
  stream.transfer_ranks(report.leader_ranks, kMaxReportRangeCount);
  stream.transfer_ranks(report.stopped_ranks, kMaxReportRangeCount);
  stream.transfer_call(report.prepared_call);
}

void transfer_proposal(auto& stream, auto& proposal) {
  stream.transfer_integer(proposal.commit_index);
  stream.transfer_integer(proposal.code, kMaxCode);
  stream.transfer_text(proposal.message, kMaxTextBytes);
  stream.transfer_ranks(proposal.failed_ranks, kMaxProposalRangeCount);
  stream.transfer_hosts(proposal.silent_hosts);
  stream.transfer_optional_host(proposal.repair_host);
  stream.transfer_integer(proposal.commit_hash);
}

void transfer_message(auto& stream, auto& message) {
  stream.transfer_byte(message.type);
  stream.transfer_integer(message.sender, INT32_MAX);
  stream.transfer_integer(message.ballot, kMaxBallot);
  if (message.type == MessageType::kPromise) {
    stream.transfer_integer(message.accepted_ballot, kMaxBallot);
    if (message.accepted_ballot == 0) transfer_report(stream, message.report);
  }
  if (message.type == MessageType::kAccept || message.type == MessageType::kDecide || message.accepted_ballot != 0) {
    transfer_proposal(stream, message.proposal);
  }
  if (message.type == MessageType::kAcknowledge) stream.transfer_integer(message.is_behind, 1);
  if (message.type == MessageType::kCommit) stream.transfer_integer(message.confirmed_step);
}

}  // namespace

std::string truncate_text(std::string text, std::size_t max_bytes) {
  static constexpr std::string_view kEllipsis = "...";
  if (text.size() <= max_bytes) return text;
  std::size_t size = max_bytes - kEllipsis.size();
  while (size > 0 && (static_cast<unsigned char>(text[size]) & 0xC0U) == 0x80U) --size;
  text.resize(size);
  text.append(kEllipsis);
  return text;
}

std::vector<std::byte> encode_message(const ViewChangeMessage& message) {
  Writer writer;
  transfer_message(writer, message);
  return writer.take_bytes();
}

std::optional<ViewChangeMessage> decode_message(Bytes bytes, int host_count, int rank_count) {
  if (bytes.empty()) return std::nullopt;
  const auto type = static_cast<MessageType>(bytes.front());
  if (type < MessageType::kRequest || type > MessageType::kProbeReply) return std::nullopt;
  Reader reader(bytes, host_count, rank_count);
  ViewChangeMessage message;
  transfer_message(reader, message);
  if (!reader.is_complete() || message.sender >= host_count) return std::nullopt;
  return message;
}

}  // namespace rankscan::protocol
