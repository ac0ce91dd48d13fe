// The start of a job without some of its hosts.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fault_injector.hpp"

namespace rankscan::protocol {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr Nanoseconds kStartTimeoutNs = 10 * kSecondNs;
constexpr std::uint16_t kSparePort = 100;

// Each host keeps its disk. The first three hosts are the rendezvous addresses.
class PartialJob : public SimulatedJob {
 public:
  explicit PartialJob(const JobSettings& settings, const NetworkModel& model = {}) : SimulatedJob(settings, model) {
    set_program({.start_timeout_ns = kStartTimeoutNs, .rendezvous_count = 3});
  }
  explicit PartialJob(int host_count) : PartialJob(make_replay_settings(host_count)) {}

  void set_rendezvous_count(int count) {
    set_program({.start_timeout_ns = kStartTimeoutNs, .rendezvous_count = count});
  }
  void start_launchers(const std::vector<int>& host_ids) {
    for (const int host_id : host_ids) {
      const auto disk = disks_.try_emplace(host_id, std::make_shared<DurableState>()).first->second;
      start_host({.host_id = host_id, .port = get_port(host_id), .disk = disk});
    }
  }
  void kill_hosts(const std::vector<int>& host_ids) {
    for (const int host_id : host_ids) kill_host(get_port(host_id));
  }
  void erase_disks() { disks_.clear(); }
  DurableState& get_disk(int host_id) { return *disks_.at(host_id); }
  [[nodiscard]] const Membership* get_membership(int host_id) const {
    return get_hosts().at(get_port(host_id))->get_membership();
  }
  // Those of the latest completed call.
  std::vector<int> list_running_hosts() {
    std::vector<int> host_ids;
    for (const Peer& peer : get_checker().get_stepped_epoch()->hosts) host_ids.push_back(peer.host_id);
    return host_ids;
  }
  // Nothing that host 0 sends arrives once it has built a membership.
  void isolate_first_membership() {
    set_partition([this](std::uint16_t source, std::uint16_t /*destination*/) {
      return source == get_port(0) && get_membership(0) != nullptr;
    });
  }
  // Returns true once two jobs have an epoch, before the checker could see both complete a call.
  bool starts_second_job() {
    const auto has_epoch = [](const auto& entry) { return entry.second.memberships.rbegin()->second->epoch_count > 0; };
    return run_until([&] { return std::ranges::count_if(get_checker().get_jobs(), has_epoch) > 1; },
                     3 * kStartTimeoutNs);
  }
  void expect_completion(const std::vector<int>& host_ids) {
    run_to_end(20 * kSecondNs);
    for (const int host_id : host_ids) {
      ASSERT_FALSE(get_hosts().contains(get_port(host_id))) << host_id;
      EXPECT_EQ(get_exits().at(get_port(host_id)).exit_status, 0) << get_exits().at(get_port(host_id)).message;
    }
  }

 private:
  std::map<int, std::shared_ptr<DurableState>> disks_;
};

JobSettings make_run_settings(int host_count, Nanoseconds takeover_after_ns) {
  JobSettings settings = make_replay_settings(host_count);
  settings.takeover_after_ns = takeover_after_ns;
  settings.needs_node_majority = true;
  return settings;
}

TEST(MissingHosts, AnyMajorityStartsAtTheTimeoutAndNotBefore) {
  for (const std::vector<int>& host_ids : {std::vector{0, 1, 2, 3}, {1, 2, 3, 4}, {0, 3, 4}, {2, 3, 4}}) {
    PartialJob job(5);
    job.set_rendezvous_count(5);
    job.start_launchers(host_ids);
    EXPECT_FALSE(job.run_until_step(kStartTimeoutNs));
    ASSERT_TRUE(job.run_until_step(kSecondNs));
    EXPECT_EQ(job.list_running_hosts(), host_ids);
    EXPECT_EQ(job.get_latest_membership()->epoch_count, 1);
    job.expect_completion(host_ids);
  }
}

TEST(MissingHosts, AllHostsStartAtOnceWithOneMembershipAndAnotherForWitnesses) {
  for (const int rendezvous_count : {1, 2, 3}) {
    PartialJob job(5);
    job.set_rendezvous_count(rendezvous_count);
    job.start_launchers({4, 3, 2, 1});
    job.run_for(kSecondNs);
    job.start_launchers({0});
    ASSERT_TRUE(job.run_until_step(kSecondNs));
    EXPECT_EQ(job.get_latest_membership()->version.generation, rendezvous_count < 3 ? 1 : 2);
  }
}

TEST(MissingHosts, TheTimeoutCountsFromTheArrivalOfAMajority) {
  PartialJob job(5);
  job.start_launchers({0, 1});
  EXPECT_FALSE(job.run_until_step(3 * kStartTimeoutNs));
  job.start_launchers({4});
  EXPECT_FALSE(job.run_until_step(kStartTimeoutNs));
  ASSERT_TRUE(job.run_until_step(kSecondNs));
  EXPECT_THAT(job.get_events(), Contains(Pair(testing::_, HasSubstr("starting without hosts 2-3"))));
}

TEST(MissingHosts, OfTwoHalvesOnlyTheOneWithNodeZeroStarts) {
  PartialJob job(4);
  partition_ports(job, {2, 3});
  job.start_launchers({0, 1, 2, 3});
  job.run_for(3 * kStartTimeoutNs);
  // One half lacks node 0, and the other a majority of the witnesses.
  EXPECT_EQ(job.get_checker().get_jobs().size(), 0);
  partition_ports(job, {3, 4});
  job.run_for(3 * kStartTimeoutNs);
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(0, 1));
  EXPECT_EQ(job.get_checker().get_jobs().size(), 1);
}

TEST(MissingHosts, AHostThatJoinedAndDiedCountsAsMissing) {
  PartialJob job(make_run_settings(5, kNever));
  job.start_launchers({0, 1, 2, 3});
  job.run_for(kSecondNs);
  job.kill_hosts({0});
  ASSERT_TRUE(job.run_until_step(kStartTimeoutNs));
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(1, 2, 3));
}

TEST(MissingHosts, ASpareTakesTheRanksOfAMissingHost) {
  PartialJob job(make_run_settings(3, kNever));
  job.start_host({kFirstSpareHostId, kSparePort});
  job.start_launchers({1, 2});
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.get_latest_membership()->list_ranks(kFirstSpareHostId), ElementsAre(0, 1, 2, 3));
}

TEST(MissingHosts, SparesCompleteNoMajority) {
  PartialJob job(3);
  job.start_host({kFirstSpareHostId, kSparePort});
  job.start_host({kFirstSpareHostId + 1, kSparePort + 1});
  job.start_launchers({0});
  EXPECT_FALSE(job.run_until_step());
}

TEST(MissingHosts, LateHostsJoinTheRunningJobAndGetItsOutcome) {
  PartialJob job(5);
  job.start_launchers({1, 2, 3});
  ASSERT_TRUE(job.run_until_step());
  job.start_launchers({0, 4});
  job.run_for(3 * kStartTimeoutNs);
  EXPECT_EQ(job.get_checker().get_jobs().size(), 1);
  EXPECT_EQ(job.get_latest_membership()->list_voters().size(), 5);
  job.expect_completion({0, 1, 2, 3, 4});
}

TEST(MissingHosts, AKilledJobStartsAgainWithoutNodeZero) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  job.kill_hosts({0, 1, 2});
  job.start_launchers({1, 2});
  ASSERT_TRUE(job.run_until_step(kStartTimeoutNs + kSecondNs));
  EXPECT_EQ(job.get_checker().get_jobs().size(), 2);
}

// The job shrinks to host 0, so the others are a majority of the node ranks, but not of its membership.
TEST(MissingHosts, AMajorityOfTheNodeRanksStartsNoSecondJobBesideOneThatItRemembers) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  for (const std::set<std::uint16_t>& side : {std::set<std::uint16_t>{3}, {2, 3}}) {
    partition_ports(job, side);
    ASSERT_TRUE(job.run_until_step());
  }
  job.start_launchers({1, 2});
  job.run_for(3 * kStartTimeoutNs);
  EXPECT_EQ(job.get_checker().get_jobs().size(), 1);
  EXPECT_THAT(job.get_hosts().at(3)->get_job_communicator().get_formation().describe_missing_hosts(),
              HasSubstr("host 0 of an earlier job"));
}

TEST(MissingHosts, AJobThatNeedsANodeMajorityNeverRunsBesideHostsThatHaveLostTheirState) {
  PartialJob job(make_run_settings(3, 2 * kSecondNs));
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  partition_ports(job, {3});
  ASSERT_TRUE(job.run_until_step());
  partition_ports(job, {2, 3});
  EXPECT_FALSE(job.run_until_step());
  EXPECT_THAT(job.get_hosts().at(1)->get_job_communicator().get_formation().describe_missing_hosts(),
              HasSubstr("a majority of the node ranks"));
  job.erase_disks();
  job.start_launchers({1, 2});
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(1, 2));
}

// The first job shrinks to hosts 1 and 2, of which host 1 alone is a quorum. Host 0 may remember the second job or not.
TEST(MissingHosts, AJobThatNeedsANodeMajorityDoesNotResumeAfterThatMajorityHasLostItsState) {
  for (const bool is_state_lost_again : {false, true}) {
    PartialJob job(make_run_settings(3, 2 * kSecondNs));
    job.start_launchers({0, 1, 2});
    ASSERT_TRUE(job.run_until_step());
    job.kill_hosts({0});
    ASSERT_TRUE(job.run_until_step());
    partition_ports(job, {2});
    job.kill_hosts({2});
    job.erase_disks();
    job.start_launchers({0, 2});
    ASSERT_TRUE(job.run_until_step(2 * kStartTimeoutNs));
    job.kill_hosts({0, 2});
    job.set_partition(nullptr);
    if (is_state_lost_again) job.erase_disks();
    job.start_launchers({0});
    EXPECT_FALSE(job.run_until_step(kStartTimeoutNs));
    EXPECT_THAT(job.get_hosts().at(2)->get_job_communicator().get_formation().describe_missing_hosts(),
                HasSubstr("a majority of the node ranks"));
  }
}

// Host 0 runs the second job without its state directory.
TEST(OutsideTheFaultModel, TheCheckerFindsAJobThatARolledBackHostResumes) {
  PartialJob job(make_run_settings(3, 2 * kSecondNs));
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  job.kill_hosts({0});
  ASSERT_TRUE(job.run_until_step());
  const DurableState earlier_state = job.get_disk(0);
  partition_ports(job, {2});
  job.kill_hosts({2});
  job.erase_disks();
  job.start_launchers({0, 2});
  ASSERT_TRUE(job.run_until_step(2 * kStartTimeoutNs));
  job.kill_hosts({0, 2});
  job.set_partition(nullptr);
  job.get_disk(0) = earlier_state;
  job.start_launchers({0});
  // The checker throws when the first job completes a call after the second.
  EXPECT_THAT([&] { job.run_until_step(kStartTimeoutNs); },
              testing::ThrowsMessage<std::exception>(HasSubstr("have started a second job")));
}

// The takeover removes the vote of host 2, and the job cannot return it while host 1 is lost.
TEST(MissingHosts, AJobThatNeedsANodeMajorityCountsAReturnedHostOnlyWithItsState) {
  enum class Return : std::uint8_t { kRestart, kReconnection, kEmptyState, kRestoredState };
  for (const Return kind : {Return::kRestart, Return::kReconnection, Return::kEmptyState, Return::kRestoredState}) {
    SCOPED_TRACE(static_cast<int>(kind));
    PartialJob job(make_run_settings(3, 2 * kSecondNs));
    job.start_launchers({0, 1, 2});
    ASSERT_TRUE(job.run_until_step());
    partition_ports(job, {3});
    if (kind != Return::kReconnection) job.kill_hosts({2});
    job.run_for(kStartTimeoutNs);
    ASSERT_THAT(job.list_running_hosts(), ElementsAre(0, 1));
    job.kill_hosts({1});
    ASSERT_FALSE(job.run_until_step(kStartTimeoutNs));
    job.set_partition(nullptr);
    if (kind == Return::kEmptyState) job.erase_disks();
    if (kind == Return::kRestoredState) job.get_disk(2).revoke_votes();
    if (kind != Return::kReconnection) job.start_launchers({2});
    const bool has_state = kind == Return::kRestart || kind == Return::kReconnection;
    ASSERT_EQ(job.run_until_step(kStartTimeoutNs), has_state);
    EXPECT_EQ(job.get_checker().get_jobs().size(), 1);
    if (has_state) job.expect_completion({0, 2});
  }
}

TEST(MissingHosts, AJobThatNeedsANodeMajorityAdmitsAMinorityThatHasLostItsState) {
  PartialJob job(make_run_settings(3, kNever));
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  for (const int host_id : {0, 1, 2}) {
    job.kill_hosts({host_id});
    job.erase_disks();
    job.start_launchers({host_id});
    ASSERT_TRUE(job.run_until_step());
  }
  EXPECT_EQ(job.get_checker().get_jobs().size(), 1);
  job.expect_completion({0, 1, 2});
}

// Hosts 0 and 3 and a duplicate of host 4 are a majority of the node ranks, and so are hosts 1, 2 and 4.
TEST(MissingHosts, OfTwoMajoritiesWithADuplicateOnlyTheOneWithMostRendezvousAddressesStarts) {
  PartialJob job(make_run_settings(5, kNever));
  partition_ports(job, {1, 4, kSparePort});
  job.start_launchers({0, 1, 2, 3, 4});
  job.start_host({4, kSparePort});
  job.run_for(3 * kStartTimeoutNs);
  EXPECT_EQ(job.get_checker().get_jobs().size(), 1);
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(1, 2, 4));
  EXPECT_THAT(job.get_hosts().at(4)->get_job_communicator().get_formation().describe_missing_hosts(),
              HasSubstr("a majority of the first 3 addresses"));
}

// Host 0 lists host 1 and a duplicate of host 2, which would be a majority without host 1. That one joins another job.
TEST(MissingHosts, AFirstMembershipWhoseWitnessHasJoinedAnotherJobRunsNothing) {
  PartialJob job(make_run_settings(3, Nanoseconds{0}));
  job.set_partition([&job](std::uint16_t source, std::uint16_t destination) {
    const auto is_first_side = [](std::uint16_t port) { return port == 1 || port == kSparePort; };
    return is_first_side(source) != is_first_side(destination) && job.get_membership(0) != nullptr;
  });
  job.start_launchers({0, 1});
  job.start_host({2, kSparePort});
  ASSERT_TRUE(job.run_until([&] { return job.get_membership(0) != nullptr; }));
  job.start_launchers({2});
  job.run_for(3 * kStartTimeoutNs);
  ASSERT_EQ(job.get_checker().get_jobs().size(), 2);
  EXPECT_EQ(job.get_membership(0)->version.generation, 1);
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(1, 2));
}

TEST(MissingHosts, ForceNewJobStartsWithoutAMajorityOfTheRendezvousAddresses) {
  PartialJob job(make_run_settings(5, kNever));
  job.start_launchers({0, 3});
  job.start_host({.host_id = 4, .port = 5, .force_new_job = true});
  EXPECT_TRUE(job.run_until_step());
}

TEST(MissingHosts, OfTwoFirstMembershipsOnlyOneRunsAJob) {
  PartialJob job(5);
  job.start_launchers({0, 1, 2, 3});
  job.isolate_first_membership();
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_checker().get_jobs().size(), 2);
  job.set_partition(nullptr);
  job.start_launchers({4});
  job.run_for(3 * kStartTimeoutNs);
  EXPECT_EQ(job.get_membership(0)->version.generation, 1);
  EXPECT_EQ(job.get_membership(4)->job_id, job.get_membership(1)->job_id);
  job.expect_completion({1, 2, 3, 4});
}

TEST(MissingHosts, AFirstMembershipThatNoOtherHostReceivedPreventsNoLaterJob) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  job.isolate_first_membership();
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(1, 2));
  job.get_hosts().at(2)->request_stop();
  ASSERT_TRUE(job.run_until([&] { return job.get_hosts().size() == 1; }));
  job.set_partition(nullptr);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step(kStartTimeoutNs));
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(0, 1, 2));
}

TEST(MissingHosts, ARestartedHostKeepsItsVotesInsteadOfJoiningAnObsoleteFirstMembership) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  job.isolate_first_membership();
  ASSERT_TRUE(job.run_until_step());
  partition_ports(job, {1, 3});
  job.start_launchers({2});
  job.run_for(3 * kStartTimeoutNs);
  EXPECT_EQ(job.get_membership(2), nullptr);
}

// Host 0 outlives the first job behind a partition. Host 4, which knows only the second job, restarts and joins it.
TEST(MissingHosts, AHostThatLeftARunningJobForADeadOneCompletesNoMajority) {
  PartialJob job(5);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  partition_ports(job, {1});
  job.get_hosts().at(2)->request_stop();
  ASSERT_TRUE(job.run_until([&] { return job.get_hosts().size() == 1; }));
  job.start_launchers({1, 2, 4});
  ASSERT_TRUE(job.run_until_step());
  partition_ports(job, {1, 4, 5});
  job.start_launchers({4});
  job.run_for(kStartTimeoutNs);
  ASSERT_EQ(job.get_membership(4)->job_id, job.get_membership(0)->job_id);
  // Host 0 then learns that the first job has ended, but nothing of the second.
  job.get_hosts().at(1)->get_command().disk->ended_jobs.push_back({job.get_membership(0)->job_id});
  job.start_launchers({0, 3, 4});
  job.run_for(3 * kStartTimeoutNs);
  EXPECT_EQ(job.get_checker().get_jobs().size(), 2);
  EXPECT_THAT(job.list_running_hosts(), ElementsAre(1, 2));
}

TEST(MissingHosts, ManyHostsStartPromptlyWithoutTheInnerNodesOfTheStartTree) {
  constexpr int kHostCount = 200;
  PartialJob job(make_replay_settings(kHostCount), kCloudNetwork);
  job.set_rendezvous_count(9);
  for (int host_id = 0; host_id < kHostCount; ++host_id) {
    if (host_id == 1 || host_id > 4) job.start_launchers({host_id});
  }
  ASSERT_TRUE(job.run_until_step(kStartTimeoutNs + 3 * kSecondNs / 2));
  EXPECT_EQ(job.list_running_hosts().size(), kHostCount - 4);
  EXPECT_EQ(job.get_timeout_count(), 0);
}

// Two first memberships list one agent of host 2, which joins only one of them.
TEST(MissingHosts, ARestartedHostKeepsItsVotesInsteadOfJoiningAnotherFirstMembershipWithoutOne) {
  PartialJob job(3);
  const auto isolate_proposers = [&](const std::set<int>& host_ids) {
    job.set_partition([&job, host_ids](std::uint16_t source, std::uint16_t /*destination*/) {
      return host_ids.contains(source - 1) && job.get_hosts().contains(source) &&
             job.get_membership(source - 1) != nullptr;
    });
  };
  isolate_proposers({0, 1});
  job.start_launchers({1, 2});
  ASSERT_TRUE(job.run_until([&] { return job.get_membership(1) != nullptr; }));
  job.pause_agent(SimulatedJob::get_port(1), 2 * kStartTimeoutNs);
  job.start_launchers({0});
  ASSERT_TRUE(job.run_until([&] { return job.get_membership(0) != nullptr; }));
  const std::uint64_t job_id = job.get_membership(1)->job_id;
  ASSERT_NE(job.get_membership(0)->job_id, job_id);
  isolate_proposers({0});
  const std::shared_ptr<DurableState> disk = job.get_hosts().at(SimulatedJob::get_port(2))->get_command().disk;
  ASSERT_TRUE(job.run_until([&] { return disk->job_id == job_id; }));
  job.kill_hosts({1, 2});
  job.set_partition(nullptr);
  job.start_launchers({2});
  job.run_for(kStartTimeoutNs);
  EXPECT_EQ(disk->job_id, job_id);
  job.start_launchers({0, 1, 2});
  EXPECT_TRUE(job.run_until_step());
}

// The disks are those of hosts that have each joined another first membership, and have then returned to this one.
TEST(MissingHosts, HostsThatJoinTwoFirstMembershipsInTurnNeedNoOperator) {
  constexpr Nanoseconds kShortRecoverTimeoutNs = 15 * kSecondNs;
  SimulatedJob job(make_replay_settings(3), {});
  job.set_program({.recover_timeout_ns = kShortRecoverTimeoutNs, .start_timeout_ns = kSecondNs, .rendezvous_count = 2});
  MachineSupervisor supervisor(job);
  for (int host_id = 0; host_id < 3; ++host_id) supervisor.add_machine({host_id, SimulatedJob::get_port(host_id)});
  ASSERT_TRUE(job.run_until_step());
  ASSERT_EQ(job.get_latest_membership()->version.generation, 1U);
  const HostCommand first_command = job.get_hosts().begin()->second->get_command();
  for (const auto& [port, command] : supervisor.get_machines()) {
    supervisor.power_off_machine(port, port == first_command.port ? kNever : (port - 1) * kShortRecoverTimeoutNs / 3);
    DurableState& state = *command.disk;
    state.former_incarnations = std::exchange(state.incarnations, {});
    for (StoredIncarnation& entry : state.former_incarnations) entry.job_id = ~state.job_id;
  }
  job.start_host(first_command);
  EXPECT_TRUE(job.run_until_step(4 * kShortRecoverTimeoutNs));
}

TEST(MissingHosts, AReplayStartsOnOneSideOnlyAlthoughANodeRankHasTwoMachines) {
  PartialJob job(3);
  partition_ports(job, {1, 2});
  job.start_launchers({0, 1, 2});
  job.start_host({1, kSparePort});
  ASSERT_TRUE(job.run_until([&] { return !job.get_checker().get_jobs().empty(); }));
  EXPECT_FALSE(job.starts_second_job());
}

// See journal/bugs/termination/forgotten-outcome.md.
TEST(KnownIssueMissingHosts, AHostThatHasMissedAnOutcomeStartsAJobAfterTheOthersHaveForgottenIt) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  const std::array disks = {job.get_hosts().at(1)->get_command().disk, job.get_hosts().at(2)->get_command().disk};
  job.kill_hosts({2});
  ASSERT_TRUE(job.run_until_step());
  ASSERT_NO_FATAL_FAILURE(job.expect_completion({0, 1}));
  job.run_for(kSecondNs);  // The outcome is no longer in flight to host 2.
  for (const std::shared_ptr<DurableState>& disk : disks) *disk = {};
  job.start_launchers({0, 1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(job.starts_second_job()), "starts_second_job");
  EXPECT_THAT(job.get_hosts().at(1)->get_core().get_job().get_formation().describe_missing_hosts(),
              HasSubstr("hosts 0-1 of an earlier job"));
}

// The job shrinks to host 0, behind a partition.
void isolate_job_on_host_zero(PartialJob& job) {
  for (const std::set<std::uint16_t>& side : {std::set<std::uint16_t>{3}, {2, 3}}) {
    partition_ports(job, side);
    ASSERT_TRUE(job.run_until_step());
  }
}

TEST(OutsideTheFaultModel, TheCheckerFindsTheSecondJobOfHostsWithoutState) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  ASSERT_NO_FATAL_FAILURE(isolate_job_on_host_zero(job));
  job.erase_disks();
  job.start_launchers({1, 2});
  EXPECT_TRUE(job.starts_second_job());
}

TEST(OutsideTheFaultModel, TheCheckerFindsTheSecondJobOfHostsWithRolledBackDisks) {
  PartialJob job(3);
  job.start_launchers({0, 1, 2});
  ASSERT_TRUE(job.run_until_step());
  std::map<std::shared_ptr<DurableState>, DurableState> snapshots;
  for (const std::uint16_t port : std::set<std::uint16_t>{2, 3}) {
    const std::shared_ptr<DurableState>& disk = job.get_hosts().at(port)->get_command().disk;
    ASSERT_TRUE(disk->membership.has_value());
    snapshots[disk] = *disk;
  }
  ASSERT_NO_FATAL_FAILURE(isolate_job_on_host_zero(job));
  for (const auto& [disk, snapshot] : snapshots) *disk = snapshot;
  job.start_launchers({1, 2});
  EXPECT_TRUE(job.starts_second_job());
}

}  // namespace
}  // namespace rankscan::protocol
