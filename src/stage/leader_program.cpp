#include "stage/leader_program.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "loop/exception_status.hpp"
#include "system/host_error.hpp"

namespace rankscan::stage {
namespace {

using input::LeaderContext;

thread_local LeaderProgram* current_program = nullptr;

}  // namespace

// It has the records from `first_index` on, or a change of the log of the stage with that index.
struct LeaderProgram::Backup {
  std::uint64_t first_index = 0;
  std::vector<Record> records{};
  std::vector<std::byte> log_change{};

  static auto get_fields(auto& self) { return std::tie(self.first_index, self.records, self.log_change); }
};

LeaderProgram* LeaderProgram::find_current(const Communicator& communicator) noexcept {
  return current_program != nullptr && &current_program->communicator_ == &communicator ? current_program : nullptr;
}

// With several hosts, the other leaders have the records, and they know that all have them. A deputy could have fewer.
bool LeaderProgram::needs_backups(const LeaderContext& context) const {
  return has_deputy_ && context.layout->leaders.size() == 1 && context.layout->has_followers;
}

void LeaderProgram::pass_control(bool is_function_running) {
  std::unique_lock lock(mutex_);
  is_function_running_ = is_function_running;
  control_passed_.notify_one();
  control_passed_.wait(lock, [&] { return is_function_running_ != is_function_running; });
}

void LeaderProgram::run_function() {
  current_program = this;
  try {
    result_ = function_();
  } catch (const Error& error) {
    const bool keeps_code = !error.status().ok() && !error.status().is_transient();
    function_failure_ = {keeps_code ? error.status().code() : StatusCode::kInvalidArgument, error.status().message()};
  } catch (const std::exception& error) {
    has_host_error_ = is_host_error(error);
    function_failure_ = loop::convert_current_exception(StatusCode::kInvalidArgument);
  } catch (...) {
    function_failure_ = loop::convert_current_exception(StatusCode::kInvalidArgument);
  }
  const std::scoped_lock lock(mutex_);
  is_function_running_ = false;
  control_passed_.notify_one();
}

// Returns once the function waits in a stage that has no record, or has ended.
void LeaderProgram::resume_function(const detail::HostResources& resources) {
  if (thread_.joinable()) {
    if (call_ && next_index_ < records_.size()) pass_control(true);
    return;
  }
  std::unique_lock lock(mutex_);
  is_function_running_ = true;
  thread_ = std::jthread([this, resources] {
    input::enter_host_thread(resources);
    run_function();
  });
  control_passed_.wait(lock, [this] { return !is_function_running_; });
}

std::vector<std::byte> LeaderProgram::run_stage(const StageDescription& description, TaskLog* log,
                                                const input::LeaderFunction& attempt) {
  if (final_failure_.ok() && next_index_ == records_.size()) {
    call_.emplace(StageCall{description, log, attempt});
    pass_control(false);
    call_.reset();
  }
  final_failure_.throw_if_failed();
  const Record& record = records_.at(next_index_++);
  if (record.key == description.compute_key()) {
    if (description.add_needs) description.add_needs(*needs_);
    return record.result;
  }
  throw Error(
      StatusCode::kMismatch,
      fmt::format("stage {} of run_on_leaders is \"{}\" on a new leader, which differs from the earlier call in "
                  "its name, identity or task names",
                  next_index_, description.name));
}

std::uint64_t LeaderProgram::allocate_origin_id(std::uint64_t stage_key) {
  return derive_origin_id(origin_id_, {stage_key, call_counts_[stage_key]++});
}

void LeaderProgram::report_agreed_error() const {
  if (call_ && call_->description.on_agreed_error) call_->description.on_agreed_error();
}

void LeaderProgram::end_function(const Status& failure) {
  final_failure_ = failure;
  if (call_) pass_control(true);
  if (thread_.joinable()) thread_.join();
}

void LeaderProgram::apply_backup(Bytes bytes) {
  auto backup = input::decode_message<Backup>(bytes);
  if (!backup.log_change.empty()) return log_backups_.push_back(std::move(backup.log_change));
  records_.resize(backup.first_index);
  std::ranges::move(backup.records, std::back_inserter(records_));
  log_backup_index_ = records_.size();
  log_backups_.clear();
}

// The function may remove the input of a finished stage. So it continues only once any later leader will get that
// stage's record.
void LeaderProgram::share_records(const LeaderContext& context) {
  while (true) {
    const std::vector<std::uint64_t> counts = context.group.gather_values<std::uint64_t>(records_.size());
    const std::uint64_t least_count = std::ranges::min(counts);
    const auto root = static_cast<std::size_t>(std::ranges::max_element(counts) - counts.begin());
    if (least_count == counts[root]) break;
    std::vector<Record> records;
    if (root == context.layout->own_index) records.assign(records_.begin() + std::int64_t(least_count), records_.end());
    records = context.group.broadcast_value(records, root);
    records_.insert(records_.end(), records.begin() + std::int64_t(records_.size() - least_count), records.end());
  }
  if (needs_backups(context)) context.wait_for_backups();
}

void LeaderProgram::check_same_stage(const LeaderContext& context) const {
  const RunIdentity settings = call_ ? call_->description.list_settings() : RunIdentity();
  const input::SetDefinition own{input::make_identity_entries(settings)};
  const std::vector<std::uint64_t> hashes = context.group.gather_values(own.compute_key());
  const auto other = std::ranges::find_if(hashes, [&](std::uint64_t hash) { return hash != hashes.front(); });
  if (other == hashes.end()) return;
  const std::vector<input::SetDefinition> all = context.group.gather_values(own);
  const auto host = static_cast<std::size_t>(other - hashes.begin());
  throw input::AgreedError(
      StatusCode::kMismatch,
      fmt::format("hosts {} and {} differ in stage {} of run_on_leaders: {}", context.layout->leaders[host].host_id,
                  context.layout->leaders.front().host_id, next_index_ + 1,
                  input::describe_difference(all[host].get_identity(), all.front().get_identity())));
}

void LeaderProgram::run_current_stage(const LeaderContext& context) {
  const StageCall& call = call_.value();
  const std::uint64_t index = records_.size();
  context.rounds.get_needs().begin_stage();
  if (call.description.check_arguments) call.description.check_arguments();
  for (const std::vector<std::byte>& change : std::exchange(log_backups_, {})) {
    if (call.log != nullptr && log_backup_index_ == index) call.log->apply_backup(change);
  }
  const auto send_log_change = [&](std::vector<std::byte> change) {
    context.send_backup(encode_fields(Backup{index, {}, std::move(change)}));
  };
  const ScopedLogBackup backup(needs_backups(context) ? call.log : nullptr, send_log_change);
  records_.push_back({call.description.compute_key(), call.attempt(context)});
  context.rounds.get_activity().has_finished_task = true;
  context.rounds.withdraw_eviction_request();
  if (needs_backups(context)) context.send_backup(encode_fields(Backup{index, {records_.back()}}));
}

std::vector<std::byte> LeaderProgram::run_attempt(const LeaderContext& context) {
  needs_ = &context.rounds.get_needs();
  if (has_deputy_) context.send_backup(encode_fields(needs_backups(context) ? Backup{0, records_} : Backup()));
  while (true) {
    share_records(context);
    context.rounds.get_needs().end_stage(context.group.get_stop_token());
    context.group.throw_if_cancelled();
    resume_function(context.layout->own_host.resources);
    if (has_host_error_) context.rounds.request_eviction(function_failure_.message());
    if (!function_failure_.ok()) throw input::AgreedError(function_failure_);
    check_same_stage(context);
    LeaderContext stage_context = context;
    if (call_) stage_context.on_progress = call_->description.on_progress;
    context.network.locate_sets(stage_context);
    if (!call_) return context.group.broadcast_value(result_.value(), 0);
    run_current_stage(stage_context);
  }
}

}  // namespace rankscan::stage
