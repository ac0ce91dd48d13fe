// Tells apart the loops and stages of one job that use the same name, on its communicator and on its subgroups.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <string_view>
#include <utility>

namespace rankscan::detail {

// A loop continues a run without an identity only if that run has its key. Thread-safe.
class DirectoryKeys {
 public:
  // While it exists, this thread's calls are counted from 0 under `seed`. For a function that a recovery repeats from
  // its beginning, so that each repetition gets the same keys.
  class AttemptScope {
   public:
    AttemptScope(const DirectoryKeys& keys, std::uint64_t seed, bool is_repetition)
        : keys_(&keys), seed_(seed), is_repetition_(is_repetition), outer_scope_(std::exchange(current_scope, this)) {}
    AttemptScope(const AttemptScope&) = delete;
    AttemptScope& operator=(const AttemptScope&) = delete;
    ~AttemptScope() { current_scope = outer_scope_; }

   private:
    friend class DirectoryKeys;

    const DirectoryKeys* keys_;
    std::uint64_t seed_;
    bool is_repetition_;
    AttemptScope* outer_scope_;
    std::map<std::uint64_t, std::uint64_t> use_counts_;
  };

  // Differs for each list of members, name and mark, and grows by 1 with each call that is equal in all three. A
  // process that repeats a call gets its key.
  [[nodiscard]] std::uint64_t allocate_key(std::uint64_t member_hash, std::string_view name) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t hash = hash_name(member_hash, name);
    return hash + get_use_counts()[hash]++;
  }

  // True if a call of these members has used `name`, and the job has no marks.
  [[nodiscard]] bool has_unmarked_use(std::uint64_t member_hash, std::string_view name) {
    const std::lock_guard lock(mutex_);
    return restore_count_ == 0 && get_use_counts().contains(hash_name(member_hash, name));
  }

  [[nodiscard]] bool is_in_scope() const { return current_scope != nullptr && current_scope->keys_ == this; }
  // True if an earlier attempt may have allocated this thread's next keys.
  [[nodiscard]] bool is_in_repetition() const { return is_in_scope() && current_scope->is_repetition_; }

  [[nodiscard]] bool has_marks() {
    const std::lock_guard lock(mutex_);
    return restore_count_ > 0;
  }

  // Equal after a restore_mark() only if the mark's state tells where the program continues.
  [[nodiscard]] std::uint64_t get_mark_hash() {
    const std::lock_guard lock(mutex_);
    return mark_hash_;
  }

  [[nodiscard]] std::uint64_t get_restore_count() {
    const std::lock_guard lock(mutex_);
    return restore_count_;
  }

  void set_mark(std::uint64_t mark_hash) {
    const std::lock_guard lock(mutex_);
    mark_hash_ = mark_hash;
  }

  void restore_mark(std::uint64_t mark_hash) {
    const std::lock_guard lock(mutex_);
    mark_hash_ = mark_hash;
    ++restore_count_;
    use_counts_.clear();
  }

 private:
  std::map<std::uint64_t, std::uint64_t>& get_use_counts() {
    return is_in_scope() ? current_scope->use_counts_ : use_counts_;
  }

  [[nodiscard]] std::uint64_t hash_name(std::uint64_t member_hash, std::string_view name) const {
    const std::uint64_t seed = is_in_scope() ? current_scope->seed_ : mark_hash_;
    return XXH3_64bits_withSeed(name.data(), name.size(), XXH3_64bits_withSeed(&member_hash, sizeof member_hash, seed));
  }

  static inline thread_local AttemptScope* current_scope = nullptr;

  std::mutex mutex_;
  std::uint64_t restore_count_ = 0;
  std::uint64_t mark_hash_ = 0;
  std::map<std::uint64_t, std::uint64_t> use_counts_;
};

}  // namespace rankscan::detail
