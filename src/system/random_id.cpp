#include "system/random_id.hpp"

#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace rankscan {

std::uint64_t generate_random_id() {
  std::uint64_t id = 0;
  if (::getentropy(&id, sizeof(id)) != 0) throw std::system_error(errno, std::generic_category(), "getentropy");
  return id;
}

}  // namespace rankscan
