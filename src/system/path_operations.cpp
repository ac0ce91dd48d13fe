#include "system/path_operations.hpp"

#include "system/host_error.hpp"
#include "system/io_deadline.hpp"

namespace rankscan {
namespace {

namespace fs = std::filesystem;

// Returns nullopt if `query` sets its error code.
template <typename Query>
auto run_query(const char* verb, const fs::path& path, const Query& query) {
  std::error_code code;
  std::optional result = run_file_operation(verb, path, [&] { return query(code); });
  if (!code) return result;
  if (code != std::errc::permission_denied && is_host_error(std::system_error(code))) {
    throw std::system_error(code, std::string("cannot ") + verb + " " + path.native());
  }
  result.reset();
  return result;
}

}  // namespace

fs::file_status read_path_status(const fs::path& path) {
  return run_query("look up", path, [&](std::error_code& code) { return fs::status(path, code); })
      .value_or(fs::file_status(fs::file_type::not_found));
}

fs::file_status read_required_status(const fs::path& path) {
  std::error_code code;
  const fs::file_status status = run_file_operation("look up", path, [&] { return fs::status(path, code); });
  if (code && is_host_error(std::system_error(code))) throw std::system_error(code, "cannot open " + path.native());
  return status;
}

std::optional<std::uint64_t> read_file_size(const fs::path& path) {
  return run_query("look up", path, [&](std::error_code& code) { return fs::file_size(path, code); });
}

std::optional<fs::path> find_canonical_path(const fs::path& path) {
  return run_query("look up", path, [&](std::error_code& code) { return fs::canonical(path, code); });
}

std::vector<fs::directory_entry> list_directory(const fs::path& path) {
  std::vector<fs::directory_entry> entries;
  run_query("list", path, [&](std::error_code& code) {
    for (fs::directory_iterator entry(path, code); !code && entry != fs::directory_iterator(); entry.increment(code)) {
      entries.push_back(*entry);
    }
    return true;
  });
  return entries;
}

}  // namespace rankscan
