#include "cli/replay_extensions.hpp"

#include <algorithm>
#include <memory>

#include "replay/input/input_error.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"
#include "replay/worker/notice_channel.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::cli {
namespace {

// An agent does not inherit the launcher's mapping, so the result opens the memory at its first call.
template <typename Memory>
auto open_lazily(const std::string& path) {
  return [path, memory = std::make_shared<std::optional<Memory>>()]() -> Memory& {
    return *memory ? **memory : memory->emplace(path);
  };
}

}  // namespace

agent::JobExtensions make_summary_extensions(const std::string& monitor_path) {
  const auto get_monitor = open_lazily<replay::ReplayMonitor>(monitor_path);
  const auto read_summary = [get_monitor] {
    const std::optional<replay::ResultSummary> summary = get_monitor().read_summary();
    return summary ? replay::format_result_summary(*summary) : "the job is complete";
  };
  const auto write_summary = [get_monitor](const std::string& text) {
    if (const auto summary = replay::parse_result_summary(text)) get_monitor().write_summary(*summary);
  };
  return {.read_result_summary = read_summary,
          .write_result_summary = write_summary,
          .on_inherited_ranks = [get_monitor] { get_monitor().on_inherited_ranks(); }};
}

std::function<std::string()> make_error_reader(const std::string& monitor_path) {
  return [get_monitor = open_lazily<replay::ReplayMonitor>(monitor_path)] { return get_monitor().read_error(); };
}

std::function<std::uint64_t()> make_rank_limit_reader(const std::string& monitor_path,
                                                      const replay::ReplayConfig& config) {
  return [get_monitor = open_lazily<replay::ReplayMonitor>(monitor_path), config] {
    const std::uint64_t book_count = std::max(config.min_book_count, get_monitor().get_progress().book_count.load());
    return replay::find_max_rank_count(book_count, config.machine, config.available_memory_bytes);
  };
}

agent::NoticeHandlers make_notice_handlers(const std::string& channel_path, replay::TradeInput input,
                                           Nanoseconds io_timeout_ns,
                                           std::function<void(std::uint64_t)> on_book_count) {
  const auto get_channel = open_lazily<replay::NoticeChannel>(channel_path);
  const auto process_notice = [channel_path, input = std::move(input), io_timeout_ns,
                               on_book_count = std::move(on_book_count)](Bytes bytes) -> std::string {
    const auto notice = replay::decode_intermediate<replay::IdleHostNotice>(bytes);
    if (on_book_count) on_book_count(notice.book_count);
    replay::NoticeChannel channel(channel_path);
    try {
      if (!notice.file_versions.empty()) channel.compare_copies(input, notice.file_versions, io_timeout_ns);
    } catch (const replay::InputError& difference) {
      return difference.what();
    }
    if (!notice.compressed_books.empty()) channel.write_received_books(notice.compressed_books);
    return "";
  };
  return {.take_notice = [get_channel] { return get_channel().take_notice(); },
          .is_verdict_awaited = [get_channel] { return get_channel().is_verdict_awaited(); },
          .record_verdict = [get_channel](const auto& objection) { get_channel().record_verdict(objection); },
          .record_no_receivers = [get_channel] { get_channel().record_no_receivers(); },
          .process_notice = process_notice};
}

}  // namespace rankscan::cli
