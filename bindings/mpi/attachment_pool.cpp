#include "attachment_pool.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "address_space.hpp"

namespace rankscan::mpi {
namespace {

// Each attachment holds shared memory and sockets, and MPI programs may keep thousands of communicators.
constexpr std::size_t kMaxAttachmentCount = 64;
constexpr std::ptrdiff_t kMaxUnusedAttachmentCount = 8;

// The attachments of simultaneous first calls cannot wait for one another, because the ranks may start those calls in
// different orders. Each has up to two descriptors, and together they leave half of the soft limit to the program.
void reserve_descriptors(std::size_t attachment_count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= 4 * attachment_count) return;
  limit.rlim_cur = std::min<rlim_t>(4 * attachment_count, limit.rlim_max);
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

Attachment& AttachmentPool::create_attachment(const std::vector<int>& world_ranks, std::int64_t tag) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Communicator> job = job_;
  // Each creation in progress holds the job.
  reserve_descriptors(attachments_.size() + job.use_count());
  lock.unlock();
  if (job == nullptr) throw Error(StatusCode::kUnavailable, "MPI is finalized");
  Communicator communicator = job->create_subgroup(world_ranks, tag);
  lock.lock();
  return attachments_.emplace_back(Attachment{world_ranks, tag, std::move(communicator)});
}

Attachment* AttachmentPool::take_unused_attachment(const std::vector<int>& world_ranks) {
  const std::lock_guard lock(mutex_);
  Attachment* selected = nullptr;
  for (Attachment& attachment : attachments_) {
    if (attachment.is_in_use || attachment.world_ranks != world_ranks) continue;
    if (selected == nullptr || attachment.tag < selected->tag) selected = &attachment;
  }
  if (selected != nullptr) selected->is_in_use = true;
  return selected;
}

void AttachmentPool::release_attachment(const Attachment* attachment, bool is_reusable) {
  const std::lock_guard lock(mutex_);
  const auto released = std::ranges::find(attachments_, attachment, [](const Attachment& other) { return &other; });
  if (released == attachments_.end()) return;
  if (!is_reusable) {
    attachments_.erase(released);
    return;
  }
  released->is_in_use = false;
  attachments_.splice(attachments_.end(), attachments_, released);
  if (std::ranges::count(attachments_, false, &Attachment::is_in_use) > kMaxUnusedAttachmentCount) {
    close_oldest_unused_attachment();
  }
}

bool AttachmentPool::enforce_limits() {
  const std::lock_guard lock(mutex_);
  while (attachments_.size() > kMaxAttachmentCount || exceeds_address_space_budget()) {
    if (!close_oldest_unused_attachment()) return false;
  }
  return true;
}

void AttachmentPool::close() {
  const std::lock_guard lock(mutex_);
  attachments_.clear();
  job_.reset();
}

bool AttachmentPool::close_oldest_unused_attachment() {
  const auto unused = std::ranges::find(attachments_, false, &Attachment::is_in_use);
  if (unused == attachments_.end()) return false;
  attachments_.erase(unused);
  return true;
}

}  // namespace rankscan::mpi
