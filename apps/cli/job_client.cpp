#include "cli/job_client.hpp"

#include <fmt/format.h>

#include "agent/agent_socket.hpp"
#include "cli/launch_options.hpp"
#include "system/clock.hpp"
#include "system/polling.hpp"
#include "system/random_id.hpp"
#include "transport/address.hpp"
#include "transport/keys.hpp"

namespace rankscan::cli {
namespace {

constexpr Nanoseconds kRequestIntervalNs = 100'000'000;
// Each request makes an agent query the whole job, so a further address is tried only after this time.
constexpr Nanoseconds kFailoverDelayNs = 300'000'000;

struct AgentRequest {
  protocol::Address address;
  protocol::StatusRequest request;
  Nanoseconds send_time = 0;  // kNever once the agent has reported that it is in no job.
};

std::vector<std::string> list_pending_addresses(const std::vector<AgentRequest>& requests) {
  std::vector<std::string> addresses;
  for (const AgentRequest& request : requests) {
    if (request.send_time != kNever) addresses.push_back(transport::format_address(request.address));
  }
  return addresses;
}

bool is_from_job(const protocol::StatusResponse& response) {
  return response.stop_result != protocol::StopResult::kNoJob &&
         response.stop_result != protocol::StopResult::kNotRejoined;
}

// `responses` are those of all addresses to a stop request, and none is from a job.
protocol::StatusResponse confirm_absence_of_job(const JobClientOptions& options,
                                                const std::vector<protocol::StatusResponse>& responses) {
  if (std::ranges::count(responses, protocol::StopResult::kNotRejoined, &protocol::StatusResponse::stop_result) == 0) {
    return responses.front();
  }
  throw Error(StatusCode::kUnavailable,
              fmt::format("{} is stopping, but had not rejoined its earlier job; that job may still run, so repeat the "
                          "command with another of its hosts",
                          options.rendezvous));
}

}  // namespace

void add_job_client_options(CLI::App& command, JobClientOptions& options) {
  command.add_option("--rendezvous", options.rendezvous, "HOST:PORT of any host of the job, or several with commas")
      ->required();
  command.add_option("--key-file", options.key_file, "The job key")->required();
  add_timeout_option(command, "--timeout", options.timeout_ns, "Time to wait for the answer (default: 15s)");
}

protocol::StatusResponse request_report(const JobClientOptions& options) {
  std::vector<AgentRequest> requests;
  for (const protocol::Address& address : agent::list_contacts(agent::resolve_rendezvous(options.rendezvous, 0))) {
    requests.push_back({address,
                        {.request_id = generate_random_id(), .should_stop = options.should_stop},
                        get_monotonic_time() + std::ssize(requests) * kFailoverDelayNs});
  }
  agent::AgentOptions client;
  client.key = transport::read_key_file(options.key_file);
  const protocol::Address& first_address = requests.front().address;
  client.network.socket =
      transport::bind_udp_socket(requests.size() == 1 ? transport::find_route(first_address).local
                                                      : transport::get_wildcard_address(first_address));
  std::optional<protocol::StatusResponse> result;
  std::vector<protocol::StatusResponse> no_job_responses;
  Nanoseconds deadline = add_duration(get_monotonic_time(), options.timeout_ns);
  int agent_count = 0;  // That have responded. A restarted agent has a new token.
  const auto on_message = [&](const protocol::Address& /*source*/, const agent::ControlMessage& message) {
    const auto* const response = std::get_if<protocol::StatusResponse>(&message);
    for (auto& [address, request, send_time] : requests) {
      if (response == nullptr || response->request_id != request.request_id) continue;
      if (std::exchange(request.token, response->token) != response->token) {
        send_time = 0;
        ++agent_count;
      }
      if (options.should_stop) deadline = add_duration(get_monotonic_time(), options.timeout_ns);
      if (!response->report) continue;
      if (!options.should_stop || is_from_job(*response)) {
        result = *response;
      } else if (std::exchange(send_time, kNever) != kNever) {
        no_job_responses.push_back(*response);
        // The hosts that wait for this one stop with it, and may exit before their failover delay has passed.
        for (AgentRequest& other : requests) {
          if (no_job_responses.size() == 1 && other.send_time != kNever) other.send_time = 0;
        }
      }
    }
  };
  agent::AgentSocket socket(client, {[](std::uint64_t /*epoch_id*/) { return nullptr; }, on_message});
  while (!result) {
    const Nanoseconds now = get_monotonic_time();
    if (socket.is_rejected()) throw Error(StatusCode::kUnavailable, socket.describe_mismatch().value());
    // An agent that is in no job cannot confirm the request for another one, which may be in a job.
    if (agent_count > 0 && std::ssize(no_job_responses) == agent_count) {
      const std::vector<std::string> silent_addresses = list_pending_addresses(requests);
      if (silent_addresses.empty()) return confirm_absence_of_job(options, no_job_responses);
      if (now >= deadline) {
        throw Error(StatusCode::kUnavailable,
                    fmt::format("no answer from {} within {}, so a job may still run there; the hosts that answered "
                                "had not joined a job, and are stopping",
                                fmt::join(silent_addresses, ","), format_duration(options.timeout_ns)));
      }
    }
    if (now >= deadline && options.should_stop && agent_count > 0) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("{} answered, but has been silent for {} without confirming the job's end; the job may "
                              "still run, so repeat the command with another of its hosts",
                              options.rendezvous, format_duration(options.timeout_ns)));
    }
    if (now >= deadline) {
      throw Error(StatusCode::kUnavailable, fmt::format("no {} from {} within {}: no job runs there, or UDP is blocked",
                                                        options.should_stop ? "answer" : "status", options.rendezvous,
                                                        format_duration(options.timeout_ns)));
    }
    for (auto& [address, request, send_time] : requests) {
      if (now < send_time) continue;
      socket.send(address, request);
      send_time = now + kRequestIntervalNs;
    }
    wait_until_readable(
        client.network.socket.get(),
        std::min(std::ranges::min(requests, {}, &AgentRequest::send_time).send_time, now + kRequestIntervalNs));
    socket.receive();
  }
  return *result;
}

}  // namespace rankscan::cli
