// This host's parsed rows, in files of the scratch directory. They are only a cache: the blocks of a part are a pure
// function of its file's contents, so a block that is missing or damaged is parsed again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "replay/ingest/input_plan.hpp"
#include "replay/ingest/row_files.hpp"
#include "replay/reconciliation/row_block.hpp"

namespace rankscan::replay {

// What one task parses.
struct Part {
  std::uint32_t file_index = 0;
  FileRange range;
  // The state before it. The first part of a file needs none, and any other is parsed speculatively without it.
  std::optional<csv::ParseState> start_state{};
  bool is_first = false;
  bool is_last = false;  // It makes the checks of the whole file, and is not speculative.

  [[nodiscard]] bool is_speculative() const noexcept { return !is_first && !start_state; }
  static auto get_fields(auto& self) {
    return std::tie(self.file_index, self.range, self.start_state, self.is_first, self.is_last);
  }
};

struct PartSummary {
  std::vector<BlockSummary> blocks;          // In the order of the file.
  std::string error;                         // After their rows. A speculative part has neither an error nor a state.
  std::optional<csv::ParseState> end_state;  // Unless the part is the last, or of a stored file.
  FileSummary file;                          // Of the last part.
  std::uint64_t file_hash = 0;               // Of the last range of its version, which is all of an undivided file.

  static auto get_fields(auto& self) {
    return std::tie(self.blocks, self.error, self.end_state, self.file, self.file_hash);
  }
};

// Over the batches of an open block. A block of the usual size stays in memory for a second one.
enum class BlockPasses : std::uint8_t { kOne, kTwo };

using BatchVisitor = std::function<void(std::size_t block_number, const BlockBatch&)>;

// Only add_part is not thread-safe.
class RowSpool {
 public:
  // `plan` and `schema`, with which the files are parsed, outlive the spool. See RowFiles for `max_memory_bytes`.
  RowSpool(const InputPlan& plan, const Schema& schema, std::filesystem::path directory, bool has_one_host,
           std::optional<std::uint64_t> max_memory_bytes = {});

  // Returns its id. Ids count from 0.
  std::size_t add_part(Part part);
  [[nodiscard]] const Part& get_part(std::size_t part_id) const { return parts_[part_id].part; }
  [[nodiscard]] std::uint64_t estimate_row_count(std::size_t part_id) const;
  [[nodiscard]] TaskLocality get_locality(std::size_t part_id);

  // Both throw InputError if the file has changed. The first parses the part unless it is stored, and visits the
  // batches of each block in the order in which they apply. The block refers to the spool.
  [[nodiscard]] PartSummary load_part(std::size_t part_id, const TaskContext& context, const BatchVisitor& visit_batch);
  [[nodiscard]] RowBlock open_block(std::size_t part_id, std::size_t block_number, const BlockSummary& summary,
                                    const TaskContext& context, BlockPasses passes = BlockPasses::kOne);
  // Throws InputError unless this host's copy has the plan's version, and returns its signature. It does not read a
  // copy that this process has parsed.
  [[nodiscard]] std::uint64_t verify_local_copy(std::size_t file_index);

 private:
  struct PartState {
    Part part;
    std::mutex mutex{};  // Held while it is parsed.
  };
  class BlockReader;

  // Of the file with its summary. Those of its blocks add a number.
  [[nodiscard]] std::string make_name(const PartState& state) const;
  [[nodiscard]] std::string make_block_name(const PartState& state, std::size_t block_number) const;
  // With the hash of this host's copy, if the plan lacks it.
  [[nodiscard]] FileVersion complete_version(const PlannedFile& file) const;
  [[nodiscard]] bool verify_stored_rows(std::size_t part_id);
  [[noreturn]] void request_other_host(std::size_t part_id);
  // The caller holds the part's mutex. If `hashes_file`, `version` lacks the hash of the whole file, which is
  // compressed.
  PartSummary parse_and_store(std::size_t part_id, FileVersion version, bool hashes_file, const TaskContext& context,
                              const BatchVisitor& visit_batch = {});

  const InputPlan& plan_;
  const Schema& schema_;
  RowFiles files_;
  bool has_one_host_;
  std::deque<PartState> parts_;
  std::vector<CopyVerifier> verifiers_;  // By file.

  // They save a request to a shared file system for each task of each stage.
  std::mutex locality_mutex_;
  std::optional<std::unordered_set<std::string>> stored_names_;
  std::vector<bool> available_files_;
  // Whether the stored rows of a part without its file are intact. Their names are trusted until one was not.
  std::unordered_map<std::size_t, bool> verified_parts_;
};

}  // namespace rankscan::replay
