#include "system/error_stream.hpp"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <memory>
#include <mutex>
#include <string>

#include "system/clock.hpp"
#include "system/polling.hpp"

namespace rankscan {
namespace {

constexpr std::size_t kMaxBacklogBytes = std::size_t{1} << 20U;

struct Backlog {
  std::mutex mutex;
  std::string text;
};

Backlog* backlog = nullptr;  // It is never destroyed, because a detached thread may log during the exit.

ssize_t write_without_sigpipe(std::string_view text) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGPIPE);
  sigset_t previous_mask;
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask);
  const ssize_t written_bytes = ::write(STDERR_FILENO, text.data(), text.size());
  const int error_number = errno;
  const timespec no_wait{};
  if (written_bytes < 0 && error_number == EPIPE) ::sigtimedwait(&signals, nullptr, &no_wait);
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  errno = error_number;
  return written_bytes;
}

// Returns the bytes that are left. A writable pipe accepts PIPE_BUF bytes at once, and does not interleave them.
std::size_t write_text(std::string_view text, Nanoseconds timeout_ns) {
  Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  while (!text.empty()) {
    if (!wait_for_event(STDERR_FILENO, POLLOUT, deadline)) {
      if (get_monotonic_time() >= deadline) break;
      continue;
    }
    const std::size_t line_end = text.rfind('\n', PIPE_BUF - 1);
    const ssize_t written_bytes =
        write_without_sigpipe(text.substr(0, line_end == std::string_view::npos ? PIPE_BUF : line_end + 1));
    if (written_bytes < 0 && errno != EINTR && errno != EAGAIN) return 0;
    if (written_bytes <= 0) continue;
    text.remove_prefix(written_bytes);
    deadline = add_duration(get_monotonic_time(), timeout_ns);
  }
  return text.size();
}

}  // namespace

void write_log_line(std::string_view line) {
  if (backlog == nullptr) {
    write_text(line, kNever);
    return;
  }
  {
    const std::scoped_lock lock(backlog->mutex);
    if (backlog->text.size() < kMaxBacklogBytes) backlog->text += line;
  }
  flush_log_backlog(0);
}

void enable_log_backlog() {
  backlog = new Backlog;
  // Another thread may hold the mutex during a fork, and the child must not allocate.
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(backlog); });
}

void flush_log_backlog(Nanoseconds timeout_ns) {
  if (backlog == nullptr) return;
  const std::scoped_lock lock(backlog->mutex);
  std::string& text = backlog->text;
  text.erase(0, text.size() - write_text(text, timeout_ns));
}

}  // namespace rankscan
