// From the delivered files to the committed data set of events, on all hosts of a job. Cell (s, r) of that set has the
// runs of the events Partition::get_range(s, r). Bad input throws InputError, with one message on all ranks, and
// commits nothing.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "rankscan/communicator.hpp"
#include "rankscan/data_set.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::replay {

struct IngestedInput;

struct IngestOptions {
  // Its paths are the job's complete list of files, and are equal on all hosts. A host may lack any of the files.
  TradeInput input;
  std::filesystem::path directory{};  // Of the events.
  // Of the intermediate data sets, which are removed once the events are committed. It is not within `directory`.
  std::filesystem::path scratch_directory{};
  std::uint64_t partition_count = 1;
  int copy_count = 2;
  int min_copy_count = 0;  // Of the events; see DataSetOptions.
  // Whether the job was launched on several hosts. One without ranks may then have a file that the others lack.
  bool has_other_hosts = false;
  bool replaces_other_set = false;  // In `directory`. Otherwise the events of other files or options are an error.
  // Whether a later job may get the same scratch directory. The finished stages are then saved there.
  bool saves_checkpoints = false;
  // Whether an earlier job may have left events or checkpoints. All files are then hashed first, to find those. Equal
  // on all ranks. Otherwise such events are refused or replaced.
  bool resumes = false;
  // An earlier job may have committed these events on only some hosts. Their intact cells are then kept.
  bool completes_commit = false;
  // With `resumes`: the hash_event_identity of a stored run's events in `directory`. Only the step loop can tell
  // whether other files continue that run, so their events go to `temporary_directory`.
  std::optional<std::uint64_t> kept_identity_hash{};
  std::filesystem::path temporary_directory{};
  // Called on one rank of each host, or on all. By default, the standard steps, or longer ones for many books.
  std::function<std::uint64_t(std::uint64_t event_count, std::uint64_t book_count)> choose_step_count{};
  // Called on one rank of each host once the books of the trade files are numbered. It may throw InputError.
  std::function<void(std::uint64_t book_count)> check_book_count{};
  bool has_given_step_count = false;  // The user has named the result of choose_step_count.
  bool has_fixed_step_count = false;  // A stored run or a result depends on it, so long rows must not raise it.
  // For ingest_trades: called on one rank of each host once the events are committed, to save a stage of all ranks. It
  // reads no event, and its result becomes IngestedInput::is_accepted.
  std::function<bool(const IngestedInput&)> accept_input{};
  // Called on one rank of each host whose copies of the files have been compared. If it is set, the result has the
  // file_versions with which any other host can do that later.
  std::function<void()> on_copies_compared{};
  std::function<bool()> is_stop_requested{};
  std::function<void(const StageProgress&)> on_progress{};
  std::function<void(const StageStatistics&)> on_statistics{};
  std::chrono::nanoseconds io_timeout = DataSetOptions().io_timeout;
  // Set on a host whose disk has failed. It keeps its parsed rows in memory, and touches neither directory.
  std::optional<std::uint64_t> max_row_memory_bytes{};
};

struct IngestedInput {
  DataSet events;
  EventTotals totals;
  AnnotationIdentity annotations;
  // Both decode what grows with the books, so few ranks call them. They are thread-safe.
  std::function<std::vector<std::string>()> read_book_names;
  std::function<InputMetadata()> read_metadata;
  bool has_default_steps = false;  // As in InputDescription.
  bool is_accepted = false;
  bool is_temporary = false;               // It is in IngestOptions::temporary_directory.
  std::vector<std::byte> file_versions{};  // For compare_local_copies.
  // Removes the scratch directory while the job continues. The last copy of this object waits for it.
  std::shared_ptr<std::jthread> cleanup{};
};

// Collective. A restarted rank calls it again, and so does a later job that resumes: neither repeats a stage that has
// finished with the same files and options. TradeInput::on_notice is called on each rank that sets it.
[[nodiscard]] IngestedInput ingest_trades(Communicator& communicator, const IngestOptions& options);

// Collective. Stores generated events as ingest_trades would. `open_reader` is called once for each task, on any host.
[[nodiscard]] IngestedInput ingest_events(Communicator& communicator,
                                          const std::function<std::unique_ptr<EventReader>()>& open_reader,
                                          const IngestOptions& options);

[[nodiscard]] std::uint64_t hash_event_identity(const RunIdentity& identity);

// For a committed set of either function. Throws InputError for any other set.
[[nodiscard]] IngestedInput describe_event_set(DataSet events);

}  // namespace rankscan::replay
