// The root's part in formation: it collects announcements, builds the roster, and tells all hosts of a departure and
// of the end of the communicator.
#pragma once

#include "protocol/formation/calibrator.hpp"
#include "protocol/formation/roster_builder.hpp"

namespace rankscan::protocol {

class Assembler {
 public:
  // All arguments outlive the assembler. `roster` is the latest that this host knows.
  Assembler(const FormationOptions& options, const std::optional<Roster>& roster, Outbox& outbox);

  // The hosts of the communicator, as far as they are known without an announcement.
  void set_directory(const std::vector<Peer>& hosts);
  // Discards the announcements. Call it whenever `roster` changes.
  void begin_generation(Nanoseconds now);

  // The announcement is of the current generation.
  void on_announce(Nanoseconds now, const Peer& sender, const Announce& announce);
  void on_progress_ack(int host_id, std::uint64_t version);
  void on_pong(Nanoseconds now, std::uint32_t round);
  // Returns the next roster once all ranks are present.
  std::optional<Roster> on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] Progress get_progress(int host_id) const;
  [[nodiscard]] const std::optional<Departure>& get_departure() const { return departure_; }
  [[nodiscard]] bool is_calibrating() const { return calibrator_ && !calibrator_->is_complete(); }
  [[nodiscard]] bool is_released() const { return is_released_; }
  // False while hosts have yet to acknowledge the latest progress version, for a bounded time.
  [[nodiscard]] bool is_progress_delivered() const { return push_timer_.get_deadline() == kNever; }

 private:
  void check_settings(Nanoseconds now, int host_id, const JobSettings& settings);
  void record_departure(Nanoseconds now, const std::optional<Departure>& departure);
  void publish_progress(Nanoseconds now);
  void push_progress(Nanoseconds now);
  void solicit_announcements();
  std::optional<Roster> try_assemble(Nanoseconds now);
  [[nodiscard]] std::vector<int> list_silent_hosts() const;
  [[nodiscard]] std::string describe_missing_hosts() const;
  [[nodiscard]] bool has_all_offers() const;

  const FormationOptions& options_;
  const std::optional<Roster>& roster_;
  Outbox& outbox_;
  std::map<int, Peer> directory_;
  AnnouncedHosts announced_hosts_;
  bool has_new_announcement_ = false;
  std::optional<Calibrator> calibrator_;
  BackoffTimer solicit_timer_;

  std::uint64_t version_ = 0;
  std::optional<Departure> departure_;
  bool is_released_ = false;
  std::map<int, Peer> unacknowledged_hosts_;
  BackoffTimer push_timer_;
  Nanoseconds push_deadline_ = 0;
};

}  // namespace rankscan::protocol
