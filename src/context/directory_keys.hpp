// Tells apart the loops and stages of one job that use the same name, on its communicator and on its subgroups.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <string_view>
#include <utility>
#include <vector>

namespace rankscan::detail {

// The two values differ only after a mark without a state, which does not tell where the program continues. A call's
// identity then shows that it repeats one of an earlier epoch, and nothing else does.
struct CallKey {
  [[nodiscard]] std::uint64_t select_value(bool has_identity) const { return has_identity ? across_epochs : exact; }
  [[nodiscard]] CallKey add_offset(std::uint64_t offset) const { return {exact + offset, across_epochs + offset}; }

  std::uint64_t exact = 0;          // No other call of the job has it.
  std::uint64_t across_epochs = 0;  // Every repetition of the call has it.
};

// A loop continues a run without an identity only if that run has its key. Thread-safe.
class DirectoryKeys {
 public:
  // While it exists, this thread's calls are counted from 0 under `seed`. For a function that a recovery repeats from
  // its beginning, so that each repetition gets the same keys.
  class AttemptScope {
   public:
    AttemptScope(DirectoryKeys& keys, CallKey seed, bool is_repetition)
        : keys_(&keys), seed_(seed), is_repetition_(is_repetition), outer_scope_(std::exchange(current_scope, this)) {
      const std::lock_guard lock(keys.mutex_);
      std::erase_if(keys.preceding_sets_,
                    [&](const PrecedingSet& set) { return set.scope_seed == seed.across_epochs; });
    }
    AttemptScope(const AttemptScope&) = delete;
    AttemptScope& operator=(const AttemptScope&) = delete;
    ~AttemptScope() { current_scope = outer_scope_; }

   private:
    friend class DirectoryKeys;

    const DirectoryKeys* keys_;
    CallKey seed_;
    bool is_repetition_;
    AttemptScope* outer_scope_;
    std::map<std::uint64_t, std::uint64_t> use_counts_;
  };

  // Differs for each list of members, name and mark, and grows by 1 with each call that is equal in all three. A
  // process that repeats a call gets its key.
  [[nodiscard]] CallKey allocate_key(CallKey members, std::string_view name) {
    const std::lock_guard lock(mutex_);
    const CallKey hash = hash_name(members, name);
    return hash.add_offset(get_use_counts()[hash.across_epochs]++);
  }

  // True if a call of these members has used `name`, and the job has no marks.
  [[nodiscard]] bool has_unmarked_use(std::uint64_t member_hash, std::string_view name) {
    const std::lock_guard lock(mutex_);
    return restore_count_ == 0 && get_use_counts().contains(hash_name({member_hash, member_hash}, name).across_epochs);
  }

  [[nodiscard]] bool is_in_scope() const { return current_scope != nullptr && current_scope->keys_ == this; }
  // True if an earlier attempt may have allocated this thread's next keys.
  [[nodiscard]] bool is_in_repetition() {
    const std::lock_guard lock(mutex_);
    return is_in_scope() ? current_scope->is_repetition_ : has_returned_to_mark_;
  }

  // Records a call that writes a data set, until the program returns to a position before that call.
  void add_preceding_set(std::uint64_t origin_id) {
    const std::lock_guard lock(mutex_);
    preceding_sets_.push_back({origin_id, mark_index_, is_in_scope() ? current_scope->seed_.across_epochs : 0});
  }

  [[nodiscard]] bool has_preceding_set(std::uint64_t origin_id) {
    const std::lock_guard lock(mutex_);
    return std::ranges::count(preceding_sets_, origin_id, &PrecedingSet::origin_id) != 0;
  }

  [[nodiscard]] bool has_marks() {
    const std::lock_guard lock(mutex_);
    return restore_count_ > 0;
  }

  // Equal after a restore_mark() only if the mark's state tells where the program continues.
  [[nodiscard]] std::uint64_t get_mark_hash() {
    const std::lock_guard lock(mutex_);
    return mark_hash_.exact;
  }

  [[nodiscard]] std::uint64_t get_restore_count() {
    const std::lock_guard lock(mutex_);
    return restore_count_;
  }

  void set_mark(CallKey mark_hash) {
    const std::lock_guard lock(mutex_);
    mark_hash_ = mark_hash;
    ++mark_index_;
  }

  // The program repeats all calls from the mark `mark_index` on.
  void restore_mark(CallKey mark_hash, std::uint64_t mark_index, bool has_recovered) {
    const std::lock_guard lock(mutex_);
    mark_hash_ = mark_hash;
    mark_index_ = mark_index;
    has_returned_to_mark_ = has_recovered;
    if (has_recovered)
      std::erase_if(preceding_sets_, [&](const PrecedingSet& set) { return set.mark_index >= mark_index; });
    ++restore_count_;
    use_counts_.clear();
  }

 private:
  struct PrecedingSet {
    std::uint64_t origin_id = 0;
    std::uint64_t mark_index = 0;
    std::uint64_t scope_seed = 0;  // 0 outside an AttemptScope.
  };

  std::map<std::uint64_t, std::uint64_t>& get_use_counts() {
    return is_in_scope() ? current_scope->use_counts_ : use_counts_;
  }

  [[nodiscard]] CallKey hash_name(CallKey members, std::string_view name) const {
    const auto hash = [name](std::uint64_t member_hash, std::uint64_t seed) {
      return XXH3_64bits_withSeed(name.data(), name.size(),
                                  XXH3_64bits_withSeed(&member_hash, sizeof member_hash, seed));
    };
    const CallKey seed = is_in_scope() ? current_scope->seed_ : mark_hash_;
    return {hash(members.exact, seed.exact), hash(members.across_epochs, seed.across_epochs)};
  }

  static inline thread_local AttemptScope* current_scope = nullptr;

  std::mutex mutex_;
  std::uint64_t restore_count_ = 0;
  CallKey mark_hash_;
  std::uint64_t mark_index_ = 0;
  bool has_returned_to_mark_ = false;
  std::vector<PrecedingSet> preceding_sets_;
  std::map<std::uint64_t, std::uint64_t> use_counts_;
};

}  // namespace rankscan::detail
