// After the last step, verifies all ranks' output, and finds what must be recomputed and the state logs to do so from.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "loop/storage/collective_io.hpp"
#include "loop/storage/missing_output.hpp"
#include "loop/storage/rank_files.hpp"

namespace rankscan::storage {

using LogEntries = std::vector<std::vector<std::byte>>;

// It is valid until the next recovery.
class OutputAuditor {
 public:
  OutputAuditor(const CollectiveIo& io, std::shared_ptr<RankFiles> files, SurveyResult survey, std::uint64_t step_count)
      : io_(io), files_(std::move(files)), survey_(std::move(survey)), step_count_(step_count) {}

  // Collective. Returns nullopt if every rank has all of its own output. Throws if repeated repairs gain nothing.
  std::optional<MissingOutput> audit_output();
  // OutputStore documents it.
  std::optional<LogEntries> read_state_log(std::uint32_t log_rank, StepRange steps);

 private:
  MissingOutput gather_missing_output();
  void report_missing_output(const MissingOutput& missing);

  CollectiveIo io_;
  std::shared_ptr<RankFiles> files_;
  SurveyResult survey_;
  std::uint64_t step_count_;
  std::uint64_t min_missing_extent_count_ = UINT64_MAX;
  int stalled_repair_count_ = 0;
  std::shared_ptr<LogEntries> log_entries_;  // The result of a pending read.
  IoThread::Ticket log_ticket_ = 0;
};

}  // namespace rankscan::storage
