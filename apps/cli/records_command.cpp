#include "cli/records_command.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <stdexcept>
#include <string>

#include "cli/integer_range.hpp"
#include "replay/output/record_csv.hpp"
#include "replay/output/record_reader.hpp"
#include "storage/catalog/directory_check.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {
namespace {

struct RecordsOptions {
  std::vector<std::string> directories;
  std::vector<std::string> books;
  std::vector<std::string> accounts;
  std::uint64_t offset = 0;
  std::uint64_t count = UINT64_MAX;
  bool is_binary = false;
  bool is_check = false;
  bool is_directory_check = false;
  bool allows_partial = false;
};

std::vector<std::size_t> find_books(const std::vector<std::string>& labels, const std::string& name) {
  std::vector<std::size_t> books;
  for (std::size_t book = 0; book < labels.size(); ++book) {
    if (labels[book] == name) books.push_back(book);
  }
  return books;
}

// Returns whether each book passes --book and --account.
std::vector<bool> select_books(const RecordsOptions& options, const replay::BookLabels& labels,
                               std::size_t book_count) {
  std::vector<bool> matches_book(book_count, options.books.empty());
  for (const std::string& name : options.books) {
    std::vector<std::size_t> books = find_books(labels.symbols, name);
    for (std::size_t book = 0; book < book_count && books.empty(); ++book) {
      if (name == std::to_string(book)) books.push_back(book);
    }
    if (books.empty()) {
      throw std::invalid_argument(
          fmt::format("--book '{}' is neither a stored symbol nor an index below {}", name, book_count));
    }
    for (const std::size_t book : books) matches_book.at(book) = true;
  }
  if (options.accounts.empty()) return matches_book;
  std::vector<bool> matches_both(book_count);
  for (const std::string& name : options.accounts) {
    const std::vector<std::size_t> books = find_books(labels.accounts, name);
    if (books.empty()) throw std::invalid_argument(fmt::format("--account '{}' is not the account of any book", name));
    for (const std::size_t book : books) matches_both.at(book) = matches_book.at(book);
  }
  return matches_both;
}

// The other hosts' directories have a copy of what a missing one held.
std::vector<std::filesystem::path> list_existing_directories(const std::vector<std::string>& names) {
  std::vector<std::filesystem::path> directories;
  std::vector<std::string> missing_names;
  for (const std::string& name : names) {
    std::error_code error;
    if (std::filesystem::is_directory(name, error)) {
      directories.emplace_back(name);
    } else {
      missing_names.push_back(name);
    }
  }
  if (directories.empty()) throw std::invalid_argument(fmt::format("{} is not a directory", names.front()));
  for (const std::string& name : missing_names) print_diagnostic(fmt::format("warning: {} is not a directory", name));
  return directories;
}

void check_directories(const std::vector<std::string>& names) {
  const std::vector<std::filesystem::path> paths(names.begin(), names.end());
  for (const storage::Directory& directory : storage::make_directories(paths)) {
    const std::size_t range_count = storage::check_committed_directory(directory);
    fmt::print("{} is intact, with {} ranges of its commit record\n", directory.get_path(), range_count);
  }
}

void report_unfinished_run(const replay::RecordReader& reader) {
  const std::uint64_t step = reader.get_snapshot().step;
  if (step == reader.get_step_count()) return;
  print_diagnostic(fmt::format("the run is unfinished; {} of its {} steps are saved", step, reader.get_step_count()));
}

void print_records(const RecordsOptions& options, replay::RecordReader& reader) {
  const std::vector<bool> is_selected = select_books(options, reader.get_labels(), reader.get_snapshot().books.size());
  const replay::RecordCsvFormatter formatter(reader.get_labels());
  std::string text = options.is_binary ? "" : formatter.get_header();
  reader.skip_records(options.offset);
  std::uint64_t remaining_count = options.count;
  std::span<const replay::Record> records;
  do {
    const std::uint64_t first_offset = reader.get_offset();
    records = reader.read_records(remaining_count);
    for (std::size_t index = 0; index < records.size(); ++index) {
      if (!is_selected.at(records[index].book)) continue;
      --remaining_count;
      if (options.is_binary) {
        text.append(reinterpret_cast<const char*>(&records[index]), sizeof(replay::Record));
      } else {
        formatter.append_row(text, first_offset + index, records[index]);
      }
    }
    std::fwrite(text.data(), 1, text.size(), stdout);
    text.clear();
  } while (!records.empty() && std::ferror(stdout) == 0);
}

void check_records(replay::RecordReader& reader) {
  reader.verify_records();
  const replay::Snapshot& snapshot = reader.get_snapshot();
  fmt::print("{} records of {} of {} steps are intact, digest {:016x}\n", snapshot.record_count, snapshot.step,
             reader.get_step_count(), snapshot.digest);
}

}  // namespace

void add_records_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("records", "Print the saved records of a replay as CSV, or check them");
  auto options = std::make_shared<RecordsOptions>();
  command->add_option("DIRECTORY", options->directories, "The replay's --output; with local disks, that of every host")
      ->required();
  CLI::Option* check = command->add_flag("--check", options->is_check, "Only check all records against the digest");
  CLI::Option* partial =
      command->add_flag("--partial", options->allows_partial, "Read the saved steps of an unfinished run");
  command->add_flag("--expect-complete")->description("Refuse an unfinished run (the default)")->excludes(partial);
  command->add_option("--book", options->books, "Print only the books with this symbol, or else this index; repeatable")
      ->allow_extra_args(false)
      ->excludes(check);
  command->add_option("--account", options->accounts, "Print only the books of this account; repeatable")
      ->allow_extra_args(false)
      ->excludes(check);
  command->add_option("--offset", options->offset, "The first record")
      ->transform(make_integer_range(std::uint64_t{0}))
      ->excludes(check);
  command->add_option("--count", options->count, "The most records to print")
      ->transform(make_integer_range(std::uint64_t{0}))
      ->excludes(check);
  command->add_flag("--binary", options->is_binary, "Write the 64-byte records instead of CSV")->excludes(check);
  CLI::Option* directory_check = command->add_flag("--check-directory", options->is_directory_check,
                                                   "Only check each directory by itself, against its commit record");
  for (const char* name : {"--check", "--partial", "--book", "--account", "--offset", "--count", "--binary"})
    directory_check->excludes(name);
  command->callback([options] {
    if (options->is_directory_check) return check_directories(options->directories);
    const std::vector<std::filesystem::path> directories = list_existing_directories(options->directories);
    if (options->is_check) replay::flush_output_directories(directories);
    replay::RecordReader reader(directories, options->allows_partial);
    report_unfinished_run(reader);
    options->is_check ? check_records(reader) : print_records(*options, reader);
  });
}

}  // namespace rankscan::cli
