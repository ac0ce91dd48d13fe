#include "cli/launch_options.hpp"

#include <fmt/format.h>

#include <cmath>

#include "cli/integer_range.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {
namespace {

using job::kMaxHostCount;

// Adds an option that `parse` converts to an optional, and passes the value to `store`.
template <typename Parse, typename Store>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& expected_form,
                               const std::string& description, Parse parse, Store store) {
  const auto convert = [=](const std::string& text) {
    const auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, "expected " + expected_form + ", got '" + text + "'");
    store(*value);
  };
  return command.add_option_function<std::string>(name, convert, description);
}

// `stage_value` is that of job::apply_relocation_defaults.
std::string describe_default(const LaunchOptions& options, std::string_view plain_value, std::string_view stage_value) {
  return options.is_idempotent
             ? fmt::format(" (default: {})", stage_value)
             : fmt::format(" (default: {} for a program of stages, otherwise {})", stage_value, plain_value);
}

void add_takeover_option(CLI::App& command, LaunchOptions& options) {
  static constexpr Nanoseconds kAutomatic = -1;
  const auto parse = [](const std::string& text) { return text == "auto" ? kAutomatic : parse_duration(text); };
  const auto store = [&options](Nanoseconds duration_ns) {
    options.has_takeover_after = true;
    options.takeover_after_ns = duration_ns;
    options.is_takeover_automatic = false;
    if (duration_ns == kAutomatic) job::select_automatic_takeover(options);
  };
  add_parsed_option(command, "--takeover-after", "auto, or a duration with a unit, such as 500us, 2s or 5min",
                    "Time for which a host must be silent before the surviving hosts take its ranks in a recovery, "
                    "never, or auto: about 0.5s in a step loop or a stage, and 2s elsewhere" +
                        describe_default(options, "never", "auto"),
                    parse, store)
      ->type_name("DURATION");
}

// Options that are added to `command` from now on appear under `title` in the help text.
void begin_help_section(CLI::App& command, const std::string& title) { command.option_defaults()->group(title); }

CLI::Option* add_virtual_node_options(CLI::App& command, LaunchOptions& options) {
  begin_help_section(command, "Emulated hosts");
  auto* const nodes = command.add_option("--virtual-nodes", options.virtual_node_count,
                                         "Split this machine into hosts that communicate through sockets");
  nodes->transform(make_integer_range(1, kMaxHostCount));
  add_duration_option(command, "--link-delay", options.link.delay_ns,
                      "One-way delay between virtual nodes, or added to what this machine sends");
  add_duration_option(command, "--link-jitter", options.link.jitter_ns, "Greatest random addition to the delay")
      ->needs(nodes);
  command
      .add_option_function<double>(
          "--link-loss",
          [&options](double percent) {
            if (std::isnan(percent))
              throw CLI::ValidationError("--link-loss", "expected a number from 0 to 100, got NaN");
            options.link.loss_probability = percent / 100;
          },
          "Percentage of datagrams dropped between virtual nodes")
      ->check(CLI::Range(0.0, 100.0))
      ->needs(nodes);
  return nodes;
}

CLI::Option* add_real_node_options(CLI::App& command, LaunchOptions& options) {
  begin_help_section(command, "Several machines");
  auto* const nodes = command.add_option("--nodes", options.node_count, "Number of machines; run the command on each");
  nodes->transform(make_integer_range(1, kMaxHostCount));
  for (CLI::Option* const option :
       {command.add_option("--rendezvous", options.rendezvous,
                           "HOST:PORT of node 0, then after commas those of nodes that start the job if it is missing; "
                           "on a spare or a replacement, also that of any running node"),
        command.add_option("--key-file", options.key_file, "The job key, from `rankscan keygen`")}) {
    option->needs(nodes);
    nodes->needs(option);
  }
  auto* const node_rank = command.add_option("--node-rank", options.node_rank, "Index of this machine, from 0");
  node_rank->transform(make_integer_range(0))->needs(nodes);
  auto* const spare = command.add_flag("--spare", options.is_spare,
                                       "Instead of --node-rank: wait, and take over the ranks of a lost machine");
  spare->needs(nodes)->excludes(node_rank);
  auto* const join = command.add_flag_callback(
      "--join", [&options] { options.is_spare = options.is_added = true; },
      "Instead of --node-rank: join the running job, and take a share of the other machines' ranks");
  join->needs(nodes)->excludes(node_rank)->excludes(spare);
  nodes->each([node_rank, spare, join](const std::string&) {
    if (node_rank->empty() && spare->empty() && join->empty())
      throw CLI::RequiresError("--nodes", "--node-rank or --spare");
  });
  command
      .add_option("--local-ranks", options.local_rank_count,
                  "Number of ranks on this machine (default: an equal share)")
      ->transform(make_integer_range(1, kMaxRankCount))
      ->needs(nodes)
      ->excludes(spare)
      ->excludes(join);
  command
      .add_option("--state-directory", options.state_directory,
                  "Where this machine keeps its membership state (default: ~/.local/state/rankscan)")
      ->type_name("DIRECTORY")
      ->needs(nodes);
  add_parsed_option(command, "--start-timeout", "a duration with a unit, such as 30s, or never",
                    "Time that a majority of the machines waits before it starts without the others, or never" +
                        describe_default(options, "never", "30s"),
                    parse_duration, [&options](Nanoseconds value) { options.start_timeout_ns = value; })
      ->type_name("DURATION");
  command
      .add_flag("--force-new-job", options.is_new_job_forced,
                "Start although an earlier job might still run on machines that cannot be reached, or has completed "
                "with the same identity")
      ->needs(nodes);
  return nodes;
}

}  // namespace

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Nanoseconds& duration_ns,
                                 const std::string& description) {
  return add_parsed_option(command, name, "a duration with a unit, such as 500us, 2s or 5min", description,
                           parse_duration, [&duration_ns](Nanoseconds value) { duration_ns = value; })
      ->type_name("DURATION");
}

// LaunchOptions takes 0 for the default, whereas a user may mean no limit.
void add_timeout_option(CLI::App& command, const std::string& name, Nanoseconds& timeout_ns,
                        const std::string& description, Nanoseconds min_timeout_ns) {
  add_duration_option(command, name, timeout_ns, description)->check([min_timeout_ns](const std::string& text) {
    if (parse_duration(text).value_or(kNever) >= min_timeout_ns) return std::string();
    const std::string limit = min_timeout_ns > 1 ? " of at least " + format_duration(min_timeout_ns) : "";
    return fmt::format("expected a positive duration{}, or none for no limit, got '{}'", limit, text);
  });
}

void add_plan_options(CLI::App& command, PlanOptions& options) {
  begin_help_section(command, "Options");
  plan::PlanSettings& settings = options.settings;
  add_parsed_option(command, "--agreement", "uniform, survivors or none", "uniform (default), survivors or none",
                    parse_agreement, [&settings](Agreement value) { settings.agreement = value; });
  const auto ordinary_count = std::ssize(command.get_options());
  begin_help_section(command, "");  // CLI11 hides the options of a section without a title.
  const std::string algorithm_names = fmt::format("{}", fmt::join(plan::list_algorithm_names(), ", "));
  add_parsed_option(command, "--algorithm", "one of " + algorithm_names,
                    "Message pattern between endpoints: " + algorithm_names, plan::parse_algorithm,
                    [&settings](plan::Algorithm value) { settings.algorithm = value; });
  command.add_option("--max-ports", settings.max_ports, "Most messages that an endpoint sends in a round")
      ->transform(make_integer_range(1, kMaxRankCount));
  command.add_flag("--flat", options.is_flat, "Make each rank an endpoint");
  command.add_option("--radix", settings.radix, "Radix of the pattern between endpoints")
      ->transform(make_integer_range(2, kMaxRankCount));
  add_parsed_option(command, "--lane-shape", "auto, central, butterfly, sklansky, chain, fenwick, sliced or all-gather",
                    "Pattern between cores: auto, central, butterfly, sklansky, chain, fenwick, sliced, all-gather",
                    plan::parse_lane_shape, [&settings](plan::LaneShape value) { settings.lane_shape = value; });
  command.add_option("--lane-radix", settings.lane_radix, "Radix of the butterfly between cores")
      ->transform(make_integer_range(2, kMaxRankCount));
  command.add_option("--segment-bytes", settings.segment_bytes, "Pipeline longer vectors in segments of this size")
      ->transform(make_integer_range(std::uint64_t{1}, kMaxSegmentBytes));
  add_parsed_option(command, "--parenthesisation", "auto, canonical or layout",
                    "canonical (the default, auto), or layout: a rounding operator's bits then depend on the hosts",
                    plan::parse_parenthesisation,
                    [&settings](Parenthesisation value) { settings.parenthesisation = value; });
  begin_help_section(command, "Options");  // The default section, for the command's own options.
  std::vector<CLI::Option*> expert_options = command.get_options();
  expert_options.erase(expert_options.begin(), expert_options.begin() + ordinary_count);
  const auto print_full_help = [expert_options] {
    for (CLI::Option* const option : expert_options) option->group("Expert options of the planner");
    throw CLI::CallForHelp();
  };
  command.add_flag_callback("--help-all", print_full_help, "Print this help message with the planner's expert options");
}

void add_launch_options(CLI::App& command, LaunchOptions& options) {
  command.add_option("-n,--ranks", options.rank_count, "Number of ranks in the whole job")
      ->required()
      ->transform(make_integer_range(1, kMaxRankCount));
  begin_help_section(command, "Launch options");
  add_timeout_option(command, "--timeout", options.timeout_ns,
                     "Time limit of a call, or none (default: 2s, and 30s in step loops and stages, whose agents find "
                     "lost hosts and stopped ranks)");
  add_timeout_option(command, "--recover-timeout", options.recover_timeout_ns,
                     "Time limit of connect, split and recover (default: 1min, or 5min with --nodes)");
  command.add_option("--trace", options.trace_file, "Write a Perfetto timeline of calls, rounds and recoveries")
      ->type_name("FILE");
  command.add_option("--metrics", options.metrics_address, "Serve Prometheus metrics, without authentication")
      ->type_name("HOST:PORT");
  command
      .add_option_function<std::string>(
          "--log-format", [](const std::string& format) { ::setenv(kLogFormatVariable, format.c_str(), 1); },
          "Print rankscan's own messages with timestamps")
      ->check(CLI::IsMember({"text", "json"}));
  const LaunchOptions stage_defaults = job::apply_relocation_defaults({});
  command
      .add_option("--max-restarts", options.max_restarts,
                  "Restarts of each rank after a signal or a crash" +
                      describe_default(options, "0", std::to_string(stage_defaults.max_restarts)))
      ->transform(make_integer_range(0))
      ->each([&options](const std::string&) { options.has_max_restarts = true; });
  add_timeout_option(
      command, "--kill-after", options.kill_after_ns,
      "Time until a hung rank or agent is killed and restarted, if restarts are allowed, or never" +
          describe_default(options, "shortly before --recover-timeout", format_duration(stage_defaults.kill_after_ns)) +
          (options.is_idempotent ? "" : ". A rank that is not stopped always has the longer default"));
  command.get_option("--kill-after")->each([&options](const std::string&) { options.has_default_kill_after = false; });
  add_takeover_option(command, options);
  command
      .add_option_function<std::string>(
          "--evict-slow-hosts",
          [&options](const std::string& value) { options.should_evict_slow_hosts = value == "auto"; },
          "Move the ranks of a slow host, if survivors may take over and that saves time (default: auto)")
      ->check(CLI::IsMember({"auto", "never"}));
  add_duration_option(command, "--grace-period", options.grace_period_ns,
                      "Time limit of a drain or a stop, after which ranks are killed (default: 25s)");
  command.add_option("--cores", options.core_count, "Cores that each host uses (default: its affinity mask)")
      ->transform(make_integer_range(1, kMaxRankCount));
  command.add_flag("--no-pin", options.is_pinning_disabled, "Do not bind ranks to cores");
  add_virtual_node_options(command, options)->excludes(add_real_node_options(command, options));
  add_plan_options(command, options.plan);
  command.get_option("--agreement")->each([&options](const std::string&) { options.has_agreement = true; });
}

}  // namespace rankscan::cli
