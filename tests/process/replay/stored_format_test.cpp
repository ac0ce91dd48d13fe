// Files that each release wrote still open, and its unfinished runs resume. stored/README.md describes them.
#include <gmock/gmock.h>

#include <fstream>
#include <regex>
#include <sstream>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::EndsWith;

std::filesystem::path get_stored_path(const char* name) {
  return std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored" / name;
}

// Release 0.3 reads versions up to 3, and would take the records that a resume has added for its own.
void expect_upgraded_manifest(const nlohmann::json& stored, const std::filesystem::path& directory) {
  const auto manifest = nlohmann::json::parse(read_file(directory / "manifest.json"));
  EXPECT_GE(manifest["version"], 4);
  for (const auto& field : stored.items()) {
    if (field.key() == "version" || field.key() == "checksum") continue;
    EXPECT_EQ(manifest[field.key()], field.value()) << field.key();
  }
}

// Resumes a copy of a stored run. Its records must end up equal to those of an uninterrupted run, and its old files
// unchanged, apart from the version of an earlier manifest.
nlohmann::json resume_stored_run(const char* name, const std::string& options, std::vector<std::string> arguments,
                                 int saved_step = 32) {
  const TemporaryDirectory resumed_directory;
  const TemporaryDirectory new_directory;
  std::filesystem::copy(get_stored_path(name), resumed_directory.get_path());
  const std::string job = "--steps 70 --verify " + options;
  arguments.insert(arguments.end(), {"--output", new_directory.get_path()});
  run_replay(job, arguments);
  arguments.back() = resumed_directory.get_path();
  nlohmann::json result = run_replay(job + " --resume", arguments);
  EXPECT_EQ(result["first_step"], saved_step);
  EXPECT_EQ(result["verified"], true);
  EXPECT_EQ(describe_records(resumed_directory.get_path()), describe_records(new_directory.get_path()));
  std::map<std::string, std::size_t> stored_hashes = hash_files(get_stored_path(name));
  const auto stored_manifest =
      nlohmann::json::parse(read_file(get_stored_path(name) / "manifest.json"), nullptr, false);
  if (stored_manifest.is_object() && stored_manifest["version"] < 4) {
    expect_upgraded_manifest(stored_manifest, resumed_directory.get_path());
    stored_hashes.erase("manifest.json");
  }
  EXPECT_THAT(hash_files(resumed_directory.get_path()), testing::IsSupersetOf(stored_hashes));
  // The old records were used, and not computed again.
  std::filesystem::remove(resumed_directory.get_path() / "part-00001");
  EXPECT_EQ(run_rankscan("records --check", {resumed_directory.get_path()}).exit_status, 1);
  return result;
}

TEST(StoredFormats, SavedRecordsAreReadCompletely) {
  EXPECT_EQ(run_rankscan("records --check --partial", {get_stored_path("0.1.0/file-run")}).standard_output,
            "32 records of 32 of 70 steps are intact, digest 386c5768431b1526\n");
  EXPECT_EQ(run_rankscan("records --check --partial", {get_stored_path("0.1.0/generated-run")}).standard_output,
            "33 records of 32 of 70 steps are intact, digest 5f5999db6fd53c5d\n");
  EXPECT_THAT(run_rankscan("records --partial", {get_stored_path("0.1.0/file-run")}).standard_output,
              EndsWith("\n31,31,2,trade,0,61.55,-5984.29111,1.1491081065\n"));
}

TEST(StoredFormats, ARunResumesFromTheBinaryTradeFileAndFromItsCsvFile) {
  const nlohmann::json expected_books{
      {{"symbol", "ACME"}, {"position", "34.62"}, {"cash", "-1182.13702"}, {"fees", "0.898314384"}},
      {{"symbol", "Bäcker AG"}, {"position", "14.02"}, {"cash", "5145.798810815"}, {"fees", "0"}},
      {{"symbol", "XYZ"}, {"position", "63.96"}, {"cash", "-6400.39244"}, {"fees", "2.15209392"}}};
  for (const char* name : {"0.1.0/trades.bin", "0.1.0/trades.csv"}) {
    const nlohmann::json result =
        resume_stored_run("0.1.0/file-run", "-n 2 --fee-bps 1.5", {"--trades", get_stored_path(name)});
    EXPECT_EQ(result["digest"], "7db38848d3dbd5a1") << name;
    EXPECT_EQ(result["books"], expected_books) << name;
  }
}

TEST(StoredFormats, ARunResumesFromEveryLaterFormatOfItsInput) {
  for (const char* name : {"0.2.0/trades.bin", "0.3.0/trades.bin", "0.3.0/shards", "0.3.0/trades-4.bin",
                           "0.3.0/shards-4", "0.3.0/trades-5.bin", "0.3.0/shards-5", "0.3.0/trades-6.bin",
                           "0.3.0/shards-6", "0.3.0/trades-7.bin", "0.3.0/shards-7"}) {
    EXPECT_EQ(
        resume_stored_run("0.2.0/file-run", "-n 2 --fee-bps 1.5", {"--trades", get_stored_path(name)}, 16)["digest"],
        "7db38848d3dbd5a1")
        << name;
  }
}

TEST(StoredFormats, AnEarlierInputIsCombinedOnlyOnRequestAndItsTimesAreChecked) {
  for (const char* name : {"0.3.0/trades.bin", "0.3.0/shards", "0.3.0/trades-4.bin", "0.3.0/shards-4",
                           "0.3.0/trades-5.bin", "0.3.0/shards-5", "0.3.0/trades-6.bin", "0.3.0/shards-6"}) {
    const TemporaryDirectory directory;
    const std::filesystem::path copy_path = directory.get_path() / "copy.bin";
    ASSERT_EQ(run_rankscan("convert", {get_stored_path(name), copy_path}).exit_status, 0);
    for (const std::string& stored_path : {std::string(get_stored_path(name)), copy_path.string()}) {
      const auto append_trade = [&](const char* date, const char* command) {
        const std::filesystem::path path = directory.get_path() / "next.csv";
        std::ofstream(path) << "date,symbol,side,quantity,price\n" << date << ",XYZ,buy,1,1\n";
        std::filesystem::remove(directory.get_path() / "all.bin");
        return run_rankscan(command, {stored_path, path, directory.get_path() / "all.bin"});
      };
      EXPECT_THAT(append_trade("2031-03-14", "convert").standard_error, testing::HasSubstr("an earlier release"))
          << name;
      EXPECT_THAT(append_trade("2031-03-14", "convert --duplicates skip").standard_error,
                  testing::HasSubstr("an earlier release"))
          << name;
      EXPECT_THAT(append_trade("2031-03-12", "convert --duplicates keep").standard_error,
                  testing::HasSubstr("is earlier than"))
          << name;
      EXPECT_EQ(append_trade("2031-03-13", "convert --duplicates keep").exit_status, 0) << name;
    }
  }
}

TEST(StoredFormats, ALastDayIsNotAppliedAgainToTheClosingBooksOfAnEarlierInput) {
  const TemporaryDirectory directory;
  const std::filesystem::path closing_path = directory.get_path() / "closing.csv";
  const std::filesystem::path trades_path = directory.get_path() / "trades.csv";
  const std::filesystem::path copy_path = directory.get_path() / "copy.bin";
  const std::string stored_path = get_stored_path("0.3.0/trades-7.bin");
  ASSERT_EQ(run_rankscan("convert", {stored_path, copy_path}).exit_status, 0);
  std::ofstream(trades_path)
      << "date,symbol,side,quantity,price\n2031-03-13,XYZ,buy,2.79,106.551\n2031-03-13,XYZ,buy,1,1\n";
  for (const std::string& path : {stored_path, copy_path.string()}) {
    run_replay("-n 1", {"--trades", path, "--closing", closing_path});
    EXPECT_THAT(run_rankscan("replay -n 1", {"--trades", trades_path, "--opening", closing_path}).standard_error,
                testing::HasSubstr("applied twice"))
        << path;
  }
}

TEST(StoredFormats, AnInputGetsTheWarningOfItsConverter) {
  for (const std::string name : {"0.1.0/trades.bin", "0.3.0/trades-7.bin", "0.3.0/shards-7", "0.4.0/trades.bin"}) {
    const ProcessResult result = run_rankscan("replay -n 2", {"--trades", get_stored_path(name.c_str())});
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.standard_error.find("convert the CSV files again") != std::string::npos, name < "0.4") << result;
    EXPECT_EQ(result.standard_error.find("release 0.4.0 has converted") != std::string::npos, name > "0.4") << result;
  }
}

TEST(StoredFormats, ARunOfGeneratedEventsResumes) {
  for (const std::string rank_count : {"2", "1", "3"}) {
    EXPECT_EQ(
        resume_stored_run("0.1.0/generated-run", "--generate 70 --seed 7 --books 3 -n " + rank_count, {})["digest"],
        "112023801debde03");
  }
}

TEST(StoredFormats, ARunOfFormatVersion2IsReadAndResumes) {
  EXPECT_THAT(run_rankscan("records --partial", {get_stored_path("0.2.0/file-run")}).standard_output,
              EndsWith("\n14,15,1,trade,0,17.17,-1743.59043,0.8233193835,Bäcker AG\n"));
  EXPECT_EQ(resume_stored_run("0.2.0/file-run", "-n 2 --fee-bps 1.5", {"--trades", get_stored_path("0.1.0/trades.bin")},
                              16)["digest"],
            "7db38848d3dbd5a1");
}

TEST(StoredFormats, RecomputedOutputIsReadAndResumes) {
  const std::string expected = "286 records of 70 of 70 steps are intact, digest 4f5b648209bd42ca\n";
  const std::filesystem::path stored_path = get_stored_path("0.3.0/recomputed-run");
  EXPECT_EQ(run_rankscan("records --check", {stored_path / "0", stored_path / "1"}).standard_output, expected);

  const TemporaryDirectory directory;
  std::filesystem::copy(stored_path / "0", directory.get_path());
  EXPECT_EQ(run_rankscan("records --check", {directory.get_path()}).exit_status, 1);
  run_replay("--generate 280 --seed 7 --books 3 -n 2 --position-limit 1000 --surcharge-bps 1 --resume",
             {"--output", directory.get_path()});
  EXPECT_EQ(run_rankscan("records --check", {directory.get_path()}).standard_output, expected);
}

// Resuming gives the run extents of both encodings. Without a part file, even its first extent is recomputed.
TEST(StoredFormats, RecordsStartAtAnyOffsetInEitherEncoding) {
  for (const std::string removed_name : {"", "part-00000", "all"}) {
    const TemporaryDirectory directory;
    if (removed_name != "all") std::filesystem::copy(get_stored_path("0.2.0/shards-run"), directory.get_path());
    if (!removed_name.empty()) std::filesystem::remove(directory.get_path() / removed_name);
    run_replay("-n 2 --fee-bps 2.5 --resume",
               {"--trades", get_stored_path("0.2.0/shards"), "--output", directory.get_path()});
    const std::string records = run_rankscan("records --binary", {directory.get_path()}).standard_output;
    ASSERT_EQ(records.size(), 64U * 286);
    for (const std::size_t offset : {0, 1, 2, 57, 113, 200, 284, 285, 286, 300}) {
      EXPECT_TRUE(run_rankscan("records --binary --count 3 --offset " + std::to_string(offset), {directory.get_path()})
                      .standard_output == records.substr(std::min(records.size(), 64 * offset), std::size_t{64} * 3))
          << removed_name << " " << offset;
    }
  }
}

TEST(StoredFormats, TheFilesOfFormatVersion9AreRead) {
  EXPECT_EQ(run_rankscan("records --check", {get_stored_path("0.4.0/file-run")}).standard_output,
            "71 records of 70 of 70 steps are intact, digest 7db38848d3dbd5a1\n");
  const TemporaryDirectory directory;
  const std::filesystem::path closing_path = directory.get_path() / "closing.csv";
  EXPECT_EQ(run_replay("-n 2 --fee-bps 1.5",
                       {"--trades", get_stored_path("0.4.0/trades.bin"), "--closing", closing_path})["digest"],
            "7db38848d3dbd5a1");
  // That release has neither the column last_trade nor reversals, so the last trade of each book is unknown.
  const std::string stored_text = read_file(get_stored_path("0.4.0/closing.csv"));
  const std::string expected_text =
      std::regex_replace(std::regex_replace(stored_text, std::regex(",3\n"), ",unknown,,3\n"), std::regex("book_count"),
                         "last_trade,reversals,book_count");
  EXPECT_EQ(read_file(closing_path), expected_text);

  const std::filesystem::path holiday_path = directory.get_path() / "holiday.csv";
  std::ofstream(holiday_path) << "symbol,side,quantity,price\n";
  std::ofstream(closing_path) << stored_text;
  run_replay("-n 1",
             {"--trades", holiday_path, "--opening", get_stored_path("0.4.0/closing.csv"), "--closing", closing_path});
  EXPECT_EQ(read_file(closing_path), expected_text);
}

// Replays `input` into `directory`/output, and returns the only file of the export.
std::string export_uuid_night(const std::filesystem::path& input, const TemporaryDirectory& directory) {
  const std::filesystem::path& path = directory.get_path();
  run_replay("-n 2 --steps 2 --resume --verify --export-format csv",
             {"--trades", input, "--output", path / "output", "--export", path / "export"});
  for (const auto& entry : std::filesystem::directory_iterator(path / "export")) {
    if (entry.path().extension() == ".csv") return read_file(entry.path());
  }
  return {};
}

TEST(StoredFormats, TheKeysOfRunsOfVersion1AreRead) {
  const std::filesystem::path night = get_stored_path("0.4.0/uuid-night");
  for (const char* const input : {"trades.bin", "output/events"}) {
    EXPECT_EQ(export_uuid_night(night / input, TemporaryDirectory()), read_file(night / "export.csv")) << input;
  }
}

TEST(StoredFormats, ARunOfVersion1IsRepairedWithRunsOfVersion2) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::filesystem::copy(get_stored_path("0.4.0/uuid-night"), path, std::filesystem::copy_options::recursive);
  std::filesystem::remove_all(path / "output/events");
  std::filesystem::remove(path / "output/part-00001");
  EXPECT_EQ(std::regex_replace(export_uuid_night(path / "trades.csv", directory), std::regex(",/[^,]*/"), ","),
            read_file(path / "export.csv"));
  EXPECT_EQ(nlohmann::json::parse(read_file(path / "output/manifest.json"))["metadata"]["run_version"], 2);
  // Release 0.4.0 must refuse the new events before it reads a run.
  std::string set_files;
  for (const auto& entry : std::filesystem::directory_iterator(path / "output/events")) {
    set_files += read_file(entry.path());
  }
  EXPECT_THAT(set_files, testing::HasSubstr("rankscan events "));
  EXPECT_THAT(set_files, testing::Not(testing::HasSubstr("rankscan events 1\n")));
}

// Resumes the copy of 0.3.0/local-run in `directory` on its two hosts.
std::array<ProcessResult, 2> resume_local_run(const TemporaryDirectory& directory, const std::string& options = "") {
  const std::string key_file = create_key_file(directory);
  const auto start_host = [&](const std::string& host) {
    return Subprocess(
        make_rankscan_command("replay --json -n 2 --generate 280 --seed 7 --books 3 --resume --nodes 2 --rendezvous " +
                                  make_rendezvous() + " " + options,
                              {"--node-rank", host, "--key-file", key_file, "--state-directory",
                               directory.get_path() / "state", "--output", directory.get_path() / host}));
  };
  std::array hosts{start_host("0"), start_host("1")};
  return {hosts[0].wait(), hosts[1].wait()};
}

// The records of release 0.3 have no offsets, and with one copy no host can count them all.
TEST(StoredFormats, AResumedRunOnLocalDisksIsExported) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::filesystem::copy(get_stored_path("0.3.0/local-run"), path, std::filesystem::copy_options::recursive);
  const std::string options = "--output-copies 1 --takeover-after never --export-format csv --export ";
  for (const ProcessResult& result : resume_local_run(directory, options + (path / "export").string()))
    ASSERT_EQ(result.exit_status, 0) << result;
  ASSERT_NE(run_rankscan("records --check", {path / "0"}).exit_status, 0);
  std::map<std::uint64_t, std::string> rows;  // By offset.
  std::string text;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(path / "export")) {
    if (file.extension() != ".csv") continue;
    std::istringstream stream(read_file(file));
    std::getline(stream, text);
    for (std::string line; std::getline(stream, line);)
      EXPECT_TRUE(rows.emplace(std::stoull(line), line).second) << line;
  }
  for (const auto& [offset, line] : rows) text += '\n' + line;
  EXPECT_EQ(text + '\n', run_rankscan("records --columns all", {path / "0", path / "1"}).standard_output);
}

TEST(StoredFormats, AnInterruptedRunOnLocalDisksResumesAndGetsTwoCopies) {
  const TemporaryDirectory directory;
  std::filesystem::copy(get_stored_path("0.3.0/local-run"), directory.get_path(),
                        std::filesystem::copy_options::recursive);
  const std::uint64_t saved_step = read_saved_step(directory.get_path() / "0");
  ASSERT_GT(saved_step, 0);
  for (const ProcessResult& result : resume_local_run(directory))
    EXPECT_GE(parse_replay_result(result)["first_step"], saved_step);
  const TemporaryDirectory new_directory;
  run_replay("-n 1 --generate 280 --seed 7 --books 3 --steps 2000", {"--output", new_directory.get_path()});
  for (const char* host : {"0", "1"}) {
    EXPECT_EQ(describe_records(directory.get_path() / host), describe_records(new_directory.get_path()));
    expect_upgraded_manifest(
        nlohmann::json::parse(read_file(get_stored_path("0.3.0/local-run") / host / "manifest.json")),
        directory.get_path() / host);
  }
}

// Each new directory must say that the run's earlier records have no offsets.
TEST(StoredFormats, AnEarlierRunIsExportedAfterAllItsDisksWereReplaced) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::filesystem::copy(get_stored_path("0.3.0/local-run"), path, std::filesystem::copy_options::recursive);
  for (const char* removed_name : {"none", "0", "1"}) {
    remove_all(path / removed_name);
    std::filesystem::remove(path / "job.key");
    for (const ProcessResult& result : resume_local_run(directory)) ASSERT_EQ(result.exit_status, 0) << result;
  }
  const ProcessResult result = run_rankscan("records --export-format csv --export", {path / "export", path / "1"});
  EXPECT_THAT(result.standard_output, testing::HasSubstr("exported 286 records")) << result;
}

TEST(StoredFormats, AnotherRunIsRefusedAndDamageIsRepaired) {
  const TemporaryDirectory directory;
  std::filesystem::copy(get_stored_path("0.1.0/generated-run"), directory.get_path());
  const std::string job = "-n 2 --generate 70 --books 3 --output " + directory.get_path().string();
  EXPECT_THAT(run_rankscan("replay --seed 7 " + job).standard_error, testing::HasSubstr("already holds a run"));
  EXPECT_THAT(run_rankscan("replay --seed 8 --resume " + job).standard_error, testing::HasSubstr("input fingerprint"));
  EXPECT_EQ(hash_files(directory.get_path()), hash_files(get_stored_path("0.1.0/generated-run")));

  corrupt_file(directory.get_path() / "part-00001", 1000);
  EXPECT_EQ(run_rankscan("records --check --partial", {directory.get_path()}).exit_status, 1);
  run_replay("--seed 7 --resume " + job);
  EXPECT_THAT(describe_records(directory.get_path()),
              testing::HasSubstr("70 of 70 steps are intact, digest 112023801debde03"));
}

}  // namespace
}  // namespace rankscan::test
