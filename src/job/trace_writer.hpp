// A timeline in the Trace Event JSON format, which Perfetto opens. All ranks of a machine append to one file.
#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "protocol/observer.hpp"
#include "rankscan/call.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::job {

// The launcher passes the file's path to the ranks in this variable.
inline constexpr const char* kTraceVariable = "RANKSCAN_TRACE";

// For the launcher: begins the JSON array when it is constructed, and ends it when it is destroyed.
class TraceFile {
 public:
  explicit TraceFile(const std::string& path);  // Throws Error(kInvalidArgument).
  TraceFile(const TraceFile&) = delete;
  TraceFile& operator=(const TraceFile&) = delete;
  ~TraceFile();

 private:
  FileDescriptor file_;
};

// One rank's events on one communicator.
class TraceWriter final : public protocol::Observer {
 public:
  // Returns null unless the job is traced.
  static std::unique_ptr<TraceWriter> open(int job_rank, std::uint64_t communicator_id);
  TraceWriter(FileDescriptor file, int job_rank, std::uint64_t communicator_id);
  TraceWriter(const TraceWriter&) = delete;
  TraceWriter& operator=(const TraceWriter&) = delete;
  ~TraceWriter() override;

  void on_application(Nanoseconds start_time, Nanoseconds end_time) override;
  void on_message(protocol::ExecutionIndex execution, int round) override;
  void record_call(const Call& call, std::uint64_t sequence, Nanoseconds start_time, const Status& outcome);
  void record_recovery(Nanoseconds start_time, const Status& outcome);

 private:
  enum class Track : std::uint8_t { kCalls, kRounds, kOperator };

  // Consecutive notifications, merged into one event.
  struct OpenSpan {
    Nanoseconds start_time = 0;
    Nanoseconds end_time = 0;
    std::uint64_t count = 0;
  };

  void end_applications();
  void end_round();
  void append_span(Track track, std::string_view name, Nanoseconds start_time, Nanoseconds end_time,
                   const nlohmann::json& arguments);
  void append_event(const nlohmann::json& event);
  void write_buffer();
  void flush();

  FileDescriptor file_;
  int job_rank_;
  std::uint32_t first_track_id_;
  std::string buffer_;
  OpenSpan applications_;
  OpenSpan round_;
  protocol::ExecutionIndex round_execution_ = 0;
  int round_index_ = 0;
  Nanoseconds latest_call_end_ = 0;
};

}  // namespace rankscan::job
