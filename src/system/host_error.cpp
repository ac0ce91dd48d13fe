#include "system/host_error.hpp"

#include <algorithm>
#include <array>
#include <cerrno>
#include <new>

namespace rankscan {

bool is_host_error(const std::exception& error) noexcept {
  // ext4 and XFS report corrupt metadata as EUCLEAN and EBADMSG. A FUSE mount without its server gives ENOTCONN.
  constexpr std::array kHostErrors{EIO,       EUCLEAN, EBADMSG, ENXIO, ENODEV, ESTALE, ENOTCONN, ENOSPC, EDQUOT,
                                   ETIMEDOUT, EFBIG,   EROFS,   EPERM, EACCES, ENOMEM, EMFILE,   ENFILE};
  if (dynamic_cast<const HostError*>(&error) != nullptr || dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    return true;
  }
  const auto* const system_error = dynamic_cast<const std::system_error*>(&error);
  if (system_error == nullptr) return false;
  const std::error_code& code = system_error->code();
  return (code.category() == std::generic_category() || code.category() == std::system_category()) &&
         std::ranges::count(kHostErrors, code.value()) != 0;
}

}  // namespace rankscan
