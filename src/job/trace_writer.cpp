#include "job/trace_writer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "protocol/signature.hpp"
#include "system/clock.hpp"
#include "system/file_io.hpp"
#include "system/system_error.hpp"

namespace rankscan::job {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{32} << 10U;
constexpr off_t kMaxFileBytes = off_t{1} << 30U;  // Perfetto opens about this much; later events are dropped.
constexpr Nanoseconds kMaxApplicationGapNs = 2'000;
constexpr std::array<std::string_view, 3> kTrackNames = {"calls", "rounds", "operator"};

// With O_APPEND one write is one contiguous range, so the ranks' events do not interleave.
bool append_text(const FileDescriptor& file, std::string_view text) {
  return ::write(file.get(), text.data(), text.size()) == static_cast<ssize_t>(text.size());
}

// Every trace begins with a metadata event, unless its job ended before it had one. `name` is the option or variable.
void check_trace_destination(std::string_view name, const std::string& path) {
  std::error_code missing_file_error;
  if (!std::filesystem::is_regular_file(path, missing_file_error)) return;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> buffer{};
  const file_io::Result read_bytes = file_io::read_at(file.get(), 0, std::as_writable_bytes(std::span(buffer)));
  const std::string_view start(buffer.data(), std::max<file_io::Result>(read_bytes, 0));
  if (read_bytes == 0 || start == "[\n" || start.find(R"("ph":"M")") != std::string_view::npos) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{}{} exists and is not a trace, so it is not overwritten", name, path));
}

FileDescriptor create_trace_file(const std::string& path) {
  check_trace_destination("--trace ", path);
  return FileDescriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0666));
}

double convert_to_microseconds(Nanoseconds time) { return static_cast<double>(time) / 1000; }

nlohmann::json describe_outcome(const Status& outcome) {
  if (outcome.ok()) return {{"status", "ok"}};
  return {{"status", get_code_name(outcome.code())}, {"message", outcome.message()}};
}

}  // namespace

TraceFile::TraceFile(const std::string& path) : file_(create_trace_file(path)) {
  if (!file_.is_open() || !append_text(file_, "[\n")) {
    const int error_number = errno;
    throw_system_error(StatusCode::kInvalidArgument, error_number, "cannot write --trace " + path);
  }
}

TraceFile::~TraceFile() {
  append_text(file_, R"({"ph":"M","name":"trace_end","pid":0,"args":{}}])"
                     "\n");
}

std::unique_ptr<TraceWriter> TraceWriter::open(int job_rank, std::uint64_t communicator_id) {
  const char* path = std::getenv(kTraceVariable);
  if (path == nullptr || *path == '\0') return nullptr;
  check_trace_destination(fmt::format("{}=", kTraceVariable), path);
  // Under a foreign launcher no TraceFile exists. The format permits an array without its closing bracket.
  FileDescriptor file(::open(path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0666));
  if (file.is_open()) append_text(file, "[\n");
  if (!file.is_open()) file = FileDescriptor(::open(path, O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file.is_open()) {
    const int error_number = errno;
    throw_system_error(StatusCode::kInvalidArgument, error_number,
                       fmt::format("cannot write {}={}", kTraceVariable, path));
  }
  return std::make_unique<TraceWriter>(std::move(file), job_rank, communicator_id);
}

TraceWriter::TraceWriter(FileDescriptor file, int job_rank, std::uint64_t communicator_id)
    : file_(std::move(file)),
      job_rank_(job_rank),
      first_track_id_(static_cast<std::uint32_t>(communicator_id % (1U << 24U) * kTrackNames.size() + 1)) {
  append_event({{"ph", "M"},
                {"name", "process_name"},
                {"pid", job_rank_},
                {"args", {{"name", fmt::format("rank {}", job_rank_)}}}});
  const std::string suffix = communicator_id == 0 ? "" : fmt::format(" (communicator {:x})", communicator_id);
  for (std::uint32_t track_id = first_track_id_; const std::string_view name : kTrackNames) {
    append_event({{"ph", "M"},
                  {"name", "thread_name"},
                  {"pid", job_rank_},
                  {"tid", track_id++},
                  {"args", {{"name", std::string(name) + suffix}}}});
  }
}

TraceWriter::~TraceWriter() {
  try {
    flush();
  } catch (const std::exception&) {
    write_buffer();  // Only the open spans are lost.
  }
}

void TraceWriter::on_application(Nanoseconds start_time, Nanoseconds end_time) {
  if (start_time - applications_.end_time > kMaxApplicationGapNs) end_applications();
  if (applications_.count++ == 0) applications_.start_time = start_time;
  applications_.end_time = end_time;
}

void TraceWriter::end_applications() {
  const OpenSpan span = std::exchange(applications_, {});
  if (span.count != 0)
    append_span(Track::kOperator, "operator", span.start_time, span.end_time, {{"applications", span.count}});
}

void TraceWriter::on_message(protocol::ExecutionIndex execution, int round) {
  if (execution != round_execution_ || round != round_index_) end_round();
  round_execution_ = execution;
  round_index_ = round;
  round_.end_time = get_monotonic_time();
  if (round_.count++ == 0) round_.start_time = round_.end_time;
}

void TraceWriter::end_round() {
  const OpenSpan span = std::exchange(round_, {});
  if (span.count == 0) return;
  append_span(Track::kRounds, fmt::format("round {}", round_index_), span.start_time, span.end_time,
              {{"step", round_execution_}, {"messages", span.count}});
}

void TraceWriter::record_call(const Call& call, std::uint64_t sequence, Nanoseconds start_time, const Status& outcome) {
  const Nanoseconds end_time = get_monotonic_time();
  nlohmann::json arguments = describe_outcome(outcome);
  arguments.update({{"sequence", sequence}, {"count", call.count}});
  // Events of one track may not overlap, and calls in flight do.
  append_span(Track::kCalls, protocol::get_call_name({.collective = call.collective}),
              std::max(start_time, std::exchange(latest_call_end_, end_time)), end_time, arguments);
  if (!outcome.ok()) flush();
}

void TraceWriter::record_recovery(Nanoseconds start_time, const Status& outcome) {
  latest_call_end_ = get_monotonic_time();
  append_span(Track::kCalls, "recover", start_time, latest_call_end_, describe_outcome(outcome));
  flush();
}

void TraceWriter::append_span(Track track, std::string_view name, Nanoseconds start_time, Nanoseconds end_time,
                              const nlohmann::json& arguments) {
  append_event({{"ph", "X"},
                {"name", name},
                {"pid", job_rank_},
                {"tid", first_track_id_ + static_cast<std::uint32_t>(track)},
                {"ts", convert_to_microseconds(start_time)},
                {"dur", convert_to_microseconds(end_time - start_time)},
                {"args", arguments}});
}

void TraceWriter::append_event(const nlohmann::json& event) {
  if (!file_.is_open()) return;
  buffer_ += event.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  buffer_ += ",\n";
  if (buffer_.size() >= kBufferBytes) write_buffer();
}

void TraceWriter::write_buffer() {
  if (!append_text(file_, buffer_) || ::lseek(file_.get(), 0, SEEK_CUR) > kMaxFileBytes) file_ = {};
  buffer_.clear();
}

void TraceWriter::flush() {
  end_applications();
  end_round();
  write_buffer();
}

}  // namespace rankscan::job
