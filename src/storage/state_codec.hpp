// The entries of a state log. docs/output-directory.md specifies their format.
//
// Consecutive states differ in few bytes, so an entry has the XOR of its state and the previous one, without
// zero words and without the leading zero bytes of the others. A key entry depends on no earlier one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace rankscan::storage {

inline constexpr std::uint64_t kKeyStepInterval = 64;

// The latest step, up to `step`, whose entry is always a key entry.
[[nodiscard]] constexpr std::uint64_t get_key_step(std::uint64_t step) noexcept {
  return step - step % kKeyStepInterval;
}

class StateEncoder {
 public:
  // From now on the parameters are those that get_parameters returns for `step` and `carry`.
  void set_parameter_carry(std::uint64_t step, std::span<const std::byte> carry);
  // Requires a parameter carry of the size of `state`. The result is valid until the next call.
  [[nodiscard]] std::span<const std::byte> encode_entry(std::uint64_t step, std::span<const std::byte> state);

 private:
  std::vector<std::uint64_t> state_;
  std::vector<std::uint64_t> previous_state_;
  std::vector<std::uint64_t> carry_;
  std::vector<std::byte> entry_;
  std::uint64_t next_step_ = 0;
  std::uint64_t parameter_step_ = 0;
  bool has_new_carry_ = false;
};

class StateDecoder {
 public:
  explicit StateDecoder(std::size_t vector_bytes);

  // Takes the entries of consecutive steps, from a key entry on. Throws std::runtime_error if the result is not what
  // the encoder was given.
  void decode_entry(std::span<const std::byte> entry);

  [[nodiscard]] std::span<const std::byte> get_state() const {
    return std::as_bytes(std::span(state_)).first(vector_bytes_);
  }
  // The arguments of get_parameters. Without a step, the parameters are those of the previous entry.
  [[nodiscard]] std::optional<std::uint64_t> get_parameter_step() const noexcept { return parameter_step_; }
  [[nodiscard]] std::span<const std::byte> get_parameter_carry() const {
    return std::as_bytes(std::span(carry_)).first(vector_bytes_);
  }

 private:
  std::size_t vector_bytes_;
  std::vector<std::uint64_t> state_;
  std::vector<std::uint64_t> carry_;
  std::vector<std::byte> padded_entry_;
  std::optional<std::uint64_t> parameter_step_;
};

}  // namespace rankscan::storage
