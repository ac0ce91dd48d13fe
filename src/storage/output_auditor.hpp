// Finds which of all ranks' output must be recomputed.
#pragma once

#include <cstdint>
#include <memory>

#include "storage/collective_io.hpp"
#include "storage/missing_output.hpp"
#include "storage/rank_files.hpp"

namespace rankscan::storage {

// It is valid until the next recovery.
class OutputAuditor {
 public:
  OutputAuditor(const CollectiveIo& io, std::shared_ptr<RankFiles> files, SurveyResult survey)
      : io_(io), files_(std::move(files)), survey_(std::move(survey)) {}

  [[nodiscard]] const SurveyResult& get_survey() const noexcept { return survey_; }

  // Collective: the gaps before end_step, whose output must have been submitted. It reads only the headers of blocks.
  // No periodic checkpoint of an epoch is saved until this has found none before the epoch's first step.
  MissingOutput find_gaps(std::uint64_t end_step);
  // Collective: the same without a message, after it has made all output durable.
  MissingOutput sync_output(std::uint64_t end_step) { return gather_missing_output(end_step, Depth::kDurable); }
  // Collective, after the last step. It also reads all files from the devices. Throws if repeated repairs gain nothing.
  MissingOutput audit_output(std::uint64_t step_count);

 private:
  enum class Depth : std::uint8_t { kWritten, kDurable, kVerified };

  MissingOutput gather_missing_output(std::uint64_t end_step, Depth depth);
  void report_missing_output(const MissingOutput& missing) const;

  CollectiveIo io_;
  std::shared_ptr<RankFiles> files_;
  SurveyResult survey_;
  std::uint64_t min_missing_extent_count_ = UINT64_MAX;
  int stalled_repair_count_ = 0;
};

}  // namespace rankscan::storage
