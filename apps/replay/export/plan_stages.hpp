// The stages in which the hosts agree on an export's plan.
#pragma once

#include "replay/export/host_export.hpp"

namespace rankscan::replay {

// For any stage of the export.
[[nodiscard]] TaskOptions make_task_options(const ExportOptions& options, std::string stage);
// One for each file.
[[nodiscard]] std::vector<Task> list_file_tasks(const ExportPlan& plan);

// Collective. Each `repair_count` gives a plan with another job_id.
[[nodiscard]] ExportPlan run_plan_stages(Communicator& communicator, const ExportOptions& options, HostOutput& output,
                                         std::uint64_t repair_count);

}  // namespace rankscan::replay
