// The export directory of a host that has no ranks at the job's end.
#include <fcntl.h>

#include "replay/host_directories.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;

class IdleHostExport : public HostDirectories {
 protected:
  [[nodiscard]] std::multiset<std::string> list_data_files(const std::vector<int>& hosts) const {
    std::multiset<std::string> names;
    for (const int host : hosts) {
      for (const fs::path& path : fs::directory_iterator(get_path(host, "export"))) {
        if (path.extension() == ".csv") names.insert(path.filename());
      }
    }
    return names;
  }

  // Three hosts export, and then hosts 0 and 1 resume the job with host 2 as a spare. Returns the listed files.
  std::multiset<std::string> resume_with_spare(const std::function<void()>& change_export = [] {}) {
    const std::string words =
        "replay -n 3 --generate 30000 --steps 10 --output output --resume --closing closing.csv --export export "
        "--export-format csv";
    // The first host to finish its task can take that of host 2.
    EXPECT_EQ(run_on_hosts({0, 1, 2}, words).exit_status, 0);
    while (!HasFailure() && list_data_files({2}).empty()) {
      for (const int host : {0, 1, 2}) {
        for (const std::string& name : list_data_files({host})) remove(get_path(host, "export") / name);
      }
      EXPECT_EQ(run_on_hosts({0, 1, 2}, words).exit_status, 0);
    }
    change_export();
    remove(get_path(0, "closing.csv"));
    block_closing_file(get_path(0));
    start_job({0, 1}, words);
    start_command(2, words + make_job_options(2, std::nullopt));
    EXPECT_TRUE(wait_for_message(2, "as a spare"));
    const FileDescriptor reader(::open(get_path(0, "closing.csv").c_str(), O_RDONLY | O_NONBLOCK));
    for (const int host : {0, 1, 2}) EXPECT_EQ(wait_for_host(host).exit_status, 0) << host;
    const std::string marker = read_file(get_path(0, "export/_export.json"));
    EXPECT_EQ(read_file(get_path(2, "export/_export.json")), marker);
    const nlohmann::json files = nlohmann::json::parse(marker)["files"];
    std::multiset<std::string> names;
    for (const nlohmann::json& file : files) names.insert(file["name"].get<std::string>());
    return names;
  }
};

TEST_F(IdleHostExport, ItRemovesItsFilesThatTheOtherHostsHaveWrittenAgain) {
  const std::multiset<std::string> listed_names = resume_with_spare();
  EXPECT_EQ(list_data_files({0, 1, 2}), listed_names);
}

// That release has recorded neither its plan nor its publications.
TEST_F(IdleHostExport, ItAlsoRemovesThoseOfRelease04) {
  const std::multiset<std::string> listed_names = resume_with_spare([&] {
    nlohmann::json marker = nlohmann::json::parse(read_file(get_path(2, "export/_export.json")));
    for (const char* const name : {"export_id", "marker_xxh3"}) marker.erase(name);
    write_file({0, 1, 2}, "export/_export.json", marker.dump());
    for (const int host : {0, 1, 2}) {
      for (const fs::path& path : fs::directory_iterator(get_path(host, "export/.rankscan-export"))) {
        if (path.filename() != "id") remove(path);
      }
    }
  });
  EXPECT_EQ(list_data_files({0, 1, 2}), listed_names);
}

TEST_F(IdleHostExport, ItRemovesNothingFromADirectoryThatItShares) {
  create_directory(get_path(0, "export"));
  create_directory_symlink(get_path(0, "export"), get_path(2, "export"));
  const std::multiset<std::string> listed_names = resume_with_spare();
  EXPECT_EQ(list_data_files({0, 1}), listed_names);
}

}  // namespace
}  // namespace rankscan::test
