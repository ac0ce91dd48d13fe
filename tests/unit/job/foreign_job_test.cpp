#include "job/foreign_job.hpp"

#include <gmock/gmock.h>

#include <map>

namespace rankscan::job {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Variables = std::map<std::string, std::string>;

ForeignJob detect_job(const Variables& variables) {
  return detect_foreign_job([&](const std::string& name) {
    return variables.contains(name) ? std::optional(variables.at(name)) : std::nullopt;
  });
}

Variables make_slurm_variables() {
  return {{"SLURM_PROCID", "9"},
          {"SLURM_STEP_NUM_TASKS", "11"},
          {"SLURM_LOCALID", "1"},
          {"SLURM_NODEID", "2"},
          {"SLURM_STEP_TASKS_PER_NODE", "4(x2),3"},
          {"SLURM_STEP_NODELIST", "rack[07-08,11]-a,other"},
          {"RANKSCAN_KEY_FILE", "job.key"}};
}

TEST(ForeignJob, HasAnIdentityThatIsEqualOnTheHostsOfOneSlurmStepOnly) {
  Variables variables = make_slurm_variables();
  variables.insert({{"SLURM_JOB_ID", "41"}, {"SLURM_STEP_ID", "0"}, {"RANKSCAN_RENDEZVOUS", "first:7000"}});
  const protocol::JobIdentity identity = detect_job(variables).options.identity;
  variables["SLURM_NODEID"] = "1";
  EXPECT_EQ(detect_job(variables).options.identity, identity);
  variables["SLURM_STEP_ID"] = "1";
  EXPECT_NE(detect_job(variables).options.identity, identity);
}

TEST(ForeignJob, HasTheIdentitiesOfTheLauncherWhosePlacementAWrapperHasExported) {
  Variables variables = {{"RANK", "1"},
                         {"WORLD_SIZE", "2"},
                         {"LOCAL_RANK", "1"},
                         {"LOCAL_WORLD_SIZE", "2"},
                         {"OMPI_COMM_WORLD_RANK", "1"},
                         {"OMPI_COMM_WORLD_SIZE", "2"},
                         {"PMIX_NAMESPACE", "first"}};
  const ForeignJob job = detect_job(variables);
  variables["RANK"] = variables["LOCAL_RANK"] = variables["OMPI_COMM_WORLD_RANK"] = "0";
  EXPECT_EQ(detect_job(variables).identity, job.identity);
  variables["PMIX_NAMESPACE"] = "second";
  EXPECT_NE(detect_job(variables).identity, job.identity);
  EXPECT_NE(detect_job(variables).options.identity, job.options.identity);
}

TEST(ForeignJob, ReadsSlurmsTaskAndNodeLists) {
  const ForeignJob job = detect_job(make_slurm_variables());
  EXPECT_EQ(job.rank, 9);
  EXPECT_EQ(job.local_rank_count, 3);
  EXPECT_FALSE(job.is_first_local_rank);
  EXPECT_THAT(job.options.rendezvous, testing::StartsWith("rack07-a:"));
}

TEST(ForeignJob, FirstNodeOfSlurmsListIsTheRendezvousHostWhateverItsRanks) {
  Variables variables = make_slurm_variables();
  variables["SLURMD_NODENAME"] = "rack07-a";
  EXPECT_EQ(detect_job(variables).is_rendezvous_host, true);
  variables["SLURMD_NODENAME"] = "other";
  variables["SLURM_PROCID"] = "0";
  EXPECT_EQ(detect_job(variables).is_rendezvous_host, false);
  variables["SLURM_GTIDS"] = "0,1";
  EXPECT_EQ(detect_job(variables).local_rank_count, 2);
}

TEST(ForeignJob, RankWithoutLocalVariablesIsAHostOfItsOwn) {
  const ForeignJob job = detect_job({{"RANK", "2"},
                                     {"WORLD_SIZE", "3"},
                                     {"MASTER_ADDR", "2001:db8::1"},
                                     {"MASTER_PORT", "7000"},
                                     {"RANKSCAN_KEY_FILE", "job.key"}});
  EXPECT_EQ(job.local_rank_count, 1);
  EXPECT_TRUE(job.is_first_local_rank);
  EXPECT_EQ(job.options.rendezvous, "[2001:db8::1]:7000");
}

TEST(ForeignJob, RankOfAnUnsupportedLauncherIsNoJobOfOneRank) {
  for (const Variables& variables :
       std::vector<Variables>{{{"PMI_RANK", "0"}, {"PMI_SIZE", "2"}}, {{"PMIX_RANK", "1"}}}) {
    EXPECT_THAT([&] { detect_job(variables); }, ThrowsMessage<Error>(HasSubstr("ConnectOptions::bootstrap")));
  }
  EXPECT_EQ(detect_job({{"PMI_RANK", "0"}, {"PMI_SIZE", "1"}, {"PMIX_RANK", "0"}}).options.rank_count, 1);
}

TEST(ForeignJob, BatchScriptWithoutSrunIsAJobOfOneRank) {
  EXPECT_EQ(detect_job({{"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "8"}}).options.rank_count, 1);
}

TEST(ForeignJob, InnerLauncherTakesPrecedenceOverSlurm) {
  Variables variables = make_slurm_variables();
  variables.insert({{"OMPI_COMM_WORLD_RANK", "1"}, {"OMPI_COMM_WORLD_SIZE", "2"}});
  EXPECT_EQ(detect_job(variables).options.rank_count, 2);
}

TEST(ForeignJob, ExportedVariablesOfOneRankYieldToALauncher) {
  Variables variables = make_slurm_variables();
  variables.insert({{"RANK", "0"}, {"WORLD_SIZE", "1"}});
  EXPECT_EQ(detect_job(variables).options.rank_count, 11);
}

TEST(ForeignJob, ContradictoryLaunchersAreAnErrorUnlessTorchrunIsNested) {
  Variables variables = {
      {"RANK", "0"}, {"WORLD_SIZE", "2"}, {"OMPI_COMM_WORLD_RANK", "1"}, {"OMPI_COMM_WORLD_SIZE", "3"}};
  EXPECT_THAT([&] { detect_job(variables); },
              ThrowsMessage<Error>(HasSubstr("RANK=0 WORLD_SIZE=2 contradict OMPI_COMM_WORLD_RANK=1")));
  variables.emplace("TORCHELASTIC_RUN_ID", "none");
  EXPECT_EQ(detect_job(variables).options.rank_count, 2);
}

TEST(ForeignJob, SeveralHostsRequireAKeyFileAndARendezvous) {
  Variables variables = {{"RANK", "0"}, {"WORLD_SIZE", "4"}, {"LOCAL_WORLD_SIZE", "2"}};
  EXPECT_THAT([&] { detect_job(variables); }, ThrowsMessage<Error>(HasSubstr("RANKSCAN_RENDEZVOUS")));
  variables.insert({{"MASTER_ADDR", "first"}, {"MASTER_PORT", "7000"}});
  EXPECT_THAT([&] { detect_job(variables); }, ThrowsMessage<Error>(HasSubstr("RANKSCAN_KEY_FILE")));
}

TEST(ForeignJob, ReadsSettingsAndNamesAnInvalidVariable) {
  EXPECT_EQ(detect_job({{"RANKSCAN_TIMEOUT", "1.5s"}}).options.timeout_ns, 1'500'000'000);
  EXPECT_EQ(detect_job({{"RANKSCAN_AGREEMENT", "none"}}).options.plan.settings.agreement, Agreement::kNone);
  for (const std::string value : {"2", "-1s", "fast", "1e30h", "nans"}) {
    const Variables variables = {{"RANKSCAN_TIMEOUT", value}};
    EXPECT_THAT([&] { detect_job(variables); }, ThrowsMessage<Error>(HasSubstr("RANKSCAN_TIMEOUT is '" + value)));
  }
}

}  // namespace
}  // namespace rankscan::job
