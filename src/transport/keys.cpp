#include "transport/keys.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <array>

#include "system/file_descriptor.hpp"
#include "system/system_error.hpp"
#include "transport/sodium_support.hpp"

namespace rankscan::transport {
namespace {

constexpr std::size_t kKeyDigitCount = 2 * sizeof(protocol::Key);
constexpr std::size_t kMaxKeyFileBytes = 256;

static_assert(sizeof(protocol::Key) == crypto_box_PUBLICKEYBYTES);
static_assert(sizeof(protocol::Key) == crypto_box_SECRETKEYBYTES);

using EncryptedKey = std::array<unsigned char, sizeof(protocol::Key) + crypto_box_SEALBYTES>;

template <typename Array>
std::string format_hexadecimal(const Array& bytes) {
  std::array<char, 2 * sizeof(Array) + 1> digits{};
  return ::sodium_bin2hex(digits.data(), digits.size(), bytes.data(), bytes.size());
}

template <typename Array>
std::optional<Array> parse_hexadecimal(std::string_view text) {
  if (text.size() < 2 * sizeof(Array) || text.find('\0') != std::string_view::npos) return std::nullopt;
  Array bytes;
  std::size_t byte_count = 0;
  const int result =
      ::sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), " \t\r\n", &byte_count, nullptr);
  if (result != 0 || byte_count != bytes.size()) return std::nullopt;
  return bytes;
}

protocol::Key derive_key(const protocol::Key& parent_key, std::string_view context, std::uint64_t id) {
  initialize_sodium();
  protocol::Key key;
  ::crypto_kdf_derive_from_key(key.data(), key.size(), id, context.data(), parent_key.data());
  return key;
}

[[noreturn]] void throw_key_file_error(int error_number, const char* action, const std::filesystem::path& path) {
  const bool is_disk_error = error_number == EIO || error_number == ESTALE || error_number == ENOSPC;
  throw_system_error(is_disk_error ? StatusCode::kUnavailable : StatusCode::kInvalidArgument, error_number,
                     fmt::format("cannot {} key file '{}'", action, path.string()));
}

}  // namespace

protocol::Key generate_key() {
  initialize_sodium();
  protocol::Key key;
  ::randombytes_buf(key.data(), key.size());
  return key;
}

std::string format_key(const protocol::Key& key) { return format_hexadecimal(key); }

std::optional<protocol::Key> parse_key(std::string_view text) { return parse_hexadecimal<protocol::Key>(text); }

void write_key_file(const std::filesystem::path& path, const protocol::Key& key) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) throw_key_file_error(errno, "create", path);
  const std::string line = format_key(key) + "\n";
  const ssize_t written_count = ::write(file.get(), line.data(), line.size());
  if (written_count == std::ssize(line) && ::fsync(file.get()) == 0) return;
  const int error_number = written_count >= 0 && written_count < std::ssize(line) ? ENOSPC : errno;
  ::unlink(path.c_str());
  throw_key_file_error(error_number, "write", path);
}

protocol::Key read_key_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat file_status {};
  if (!file.is_open() || ::fstat(file.get(), &file_status) != 0) throw_key_file_error(errno, "open", path);

  std::array<char, kMaxKeyFileBytes> text{};
  const ssize_t byte_count = ::read(file.get(), text.data(), text.size());
  if (byte_count < 0) throw_key_file_error(errno, "read", path);
  const std::optional<protocol::Key> key = parse_key({text.data(), static_cast<std::size_t>(byte_count)});
  if (!key || byte_count == std::ssize(text)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("key file '{}' does not contain {} hexadecimal digits; create one with 'rankscan keygen'",
                            path.string(), kKeyDigitCount));
  }
  // Root grants a service's group access in this way, as in a Kubernetes Secret.
  const mode_t allowed_bits = file_status.st_uid == 0 ? S_IRGRP : 0;
  if ((file_status.st_mode & (S_IRWXG | S_IRWXO) & ~allowed_bits) != 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("key file '{}' has mode {:04o}, which gives other users access; set it with 'chmod 600'",
                            path.string(), file_status.st_mode & ALLPERMS));
  }
  return *key;
}

KeyRecipient::KeyRecipient() {
  initialize_sodium();
  ::crypto_box_keypair(public_key_.data(), secret_key_.data());
}

protocol::Key KeyRecipient::decrypt_key(std::string_view ciphertext) const {
  const std::optional<EncryptedKey> bytes = parse_hexadecimal<EncryptedKey>(ciphertext);
  protocol::Key key;
  if (!bytes ||
      ::crypto_box_seal_open(key.data(), bytes->data(), bytes->size(), public_key_.data(), secret_key_.data()) != 0) {
    throw Error(StatusCode::kUnavailable, "cannot decrypt the job key that rank 0 has sent");
  }
  return key;
}

std::string encrypt_key(const protocol::Key& key, std::string_view public_key) {
  initialize_sodium();
  const std::optional<protocol::Key> recipient = parse_key(public_key);
  EncryptedKey bytes;
  if (!recipient || ::crypto_box_seal(bytes.data(), key.data(), key.size(), recipient->data()) != 0) {
    throw Error(StatusCode::kUnavailable, "cannot encrypt the job key, because a rank has sent an invalid public key");
  }
  return format_hexadecimal(bytes);
}

// The contexts have crypto_kdf_CONTEXTBYTES characters.
protocol::Key derive_salted_key(const protocol::Key& job_key, const std::array<std::uint64_t, 2>& salt) {
  return derive_key(derive_key(job_key, "rs-salt0", salt[0]), "rs-salt1", salt[1]);
}

protocol::Key derive_epoch_key(const protocol::Key& salted_key, std::uint64_t epoch_id) {
  return derive_key(salted_key, "rs-epoch", epoch_id);
}

protocol::Key derive_datagram_key(const protocol::Key& epoch_key, std::uint64_t key_index) {
  return derive_key(epoch_key, "rs-index", key_index);
}

protocol::Key derive_control_key(const protocol::Key& job_key) { return derive_key(job_key, "rs-agent", 0); }

protocol::Cipher get_best_cipher() {
  initialize_sodium();
  return ::crypto_aead_aes256gcm_is_available() != 0 ? protocol::Cipher::kAes256Gcm
                                                     : protocol::Cipher::kChaCha20Poly1305;
}

}  // namespace rankscan::transport
