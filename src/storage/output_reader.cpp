#include "rankscan/output.hpp"
#include "rankscan/status.hpp"
#include "storage/merged_output.hpp"

namespace rankscan {

struct OutputReader::State {
  // After a failure the position in the output is unknown, so every later operation fails too.
  template <typename Operation>
  auto run_operation(Operation&& operation) {
    status.throw_if_failed();
    try {
      return operation();
    } catch (const std::runtime_error& error) {
      status = {StatusCode::kInvalidArgument, error.what()};
      throw Error(status);
    }
  }

  std::unique_ptr<storage::MergedOutput> output;
  Status status;
};

OutputReader::OutputReader(const std::filesystem::path& directory, OutputReaderOptions options)
    : OutputReader(std::span(&directory, 1), options) {}

OutputReader::OutputReader(std::span<const std::filesystem::path> directories, OutputReaderOptions options)
    : state_(std::make_unique<State>()) {
  state_->output = state_->run_operation([&] {
    return std::make_unique<storage::MergedOutput>(storage::make_directories(directories), options.allows_partial);
  });
}

OutputReader::OutputReader(OutputReader&&) noexcept = default;
OutputReader& OutputReader::operator=(OutputReader&&) noexcept = default;
OutputReader::~OutputReader() = default;

const RunIdentity& OutputReader::get_identity() const noexcept { return state_->output->get_manifest().identity; }
const std::string& OutputReader::get_metadata() const noexcept { return state_->output->get_manifest().metadata; }
std::uint64_t OutputReader::get_step_count() const noexcept { return state_->output->get_manifest().step_count; }
std::uint64_t OutputReader::get_saved_step_count() const noexcept { return state_->output->get_checkpoint().step; }

std::size_t OutputReader::read(std::span<std::byte> buffer) {
  return state_->run_operation([&] { return state_->output->read(buffer); });
}

std::uint64_t OutputReader::skip(std::uint64_t byte_count) {
  return state_->run_operation([&] { return state_->output->skip(byte_count); });
}

}  // namespace rankscan
