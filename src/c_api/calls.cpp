#include <memory>
#include <optional>

#include "c_api/handles.hpp"
#include "c_api/structures.hpp"

namespace rankscan::c_api {
namespace {

static_assert(RANKSCAN_REDUCE == static_cast<int>(Collective::kReduce));
static_assert(RANKSCAN_BARRIER == static_cast<int>(Collective::kBarrier));
static_assert(RANKSCAN_ALL_GATHER == static_cast<int>(Collective::kAllGather));
static_assert(RANKSCAN_ALL_TO_ALL == static_cast<int>(Collective::kAllToAll));
static_assert(RANKSCAN_COMMIT_DEFERRED == static_cast<int>(Commit::kDeferred));

const char* find_argument_error(const rankscan_call& call) {
  if (call.collective < 0 || call.collective > RANKSCAN_BARRIER) return "call->collective is not a collective";
  if (call.commit < 0 || call.commit > RANKSCAN_COMMIT_DEFERRED) return "call->commit is not a commit mode";
  if (call.collective < RANKSCAN_BROADCAST && call.operation == nullptr) return "operation is NULL";
  return nullptr;
}

// An invalid call still takes part, so that it fails on all ranks and none waits for its timeout.
Call convert_call(const rankscan_call* source) {
  if (source == nullptr) return {.argument_error = "call is NULL"};
  if (!has_valid_size(*source)) return {.argument_error = "call->struct_size differs from sizeof(rankscan_call)"};
  const rankscan_call call = extend_structure(*source);
  if (const char* error = find_argument_error(call)) return {.argument_error = error};
  const auto commit = static_cast<Commit>(call.commit);
  if (call.collective == RANKSCAN_BARRIER) return {.commit = commit};
  return {.collective = static_cast<Collective>(call.collective),
          .commit = commit,
          .root = call.root,
          .count = call.count,
          .input = call.input,
          .prefix = call.prefix,
          .total = call.total,
          .initial = call.initial,
          .operation = call.collective == RANKSCAN_BROADCAST ? OperatorView{} : call.operation->view};
}

rankscan_code run_blocking_call(rankscan_communicator* communicator, std::int32_t collective, const void* input,
                                void* prefix, void* total, std::size_t count, const rankscan_operator* operation,
                                int root = 0) {
  const rankscan_call call{.struct_size = sizeof(rankscan_call),
                           .collective = collective,
                           .root = root,
                           .count = count,
                           .input = input,
                           .prefix = prefix,
                           .total = total,
                           .operation = operation};
  return rankscan_run(communicator, &call);
}

Call convert_exchange(const rankscan_exchange* source, int rank_count) {
  if (source == nullptr) return {.argument_error = "exchange is NULL"};
  if (!has_valid_size(*source))
    return {.argument_error = "exchange->struct_size differs from sizeof(rankscan_exchange)"};
  const rankscan_exchange exchange = extend_structure(*source);
  if (exchange.collective < RANKSCAN_ALL_GATHER || exchange.collective > RANKSCAN_ALL_TO_ALL)
    return {.argument_error = "exchange->collective is not an exchange"};
  const auto make_span = [&](const std::uint64_t* counts) {
    return std::span(counts, counts == nullptr ? 0 : rank_count);
  };
  return {.collective = static_cast<Collective>(exchange.collective),
          .root = exchange.root,
          .count = exchange.input_count,
          .input = exchange.input,
          .total = exchange.output,
          .operation = {.element_bytes = exchange.element_bytes},
          .output_count = exchange.output_count,
          .send_counts = make_span(exchange.send_counts),
          .receive_counts = make_span(exchange.receive_counts)};
}

// `exchange` lacks its size and its counts.
rankscan_code exchange_equal_blocks(rankscan_communicator* communicator, rankscan_exchange exchange,
                                    std::size_t block_count) {
  return invoke_guarded([&] {
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    // A count that could overflow the product is refused as it is.
    const std::size_t buffer_count = block_count > kMaxCallBytes ? block_count : block_count * target.size();
    const bool sends_to_each = exchange.collective == RANKSCAN_SCATTER || exchange.collective == RANKSCAN_ALL_TO_ALL;
    exchange.struct_size = sizeof exchange;
    exchange.input_count = sends_to_each ? buffer_count : block_count;
    exchange.output_count = exchange.collective == RANKSCAN_SCATTER ? block_count : buffer_count;
    return target.run(convert_exchange(&exchange, target.size()));
  });
}

// `make_call` takes the number of ranks.
rankscan_code start_call(rankscan_communicator* communicator, rankscan_request** request, const auto& make_call) {
  return invoke_guarded([&] {
    if (request != nullptr) *request = nullptr;
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    if (request == nullptr) return target.refuse_call({StatusCode::kInvalidArgument, "request is NULL"});
    auto created = std::make_unique<rankscan_request>();
    created->request = target.start(make_call(target.size()));
    *request = created.release();
    return Status();
  });
}

}  // namespace
}  // namespace rankscan::c_api

using namespace rankscan;
using namespace rankscan::c_api;

rankscan_code rankscan_run(rankscan_communicator* communicator, const rankscan_call* call) {
  return invoke_guarded(
      [&] { return dereference_handle(communicator, "communicator").communicator.run(convert_call(call)); });
}

rankscan_code rankscan_exclusive_scan(rankscan_communicator* communicator, const void* input, void* prefix,
                                      size_t count, const rankscan_operator* operation) {
  return run_blocking_call(communicator, RANKSCAN_EXCLUSIVE_SCAN, input, prefix, nullptr, count, operation);
}

rankscan_code rankscan_exclusive_scan_with_total(rankscan_communicator* communicator, const void* input, void* prefix,
                                                 void* total, size_t count, const rankscan_operator* operation) {
  return run_blocking_call(communicator, RANKSCAN_EXCLUSIVE_SCAN_WITH_TOTAL, input, prefix, total, count, operation);
}

rankscan_code rankscan_inclusive_scan(rankscan_communicator* communicator, const void* input, void* prefix,
                                      size_t count, const rankscan_operator* operation) {
  return run_blocking_call(communicator, RANKSCAN_INCLUSIVE_SCAN, input, prefix, nullptr, count, operation);
}

rankscan_code rankscan_reduce(rankscan_communicator* communicator, const void* input, void* total, size_t count,
                              const rankscan_operator* operation, int root) {
  return run_blocking_call(communicator, RANKSCAN_REDUCE, input, nullptr, total, count, operation, root);
}

rankscan_code rankscan_all_reduce(rankscan_communicator* communicator, const void* input, void* total, size_t count,
                                  const rankscan_operator* operation) {
  return run_blocking_call(communicator, RANKSCAN_ALL_REDUCE, input, nullptr, total, count, operation);
}

rankscan_code rankscan_broadcast(rankscan_communicator* communicator, void* buffer, size_t byte_count, int root) {
  return run_blocking_call(communicator, RANKSCAN_BROADCAST, buffer, nullptr, buffer, byte_count, nullptr, root);
}

rankscan_code rankscan_barrier(rankscan_communicator* communicator) {
  return run_blocking_call(communicator, RANKSCAN_BARRIER, nullptr, nullptr, nullptr, 0, nullptr);
}

rankscan_code rankscan_start(rankscan_communicator* communicator, const rankscan_call* call,
                             rankscan_request** request) {
  return start_call(communicator, request, [&](int /*rank_count*/) { return convert_call(call); });
}

rankscan_code rankscan_run_exchange(rankscan_communicator* communicator, const rankscan_exchange* exchange) {
  return invoke_guarded([&] {
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    return target.run(convert_exchange(exchange, target.size()));
  });
}

rankscan_code rankscan_start_exchange(rankscan_communicator* communicator, const rankscan_exchange* exchange,
                                      rankscan_request** request) {
  return start_call(communicator, request, [&](int rank_count) { return convert_exchange(exchange, rank_count); });
}

rankscan_code rankscan_all_gather(rankscan_communicator* communicator, const void* input, void* output, size_t count,
                                  size_t element_bytes) {
  return exchange_equal_blocks(
      communicator,
      {.collective = RANKSCAN_ALL_GATHER, .element_bytes = element_bytes, .input = input, .output = output}, count);
}

rankscan_code rankscan_gather(rankscan_communicator* communicator, const void* input, void* output, size_t count,
                              size_t element_bytes, int root) {
  return exchange_equal_blocks(
      communicator,
      {.collective = RANKSCAN_GATHER, .root = root, .element_bytes = element_bytes, .input = input, .output = output},
      count);
}

rankscan_code rankscan_scatter(rankscan_communicator* communicator, const void* input, void* output, size_t count,
                               size_t element_bytes, int root) {
  return exchange_equal_blocks(
      communicator,
      {.collective = RANKSCAN_SCATTER, .root = root, .element_bytes = element_bytes, .input = input, .output = output},
      count);
}

rankscan_code rankscan_all_to_all(rankscan_communicator* communicator, const void* input, void* output, size_t count,
                                  size_t element_bytes) {
  return exchange_equal_blocks(
      communicator,
      {.collective = RANKSCAN_ALL_TO_ALL, .element_bytes = element_bytes, .input = input, .output = output}, count);
}

rankscan_code rankscan_begin_group(rankscan_communicator* communicator) {
  return invoke_guarded([&] {
    dereference_handle(communicator, "communicator").communicator.begin_group();
    return Status();
  });
}

rankscan_code rankscan_end_group(rankscan_communicator* communicator) {
  return invoke_guarded([&] {
    dereference_handle(communicator, "communicator").communicator.end_group();
    return Status();
  });
}

rankscan_code rankscan_wait(rankscan_request* request) {
  return invoke_guarded([&] { return dereference_handle(request, "request").request.wait(); });
}

rankscan_code rankscan_test(rankscan_request* request, int* is_complete) {
  return invoke_guarded([&] {
    dereference_argument(is_complete, "is_complete") = 0;
    const std::optional<Status> outcome = dereference_handle(request, "request").request.test();
    *is_complete = outcome ? 1 : 0;
    return outcome.value_or(Status());
  });
}

rankscan_code rankscan_wait_provisional(rankscan_request* request, const void** prefix, const void** total) {
  return invoke_guarded([&] {
    const Provisional value = dereference_handle(request, "request").request.wait_provisional();
    if (prefix != nullptr) *prefix = value.prefix.data();
    if (total != nullptr) *total = value.total.data();
    return value.status;
  });
}

void rankscan_destroy_request(rankscan_request* request) {
  if (!is_inherited(request)) delete request;
}
