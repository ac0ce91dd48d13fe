#include "agent/supervisor/output_relay.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <climits>

#include "system/polling.hpp"
#include "system/system_error.hpp"

namespace rankscan::agent {
namespace {

constexpr std::size_t kReadBytes = 65536;           // The default capacity of a pipe.
constexpr std::size_t kMaxLineBytes = 1024 * 1024;  // A longer line is split.

bool write_text(int destination, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_bytes = ::write(destination, text.data(), text.size());
    if (written_bytes < 0 && errno != EAGAIN && errno != EINTR) return false;
    pollfd writable{destination, POLLOUT};
    if (written_bytes < 0) ::poll(&writable, 1, -1);
    text.remove_prefix(std::max<ssize_t>(written_bytes, 0));
  }
  return true;
}

// Writes whole lines, at most PIPE_BUF bytes at a time if possible, so that lines of several agents do not interleave.
// A carriage return ends a line too, so that progress bars appear. Leaves the incomplete last line in `text`.
bool write_lines(int destination, const std::string& label, std::string& text) {
  std::string batch;
  std::size_t start = 0;
  for (std::size_t end = 0; (end = text.find_first_of("\r\n", start)) != std::string::npos; start = end + 1) {
    if (text.compare(end, 2, "\r\n") == 0) ++end;
    if (batch.size() + label.size() + end + 1 - start > PIPE_BUF &&
        !write_text(destination, std::exchange(batch, {}))) {
      return false;
    }
    batch.append(label).append(text, start, end + 1 - start);
  }
  text.erase(0, start);
  return write_text(destination, batch);
}

}  // namespace

OutputRelay::OutputRelay(ErrorHandler on_error, std::atomic<int>& open_pipe_count)
    : on_error_(std::move(on_error)),
      open_pipe_count_(open_pipe_count),
      poller_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")),
      stop_event_(check_system_call(::eventfd(0, EFD_CLOEXEC), "create an eventfd")) {
  watch_descriptor(poller_.get(), stop_event_.get());
  thread_ = std::thread([this] { run(); });
}

OutputRelay::~OutputRelay() {
  ::eventfd_write(stop_event_.get(), 1);
  thread_.join();
  while (!streams_.empty()) {
    Stream& stream = streams_.begin()->second;
    // A child of the rank may write forever, so the pipe's capacity bounds the reads.
    int remaining_bytes = ::fcntl(stream.pipe.get(), F_GETPIPE_SZ);
    while (remaining_bytes > 0 && relay_available_text(stream)) remaining_bytes -= static_cast<int>(kReadBytes);
    close_stream(stream);
  }
}

FileDescriptor OutputRelay::create_pipe(int rank, int destination) {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC), "create a pipe for the output of a rank");
  FileDescriptor write_end(ends[1]);
  ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
  const std::scoped_lock lock(mutex_);
  streams_[ends[0]] = {FileDescriptor(ends[0]), destination, fmt::format("[{}] ", rank)};
  ++open_pipe_count_;
  watch_descriptor(poller_.get(), ends[0]);
  return write_end;
}

void OutputRelay::run() {
  while (true) {
    epoll_event event{};
    if (::epoll_wait(poller_.get(), &event, 1, -1) != 1) continue;
    const int descriptor = event.data.fd;
    if (descriptor == stop_event_.get()) return;
    std::unique_lock lock(mutex_);
    Stream& stream = streams_.at(descriptor);
    lock.unlock();
    if (!relay_available_text(stream)) close_stream(stream);
  }
}

// Returns false at the end of the stream, or if the destination is closed; the rank then gets SIGPIPE.
bool OutputRelay::relay_available_text(Stream& stream) {
  std::array<char, kReadBytes> buffer;
  const ssize_t read_bytes = ::read(stream.pipe.get(), buffer.data(), buffer.size());
  if (read_bytes <= 0) return read_bytes < 0 && errno == EAGAIN;
  stream.incomplete_line.append(buffer.data(), read_bytes);
  if (stream.incomplete_line.size() > kMaxLineBytes) stream.incomplete_line += '\n';
  return write_complete_lines(stream);
}

bool OutputRelay::write_complete_lines(Stream& stream) const {
  if (write_lines(stream.destination, stream.label, stream.incomplete_line)) return true;
  if (errno != EPIPE) on_error_(errno);
  stream.incomplete_line.clear();
  return false;
}

void OutputRelay::close_stream(Stream& stream) {
  if (!stream.incomplete_line.empty()) {
    stream.incomplete_line += '\n';
    write_complete_lines(stream);
  }
  const std::scoped_lock lock(mutex_);
  ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, stream.pipe.get(), nullptr);
  streams_.erase(stream.pipe.get());
  --open_pipe_count_;
}

}  // namespace rankscan::agent
