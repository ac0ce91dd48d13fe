#include "data_set.hpp"

#include <unistd.h>

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "arguments.hpp"

namespace rankscan::python {
namespace {

using namespace pybind11::literals;

// rankscan.DataSet.
class SharedDataSet {
 public:
  explicit SharedDataSet(DataSet data_set) : state_(std::make_unique<State>(std::move(data_set))) {}
  SharedDataSet(SharedDataSet&&) = default;
  // The child of a fork lacks the threads that the destructor would join.
  ~SharedDataSet() {
    if (process_ != ::getpid()) std::ignore = state_.release();
  }

  [[nodiscard]] const DataSet& get_data_set() const {
    if (process_ != ::getpid()) throw std::runtime_error("the DataSet was inherited through fork");
    return state_->data_set;
  }

  py::bytes read_cell(std::uint64_t step, std::uint64_t partition) {
    const DataSet& data_set = get_data_set();
    std::string cell;
    run_without_gil([&] {
      const std::lock_guard lock(state_->reader_mutex);
      if (!state_->reader) state_->reader.emplace(data_set.make_reader());
      std::optional<std::span<const std::byte>> bytes;
      while (!(bytes = state_->reader->try_read(step, partition, kSignalCheckInterval))) {
        if (!state_->check_signals()) return Status(StatusCode::kInterrupted, "a read of a data set was stopped");
      }
      cell.assign(reinterpret_cast<const char*>(bytes->data()), bytes->size());
      return Status();
    });
    return cell;
  }

 private:
  struct State {
    explicit State(DataSet value) : data_set(std::move(value)) {}

    DataSet data_set;
    std::function<bool()> check_signals = make_signal_check();
    std::recursive_mutex reader_mutex;  // A signal handler can read while its thread waits for a cell.
    std::optional<DataSetReader> reader;
  };

  std::unique_ptr<State> state_;
  pid_t process_ = ::getpid();
};

// rankscan.DataSetWriter. A task may keep the object, so it is closed when the task returns.
class TaskWriter {
 public:
  explicit TaskWriter(DataSetWriter& writer) : writer_(&writer) {}

  void append(py::handle step, py::handle partition, const py::object& data) {
    const DataArgument argument(data);
    append_ranges(step, partition, argument, {0, argument.get_bytes().size()});
  }
  void append_partitions(py::handle step, const py::object& data, py::handle offsets, py::handle first_partition) {
    const DataArgument argument(data);
    append_ranges(step, first_partition, argument, argument.convert_offsets(offsets));
  }
  void close() noexcept { writer_ = nullptr; }
  // A task that returns its data would otherwise commit empty cells.
  void check_result(py::handle result) const {
    const bool has_items = py::hasattr(result, "__len__") &&
                           py::getattr(result, "ndim", py::none()).not_equal(py::int_(0)) && py::len(result) > 0;
    if (!has_appended_ && (has_items || PyIter_Check(result.ptr()) != 0)) {
      throw_invalid_argument(
          "write_task has appended nothing, and has returned a value of type {}, which is not stored; call "
          "writer.append",
          py::type::handle_of(result).attr("__name__"));
    }
  }

 private:
  void append_ranges(py::handle step, py::handle partition, const DataArgument& data,
                     const std::vector<std::size_t>& offsets) {
    if (writer_ == nullptr || thread_ != std::this_thread::get_id()) {
      throw std::runtime_error("a DataSetWriter can be used only during its task, and on that task's thread");
    }
    const std::uint64_t step_index = convert_count(step, 0, "step");
    const std::uint64_t first_partition = convert_count(partition, 0, "partition");
    has_appended_ = true;
    const GilRelease release;
    for (std::size_t index = 0; index + 1 < offsets.size(); ++index) {
      writer_->append(step_index, first_partition + index,
                      data.get_bytes().subspan(offsets[index], offsets[index + 1] - offsets[index]));
    }
  }

  DataSetWriter* writer_;
  bool has_appended_ = false;
  std::thread::id thread_ = std::this_thread::get_id();
};

// For the library's threads, which run no signal handler.
void call_on_task_thread(const std::function<void()>& function) {
  const GilLock lock;
  try {
    run_recoverable_callback(function);
  } catch (const py::error_already_set& error) {
    throw_task_error(error);
  }
}

// The library copies callbacks without the GIL, so they hold no reference count.
DataSetOptions convert_data_set_options(const py::dict& arguments) {
  DataSetOptions options;
  options.stage = "input";
  options.directory = convert_path(arguments["directory"]);
  options.identity = convert_identity(arguments["identity"]);
  options.step_count = convert_count(arguments["step_count"], 1, "step_count");
  if (const py::object count = arguments["partition_count"]; !count.is_none()) {
    options.partition_count = convert_count(count, 1, "partition_count");
  }
  options.resume = py::bool_(py::object(arguments["resume"]));
  options.copy_count = arguments["copy_count"].cast<int>();
  options.metadata = convert_metadata(arguments["metadata"]);
  assign_duration(options.io_timeout, arguments["io_timeout"], "io_timeout");
  if (const py::handle function = py::object(arguments["is_available"]); !function.is_none()) {
    options.get_locality = [function](std::size_t task_index) {
      bool is_available = false;
      call_on_task_thread([&] { is_available = py::bool_(call_python(function, py::int_(task_index))); });
      return is_available ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
    };
  }
  return options;
}

SharedDataSet write_tasks(py::handle communicator_object, const py::object& task_names, py::handle write_task,
                          const py::kwargs& arguments) {
  ArrayCommunicator& communicator = require_communicator(communicator_object);
  std::vector<Task> tasks;
  DataSetOptions options;
  convert_collective_arguments(communicator, [&] {
    if (py::isinstance<py::str>(task_names)) throw_invalid_argument("tasks is {!r}; expected a sequence", task_names);
    for (const py::handle name : task_names) tasks.push_back({convert_path(name).string()});
    options = convert_data_set_options(arguments);
  });
  const auto run_task = [write_task](DataSetWriter& writer) {
    call_on_task_thread([&] {
      const py::object object = py::cast(TaskWriter(writer));
      const std::unique_ptr<TaskWriter, decltype([](TaskWriter* open_writer) { open_writer->close(); })> scope(
          object.cast<TaskWriter*>());
      scope->check_result(call_python(write_task, py::int_(writer.get_context().task_index), object));
    });
  };
  std::optional<DataSet> result;
  communicator.run_stage(
      [&](Communicator& job) { run_on_stage_thread([&] { result = write_data_set(job, tasks, run_task, options); }); });
  return SharedDataSet(*std::move(result));
}

py::object open_directory(py::handle communicator_object, py::handle directory, const py::object& identity) {
  ArrayCommunicator& communicator = require_communicator(communicator_object);
  std::filesystem::path path;
  OpenDataSetOptions options;
  convert_collective_arguments(communicator, [&] {
    path = convert_path(directory);
    if (!identity.is_none()) options.identity = convert_identity(identity);
  });
  std::optional<DataSet> result;
  communicator.run_stage([&](Communicator& job) { result = open_data_set(job, path, options); });
  return result ? py::cast(SharedDataSet(*std::move(result))) : py::none();
}

}  // namespace

const DataSet& require_data_set(py::handle value) {
  if (!py::isinstance<SharedDataSet>(value)) throw_invalid_argument("input is {!r}; expected a DataSet", value);
  return value.cast<const SharedDataSet&>().get_data_set();
}

void define_data_set(py::module_& module) {
  const auto make_getter = [](auto method) {
    return [method](const SharedDataSet& self) { return (self.get_data_set().*method)(); };
  };
  const auto parse_metadata = [](const SharedDataSet& self) {
    const std::string& text = self.get_data_set().get_metadata();
    return py::module_::import("json").attr("loads")(text.empty() ? "null" : text);
  };
  py::class_<SharedDataSet>(module, "DataSet", "A committed map from a step and a partition to bytes.")
      .def_property_readonly("step_count", make_getter(&DataSet::get_step_count))
      .def_property_readonly("partition_count", make_getter(&DataSet::get_partition_count))
      .def_property_readonly("byte_count", make_getter(&DataSet::get_byte_count))
      .def_property_readonly("fingerprint", make_getter(&DataSet::get_fingerprint))
      .def_property_readonly("metadata", parse_metadata)
      .def("read", &SharedDataSet::read_cell, "step"_a, "partition"_a, py::call_guard<ActiveCallScope>(),
           "Return the cell, from the nearest intact copy.");
  py::class_<TaskWriter>(module, "DataSetWriter", "Collects the cells of one task.")
      .def("append", &TaskWriter::append, "step"_a, "partition"_a, "data"_a,
           "Append a bytes-like object, or an array in C order, to a cell.")
      .def("append_partitions", &TaskWriter::append_partitions, "step"_a, "data"_a, "offsets"_a,
           "first_partition"_a = 0, "Append data[offsets[i]:offsets[i + 1]] to partition first_partition + i.");
  module.def("write_data_set", &write_tasks, py::call_guard<ActiveCallScope>());
  module.def("open_data_set", &open_directory, "communicator"_a, "directory"_a, py::kw_only(),
             "identity"_a = py::none(), py::call_guard<ActiveCallScope>(),
             "Collective. Return the whole, committed set in the hosts' directories, or None.");
}

}  // namespace rankscan::python
