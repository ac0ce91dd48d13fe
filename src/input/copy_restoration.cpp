#include "input/copy_restoration.hpp"

#include <fmt/core.h>

#include <map>

#include "input/set_directory.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::input {
namespace {

// Copies that the job can do without leave room for its output.
constexpr std::uint64_t kFreeSpaceDivisor = 4;

}  // namespace

void check_free_space(const storage::Directory& directory, const SetRecord& record, std::span<const ChunkRange> missing,
                      std::atomic<std::uint64_t>* reserved_bytes) {
  std::map<std::uint64_t, std::uint64_t> piece_bytes;
  for (const ChunkDescriptor& chunk : record.chunks) {
    piece_bytes[chunk.id] = chunk.byte_count / chunk.partitions.get_length() + sizeof(PieceEntry);
  }
  std::uint64_t byte_count = 0;
  for (const ChunkRange& range : missing) byte_count += piece_bytes[range.chunk_id] * range.partitions.get_length();
  if (reserved_bytes != nullptr) byte_count = *reserved_bytes += byte_count;
  const std::string path = directory.get_path();
  if (byte_count >
      run_file_operation("look up", path, [&] { return std::filesystem::space(path).available; }) / kFreeSpaceDivisor) {
    throw std::runtime_error(fmt::format("their {} bytes exceed a quarter of the free space", byte_count));
  }
}

std::vector<ChunkRange> copy_pieces(const RemoteCopies& remote, const std::shared_ptr<const SetPlacement>& placement,
                                    FragmentStore& store, std::vector<ChunkRange> missing,
                                    storage::RestorationProgress* progress) {
  const std::stop_token& stop_token = placement->replacement_token;
  const auto store_fragment = [&](const FragmentView& fragment) {
    store.append_fragments(fragment.bytes, stop_token);
    if (progress != nullptr) progress->record_progress();
  };
  PieceFetch fetch(remote, placement);
  BlockedTransfer blocked(remote.get_client());
  while (!fetch.ask_hosts(missing, false, store_fragment, stop_token) && !stop_token.stop_requested()) {
    if (progress != nullptr) {
      blocked.wait({}, kNever, stop_token);
      continue;
    }
    const HostLayout& layout = *placement->layout;
    blocked.wait(
        fmt::format("host {} cannot fetch its copy of partition {}{}", layout.leaders[layout.own_index].host_id,
                    missing.front().partitions.begin, fetch.describe_errors()),
        layout.own_host.resources.recover_timeout_ns, stop_token);
  }
  return missing;
}

bool CopyRestoration::operator()(const storage::Directory& directory) const try {
  const auto record_end = [](storage::RestorationProgress* ended) { ended->record_end(); };
  const std::unique_ptr<storage::RestorationProgress, decltype(record_end)> end_guard(progress.get(), record_end);
  progress->record_progress();
  std::vector<ChunkRange> missing = files->reload_catalog(directory)->list_missing_pieces(record->chunks, partitions);
  if (missing.empty()) return true;
  if (placement->replacement_token.stop_requested()) return false;
  options.must_synchronise ? publish_set_record(directory, *record) : directory.create();
  check_free_space(directory, *record, missing, reserved_bytes.get());
  FragmentStore store(options);
  missing = copy_pieces(*remote, placement, store, std::move(missing), progress.get());
  store.flush();
  files->reload_catalog(directory);
  return missing.empty();
} catch (const std::exception& error) {
  print_diagnostic(fmt::format("warning: cannot replace lost copies in {}: {}", directory.get_path(), error.what()));
  return false;
}

void DamageRepair::start_restoration(CopyRestoration restoration) {
  const std::scoped_lock lock(mutex_);
  const StoreOptions& options = restoration.options;
  if (!worker_) worker_.emplace(options.directory, options.io_timeout, options.resources);
  // The set may have been removed meanwhile, and its record must not return.
  worker_->submit_job([restoration = std::move(restoration)](const storage::Directory& directory) {
    return !restoration.files->get_catalog(get_monotonic_time())->get_held_partitions().get_ranges().empty() &&
           restoration(directory);
  });
}

}  // namespace rankscan::input
