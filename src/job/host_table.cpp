#include "job/host_table.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <xxhash.h>

#include "base/field_codec.hpp"
#include "system/file_io.hpp"
#include "system/system_error.hpp"

namespace rankscan::job {
namespace {

constexpr std::uint64_t kMaxListBytes = 1 << 24;

// The encoded list follows it. A checksum replaces a lock, which a stopped or killed process could keep.
struct TableHeader {
  std::uint64_t list_bytes = 0;
  std::uint64_t checksum = 0;
};

}  // namespace

HostTable::HostTable()
    : memory_(check_system_call(::memfd_create("rankscan-hosts", MFD_CLOEXEC), "create the host table")) {}

HostTable::HostTable(const std::string& path)
    : memory_(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open the launcher's host table")) {}

std::string HostTable::get_path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), memory_.get()); }

bool HostTable::write_hosts(const HostList& list) const {
  const std::vector<std::byte> bytes = encode_fields(list);
  const TableHeader header{bytes.size(), XXH3_64bits(bytes.data(), bytes.size())};
  return file_io::write_at(memory_.get(), sizeof header, bytes) == std::ssize(bytes) &&
         file_io::write_at(memory_.get(), 0, std::as_bytes(std::span(&header, 1))) == sizeof header;
}

std::optional<HostList> HostTable::read_hosts() const {
  TableHeader header;
  if (file_io::read_at(memory_.get(), 0, std::as_writable_bytes(std::span(&header, 1))) != sizeof header ||
      header.list_bytes > kMaxListBytes) {
    return std::nullopt;
  }
  std::vector<std::byte> bytes(header.list_bytes);
  if (file_io::read_at(memory_.get(), sizeof header, bytes) != std::ssize(bytes) ||
      XXH3_64bits(bytes.data(), bytes.size()) != header.checksum) {
    return std::nullopt;
  }
  return decode_fields<HostList>(bytes);
}

}  // namespace rankscan::job
