// The job key, its file, and the keys derived from it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/epoch_config.hpp"

namespace rankscan::transport {

// Both draw from the kernel's random number generator.
protocol::Key generate_key();

// 64 hexadecimal digits. parse_key accepts either letter case and surrounding white space.
std::string format_key(const protocol::Key& key);
std::optional<protocol::Key> parse_key(std::string_view text);

// Creates the file with mode 0600, and never overwrites one. Throws Error(kInvalidArgument).
void write_key_file(const std::filesystem::path& path, const protocol::Key& key);
// Throws Error(kInvalidArgument), also if the file's group or other users have access to it.
protocol::Key read_key_file(const std::filesystem::path& path);

// An ephemeral X25519 key pair, with which a process receives the job key over a channel that others can read.
class KeyRecipient {
 public:
  KeyRecipient();

  [[nodiscard]] std::string format_public_key() const { return format_key(public_key_); }
  // Throws Error(kUnavailable) unless `ciphertext` is the result of encrypt_key for this object's public key.
  [[nodiscard]] protocol::Key decrypt_key(std::string_view ciphertext) const;

 private:
  protocol::Key public_key_{};
  protocol::Key secret_key_{};
};

// Returns hexadecimal digits. Throws Error(kUnavailable) if `public_key` is invalid.
std::string encrypt_key(const protocol::Key& key, std::string_view public_key);

// Nonces restart in each epoch, so an epoch key must never repeat. A random salt ensures that for as long as a key file
// is in use, which the 64 bits of `epoch_id` alone would not.
protocol::Key derive_salted_key(const protocol::Key& job_key, const std::array<std::uint64_t, 2>& salt);
protocol::Key derive_epoch_key(const protocol::Key& salted_key, std::uint64_t epoch_id);
protocol::Key derive_datagram_key(const protocol::Key& epoch_key, std::uint64_t key_index);
protocol::Key derive_control_key(const protocol::Key& job_key);

// The fastest cipher on this CPU. An epoch uses the least value among its hosts.
protocol::Cipher get_best_cipher();

}  // namespace rankscan::transport
