// Passes a notice from a host's ranks to its agent, which delivers it to the job's idle hosts, and their verdict back.
// On an idle host it passes the received books to the launcher.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "common/worker_memory.hpp"
#include "replay/input/trade_input.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// What a host without ranks needs before the job may end.
struct IdleHostNotice {
  std::vector<std::byte> file_versions{};     // For compare_local_copies. Empty unless the job has converted files.
  std::vector<std::byte> compressed_books{};  // Empty until they are known, and if the job's outcome has them.
  std::uint64_t book_count = 0;               // It limits the ranks that the host can take.

  static auto get_fields(auto& self) { return std::tie(self.file_versions, self.compressed_books, self.book_count); }
};

class NoticeChannel {
 public:
  // The launcher's, which owns the channel.
  NoticeChannel();
  // `path` is get_path() of that one.
  explicit NoticeChannel(const std::string& path);

  [[nodiscard]] std::string get_path() const { return memory_.get_path(); }

  // For one rank of a host at a time. It replaces the earlier notice, and returns the argument of wait_for_verdict.
  std::uint64_t publish_notice(const IdleHostNotice& notice);
  // Returns once each idle host that this host informs has accepted the notice or is not awaited, or the notice has
  // been replaced. Throws InputError with an objection.
  void wait_for_verdict(std::uint64_t notice_id);

  // Whether any process of this host has compared its trade files with the versions that the job has converted.
  [[nodiscard]] bool has_compared_copies() const;
  void on_copies_compared();
  // Calls compare_local_copies unless that is so.
  void compare_copies(const TradeInput& input, Bytes file_versions, Nanoseconds io_timeout_ns);

  // For the agent. See agent::NoticeHandlers.
  [[nodiscard]] std::optional<std::vector<std::byte>> take_notice();
  [[nodiscard]] bool is_verdict_awaited() const;
  void record_verdict(const std::optional<std::string>& objection);
  void record_no_receivers();
  // For the agent of an idle host, and then for its launcher. The reader must verify the books.
  void write_received_books(Bytes compressed_books);
  [[nodiscard]] std::vector<std::byte> read_received_books() const;

 private:
  struct State;

  [[nodiscard]] State& get_state() const;

  apps::WorkerMemory memory_;
  std::vector<File> files_;  // Only the launcher has them open.
  std::uint64_t taken_id_ = 0;
};

}  // namespace rankscan::replay
