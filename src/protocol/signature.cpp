#include "protocol/signature.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <type_traits>
#include <utility>

namespace rankscan::protocol {
namespace {

static_assert(std::has_unique_object_representations_v<Signature>);

std::string_view read_text(const Signature& signature, std::size_t offset) {
  const auto& text = signature.operator_name;
  if (offset >= text.size()) return {};
  return {&text[offset], strnlen(&text[offset], text.size() - offset)};
}

void write_text(Signature& signature, std::string_view name, std::string_view data_description) {
  auto& text = signature.operator_name;
  signature.operator_hash = XXH3_64bits(name.data(), name.size());
  const std::size_t offset = name.copy(text.data(), text.size()) + 1;
  if (data_description.empty()) return;
  signature.operator_hash =
      XXH3_64bits_withSeed(data_description.data(), data_description.size(), signature.operator_hash);
  if (offset < text.size()) data_description.copy(&text[offset], text.size() - offset);
}

auto list_parameters(const Signature& signature) {
  const std::string_view name = read_text(signature, 0);
  const auto format_flag = [](std::uint8_t flag) { return std::string(flag != 0 ? "true" : "false"); };
  return std::to_array<std::pair<std::string_view, std::string>>({
      {"collective", std::string(get_call_name(signature))},
      {"element size", fmt::format("{} bytes", signature.element_bytes)},
      {"count", std::to_string(signature.count)},
      {"root", std::to_string(signature.root)},
      {"operator", fmt::format("\"{}\"", name)},
      {"data type", fmt::format("\"{}\"", read_text(signature, name.size() + 1))},
      {"data type or operator name hash", fmt::format("{:016x}", signature.operator_hash)},
      {"commit", signature.commit == Commit::kDeferred ? "deferred" : "blocking"},
      {"batch concurrency", std::to_string(signature.batch_concurrency)},
      {"batch scope", std::to_string(static_cast<int>(signature.batch_scope))},
      {"batch format", signature.has_format != 0 ? "set" : "null"},
      {"batch chaining", std::to_string(static_cast<int>(signature.batch_planning.chaining))},
      {"element alignment", std::to_string(signature.element_alignment)},
      {"operator can_fail", format_flag(signature.can_fail)},
      {"operator is_builtin", format_flag(signature.is_builtin)},
      {"operator is_exact", format_flag(signature.is_exact)},
      {"operator is_element_wise", format_flag(signature.is_element_wise)},
  });
}

}  // namespace

std::string_view get_call_name(const Signature& signature) {
  static constexpr std::array<std::string_view, 11> kNames = {"exclusive-scan", "exclusive-scan-with-total",
                                                              "inclusive-scan", "reduce",
                                                              "all-reduce",     "broadcast",
                                                              "barrier",        "all-gather",
                                                              "gather",         "scatter",
                                                              "all-to-all"};
  if (signature.is_inserted != 0) return "a wait on a deferred call";
  if (signature.batch_concurrency != 0) return "batch";
  const auto index = static_cast<std::size_t>(signature.collective);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Signature make_signature(const Call& call) {
  Signature signature{.collective = call.collective, .commit = call.commit};
  if (call.collective == Collective::kBarrier) return signature;
  const OperatorView& operation = call.operation;
  signature.count = is_exchange(call.collective) ? 0 : call.count;  // An exchange compares each block itself.
  signature.element_bytes = operation.element_bytes;
  signature.element_alignment = static_cast<std::uint32_t>(operation.element_alignment);
  if (has_root(call.collective)) signature.root = call.root;
  const bool has_operator = call.collective < Collective::kBroadcast;
  write_text(signature, has_operator ? operation.name : "", call.data_description);
  if (!has_operator) return signature;
  signature.can_fail = operation.can_fail ? 1 : 0;
  signature.is_builtin = operation.is_builtin ? 1 : 0;
  signature.is_exact = operation.is_exact ? 1 : 0;
  signature.is_element_wise = operation.is_element_wise ? 1 : 0;
  return signature;
}

Cause describe_mismatch(ExecutionIndex execution, int first_rank, const Signature& first, int second_rank,
                        const Signature& second) {
  const bool is_ordered = first_rank < second_rank;
  const auto [lower_rank, upper_rank] = std::minmax(first_rank, second_rank);
  const auto lower = list_parameters(is_ordered ? first : second);
  const auto upper = list_parameters(is_ordered ? second : first);
  const auto [lower_parameter, upper_parameter] = std::ranges::mismatch(lower, upper);
  std::string message = fmt::format("mismatched calls: ranks {} and {} chose different plans", lower_rank, upper_rank);
  if (first.position != second.position && first.is_inserted == 0 && second.is_inserted == 0) {
    message = describe_position_mismatch(lower_rank, (is_ordered ? first : second).position, upper_rank,
                                         (is_ordered ? second : first).position);
  } else if (lower_parameter != lower.end()) {
    message = fmt::format("mismatched calls: {} is {} on rank {} and {} on rank {}", lower_parameter->first,
                          lower_parameter->second, lower_rank, upper_parameter->second, upper_rank);
  }
  // A wait inside a call group sends the calls so far.
  const bool is_group = first.is_group != 0 || second.is_group != 0;
  const bool may_be_wait = first.is_inserted != second.is_inserted || (is_group && first.position == second.position);
  return {.code = StatusCode::kMismatch,
          .message = std::move(message),
          .ranks = {lower_rank, upper_rank},
          .invalid_execution = execution,
          .failure_cause = may_be_wait ? FailureCause::kDeferredWait : FailureCause::kUnspecified};
}

}  // namespace rankscan::protocol
