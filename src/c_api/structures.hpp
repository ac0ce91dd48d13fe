// Copies the structures that begin with a struct_size, which can be that of any release since 0.4.0.
#pragma once

#include <fmt/format.h>

#include <cstddef>
#include <cstring>

#include "rankscan/rankscan.h"
#include "rankscan/status.hpp"

namespace rankscan::c_api {

// The size in the structure's first release, or in 0.4.0. It never changes.
template <typename Structure>
inline constexpr std::size_t kMinStructSize = 0;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_call> = 72;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_connect_options> = 40;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_data_set_description> = 48;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_data_set_options> = 128;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_exchange> = 72;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_output_description> = 48;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_output_options> = 72;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_statistics> = 104;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_step_loop> = 200;
template <>
inline constexpr std::size_t kMinStructSize<rankscan_step_loop_summary> = 80;

template <typename Structure>
bool has_valid_size(const Structure& structure) {
  static_assert(0 < kMinStructSize<Structure> && kMinStructSize<Structure> <= sizeof(Structure));
  return kMinStructSize<Structure> <= structure.struct_size && structure.struct_size <= sizeof(Structure);
}

// Throws Error if `structure` is null or has an invalid size.
template <typename Structure>
void check_structure(const Structure* structure, const char* parameter_name) {
  if (structure == nullptr) throw Error(StatusCode::kInvalidArgument, fmt::format("{} is NULL", parameter_name));
  if (has_valid_size(*structure)) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{}->struct_size is {}, expected {}; set it to the structure's sizeof, and {}",
                          parameter_name, structure->struct_size, sizeof(Structure),
                          structure->struct_size > sizeof(Structure)
                              ? "use a library that is not older than the header"
                              : "recompile a program that was built with the header of release 0.3 or earlier"));
}

// The fields that the caller's release lacks are zero. Requires has_valid_size.
template <typename Structure>
Structure extend_structure(const Structure& structure) {
  if (structure.struct_size == sizeof(Structure)) return structure;
  Structure result{};
  std::memcpy(&result, &structure, structure.struct_size);
  return result;
}

template <typename Structure>
Structure read_structure(const Structure* structure, const char* parameter_name) {
  check_structure(structure, parameter_name);
  return extend_structure(*structure);
}

// Writes only the fields that the caller's release has, and keeps its struct_size.
template <typename Structure>
void write_structure(Structure* structure, const char* parameter_name, Structure value) {
  check_structure(structure, parameter_name);
  value.struct_size = structure->struct_size;
  std::memcpy(structure, &value, value.struct_size);
}

}  // namespace rankscan::c_api
