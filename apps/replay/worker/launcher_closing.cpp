#include "replay/worker/launcher_closing.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "replay/input/binary/compression.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/closing_destination.hpp"
#include "replay/input/input_error.hpp"
#include "replay/sequential_replay.hpp"
#include "replay/worker/background_task.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"
#include "system/probe_process.hpp"

namespace rankscan::replay {
namespace {

// Staged files that remain are harmless, so a blocked disk delays the launcher's exit by no more than this.
constexpr Nanoseconds kRemovalTimeoutNs = 5'000'000'000;
// One process converts and replays them within seconds.
constexpr std::uint64_t kMaxRecomputedEventCount = 10'000'000;

// `access` owns its data, because it outlives a timeout.
void access_closing_file(const ReplayConfig& config, std::function<void()> access) {
  check_closing_directory_responds(config);
  if (!run_with_timeout(std::move(access), config.io_timeout_ns)) throw_closing_timeout(config);
}

// Returns nullopt unless `compressed_books` has the books of `agreed`.
std::optional<std::string> extract_books(Bytes compressed_books, const ResultSummary& agreed) {
  const std::optional<std::vector<std::byte>> bytes = decompress_bytes(compressed_books);
  if (!bytes) return std::nullopt;
  std::string text(reinterpret_cast<const char*>(bytes->data()), bytes->size());
  return hash_closing_text(text) == agreed.books_hash ? std::optional(std::move(text)) : std::nullopt;
}

// `compressed_bytes` is the size of the compressed closing file of `books`.
bool can_fit_summary(std::vector<BookRow> books, std::size_t compressed_bytes) {
  if (compressed_bytes <= kMaxSummaryBaseBooksBytes) return true;
  if (compressed_bytes > kMaxSummaryBooksBytes) return false;
  for (BookRow& book : books) {
    book.last_trade_hash = 0;
    book.reversal_ids.clear();
  }
  const std::string text = format_books_file(books);
  return compress_bytes(std::as_bytes(std::span(text))).size() <= kMaxSummaryBaseBooksBytes;
}

std::vector<std::string> list_currencies(std::span<const BookRow> books) {
  std::vector<std::string> currencies(books.size());
  std::ranges::transform(books, currencies.begin(), &BookRow::currency);
  return currencies;
}

[[noreturn]] void throw_missing_events(const char* option, const std::exception& cause) {
  throw InputError(
      fmt::format("this host had no ranks at its end and lacks the events to recompute the "
                  "books for {}; copy the closing file from a host that had ranks: {}",
                  option, cause.what()));
}

// Returns the text of the closing file.
std::string recompute_books(const ReplayConfig& config, const ResultSummary& agreed, const char* option,
                            const std::function<InputConfig()>& prepare_input) try {
  print_diagnostic(fmt::format("the job is complete; recomputing the books with a sequential replay, for {}", option));
  // The threads of a conversion poll, so the launcher does not see their stall.
  set_io_timeout(std::chrono::nanoseconds(config.io_timeout_ns));
  const InputConfig input = prepare_input();
  const Snapshot result = replay_sequentially(input, config.surcharge, agreed.step_count);
  std::string text = format_books_file(EventSource(input).list_closing_books(result.books));
  if (result.digest != agreed.digest || hash_closing_text(text) != agreed.books_hash) {
    throw std::runtime_error(fmt::format(
        "{}: the sequential replay on this host has the digest {:016x} or other books than the job, whose digest is "
        "{:016x}",
        option, result.digest, agreed.digest));
  }
  return text;
} catch (const InputError& error) {
  throw_missing_events(option, error);
} catch (const std::system_error& error) {
  throw_missing_events(option, error);
}

}  // namespace

ClosingBooks::ClosingBooks(std::vector<BookRow> books)
    : text(format_books_file(books)),
      compressed_text(compress_bytes(std::as_bytes(std::span(text)))),
      currencies(list_currencies(books)),
      has_unknown_trade(std::ranges::count(books, kUnknownTradeHash, &BookRow::last_trade_hash) != 0),
      fits_summary(can_fit_summary(std::move(books), compressed_text.size())) {}

ResultSummary summarize_result(const Snapshot& result, const ClosingBooks& books, bool is_verified,
                               std::uint64_t job_id) {
  ResultSummary summary{result.digest, hash_closing_text(books.text), is_verified, result.step, job_id};
  if (books.fits_summary) summary.compressed_books = books.compressed_text;
  return summary;
}

void check_closing_directory_responds(const ReplayConfig& config) {
  if (config.closing_path.empty()) return;
  if (!run_probe_process([&] { check_books_file_destination(config.closing_path); }, config.io_timeout_ns)) {
    throw_closing_timeout(config);
  }
}

LauncherClosing::LauncherClosing(ReplayConfig config, bool can_end_without_ranks) : config_(std::move(config)) {
  if (config_.closing_path.empty()) return;
  check_closing_directory_responds(config_);
  try {
    write_.emplace(config_);
  } catch (const std::system_error& error) {
    // A resume can free space before the ranks stage their files.
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) throw;
    staging_error_ = std::current_exception();
  }
  // The staged file has then only checked the directory.
  if (!can_end_without_ranks && !is_stream(config_.closing_path)) {
    remove_staged_files(config_.closing_path, config_.launcher_id);
  }
}

LauncherClosing::~LauncherClosing() {
  if (config_.closing_path.empty()) return;
  try {
    std::ignore = run_probe_process([&] { remove_staged_files(config_.closing_path, config_.launcher_id); },
                                    std::min(config_.io_timeout_ns, kRemovalTimeoutNs));
  } catch (const std::exception& error) {
    print_diagnostic(fmt::format("warning: cannot remove the temporary files of --closing: {}", error.what()));
  }
}

const LateClosingWrite& LauncherClosing::get_write() const {
  if (staging_error_) std::rethrow_exception(staging_error_);
  return write_.value();
}

void run_final_tasks_locally(const ReplayConfig& config, const ResultSummary& agreed, Bytes received_books,
                             const LauncherClosing& closing, const std::function<InputConfig()>& prepare_input) {
  const auto is_file_missing = std::make_shared<bool>(false);
  if (!config.closing_path.empty()) {
    access_closing_file(config, [is_file_missing, write = closing.get_write(), agreed] {
      *is_file_missing = !write.is_delivered(agreed.books_hash, agreed.job_id);
    });
  }
  std::optional<std::string> text =
      config.is_verified && !agreed.is_verified
          ? recompute_books(config, agreed, "--verify", prepare_input)
          : extract_books(agreed.compressed_books.empty() ? received_books : agreed.compressed_books, agreed);
  if (!*is_file_missing) return;
  if (!text && agreed.event_count > kMaxRecomputedEventCount) {
    throw std::runtime_error(
        fmt::format("this host had no ranks at its end, did not answer when the job sent the books, and does not "
                    "recompute them from {} events; copy the closing file from a host that had ranks",
                    agreed.event_count));
  }
  if (!text) text = recompute_books(config, agreed, "--closing", prepare_input);
  access_closing_file(config,
                      std::bind_front(&LateClosingWrite::write_books, closing.get_write(), *text, agreed.job_id));
}

void check_closing_file_exists(const ReplayConfig& config) {
  if (config.closing_path.empty()) return;
  access_closing_file(config, [path = config.closing_path] {
    if (is_stream(path) || std::filesystem::is_regular_file(path)) return;
    throw std::runtime_error(fmt::format(
        "--closing {} was removed, and this host could not write it again; copy it from another host", path));
  });
}

}  // namespace rankscan::replay
