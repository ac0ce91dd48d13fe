#include "replay/output/checkpoint.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "replay/bytes.hpp"
#include "replay/hash.hpp"
#include "replay/input/event.hpp"
#include "replay/input/file.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {
using Counters = std::array<std::uint64_t, 3>;
std::size_t get_encoded_snapshot_bytes(std::size_t book_count) noexcept {
  return sizeof(Counters) + book_count * sizeof(AffineState);
}

std::vector<std::byte> encode_snapshot(const Snapshot& snapshot) {
  std::vector<std::byte> bytes;
  append_object(bytes, Counters{snapshot.step, snapshot.record_count, snapshot.digest});
  for (const AffineState& book : snapshot.books) {
    append_object(bytes, book);
  }
  return bytes;
}

Snapshot decode_snapshot(std::span<const std::byte> bytes) {
  const auto [step, record_count, digest] = take_object<Counters>(bytes);
  Snapshot snapshot{step, record_count, digest, {}};
  while (!bytes.empty()) {
    snapshot.books.push_back(take_object<AffineState>(bytes));
  }
  return snapshot;
}

constexpr std::array<char, 8> kMagic{'R', 'S', 'C', 'H', 'K', 'P', 'N', 'T'};
constexpr std::uint64_t kVersion = 1;

struct Header {
  std::array<char, 8> magic = kMagic;
  std::uint64_t version = kVersion;
  RunIdentity identity;
};

std::size_t get_checkpoint_bytes(std::size_t book_count) {
  return sizeof(Header) + get_encoded_snapshot_bytes(book_count) + sizeof(std::uint64_t);
}

}  // namespace

std::vector<std::byte> encode_checkpoint(const Checkpoint& checkpoint) {
  std::vector<std::byte> bytes;
  append_object(bytes, Header{.identity = checkpoint.identity});
  const std::vector<std::byte> snapshot = encode_snapshot(checkpoint.snapshot);
  bytes.insert(bytes.end(), snapshot.begin(), snapshot.end());
  append_object(bytes, hash_bytes(bytes));
  return bytes;
}

Checkpoint decode_checkpoint(std::span<const std::byte> bytes) {
  if (bytes.size() < get_checkpoint_bytes(0)) {
    throw InputError(fmt::format("it is truncated to {} bytes", bytes.size()));
  }
  std::span<const std::byte> content = bytes.first(bytes.size() - sizeof(std::uint64_t));
  std::span<const std::byte> checksum = bytes.subspan(content.size());
  const bool is_intact = hash_bytes(content) == take_object<std::uint64_t>(checksum);
  const auto header = take_object<Header>(content);
  if (header.magic != kMagic) {
    throw InputError("it does not start with the checkpoint signature");
  }
  if (header.version != kVersion) {
    throw InputError(fmt::format("its format version is {}, and this program reads {}", header.version, kVersion));
  }
  if (header.identity.book_count > kMaxBookCount || bytes.size() != get_checkpoint_bytes(header.identity.book_count)) {
    throw InputError(fmt::format("its {} bytes do not match its {} books", bytes.size(), header.identity.book_count));
  }
  if (!is_intact) {
    throw InputError("its checksum does not match");
  }
  Checkpoint checkpoint{header.identity, decode_snapshot(content)};
  if (checkpoint.snapshot.step > header.identity.step_count) {
    throw InputError(fmt::format("it is at step {} of {}", checkpoint.snapshot.step, header.identity.step_count));
  }
  return checkpoint;
}

std::filesystem::path get_checkpoint_path(const std::filesystem::path& directory) { return directory / "checkpoint"; }

std::optional<Checkpoint> read_checkpoint(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_checkpoint_path(directory);
  if (!std::filesystem::exists(path)) {
    return std::nullopt;
  }
  const File file = File::open_for_reading(path);
  std::vector<std::byte> bytes(std::min<std::uint64_t>(file.get_size(), get_checkpoint_bytes(kMaxBookCount) + 1));
  bytes.resize(file.read_at(0, bytes));
  try {
    return decode_checkpoint(bytes);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{} is not a valid checkpoint: {}. Delete it and use --resume to recompute it; the records stay",
                    path.string(), error.what()));
  }
}

void write_checkpoint(const std::filesystem::path& directory, const Checkpoint& checkpoint, int host_index) {
  const std::filesystem::path temporary_path = directory / fmt::format("checkpoint.{}.tmp", host_index);
  File file = File::open_for_writing(temporary_path);
  file.truncate(0);
  file.write_at(0, encode_checkpoint(checkpoint));
  file.sync();
  std::filesystem::rename(temporary_path, get_checkpoint_path(directory));
  File::open_for_reading(directory).sync();
}

}  // namespace rankscan::replay
