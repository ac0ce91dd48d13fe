// An NSS module that knows one host. It has thread-local data, as systemd's modules do, which a static glibc leaves
// uninitialized when it loads them.
#include <netdb.h>
#include <nss.h>

#include <array>
#include <string_view>

namespace {

thread_local std::array<char, 4> address{127, 0, 0, 7};
thread_local std::array<char*, 2> addresses{};
thread_local std::array<char, 12> host_name{"module-host"};

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): glibc prescribes the name.
extern "C" [[gnu::visibility("default")]] nss_status _nss_rankscan_test_gethostbyname2_r(
    const char* name, int family, hostent* result, char* /*buffer*/, std::size_t /*buffer_bytes*/, int* /*error*/,
    int* host_error) {
  if (family != AF_INET || std::string_view(name) != host_name.data()) {
    *host_error = HOST_NOT_FOUND;
    return NSS_STATUS_NOTFOUND;
  }
  addresses.front() = address.data();
  *result = {host_name.data(), &addresses.back(), AF_INET, sizeof address, addresses.data()};
  return NSS_STATUS_SUCCESS;
}
