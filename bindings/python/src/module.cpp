// The extension module rankscan._core. _core.pyi has its types.
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <map>
#include <string>

#include "array_communicator.hpp"
#include "array_operator.hpp"
#include "arrays.hpp"
#include "data_set.hpp"
#include "output_stream.hpp"
#include "rankscan/affine.hpp"
#include "step_loop.hpp"

namespace rankscan::python {
namespace {

using namespace pybind11::literals;
using CommunicatorPointer = std::shared_ptr<ArrayCommunicator>;
using CommunicatorClass = py::class_<ArrayCommunicator, CommunicatorPointer>;
using CallGuard = py::call_guard<ActiveCallScope>;

struct CallGroup {
  CommunicatorPointer communicator;
};

Agreement convert_agreement(const std::string& name) {
  if (const std::optional<Agreement> agreement = parse_agreement(name)) return *agreement;
  throw py::value_error("agreement is '" + name + "'; expected 'uniform', 'survivors' or 'none'");
}

CommunicatorPointer connect_job(std::optional<double> timeout, const std::optional<std::string>& agreement,
                                bool has_stages) {
  ConnectOptions options{.on_idle = make_signal_check(), .has_stages = has_stages};
  if (agreement) options.agreement = convert_agreement(*agreement);
  if (timeout) options.timeout = convert_duration(*timeout, "timeout");
  std::optional<Communicator> communicator;
  run_without_gil([&] {
    communicator = Communicator::connect(options);
    return Status();
  });
  return std::make_shared<ArrayCommunicator>(std::move(*communicator));
}

py::dict get_statistics(ArrayCommunicator& self) {
  const Statistics value = self.get_communicator().get_statistics();
  return py::dict("calls"_a = value.calls, "rounds"_a = value.rounds, "applications"_a = value.applications,
                  "bytes"_a = value.bytes, "messages"_a = value.messages,
                  "retransmission_requests"_a = value.retransmission_requests, "barriers"_a = value.barriers,
                  "max_rounds"_a = value.max_rounds, "max_hops"_a = value.max_hops, "max_ports"_a = value.max_ports,
                  "max_applications"_a = value.max_applications,
                  "max_shared_memory_steps"_a = value.max_shared_memory_steps);
}

// Defines the methods `name` and `start_name`. With kCanDefer, the latter has the further keyword `deferred`; an
// exchange has no deferred commit. `describe` maps the parameters, which `annotations` name, to CallArguments.
template <bool kCanDefer = true, typename... Parameters, typename... Annotations>
void define_collective(CommunicatorClass& type, const std::string& name, const char* documentation,
                       CallArguments (*describe)(Parameters...), const Annotations&... annotations) {
  type.def(
      name.c_str(),
      [describe](ArrayCommunicator& self, Parameters... parameters) { return self.run(describe(parameters...)); },
      annotations..., CallGuard(), documentation);
  const auto start_call = [describe](const CommunicatorPointer& self, Parameters... parameters, bool is_deferred) {
    CallArguments arguments = describe(parameters...);
    arguments.is_deferred = is_deferred;
    return ArrayRequest{self, self->start(arguments)};
  };
  const std::string start_name = "start_" + name;
  constexpr const char* kStartDocumentation = "Start the call and return its Request.";
  if constexpr (kCanDefer) {
    type.def(start_name.c_str(), start_call, annotations..., CallGuard(), "deferred"_a = false, kStartDocumentation);
  } else {
    type.def(
        start_name.c_str(),
        [start_call](const CommunicatorPointer& self, Parameters... parameters) {
          return start_call(self, parameters..., false);
        },
        annotations..., CallGuard(), kStartDocumentation);
  }
}

template <Collective kCollective>
CallArguments describe_scan(py::handle input, py::handle operation, py::handle out, py::handle initial) {
  return {.collective = kCollective, .input = input, .operation = operation, .prefix = out, .initial = initial};
}

CallArguments describe_scan_with_total(py::handle input, py::handle operation, py::handle out, py::handle total_out,
                                       py::handle initial) {
  return {Collective::kExclusiveScanWithTotal, input, operation, out, total_out, initial};
}

CallArguments describe_reduce(py::handle input, py::handle operation, int root, py::handle out, py::handle initial) {
  return {Collective::kReduce, input, operation, Py_None, out, initial, root};
}

CallArguments describe_all_reduce(py::handle input, py::handle operation, py::handle out, py::handle initial) {
  return {Collective::kAllReduce, input, operation, Py_None, out, initial};
}

CallArguments describe_broadcast(py::handle buffer, int root) {
  return {.collective = Collective::kBroadcast, .input = buffer, .root = root};
}

CallArguments describe_barrier() { return {}; }

CallArguments describe_all_gather(py::handle input, py::handle receive_counts, py::handle out) {
  return {.collective = Collective::kAllGather, .input = input, .total = out, .receive_counts = receive_counts};
}

CallArguments describe_gather(py::handle input, int root, py::handle receive_counts, py::handle out) {
  return {
      .collective = Collective::kGather, .input = input, .total = out, .root = root, .receive_counts = receive_counts};
}

CallArguments describe_scatter(py::handle input, py::handle out, int root, py::handle send_counts) {
  return {.collective = Collective::kScatter, .input = input, .total = out, .root = root, .send_counts = send_counts};
}

CallArguments describe_all_to_all(py::handle input, py::handle send_counts, py::handle receive_counts, py::handle out) {
  return {.collective = Collective::kAllToAll,
          .input = input,
          .total = out,
          .send_counts = send_counts,
          .receive_counts = receive_counts};
}

void define_exchanges(CommunicatorClass& type) {
  const py::arg input("input");
  const py::arg_v out("out", py::none());
  const py::arg_v send_counts("send_counts", py::none());
  const py::arg_v receive_counts("receive_counts", py::none());
  define_collective</*kCanDefer=*/false>(type, "all_gather", "Concatenate the rows of all ranks, in rank order.",
                                         &describe_all_gather, input, receive_counts, out);
  define_collective</*kCanDefer=*/false>(type, "gather",
                                         "Return the rows of all ranks on root, and None on other ranks.",
                                         &describe_gather, input, "root"_a, receive_counts, out);
  define_collective</*kCanDefer=*/false>(type, "scatter",
                                         "Overwrite out with this rank's block of the rows of root, and return it.",
                                         &describe_scatter, input, "out"_a, "root"_a, send_counts);
  define_collective</*kCanDefer=*/false>(type, "all_to_all",
                                         "Send a block of rows to each rank, and return the blocks of all ranks.",
                                         &describe_all_to_all, input, send_counts, receive_counts, out);
}

void define_collectives(CommunicatorClass& type) {
  const py::arg input("input");
  const py::arg operation("operator");
  const py::arg_v out("out", py::none());
  const py::arg_v initial("initial", py::none());
  define_collective(type, "exclusive_scan", "Combine the inputs of all lower ranks. Rank 0 gets the identity.",
                    &describe_scan<Collective::kExclusiveScan>, input, operation, out, initial);
  define_collective(type, "exclusive_scan_with_total", "Return the exclusive prefix and the total of all ranks.",
                    &describe_scan_with_total, input, operation, out, "total_out"_a = py::none(), initial);
  define_collective(type, "inclusive_scan", "Combine the inputs of all lower ranks and this one.",
                    &describe_scan<Collective::kInclusiveScan>, input, operation, out, initial);
  define_collective(type, "reduce", "Return the total on root, and None on other ranks.", &describe_reduce, input,
                    operation, "root"_a, out, initial);
  define_collective(type, "all_reduce", "Return the total, with the same bits on every rank.", &describe_all_reduce,
                    input, operation, out, initial);
  define_collective(type, "broadcast", "Overwrite buffer with that of root, and return it.", &describe_broadcast,
                    "buffer"_a, "root"_a);
  define_collective(type, "barrier", "Wait for all ranks.", &describe_barrier);
}

py::object poll_job_request(ArrayCommunicator& self) {
  const JobRequest request = self.get_communicator().poll_job_request();
  if (request == JobRequest::kNone) return py::none();
  return py::str(request == JobRequest::kDrain ? "drain" : "stop");
}

void define_job_methods(CommunicatorClass& type) {
  type.def("get_host_index", [](ArrayCommunicator& self) { return self.get_communicator().get_host_index(); })
      .def("get_host_count", [](ArrayCommunicator& self) { return self.get_communicator().get_host_count(); })
      .def("poll_job_request", &poll_job_request,
           "Return the launchers' request: 'drain', 'stop' or None. Does not communicate.")
      .def(
          "declare_job_complete",
          [](ArrayCommunicator& self) {
            Communicator& communicator = self.get_communicator();
            run_without_gil([&] {
              communicator.declare_job_complete();
              return Status();
            });
          },
          "State that the work of all ranks is complete and saved, so that no later fault fails the job.");
}

void define_communicator(py::module_& module) {
  py::class_<ArrayRequest>(module, "Request", "A call in flight. Its arrays belong to it until it completes.")
      .def(
          "wait", [](ArrayRequest& self) { return self.communicator->wait(*self.call); }, CallGuard(),
          "Return the agreed result, or raise the agreed failure.")
      .def(
          "test", [](ArrayRequest& self) { return self.communicator->test(*self.call); }, CallGuard(),
          "Return whether the call is complete, or raise the agreed failure. Does not block.")
      .def(
          "wait_provisional", [](ArrayRequest& self) { return self.communicator->wait_provisional(*self.call); },
          CallGuard(), "Return a copy of a deferred call's result before it is agreed.");

  py::class_<CallGroup>(module, "CallGroup", "The context manager that Communicator.group_calls returns.")
      .def("__enter__", [](CallGroup& self) { self.communicator->begin_group(); })
      .def(
          "__exit__", [](CallGroup& self, const py::args&) { self.communicator->end_group(); }, CallGuard());

  CommunicatorClass type(module, "Communicator", "An ordered group of processes. Create one with connect().");
  type.def_property_readonly("rank", &ArrayCommunicator::get_rank)
      .def_property_readonly("size", &ArrayCommunicator::get_size)
      .def("get_recovery_count", [](ArrayCommunicator& self) { return self.get_communicator().get_recovery_count(); })
      .def("get_statistics", &get_statistics)
      .def("reset_statistics", [](ArrayCommunicator& self) { self.get_communicator().reset_statistics(); })
      .def(
          "report_progress",
          [](ArrayCommunicator& self, std::uint64_t completed_step_count, std::uint64_t step_count) {
            self.get_communicator().report_progress(completed_step_count, step_count);
          },
          "completed_step_count"_a, "step_count"_a,
          "Set the progress that `rankscan status` shows. Does not communicate.")
      .def("begin_group", &ArrayCommunicator::begin_group, "Queue the short calls that are started from now on.")
      .def("end_group", &ArrayCommunicator::end_group, CallGuard(), "Send the queued calls together. Does not block.")
      .def(
          "group_calls", [](const CommunicatorPointer& self) { return CallGroup{self}; },
          "Return a context manager that calls begin_group and end_group.")
      .def("fail_call", &ArrayCommunicator::fail_call, CallGuard(), "message"_a, py::kw_only(),
           "is_resource_exhausted"_a = false,
           "Fail the next call of all other ranks with message, and raise the agreed failure.")
      .def("recover", &ArrayCommunicator::recover, CallGuard(),
           "Wait until all ranks are present again after a failure.")
      .def("restore_mark", &ArrayCommunicator::restore_mark, CallGuard(), "state"_a = py::none(),
           "Overwrite the array state with the latest stable mark. Call it first after connect() and each recover().")
      .def("set_mark", &ArrayCommunicator::set_mark, CallGuard(), "state"_a,
           "Declare that this rank has finished all that precedes state, which is equal on all ranks.")
      .def("split", &ArrayCommunicator::split, CallGuard(), "color"_a, "key"_a = 0,
           "Group the ranks by color, ordered by key. A negative color gives None.")
      .def("close", &ArrayCommunicator::close, CallGuard(), "Wait for incomplete requests and leave the group.")
      .def("__enter__", [](const CommunicatorPointer& self) { return self; })
      .def(
          "__exit__", [](ArrayCommunicator& self, const py::args&) { self.close(); }, CallGuard());
  define_collectives(type);
  define_exchanges(type);
  define_job_methods(type);

  module.def("connect", &connect_job, CallGuard(), py::kw_only(), "timeout"_a = py::none(), "agreement"_a = py::none(),
             "has_stages"_a = false, "Join the job that the launcher's environment describes, or a job of one rank.");
  py::module_::import("atexit").attr("register")(py::cpp_function(&ArrayCommunicator::close_all));
  py::module_::import("os").attr("register_at_fork")("after_in_child"_a =
                                                         py::cpp_function(&ArrayCommunicator::abandon_all));
}

void define_operators(py::module_& module) {
  py::class_<ArrayOperator>(module, "Operator", "An associative function; its first operand is from the lower ranks.")
      .def(py::init([](std::string name, py::function function, const py::object& identity, bool is_exact,
                       bool is_element_wise, bool has_exact_identity) {
             return std::make_unique<ArrayOperator>(std::move(name), std::move(function), identity,
                                                    OperatorOptions{is_exact, is_element_wise, has_exact_identity});
           }),
           "name"_a, "function"_a, "identity"_a, py::kw_only(), "exact"_a = false, "element_wise"_a = false,
           "exact_identity"_a = false)
      .def_property_readonly("name", &ArrayOperator::get_name);

  using enum BuiltinOperator;
  const std::map<std::string, BuiltinOperator> builtins = {{"SUM", kSum},
                                                           {"PRODUCT", kProduct},
                                                           {"MIN", kMin},
                                                           {"MAX", kMax},
                                                           {"BITWISE_AND", kBitwiseAnd},
                                                           {"BITWISE_OR", kBitwiseOr},
                                                           {"BITWISE_XOR", kBitwiseXor},
                                                           {"LOGICAL_AND", kLogicalAnd},
                                                           {"LOGICAL_OR", kLogicalOr},
                                                           {"LOGICAL_XOR", kLogicalXor}};
  for (const auto& [name, kind] : builtins) module.attr(name.c_str()) = std::make_unique<ArrayOperator>(name, kind);

  static const AffineOperator affine = make_affine_operator();
  const py::dtype affine_dtype = py::module_::import("rankscan.affine").attr("MAP_DTYPE");
  if (get_item_bytes(affine_dtype) != sizeof(AffineMap)) {
    throw py::import_error("MAP_DTYPE differs in size from AffineMap");
  }
  module.attr("AFFINE") = std::make_unique<ArrayOperator>(affine.get_view(), affine_dtype);
}

void translate_error(std::exception_ptr exception) {
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const Error& error) {
    set_python_error(error.status());
  }
}

}  // namespace
}  // namespace rankscan::python

PYBIND11_MODULE(_core, module) {
  module.attr("__version__") = RANKSCAN_VERSION;
  pybind11::register_local_exception_translator(&rankscan::python::translate_error);
  rankscan::python::initialize_arrays();
  rankscan::python::define_operators(module);
  rankscan::python::define_communicator(module);
  rankscan::python::define_data_set(module);
  rankscan::python::define_step_loop(module);
  rankscan::python::define_output_stream(module);
}
