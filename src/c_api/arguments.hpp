// Checks and converts the arguments that loops and data sets share.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <exception>
#include <span>
#include <stdexcept>
#include <string_view>

#include "c_api/handles.hpp"
#include "rankscan/output.hpp"

namespace rankscan::c_api {

// `error_message` is the result of a callback.
inline void throw_if_error(const char* error_message) {
  if (error_message != nullptr) throw std::runtime_error(error_message);
}

inline void require_pointer(bool is_present, std::string_view parameter_name) {
  if (!is_present) throw Error(StatusCode::kInvalidArgument, fmt::format("{} is NULL", parameter_name));
}

// 0 keeps the default.
inline void assign_duration(std::chrono::nanoseconds& duration, std::int64_t value_ns, const char* field_name) {
  if (value_ns < 0) throw Error(StatusCode::kInvalidArgument, fmt::format("{} is negative: {}", field_name, value_ns));
  if (value_ns > 0) duration = std::chrono::nanoseconds(value_ns);
}

inline RunIdentity convert_identity(const rankscan_identity_entry* entries, std::size_t entry_count,
                                    const char* field_name) {
  require_pointer(entries != nullptr || entry_count == 0, field_name);
  RunIdentity identity;
  for (const rankscan_identity_entry& entry : std::span(entries, entry_count)) {
    require_pointer(entry.name != nullptr && entry.value != nullptr, fmt::format("a name or value of {}", field_name));
    identity.emplace_back(entry.name, entry.value);
  }
  return identity;
}

// Also keeps a failure in handle->append_error, for a callback that ignores the returned code.
rankscan_code append_guarded(auto* handle, const char* handle_name, const void* bytes, std::size_t byte_count,
                             const auto& append) noexcept {
  return invoke_guarded([&] {
    auto& target = dereference_argument(handle, handle_name);
    try {
      require_pointer(bytes != nullptr || byte_count == 0, "bytes");
      append(std::span(static_cast<const std::byte*>(bytes), byte_count));
    } catch (...) {
      target.append_error = std::current_exception();
      throw;
    }
    return Status();
  });
}

}  // namespace rankscan::c_api
