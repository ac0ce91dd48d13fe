// The copy sets of the output that a job's finished loops have committed. It is a part of the membership, so every
// coordinator that can choose the job's outcome has it.
#pragma once

#include <functional>
#include <optional>

#include "context/committed_output.hpp"

namespace rankscan::protocol {

// A copy set without any available host.
struct LostOutput {
  std::string name;  // Of one of the loops that have this set.
  CopySet copy_set;

  [[nodiscard]] std::string describe_loss() const;
};

class OutputRegistry {
 public:
  using CopySetPredicate = std::function<bool(const CopySet&)>;

  // Older loops lose their identifiers. Their copy sets then stay, even if those loops commit again.
  static constexpr std::size_t kMaxOutputIdCount = 1024;

  // Bounds the encoding, so that the membership fits in a message and in the launcher's memory.
  static constexpr std::size_t get_max_bytes(int host_count) { return (256 + host_count / 8) * std::size_t{1024}; }

  // Replaces any report with the same output_id.
  void add_report(const OutputReport& report);
  // The host's disk has failed, so its copies no longer count.
  void revoke_host(int host_id);

  [[nodiscard]] bool is_empty() const { return groups_.empty(); }
  // Whether add_report would have no effect.
  [[nodiscard]] bool contains(const OutputReport& report) const;
  [[nodiscard]] bool has_room_for(const OutputReport& report, int host_count) const;
  [[nodiscard]] bool has_launcher(std::uint64_t launcher_id) const;
  // The distinct disk ids of the launcher's copies, without StorageHost::kNoDisk.
  [[nodiscard]] std::vector<std::uint64_t> list_disks(std::uint64_t launcher_id) const;
  // Returns the first copy set for which `is_lost` holds.
  [[nodiscard]] std::optional<LostOutput> find_lost_output(const CopySetPredicate& is_lost) const {
    return find_copy_set(is_lost, true);
  }
  // The same, without the output whose loop would restore it.
  [[nodiscard]] std::optional<LostOutput> find_irreplaceable_output(const CopySetPredicate& is_lost) const {
    return find_copy_set(is_lost, false);
  }

  bool operator==(const OutputRegistry&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.groups_, self.report_count_); }

 private:
  // The loops with equal copy sets, such as all those of one epoch.
  struct Group {
    CopyTable copies;                       // Never empty.
    std::vector<std::uint64_t> output_ids;  // The newest last.
    bool has_unlisted_outputs = false;
    std::string name;  // Of the newest loop that has joined the group.
    bool is_maintained = false;

    [[nodiscard]] bool matches(const OutputReport& report) const {
      return copies == report.copies && is_maintained == report.is_maintained;
    }
    bool operator==(const Group&) const = default;
    static auto get_fields(auto& self) {
      return std::tuple_cat(std::tie(self.copies, self.output_ids, self.has_unlisted_outputs, self.name),
                            std::tuple(mark_added_in<5>(self.is_maintained)));
    }
  };

  [[nodiscard]] const Group* find_group(std::uint64_t output_id) const;
  [[nodiscard]] std::optional<LostOutput> find_copy_set(const CopySetPredicate& is_lost,
                                                        bool includes_maintained) const;
  void drop_oldest_output_id();

  std::vector<Group> groups_;
  std::uint64_t report_count_ = 0;  // A registry never returns to its default value, which a MembershipUpdate omits.
};

}  // namespace rankscan::protocol
