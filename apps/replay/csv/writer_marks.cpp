#include "replay/csv/writer_marks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string_view>
#include <system_error>
#include <vector>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;
using NameSet = std::set<std::string, std::less<>>;

constexpr std::string_view kStartedPrefix = "_started_";
constexpr std::string_view kCommittedPrefix = "_committed_";
constexpr auto kTemporarySuffixes =
    std::to_array<std::string_view>({".tmp", ".part", ".partial", ".filepart", ".crdownload", "._COPYING_"});

[[noreturn]] void throw_unfinished_writer(const fs::path& path) {
  throw InputError(fmt::format(
      "{} may show that a writer has not finished; wait for it, or remove or rename that entry", path.string()));
}

// Of Hadoop, Spark, Hive and `rsync --delay-updates`.
bool is_staging_directory(std::string_view name) {
  return name == "_temporary" || name == ".~tmp~" || name.starts_with(".spark-staging") ||
         name.starts_with(".hive-staging");
}

// Returns `name` without its temporary suffix, if it has one.
std::string_view remove_temporary_suffix(std::string_view name) {
  for (const std::string_view suffix : kTemporarySuffixes) {
    if (name.size() > suffix.size() && equals_ignoring_case(name.substr(name.size() - suffix.size()), suffix)) {
      return name.substr(0, name.size() - suffix.size());
    }
  }
  return name;
}

// The name that a file will have when its writer renames it, or an empty one for a file that is not temporary.
std::string_view find_final_name(std::string_view name) {
  constexpr std::size_t kRandomSuffixBytes = 7;  // rsync writes "a.csv" as ".a.csv.Xq3k9Z".
  const std::string_view stem = remove_temporary_suffix(name);
  if (!name.starts_with('.') || name.starts_with("._")) return stem.size() < name.size() ? stem : "";
  const bool has_random_suffix =
      stem.size() > kRandomSuffixBytes && stem.rfind('.') == stem.size() - kRandomSuffixBytes;
  return stem.substr(1, stem.size() - 1 - (has_random_suffix ? kRandomSuffixBytes : 0));
}

// Databricks names its files "part-00000-tid-ID-...", and commits them by `_committed_ID`.
std::string_view find_transaction_id(std::string_view name) {
  constexpr std::string_view kIdPrefix = "tid-";
  const std::size_t offset = name.find(kIdPrefix);
  if (offset == std::string_view::npos) return "";
  name.remove_prefix(offset + kIdPrefix.size());
  return {name.begin(), std::ranges::find_if_not(name, is_digit)};
}

struct Commits {
  NameSet ids;
  NameSet added_names;
  NameSet removed_names;

  void read_marker(const fs::path& path) {
    std::ifstream file(path);
    if (!file) throw std::system_error(errno, std::generic_category(), fmt::format("open {}", path.string()));
    const nlohmann::json marker = nlohmann::json::parse(file, nullptr, false);
    if (!marker.is_object()) throw_unfinished_writer(path);
    ids.insert(path.filename().string().substr(kCommittedPrefix.size()));
    for (const auto& [key, names] : {std::pair("added", &added_names), std::pair("removed", &removed_names)}) {
      for (const nlohmann::json& name : marker.value(key, nlohmann::json::array())) {
        if (name.is_string()) names->insert(name.get<std::string>());
      }
    }
  }
};

// `names` are all entries of `directory`, and `read_names` those that are replayed.
Commits check_transactions(const fs::path& directory, std::span<const std::string> names, const NameSet& read_names) {
  Commits commits;
  for (const std::string& name : names) {
    if (is_staging_directory(name)) throw_unfinished_writer(directory / name);
    if (name.starts_with(kCommittedPrefix)) commits.read_marker(directory / name);
  }
  for (const std::string& name : names) {
    if (name.starts_with(kStartedPrefix) && !commits.ids.contains(name.substr(kStartedPrefix.size()))) {
      throw InputError(
          fmt::format("{0} has no {1}{2}, so its writer has not finished; wait for it or, if it has failed, remove "
                      "that marker and the files with tid-{2} in their names",
                      (directory / name).string(), kCommittedPrefix, name.substr(kStartedPrefix.size())));
    }
  }
  for (const std::string& name : read_names) {
    if (commits.removed_names.contains(name) ||
        (commits.ids.contains(find_transaction_id(name)) && !commits.added_names.contains(name))) {
      throw InputError(fmt::format("{} is replaced or was never committed, as the {}* files beside it say; remove it",
                                   (directory / name).string(), kCommittedPrefix));
    }
  }
  return commits;
}

std::vector<std::string> list_names(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : list_directory(directory.empty() ? "." : directory)) {
    names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

// A list with all files of their kind stands for the directory, and would lack a file that is still being written.
void check_temporary_files(const fs::path& directory, std::span<const std::string> names, const NameSet& listed_names) {
  std::set<fs::path> extensions;
  for (const std::string& name : listed_names) extensions.insert(fs::path(name).extension());
  extensions.erase("");
  const auto is_like_listed = [&](std::string_view name) { return extensions.contains(fs::path(name).extension()); };
  const std::string* temporary_name = nullptr;
  for (const std::string& name : names) {
    if (listed_names.contains(name) || is_marker(name) || name.starts_with("._")) continue;
    const std::string_view final_name = find_final_name(name);
    if (final_name.empty() && is_like_listed(name)) return;
    // "part-3.tmp" does not show its final extension.
    const bool lacks_extension = !final_name.empty() && !name.starts_with('.') && !fs::path(final_name).has_extension();
    if (is_like_listed(final_name) || (lacks_extension && listed_names.size() > 1)) temporary_name = &name;
  }
  if (temporary_name != nullptr) throw_unfinished_writer(directory / *temporary_name);
}

}  // namespace

bool is_marker(const fs::path& path) {
  const std::string name = path.filename().string();
  return name == "_SUCCESS" || name == "lost+found" || name == ".DS_Store" || name == ".snapshot" ||
         name == "_metadata" || name == "_common_metadata" || name.starts_with(kCommittedPrefix) ||
         name.starts_with(kStartedPrefix) || (name.starts_with('.') && name.ends_with(".crc"));
}

void check_directory_is_complete(const fs::path& directory, std::span<const std::string> names) {
  NameSet data_names;
  for (const std::string& name : names) {
    if (is_marker(name)) continue;
    if (name.starts_with('.') || remove_temporary_suffix(name) != name) throw_unfinished_writer(directory / name);
    data_names.insert(name);
  }
  const Commits commits = check_transactions(directory, names, data_names);
  for (const std::string& name : commits.added_names) {
    if (!data_names.contains(name) && !commits.removed_names.contains(name)) {
      throw InputError(fmt::format("{} is missing, although a {}* file lists it; copy the directory again",
                                   (directory / name).string(), kCommittedPrefix));
    }
  }
}

void check_listed_files(std::span<const fs::path> paths) {
  std::map<fs::path, NameSet> names_by_directory;
  for (const fs::path& path : paths) {
    const std::string name = path.filename();
    for (const fs::path& part : path) {
      if (is_staging_directory(part.native())) throw_unfinished_writer(path);
    }
    // A single file is chosen by its name, and not by a pattern.
    if (paths.size() > 1 && (remove_temporary_suffix(name) != name ||
                             (name.starts_with('.') && find_final_name(name).size() + 1 < name.size()))) {
      throw_unfinished_writer(path);
    }
    names_by_directory[path.parent_path()].insert(name);
    // A job's marks are above its partition directories.
    for (fs::path directory = path.parent_path(); directory.filename().native().find('=') != std::string::npos;) {
      directory = directory.parent_path();
      names_by_directory.try_emplace(directory);
    }
  }
  for (const auto& [directory, listed_names] : names_by_directory) {
    const std::vector<std::string> names = list_names(directory);
    static_cast<void>(check_transactions(directory, names, listed_names));
    check_temporary_files(directory, names, listed_names);
  }
}

}  // namespace rankscan::replay
