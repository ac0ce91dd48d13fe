#include "replay/export/early_export.hpp"

#include <pthread.h>

#include <atomic>
#include <map>
#include <mutex>

#include "loop/output/running_output.hpp"
#include "replay/export/export_directory.hpp"
#include "replay/export/file_exporter.hpp"
#include "system/clock.hpp"
#include "system/detached_task.hpp"
#include "system/process_info.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPollInterval{100};
// A writer whose disk is blocked is abandoned.
constexpr std::chrono::seconds kStopTimeout{2};
// A writer leaves this multiple of the host's remaining stored output free, for that output and the copies of others.
constexpr std::uint64_t kSpaceFactor = 3;

// Each file keeps a descriptor. Those are added to the soft limit, unless that is far above the need of any rank.
std::size_t reserve_descriptors() {
  constexpr std::size_t kMaxCount = 512;
  constexpr std::size_t kAmpleLimit = 8192;
  const std::size_t limit = get_descriptor_limit();
  const std::size_t count = std::min((get_hard_descriptor_limit() - std::min(limit, kAmpleLimit)) / 2, kMaxCount);
  try_raise_descriptor_limit(limit + count);
  return count;
}

struct RangeOrder {
  bool operator()(const OutputRange& left, const OutputRange& right) const {
    return std::tie(left.first_step, left.end_step, left.partition_count, left.partitions) <
           std::tie(right.first_step, right.end_step, right.partition_count, right.partitions);
  }
};

struct EarlyFile {
  File file;
  ExportedFile summary;
  std::uint64_t run_id = 0;
  std::uint64_t metadata_hash = 0;
};

// The ranges of the grid whose partitions all run on this host, by step.
std::vector<OutputRange> list_own_ranges(const SavedOutput& output, const FileGrid& grid,
                                         std::span<const std::uint32_t> partitions) {
  std::vector<OutputRange> ranges = divide_range(
      output, {0, output.get_step_count(), grid.partition_count, {partitions.begin(), partitions.end()}}, grid);
  std::erase_if(ranges, [&](const OutputRange& range) {
    return range.partitions.size() !=
           loop::find_output_group(output, grid.partition_count, range.partitions.front()).get_length();
  });
  std::ranges::sort(ranges, RangeOrder());
  return ranges;
}

// A partition's blocks are written in the order of their steps.
bool has_last_step(const SavedOutput& output, OutputRange range) try {
  range.first_step = range.end_step - 1;
  for (OutputCursor cursor = output.make_cursor({range}); cursor.read_extent();) {
  }
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

struct EarlyExport::State {
  State(EarlyExportOptions given_options, const DataSet& events)
      : options(std::move(given_options)),
        grid{static_cast<std::uint32_t>(events.get_partition_count()),
             std::max(events.get_byte_count(), options.record_count * kMinRecordWeight) / options.range_bytes} {}

  const EarlyExportOptions options;
  const FileGrid grid;
  std::atomic<std::uint64_t> step_count = 0;
  std::mutex mutex;  // For the members below.
  std::map<OutputRange, EarlyFile, RangeOrder> files;
  bool is_closed = false;
};

// The work of one epoch, which its threads share.
class EarlyExport::Writer {
 public:
  Writer(std::shared_ptr<State> state, loop::HostShare share, std::uint64_t first_step, std::stop_token stop_token)
      : state_(std::move(state)),
        share_(std::move(share)),
        first_step_(first_step),
        stop_token_(std::move(stop_token)) {}

  void run_thread() {
    share_.enter_host_thread();
    ::pthread_setname_np(::pthread_self(), "early-export");
    const EarlyExportOptions& options = state_->options;
    // A committed export keeps its files.
    if (fs::exists(options.export_directory / kExportMarkerName)) return;
    std::optional<SavedOutput> output;
    if (!wait_until([&] { return (output = loop::open_running_output(options.output_directory)).has_value(); })) return;
    const std::vector<OutputRange> ranges = list_own_ranges(*output, state_->grid, share_.partitions);
    std::optional<FileExporter> exporter;
    for (std::size_t index = next_index_++; index < ranges.size(); index = next_index_++) {
      const OutputRange& range = ranges[index];
      if (!has_resources(ranges.size() - index)) return;
      if (!wait_for_range(*output, range)) continue;
      if (!exporter) {
        exporter.emplace(RunDescription{output->get_metadata(), options.book_count, RecordTotals{options.record_count}},
                         options.content);
      }
      File file = File::create_linkable(options.export_directory);
      ExportedFile summary;
      run_idle_task(
          [&](const IoRunner& run_io) { summary = exporter->write_file(*output, {range}, file, stop_token_, run_io); });
      const std::scoped_lock lock(state_->mutex);
      if (state_->is_closed) return;
      state_->files.try_emplace(
          range, EarlyFile{std::move(file), summary, output->get_run_id(), hash_metadata(output->get_metadata())});
    }
  }

  static std::uint64_t hash_metadata(std::string_view metadata) { return std::hash<std::string_view>()(metadata); }

 private:
  // Returns false after a stop request.
  bool wait_until(const std::function<bool()>& condition) const {
    while (!stop_token_.stop_requested()) {
      if (condition()) return true;
      sleep_until(std::chrono::steady_clock::now() + kPollInterval, stop_token_);
    }
    return false;
  }

  // Returns whether to write the range. The steps before this epoch's first may be stored elsewhere.
  bool wait_for_range(const SavedOutput& output, const OutputRange& range) const {
    if (const std::scoped_lock lock(state_->mutex); state_->files.contains(range)) return false;
    return range.first_step >= first_step_ &&
           wait_until([&] { return state_->step_count >= range.end_step && has_last_step(output, range); });
  }

  [[nodiscard]] bool has_resources(std::uint64_t remaining_file_count) const {
    static const std::size_t kMaxFileCount = reserve_descriptors();
    const EarlyExportOptions& options = state_->options;
    if (fs::space(options.export_directory).available / kSpaceFactor < remaining_file_count * options.range_bytes)
      return false;
    const std::scoped_lock lock(state_->mutex);
    return state_->files.size() + share_.core_count < kMaxFileCount;
  }

  std::shared_ptr<State> state_;
  loop::HostShare share_;
  std::uint64_t first_step_;
  std::stop_token stop_token_;
  std::atomic<std::size_t> next_index_ = 0;
};

EarlyExport::EarlyExport(EarlyExportOptions options, DataSet events)
    : events_(std::move(events)), state_(std::make_shared<State>(std::move(options), events_)) {}

EarlyExport::~EarlyExport() {
  stop_source_.request_stop();
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  for (const std::future<void>& writer : writers_) writer.wait_until(deadline);
}

const FileGrid& EarlyExport::get_grid() const noexcept { return state_->grid; }

void EarlyExport::begin_steps(std::uint64_t first_step) {
  std::optional<loop::HostShare> share = loop::find_host_share(events_);
  const std::scoped_lock lock(state_->mutex);
  std::exchange(stop_source_, {}).request_stop();
  if (!share || state_->is_closed || state_->grid.file_count < FileGrid::kMinFileCount) return;
  const std::size_t thread_count = share->core_count;
  const auto writer = std::make_shared<Writer>(state_, std::move(*share), first_step, stop_source_.get_token());
  try {
    for (std::size_t index = 0; index < thread_count; ++index)
      writers_.push_back(start_detached_task([writer] { writer->run_thread(); }));
  } catch (const std::system_error&) {
    stop_source_.request_stop();  // The loop's own threads need what is left of the limit.
  }
}

void EarlyExport::record_progress(std::uint64_t step_count) noexcept {
  state_->step_count.store(step_count, std::memory_order_relaxed);
}

void EarlyExport::select_files(const ExportPlan& plan, std::uint64_t run_id) {
  std::map<OutputRange, EarlyFile, RangeOrder> unplanned_files;
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  stop_source_.request_stop();
  unplanned_files.swap(state_->files);
  // An export without records has other columns.
  if (plan.run.book_count != state_->options.book_count || plan.run.totals.value_or(RecordTotals()).record_count == 0)
    return;
  const std::uint64_t metadata_hash = Writer::hash_metadata(plan.run.metadata);
  for (const ExportFile& file : plan.files) {
    auto node = unplanned_files.extract(file.range);
    if (node && node.mapped().run_id == run_id && node.mapped().metadata_hash == metadata_hash)
      state_->files.insert(std::move(node));
  }
}

std::size_t EarlyExport::get_file_count() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->files.size();
}

bool EarlyExport::has_file(const OutputRange& range) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->files.contains(range);
}

std::optional<ExportedFile> EarlyExport::take_file(const OutputRange& range, const fs::path& path) {
  std::unique_lock lock(state_->mutex);
  auto node = state_->files.extract(range);
  lock.unlock();
  if (!node || !node.mapped().file.try_link(path)) return std::nullopt;
  node.mapped().file.sync();
  return std::move(node.mapped().summary);
}

}  // namespace rankscan::replay
