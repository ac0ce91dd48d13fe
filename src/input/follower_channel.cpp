#include "input/follower_channel.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace rankscan::input {
namespace {

// The bytes of the backups follow it, and then those of the result.
struct WindowHeader {
  std::uint64_t backup_bytes = 0;
  std::uint64_t result_bytes = 0;
};

void append_bytes(std::vector<std::byte>& destination, Bytes bytes) {
  destination.insert(destination.end(), bytes.begin(), bytes.end());
}

}  // namespace

void FollowerChannel::send_backup(Bytes backup) {
  const std::uint64_t byte_count = backup.size();
  const std::scoped_lock lock(mutex_);
  append_bytes(backups_, std::as_bytes(std::span(&byte_count, 1)));
  append_bytes(backups_, backup);
}

void FollowerChannel::wait_for_backups(const std::function<void()>& wake_rounds, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  awaited_bytes_ = written_bytes_ + backups_.size();
  if (delivered_bytes_ < awaited_bytes_) wake_rounds();
  acknowledged_.wait(lock, stop_token, [this] { return delivered_bytes_ >= awaited_bytes_; });
}

bool FollowerChannel::needs_round() {
  const std::scoped_lock lock(mutex_);
  return delivered_bytes_ < awaited_bytes_ || backups_.size() > get_window().size();
}

bool FollowerChannel::write_window() {
  const std::span<std::byte> body = get_window().subspan(sizeof(WindowHeader));
  const std::scoped_lock lock(mutex_);
  WindowHeader header{std::min(backups_.size(), body.size())};
  header.result_bytes = std::min(result_.size() - sent_result_bytes_, body.size() - header.backup_bytes);
  std::memcpy(get_window().data(), &header, sizeof header);
  std::ranges::copy(Bytes(backups_).first(header.backup_bytes), body.begin());
  std::ranges::copy(Bytes(result_).subspan(sent_result_bytes_, header.result_bytes),
                    body.subspan(header.backup_bytes).begin());
  backups_.erase(backups_.begin(), backups_.begin() + static_cast<std::ptrdiff_t>(header.backup_bytes));
  written_bytes_ += header.backup_bytes;
  sent_result_bytes_ += header.result_bytes;
  return backups_.empty() && sent_result_bytes_ == result_.size();
}

void FollowerChannel::acknowledge_window() {
  ++round_count_;
  const std::scoped_lock lock(mutex_);
  delivered_bytes_ = std::exchange(acknowledged_bytes_, written_bytes_);
  acknowledged_.notify_all();
}

void FollowerChannel::read_window(const BackupHandler& on_backup) {
  const Bytes window = get_window();
  ++round_count_;
  WindowHeader header;
  std::memcpy(&header, window.data(), sizeof header);
  append_bytes(result_, window.subspan(sizeof header + header.backup_bytes, header.result_bytes));
  if (!on_backup) return;
  append_bytes(backups_, window.subspan(sizeof header, header.backup_bytes));
  Bytes remaining = backups_;
  for (std::uint64_t byte_count = 0; remaining.size() >= sizeof byte_count;) {
    std::memcpy(&byte_count, remaining.data(), sizeof byte_count);
    if (remaining.size() - sizeof byte_count < byte_count) break;
    on_backup(remaining.subspan(sizeof byte_count, byte_count));
    remaining = remaining.subspan(sizeof byte_count + byte_count);
  }
  backups_.erase(backups_.begin(), backups_.end() - std::ssize(remaining));
}

}  // namespace rankscan::input
