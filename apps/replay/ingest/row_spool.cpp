#include "replay/ingest/row_spool.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "rankscan/recovery.hpp"
#include "replay/hash.hpp"
#include "replay/ingest/part_parser.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxBlockBytes = std::uint64_t{256} << 20U;
// Later stages would wait longer for the disk than they compute if rows are longer, as they are with random keys.
constexpr std::uint64_t kMaxUncachedRowBytes = 32;
constexpr std::size_t kMaxRetainedBlockBytes = std::size_t{30} << 20U;

// A file that gets its name once it is complete.
class PendingFile {
 public:
  PendingFile(RowFiles& files, std::string name)
      : files_(files), name_(std::move(name)), file_(files.create_file(name_)) {}

  void append_bytes(Bytes bytes) { writer_.append_bytes(bytes); }
  [[nodiscard]] std::uint64_t get_byte_count() const noexcept { return writer_.get_byte_count(); }
  void use_page_cache() noexcept { writer_.use_page_cache(); }
  void publish_file() {
    writer_.finish_file();
    files_.publish_file(std::move(file_), name_);
  }

 private:
  RowFiles& files_;
  std::string name_;
  File file_;
  WindowWriter writer_{file_};
};

// Drops a file from the page cache if this task brings it there, as it does with a plain file or a slow disk. The next
// task then reuses its pages, which in a virtual machine cost much less than untouched ones.
class CacheRelease {
 public:
  CacheRelease(const PlannedFile& planned, bool reads_whole_file) {
    if (!reads_whole_file || planned.version.size == 0) return;
    File file = File::open_for_reading(planned.input.get_data_path());
    if (!file.is_cached(planned.version.size - 1)) file_ = std::move(file);
  }
  CacheRelease(const CacheRelease&) = delete;
  CacheRelease& operator=(const CacheRelease&) = delete;
  ~CacheRelease() {
    if (file_) file_->drop_cached_pages();
  }

 private:
  std::optional<File> file_;
};

// The checksum covers the version of the trade file, so the summary of other contents counts as damaged.
std::optional<PartSummary> read_summary(const std::optional<File>& file, std::uint64_t version_hash) {
  if (!file) return std::nullopt;
  std::vector<std::byte> buffer(file->get_size());
  buffer.resize(file->read_at(0, buffer));
  Bytes bytes = buffer;
  if (bytes.size() < sizeof(std::uint64_t)) return std::nullopt;
  const auto checksum = take_intermediate<std::uint64_t>(bytes);
  return checksum == hash_bytes(bytes, version_hash) ? decode_fields<PartSummary>(bytes) : std::nullopt;
}

void write_summary(RowFiles& files, const std::string& name, std::uint64_t version_hash, const PartSummary& summary) {
  const std::vector<std::byte> bytes = encode_fields(summary);
  PendingFile file(files, name);
  file.append_bytes(encode_fields(hash_bytes(bytes, version_hash)));
  file.append_bytes(bytes);
  file.publish_file();
}

std::uint64_t hash_version(const PlannedFile& file, const FileVersion& version) {
  return hash_object(file.stored ? file.stored->description_hash : 0, version.combine_hashes());
}

}  // namespace

class RowSpool::BlockReader {
 public:
  BlockReader(RowSpool& spool, std::size_t part_id, std::size_t block_number, TaskContext context,
              std::size_t window_bytes)
      : spool_(spool),
        part_id_(part_id),
        name_(spool.make_block_name(spool.parts_[part_id], block_number)),
        context_(std::move(context)),
        window_bytes_(window_bytes) {}

  void read_extent(const BlockExtent& extent, std::span<std::byte> buffer) {
    check_stop_request(context_);
    if (try_read(extent, buffer)) return;
    PartState& state = spool_.parts_[part_id_];
    const std::scoped_lock lock(state.mutex);
    if (open_file() && try_read(extent, buffer)) return;  // Another task may have parsed the part meanwhile.
    spool_.parse_and_store(part_id_, spool_.plan_.files[state.part.file_index].version, false, context_);
    if (!open_file() || !try_read(extent, buffer)) throw_corrupt_intermediate();
  }

  bool open_file() {
    const std::scoped_lock lock(mutex_);
    reader_.reset();
    file_ = spool_.files_.open_file(name_);
    if (file_) reader_.emplace(*file_);
    return file_.has_value();
  }

 private:
  bool try_read(const BlockExtent& extent, std::span<std::byte> buffer) {
    std::unique_lock lock(mutex_);
    const Bytes bytes = reader_ ? reader_->read_range(extent.offset, buffer.size(), window_bytes_) : Bytes();
    std::copy_n(bytes.data(), bytes.size(), buffer.data());
    lock.unlock();
    return bytes.size() == buffer.size() && hash_long_bytes(buffer) == extent.checksum;
  }

  RowSpool& spool_;
  std::size_t part_id_;
  std::string name_;
  TaskContext context_;
  std::size_t window_bytes_;
  std::mutex mutex_;
  std::optional<File> file_;
  std::optional<WindowReader> reader_;
};

RowSpool::RowSpool(const InputPlan& plan, const Schema& schema, fs::path directory, bool has_one_host,
                   std::optional<std::uint64_t> max_memory_bytes)
    : plan_(plan),
      schema_(schema),
      files_(std::move(directory), max_memory_bytes),
      has_one_host_(has_one_host),
      verifiers_(plan.files.size()),
      available_files_(plan.files.size()) {}

std::size_t RowSpool::add_part(Part part) {
  parts_.emplace_back().part = std::move(part);
  return parts_.size() - 1;
}

std::uint64_t RowSpool::estimate_row_count(std::size_t part_id) const {
  const Part& part = get_part(part_id);
  const PlannedFile& file = plan_.files[part.file_index];
  return part.range.begin == part.range.end ? 0 : file.estimated_row_count / file.ranges.size();
}

TaskLocality RowSpool::get_locality(std::size_t part_id) {
  if (has_one_host_) return TaskLocality::kAvailable;
  std::unique_lock lock(locality_mutex_);
  if (!stored_names_) stored_names_ = files_.list_names();
  const std::size_t file = get_part(part_id).file_index;
  const bool is_stored = stored_names_->contains(make_name(parts_[part_id]));
  // Without the file's hash, only the file itself shows that the stored rows are its own.
  const bool may_have_rows = is_stored && !plan_.files[file].needs_hash;
  if (may_have_rows && verified_parts_.empty()) return TaskLocality::kPreferred;
  available_files_[file] = available_files_[file] || is_file_available(plan_.files[file].input, false);
  if (available_files_[file]) return is_stored ? TaskLocality::kPreferred : TaskLocality::kAvailable;
  lock.unlock();
  return may_have_rows && verify_stored_rows(part_id) ? TaskLocality::kPreferred : TaskLocality::kUnavailable;
}

bool RowSpool::verify_stored_rows(std::size_t part_id) try {
  if (const std::scoped_lock lock(locality_mutex_); verified_parts_.contains(part_id)) return verified_parts_[part_id];
  std::ignore = load_part(part_id, {}, [](std::size_t /*block_number*/, const BlockBatch& /*batch*/) {});
  const std::scoped_lock lock(locality_mutex_);
  return verified_parts_[part_id] = true;
} catch (const RecoveryRequest&) {
  return false;
}

// The recovery asks all hosts for their localities again.
void RowSpool::request_other_host(std::size_t part_id) {
  const std::size_t file = get_part(part_id).file_index;
  const std::scoped_lock lock(locality_mutex_);
  available_files_[file] = verified_parts_[part_id] = false;
  throw RecoveryRequest(
      fmt::format("this host has neither {} nor its intact parsed rows", plan_.files[file].input.path));
}

std::string RowSpool::make_name(const PartState& state) const {
  return fmt::format("{:016x}", hash_bytes(encode_fields(state.part), plan_.options_hash));
}

std::string RowSpool::make_block_name(const PartState& state, std::size_t block_number) const {
  return fmt::format("{}-{}", make_name(state), block_number);
}

FileVersion RowSpool::complete_version(const PlannedFile& file) const {
  FileVersion version = file.version;
  if (!file.needs_hash) return version;
  const std::string& path = file.input.get_data_path();
  // The parse verifies that the signature has not changed since.
  const std::uint64_t signature = read_file_signature(path, plan_.has_hashes);
  version.ranges.push_back({0, version.size, hash_file_range(path, 0, version.size), signature});
  return version;
}

PartSummary RowSpool::load_part(std::size_t part_id, const TaskContext& context, const BatchVisitor& visit_batch) {
  PartState& state = parts_[part_id];
  std::optional<PartSummary> summary;
  {
    const std::scoped_lock lock(state.mutex);
    const PlannedFile& file = plan_.files[state.part.file_index];
    const CacheRelease release(file, file.needs_hash);
    const std::string summary_name = make_name(state);
    const bool hashes_file = file.needs_hash && file.description.is_compressed && !files_.has_file(summary_name);
    const FileVersion version = hashes_file ? file.version : complete_version(file);
    if (!hashes_file) summary = read_summary(files_.open_file(summary_name), hash_version(file, version));
    if (!summary && schema_.row_order != RowOrder::kReverse) {
      return parse_and_store(part_id, version, hashes_file, context, visit_batch);
    }
    if (!summary) summary = parse_and_store(part_id, version, hashes_file, context);
  }
  for (std::size_t number = 0; number < summary->blocks.size(); ++number) {
    const RowBlock block = open_block(part_id, number, summary->blocks[number], context);
    for (const BlockIndex::Batch& batch : block.get_batches()) {
      visit_batch(number, {batch, block.load_batch(batch), block.get_book_names()});
    }
  }
  return std::move(*summary);
}

std::uint64_t RowSpool::verify_local_copy(std::size_t file_index) {
  const PlannedFile& file = plan_.files[file_index];
  const CacheRelease release(file, true);
  return verifiers_[file_index].verify_copy(file.input.path, file.input.get_data_path(), file.version,
                                            plan_.has_hashes);
}

RowBlock RowSpool::open_block(std::size_t part_id, std::size_t block_number, const BlockSummary& summary,
                              const TaskContext& context, BlockPasses passes) {
  const auto reader = std::make_shared<BlockReader>(
      *this, part_id, block_number, context, passes == BlockPasses::kOne ? kIoWindowBytes : kMaxRetainedBlockBytes);
  reader->open_file();
  return {summary, std::bind_front(&BlockReader::read_extent, reader)};
}

PartSummary RowSpool::parse_and_store(std::size_t part_id, FileVersion version, bool hashes_file,
                                      const TaskContext& context, const BatchVisitor& visit_batch) {
  const PartState& state = parts_[part_id];
  const PlannedFile& file = plan_.files[state.part.file_index];
  if (!is_file_available(file.input, has_one_host_)) request_other_host(part_id);
  const std::string& path = file.input.get_data_path();
  const auto verify_file = [&]() -> std::uint64_t {
    if (version.ranges.empty()) return 0;
    return verifiers_[state.part.file_index].verify_copy(file.input.path, path, version, plan_.has_hashes);
  };
  const std::uint64_t signature = verify_file();
  files_.create_directory();
  std::vector<BlockSummary> blocks;
  std::unique_ptr<PendingFile> output;
  const auto write_bytes = [&](Bytes bytes) {
    if (!output) output = std::make_unique<PendingFile>(files_, make_block_name(state, blocks.size()));
    output->append_bytes(bytes);
  };
  std::function<void(const BlockBatch&)> visit_new_batch;
  if (visit_batch) visit_new_batch = [&](const BlockBatch& batch) { visit_batch(blocks.size(), batch); };
  BlockBuilder builder(schema_, schema_.row_order == RowOrder::kReverse, write_bytes, visit_new_batch);
  // A block of changed contents may be stored, but no summary has its checksum.
  const auto finish_block = [&] {
    blocks.push_back(builder.finish_block());
    std::exchange(output, nullptr)->publish_file();
  };
  const auto append_batch = [&](RowBatch& batch, std::span<const SourceRow> source_rows) {
    check_stop_request(context);
    builder.append_batch(batch, source_rows);
    // No later row can remove a book. The numbering of the books names the row, unless the file is reversed.
    if (builder.get_book_count() > kMaxBookCount) {
      throw InputError(fmt::format("{}: the file exceeds the limit of {} books; split it by symbol", file.input.path,
                                   kMaxBookCount));
    }
    if (output && output->get_byte_count() > kMaxUncachedRowBytes * builder.get_row_count()) output->use_page_cache();
    if (output &&
        (builder.get_row_count() >= plan_.limits.block_row_count || output->get_byte_count() >= kMaxBlockBytes)) {
      finish_block();
    }
  };
  // A part that is a large share of the input gets that share of the threads.
  const std::uint64_t thread_count = (context.thread_count * estimate_row_count(part_id) + plan_.estimated_row_count) /
                                     (plan_.estimated_row_count + 1);
  const ReaderOptions options{std::max<std::size_t>(1, thread_count), plan_.limits.chunk_bytes};
  RangeHasher hasher;
  PartSummary summary =
      parse_part(file, state.part, schema_, options, append_batch,
                 hashes_file ? std::bind_front(&RangeHasher::append_bytes, &hasher) : InputObserver());
  // A later round parses the range again, if the earlier ranges have no error.
  if (state.part.is_speculative() && !summary.end_state) return {};  // The scratch directory's removal takes its files.
  if (output) finish_block();
  if (hashes_file) version.ranges.push_back({0, version.size, hasher.finish_range(path, version.size), signature});
  verify_file();
  summary.blocks = std::move(blocks);
  summary.file_hash = version.ranges.empty() ? 0 : version.ranges.back().hash;
  write_summary(files_, make_name(state), hash_version(file, version), summary);
  const std::scoped_lock lock(locality_mutex_);
  if (stored_names_) stored_names_->insert(make_name(state));
  return summary;
}

}  // namespace rankscan::replay
