#include <fmt/format.h>

#include <optional>
#include <utility>

#include "c_api/handles.hpp"
#include "c_api/structures.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::c_api {
namespace {

static_assert(RANKSCAN_JOB_REQUEST_DRAIN == static_cast<int>(JobRequest::kDrain));
static_assert(RANKSCAN_JOB_REQUEST_STOP == static_cast<int>(JobRequest::kStop));

std::optional<Agreement> convert_agreement(std::int32_t agreement) {
  switch (agreement) {
    case 0:
      return std::nullopt;
    case RANKSCAN_AGREEMENT_UNIFORM:
      return Agreement::kUniform;
    case RANKSCAN_AGREEMENT_SURVIVORS:
      return Agreement::kSurvivors;
    case RANKSCAN_AGREEMENT_NONE:
      return Agreement::kNone;
    default:
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("options->agreement is {}, expected 0 or a RANKSCAN_AGREEMENT_ constant", agreement));
  }
}

ConnectOptions convert_options(const rankscan_connect_options& options) {
  if (options.timeout_ns < 0) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("options->timeout_ns is negative: {}", options.timeout_ns));
  }
  ConnectOptions result{.agreement = convert_agreement(options.agreement)};
  if (options.timeout_ns > 0) result.timeout = std::chrono::nanoseconds(options.timeout_ns);
  if (options.on_idle != nullptr) result.on_idle = [options] { return options.on_idle(options.idle_context) != 0; };
  return result;
}

}  // namespace
}  // namespace rankscan::c_api

using namespace rankscan;
using namespace rankscan::c_api;

rankscan_code rankscan_connect(const rankscan_connect_options* options, rankscan_communicator** communicator) {
  return invoke_guarded([&] {
    dereference_argument(communicator, "communicator") = nullptr;
    *communicator = new rankscan_communicator{Communicator::connect(
        options == nullptr ? ConnectOptions{} : convert_options(read_structure(options, "options")))};
    return Status();
  });
}

void rankscan_close(rankscan_communicator* communicator) {
  if (!is_inherited(communicator)) delete communicator;
}

rankscan_code rankscan_recover(rankscan_communicator* communicator) {
  return invoke_guarded([&] { return dereference_handle(communicator, "communicator").communicator.recover(); });
}

rankscan_code rankscan_restore_mark(rankscan_communicator* communicator, void* state, size_t byte_count) {
  return invoke_guarded([&] {
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    if (state == nullptr && byte_count != 0) return target.refuse_call({StatusCode::kInvalidArgument, "state is NULL"});
    restore_mark_bytes(target, {static_cast<std::byte*>(state), byte_count});
    return Status();
  });
}

rankscan_code rankscan_set_mark(rankscan_communicator* communicator, const void* state, size_t byte_count) {
  return invoke_guarded([&] {
    if (state == nullptr && byte_count != 0) return Status(StatusCode::kInvalidArgument, "state is NULL");
    set_mark_bytes(dereference_handle(communicator, "communicator").communicator,
                   {static_cast<const std::byte*>(state), byte_count});
    return Status();
  });
}

rankscan_code rankscan_split(rankscan_communicator* communicator, int color, int key, rankscan_communicator** child) {
  return invoke_guarded([&] {
    if (child != nullptr) *child = nullptr;
    Communicator& parent = dereference_handle(communicator, "communicator").communicator;
    if (child == nullptr) return parent.refuse_call({StatusCode::kInvalidArgument, "child is NULL"});
    auto result = parent.split(color, key);
    if (result) *child = new rankscan_communicator{std::move(*result)};
    return Status();
  });
}

int rankscan_get_rank(const rankscan_communicator* communicator) { return communicator->communicator.rank(); }

int rankscan_get_size(const rankscan_communicator* communicator) { return communicator->communicator.size(); }

uint64_t rankscan_get_recovery_count(const rankscan_communicator* communicator) {
  return is_inherited(communicator) ? 0 : communicator->communicator.get_recovery_count();
}

int rankscan_get_host_index(const rankscan_communicator* communicator) {
  return is_inherited(communicator) ? 0 : communicator->communicator.get_host_index();
}

int rankscan_get_host_count(const rankscan_communicator* communicator) {
  return is_inherited(communicator) ? 0 : communicator->communicator.get_host_count();
}

rankscan_code rankscan_fail_call(rankscan_communicator* communicator, rankscan_code code, const char* message) {
  return invoke_guarded([&] {
    const Status cause(
        code == RANKSCAN_RESOURCE_EXHAUSTED ? StatusCode::kResourceExhausted : StatusCode::kInvalidArgument,
        message == nullptr ? "message is NULL" : message);
    return dereference_handle(communicator, "communicator").communicator.fail_call(cause);
  });
}

int rankscan_poll_job_request(rankscan_communicator* communicator) {
  return static_cast<int>(is_inherited(communicator) ? JobRequest::kNone
                                                     : communicator->communicator.poll_job_request());
}

rankscan_code rankscan_declare_job_complete(rankscan_communicator* communicator) {
  return invoke_guarded([&] {
    dereference_handle(communicator, "communicator").communicator.declare_job_complete();
    return Status();
  });
}

rankscan_code rankscan_report_progress(rankscan_communicator* communicator, uint64_t completed_step_count,
                                       uint64_t step_count) {
  return invoke_guarded([&] {
    dereference_handle(communicator, "communicator").communicator.report_progress(completed_step_count, step_count);
    return Status();
  });
}

rankscan_code rankscan_get_statistics(const rankscan_communicator* communicator, rankscan_statistics* statistics) {
  return invoke_guarded([&] {
    const Statistics source = dereference_handle(communicator, "communicator").communicator.get_statistics();
    write_structure(statistics, "statistics",
                    {.calls = source.calls,
                     .rounds = source.rounds,
                     .applications = source.applications,
                     .bytes = source.bytes,
                     .messages = source.messages,
                     .retransmission_requests = source.retransmission_requests,
                     .barriers = source.barriers,
                     .max_rounds = source.max_rounds,
                     .max_hops = source.max_hops,
                     .max_ports = source.max_ports,
                     .max_applications = source.max_applications,
                     .max_shared_memory_steps = source.max_shared_memory_steps});
    return Status();
  });
}
