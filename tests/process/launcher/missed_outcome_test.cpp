// A virtual node that receives no announcement of the job's outcome.
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "job_output.hpp"
#include "system/process_info.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::test {
namespace {

std::vector<std::uint16_t> list_udp_ports(pid_t process) {
  std::ostringstream table;
  table << std::ifstream("/proc/net/udp").rdbuf();
  std::vector<std::uint16_t> ports;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/fd")) {
    for (const std::string& inode : find_matches(std::filesystem::read_symlink(entry), R"(socket:\[(\d+)\])")) {
      for (const std::string& port : find_matches(table.str(), R"(: \w+:(\w+)(?: +\S+){7} +)" + inode + " ")) {
        ports.push_back(static_cast<std::uint16_t>(std::stoi(port, nullptr, 16)));
      }
    }
  }
  return ports;
}

// The kernel then drops every datagram for the loopback socket at `port`, until its owner reads.
void fill_receive_buffer(std::uint16_t port) {
  const FileDescriptor socket = transport::bind_udp_socket(transport::get_loopback_address());
  const protocol::Address address = transport::get_loopback_address(port);
  // Enough short datagrams for the space that the long ones leave.
  constexpr std::size_t kExtraDatagramCount = 500;
  const std::size_t datagram_count =
      transport::get_receive_buffer_bytes(socket.get()) / transport::kMaxUdpPayloadBytes + kExtraDatagramCount;
  for (const std::uint32_t payload_bytes : {transport::kMaxUdpPayloadBytes, 1U}) {
    const std::vector<std::byte> payload(payload_bytes);
    for (std::size_t index = 0; index < datagram_count; ++index)
      transport::send_datagram(socket.get(), address, payload);
  }
}

// The job fails, so that its outcome does not depend on whether host 2 has reported before it is stopped.
TEST(MissedOutcome, VirtualNodeExitsOnceItsLauncherHasTheOutcome) {
  const TemporaryDirectory directory;
  const std::string marker_path = directory.get_path() / "marker";
  const std::string script = R"("$0" steps=2; echo "ready $RANKSCAN_RANK $PPID"; [ "$RANKSCAN_RANK" = 0 ] || exit 0; )"
                             R"(until [ -e "$1" ]; do sleep 0.05; done; exit 3)";
  Subprocess job(make_rankscan_command("run -n 3 --virtual-nodes 3 --recover-timeout 1h --",
                                       {"sh", "-c", script, get_program_path("recovering_rank"), marker_path}));
  ASSERT_TRUE(wait_for_matches(job, "ready.*\n", 3));
  const auto get_agent = [&](int host) {
    return std::stoi(find_matches(job.read_standard_output(), "ready " + std::to_string(host) + R"( (\d+))").at(0));
  };
  const pid_t agent = get_agent(2);
  ::kill(agent, SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return is_process_stopped(agent); }));
  const std::vector<std::uint16_t> ports = list_udp_ports(agent);
  EXPECT_FALSE(ports.empty());
  for (const std::uint16_t port : ports) fill_receive_buffer(port);
  std::ofstream(marker_path).close();
  EXPECT_TRUE(wait_until([&] { return has_process_exited(get_agent(0)) && has_process_exited(get_agent(1)); }));
  ::kill(agent, SIGCONT);
  const ProcessResult result = job.wait();
  EXPECT_FALSE(result.has_timed_out);
  EXPECT_EQ(result.exit_status, 3) << result;
}

}  // namespace
}  // namespace rankscan::test
