#include <cerrno>
#include <exception>
#include <optional>
#include <system_error>
#include <vector>

#include "c_api/arguments.hpp"
#include "c_api/handles.hpp"
#include "c_api/structures.hpp"

struct rankscan_data_set_writer {
  rankscan::DataSetWriter& writer;
  // Fails the task even if it ignores the code of rankscan_append_to_cell.
  std::exception_ptr append_error;
};

struct rankscan_data_set_reader {
  rankscan::DataSetReader reader;
  unsigned fork_depth = rankscan::c_api::get_fork_depth();
};

namespace rankscan::c_api {
namespace {

// The result refers to `options`.
DataSetOptions convert_data_set_options(const rankscan_data_set_options& options) {
  require_pointer(options.directory != nullptr, "options->directory");
  require_pointer(options.write_task != nullptr, "options->write_task");
  DataSetOptions result;
  result.stage = "input";
  result.identity = convert_identity(options.identity, options.identity_count, "options->identity");
  result.thread_count = options.thread_count;
  result.directory = options.directory;
  result.resume = options.resume != 0;
  result.partition_count = options.partition_count;
  if (options.step_count != 0) result.step_count = options.step_count;
  if (options.copy_count != 0) result.copy_count = options.copy_count;
  if (options.metadata != nullptr) result.metadata = options.metadata;
  assign_duration(result.io_timeout, options.io_timeout_ns, "options->io_timeout_ns");
  if (options.is_task_available != nullptr) {
    result.get_locality = [&options](std::size_t task_index) {
      const bool is_available = options.is_task_available(options.context, task_index) != 0;
      return is_available ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
    };
  }
  return result;
}

// A std::system_error with the task's own message.
class TaskError final : public std::system_error {
 public:
  TaskError(int error_number, const char* message)
      : std::system_error(error_number, std::generic_category()), message_(message) {}
  [[nodiscard]] const char* what() const noexcept override { return message_.what(); }

 private:
  std::runtime_error message_;  // Copying it does not throw.
};

void run_task(const rankscan_data_set_options& options, DataSetWriter& writer) {
  rankscan_data_set_writer handle{writer, nullptr};
  errno = 0;
  const char* error_message = options.write_task(options.context, writer.get_context().task_index, &handle);
  const int error_number = errno;
  if (handle.append_error) std::rethrow_exception(handle.append_error);
  if (error_message == nullptr) return;
  throw_if_transient_failure(error_message);
  throw TaskError(error_number, error_message);
}

std::vector<Task> convert_tasks(const rankscan_data_set_options& options) {
  require_pointer(options.task_names != nullptr || options.task_count == 0, "options->task_names");
  std::vector<Task> tasks;
  for (const char* name : std::span(options.task_names, options.task_count)) {
    tasks.push_back({&dereference_argument(name, "an element of options->task_names")});
  }
  return tasks;
}

}  // namespace
}  // namespace rankscan::c_api

using namespace rankscan;
using namespace rankscan::c_api;

rankscan_code rankscan_write_data_set(rankscan_communicator* communicator, const rankscan_data_set_options* options,
                                      rankscan_data_set** data_set) {
  return invoke_guarded([&] {
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    rankscan_data_set_options source{};
    DataSetOptions converted_options;
    std::vector<Task> tasks;
    try {
      dereference_argument(data_set, "data_set") = nullptr;
      source = read_structure(options, "options");
      converted_options = convert_data_set_options(source);
      tasks = convert_tasks(source);
    } catch (const Error& error) {
      return target.refuse_call(error.status());
    }
    const auto write_task = [&](DataSetWriter& writer) { run_task(source, writer); };
    *data_set = new rankscan_data_set{write_data_set(target, tasks, write_task, converted_options)};
    return Status();
  });
}

rankscan_code rankscan_append_to_cell(rankscan_data_set_writer* writer, uint64_t step, uint64_t partition,
                                      const void* bytes, size_t byte_count) {
  return append_guarded(writer, "writer", bytes, byte_count,
                        [&](std::span<const std::byte> cell) { writer->writer.append(step, partition, cell); });
}

rankscan_code rankscan_open_data_set(rankscan_communicator* communicator, const char* directory,
                                     rankscan_data_set** data_set) {
  return invoke_guarded([&] {
    Communicator& target = dereference_handle(communicator, "communicator").communicator;
    if (directory == nullptr || data_set == nullptr) {
      return target.refuse_call({StatusCode::kInvalidArgument, "directory or data_set is NULL"});
    }
    *data_set = nullptr;
    if (std::optional<DataSet> opened = open_data_set(target, directory)) {
      *data_set = new rankscan_data_set{*std::move(opened)};
    }
    return Status();
  });
}

rankscan_code rankscan_get_data_set_description(const rankscan_data_set* data_set,
                                                rankscan_data_set_description* description) {
  return invoke_guarded([&] {
    const DataSet& source = dereference_handle(data_set, "data_set").data_set;
    write_structure(description, "description",
                    {.step_count = source.get_step_count(),
                     .partition_count = source.get_partition_count(),
                     .byte_count = source.get_byte_count(),
                     .fingerprint = source.get_fingerprint(),
                     .metadata = source.get_metadata().c_str()});
    return Status();
  });
}

void rankscan_close_data_set(rankscan_data_set* data_set) {
  if (!is_inherited(data_set)) delete data_set;
}

rankscan_code rankscan_create_data_set_reader(const rankscan_data_set* data_set, rankscan_data_set_reader** reader) {
  return invoke_guarded([&] {
    dereference_argument(reader, "reader") = nullptr;
    *reader = new rankscan_data_set_reader{dereference_handle(data_set, "data_set").data_set.make_reader()};
    return Status();
  });
}

rankscan_code rankscan_read_cell(rankscan_data_set_reader* reader, uint64_t step, uint64_t partition,
                                 const void** bytes, size_t* byte_count) {
  return invoke_guarded([&] {
    dereference_argument(bytes, "bytes") = nullptr;
    dereference_argument(byte_count, "byte_count") = 0;
    const std::span<const std::byte> cell = dereference_handle(reader, "reader").reader.read(step, partition);
    *bytes = cell.data();
    *byte_count = cell.size();
    return Status();
  });
}

void rankscan_destroy_data_set_reader(rankscan_data_set_reader* reader) {
  if (!is_inherited(reader)) delete reader;
}
