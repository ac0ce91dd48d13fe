#include <filesystem>
#include <memory>
#include <vector>

#include "c_api/handles.hpp"
#include "c_api/structures.hpp"
#include "rankscan/output.hpp"

struct rankscan_output_reader {
  rankscan::OutputReader reader;
  std::vector<rankscan_identity_entry> identity;  // Refers to the strings of `reader`.
};

using namespace rankscan;
using namespace rankscan::c_api;

namespace {

rankscan_code open_reader(const char* const* directories, size_t directory_count, OutputReaderOptions options,
                          rankscan_output_reader** reader) {
  return invoke_guarded([&] {
    dereference_argument(reader, "reader") = nullptr;
    std::vector<std::filesystem::path> paths;
    for (const char* directory : std::span(&dereference_argument(directories, "directories"), directory_count)) {
      paths.emplace_back(&dereference_argument(directory, "an element of directories"));
    }
    auto opened = std::make_unique<rankscan_output_reader>(rankscan_output_reader{OutputReader(paths, options), {}});
    for (const auto& [name, value] : opened->reader.get_identity()) {
      opened->identity.push_back({name.c_str(), value.c_str()});
    }
    *reader = opened.release();
    return Status();
  });
}

}  // namespace

rankscan_code rankscan_open_output(const char* const* directories, size_t directory_count,
                                   rankscan_output_reader** reader) {
  return open_reader(directories, directory_count, {}, reader);
}

rankscan_code rankscan_open_partial_output(const char* const* directories, size_t directory_count,
                                           rankscan_output_reader** reader) {
  return open_reader(directories, directory_count, {.allows_partial = true}, reader);
}

rankscan_code rankscan_get_output_description(const rankscan_output_reader* reader,
                                              rankscan_output_description* description) {
  return invoke_guarded([&] {
    const OutputReader& source = dereference_argument(reader, "reader").reader;
    write_structure(description, "description",
                    {.step_count = source.get_step_count(),
                     .saved_step_count = source.get_saved_step_count(),
                     .identity = reader->identity.data(),
                     .identity_count = reader->identity.size(),
                     .metadata = source.get_metadata().c_str()});
    return Status();
  });
}

rankscan_code rankscan_read_output(rankscan_output_reader* reader, void* buffer, size_t byte_count,
                                   size_t* read_count) {
  return invoke_guarded([&] {
    dereference_argument(read_count, "read_count") = 0;
    auto* bytes = static_cast<std::byte*>(buffer);
    if (byte_count != 0) dereference_argument(bytes, "buffer");
    *read_count = dereference_argument(reader, "reader").reader.read({bytes, byte_count});
    return Status();
  });
}

rankscan_code rankscan_skip_output(rankscan_output_reader* reader, uint64_t byte_count, uint64_t* skipped_count) {
  return invoke_guarded([&] {
    dereference_argument(skipped_count, "skipped_count") = 0;
    *skipped_count = dereference_argument(reader, "reader").reader.skip(byte_count);
    return Status();
  });
}

void rankscan_close_output(rankscan_output_reader* reader) { delete reader; }
