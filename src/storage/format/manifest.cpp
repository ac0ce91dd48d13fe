#include "storage/format/manifest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "storage/format/checksum.hpp"
#include "storage/padding_hint.hpp"
#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kFormatName = "rankscan-output";
constexpr std::uint32_t kMinManifestVersion = 2;
constexpr std::uint32_t kManifestVersion = 4;
constexpr const char* kStepCountName = "step count";
// Stored ids depend on this name, which is that of the partition count's default.
constexpr const char* kPartitionCountName = "rank count";

// The JSON library copies and prints a value recursively. Returns a discarded value if `text` is nested deeper.
constexpr int kMaxJsonDepth = 512;
Json parse_json(std::string_view text, int max_depth) {
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    is_too_deep = is_too_deep || depth > max_depth;
    return !is_too_deep;
  };
  Json value = Json::parse(text, check_depth, false);
  if (is_too_deep) return Json::value_t::discarded;
  return value;
}

std::uint64_t hash_name(std::string_view name) { return compute_checksum(std::as_bytes(std::span(name))); }

std::uint64_t hash_parameter(std::uint64_t name_hash, std::string_view value) {
  return compute_checksum(std::as_bytes(std::span(value)), name_hash);
}

bool is_added_by_binding(const RunIdentity::value_type& parameter) noexcept {
  return parameter.first == detail::kCarryTypeName;
}

// Many JSON parsers round integers above 2^53.
std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }
std::uint64_t parse_id(const Json& text) { return std::stoull(text.get<std::string>(), nullptr, 16); }

// The end of the file: its last member, which is the checksum of all text before it.
std::string format_trailer(std::string_view text) {
  return fmt::format(",\n  \"checksum\": \"{:016x}\"\n}}\n", compute_checksum(std::as_bytes(std::span(text))));
}

std::string find_value(const RunIdentity& identity, const std::string& name) {
  const auto parameter = std::ranges::find(identity, name, &RunIdentity::value_type::first);
  return parameter == identity.end() ? "unset" : parameter->second;
}

// JSON has only UTF-8. The checksum keeps texts apart that differ in their other bytes.
std::string make_storable_text(const std::string& text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) return text;
  auto stored = Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace)).get<std::string>();
  return stored == text ? stored : fmt::format("{} (checksum {:016x})", stored, hash_name(text));
}

RunIdentity make_storable_identity(RunIdentity identity) {
  for (auto& [name, value] : identity) {
    name = make_storable_text(name);
    value = make_storable_text(value);
  }
  return identity;
}

// The order of the entries with one name matters, so each later one gets its number.
RunIdentity number_repeated_names(RunIdentity identity) {
  std::map<std::string, std::uint64_t> use_counts;
  for (auto& parameter : identity) {
    std::string& name = parameter.first;
    for (std::uint64_t number = 0; (number = ++use_counts[name]) > 1;) name += fmt::format(" #{}", number);
  }
  return identity;
}

std::string_view get_parameter_hint(const std::string& name) {
  if (name == kPartitionCountName)
    return "; a loop whose partition_count is the stored value resumes on any number of ranks";
  return name == kInitialChecksumName ? kPaddingHint : "";
}

Manifest parse_fields(const Json& object) {
  const bool is_version_2 = object.at("version") == 2;
  Manifest manifest{.run_id = parse_id(object.at("run_id")),
                    .identity_id = parse_id(object.at(is_version_2 ? "run_id" : "identity_id")),
                    .origin_id = is_version_2 ? 0 : parse_id(object.at("origin_id")),
                    .step_count = object.at("step_count"),
                    .partition_count = object.value("partition_count", 0U),
                    .group_host_count = object.value("group_host_count", std::uint16_t{0}),
                    .needs_commit_record = object.value("needs_commit_record", false),
                    .directory_id = parse_id(object.at("directory_id")),
                    .is_before_version_4 = object.at("version") < 4};
  for (const auto& parameter : object.at("identity").items()) {
    manifest.identity.emplace_back(parameter.key(), parameter.value().get<std::string>());
  }
  for (const Json& id : object.at("launch_ids")) manifest.launch_ids.push_back(parse_id(id));
  manifest.metadata_version = object.value("metadata_version", std::uint64_t{0});
  if (object.contains("metadata")) manifest.metadata = object["metadata"].dump();
  if (const auto parts = object.find("version_1_parts"); parts != object.end()) {
    manifest.version_1_parts = {parse_id(parts->at("identity_checksum")), parts->at("durable_step_count")};
  }
  return manifest;
}

// Builds no value, because every rank checks the metadata, which may name thousands of files or books.
class MetadataCheck : public nlohmann::detail::json_sax_acceptor<Json> {
 public:
  bool start_object(std::size_t /*size*/) { return enter_level(); }
  bool start_array(std::size_t /*size*/) { return enter_level(); }
  bool end_object() { return leave_level(); }
  bool end_array() { return leave_level(); }

  // The JSON library reads an integer of more than 64 bits as a floating-point number.
  static bool number_float(double /*value*/, const std::string& text) {
    if (text.find_first_not_of("-0123456789") != std::string::npos) return true;
    throw std::invalid_argument(
        fmt::format("the integer {} in the output's metadata exceeds 64 bits; store it as a string", text));
  }

 private:
  bool enter_level() { return ++depth_ <= kMaxJsonDepth; }
  bool leave_level() { return --depth_ >= 0; }

  int depth_ = 0;
};

// One damaged region leaves the first or the last member. A truncation or a lost write-back may leave neither.
bool is_remainder_of_manifest(std::string_view text) {
  const std::string header = fmt::format("{{\n  \"format\": \"{}\"", kFormatName);
  return text.starts_with(header) || header.starts_with(text.substr(0, text.find('\0'))) ||
         text.find("\n  \"directory_id\": \"") != std::string_view::npos;
}

bool has_damaged_manifest(const Directory& directory) try {
  std::ignore = read_manifest(directory);
  return false;
} catch (const DamagedManifest&) {
  return true;
}

// The new name is chosen before `is_selected` reads the manifest, so a concurrent job that replaces the manifest after
// that read has taken the same name, and the rename fails.
void rename_manifest(const Directory& directory, const std::string& first_name,
                     const std::function<bool()>& is_selected) {
  std::string name = first_name;
  for (int index = 1; directory.read_status(name); ++index) name = fmt::format("{}.{}", first_name, index);
  if (is_selected()) directory.rename_exclusively(kManifestName, name);
}

}  // namespace

std::uint64_t hash_identity(const RunIdentity& identity) {
  std::uint64_t hash = 0;
  for (const auto& [name, value] : identity) hash += hash_parameter(hash_name(name), value);
  return hash;
}

bool has_program_parameter(const RunIdentity& identity) noexcept {
  return !std::ranges::all_of(identity, is_added_by_binding);
}

// The program's parameters precede the step count.
bool Manifest::has_program_identity() const noexcept {
  const auto parameter = std::ranges::find_if_not(identity, is_added_by_binding);
  return parameter != identity.end() && parameter->first != kStepCountName;
}

void check_metadata(const std::string& metadata) {
  MetadataCheck check;
  if (!metadata.empty() && !Json::sax_parse(metadata, &check)) {
    throw std::invalid_argument(
        fmt::format("the output's metadata is not valid JSON of at most {} levels", kMaxJsonDepth));
  }
}

Manifest make_manifest(const OutputOptions& options, std::uint64_t step_count, int partition_count) {
  check_metadata(options.metadata);
  Manifest manifest{.identity = options.identity,
                    .step_count = step_count,
                    .partition_count = static_cast<std::uint32_t>(partition_count),
                    .needs_commit_record = true,
                    .metadata = options.metadata};
  manifest.identity.emplace_back(kStepCountName, std::to_string(step_count));
  if (!options.allows_other_rank_count)
    manifest.identity.emplace_back(kPartitionCountName, std::to_string(partition_count));
  const auto count = static_cast<std::ptrdiff_t>(manifest.identity.size());
  RunIdentity identity = manifest.identity;
  identity.insert(identity.end(), options.added_identity.begin(), options.added_identity.end());
  const RunIdentity numbered = number_repeated_names(identity);
  manifest.unordered_identity_id = hash_identity(manifest.identity);
  manifest.unordered_identity = make_storable_identity({identity.rbegin(), identity.rend()});
  manifest.identity_id = hash_identity({numbered.begin(), numbered.begin() + count});
  manifest.run_id = hash_identity(numbered);
  manifest.identity = make_storable_identity(numbered);
  manifest.added_identity.assign(manifest.identity.begin() + count, manifest.identity.end());
  manifest.has_complete_identity = options.has_complete_identity;
  manifest.variable_step_count_name = options.variable_step_count_name;
  return manifest;
}

// An id is a sum of one term for each parameter, so a candidate changes only two terms.
std::optional<std::uint64_t> find_step_count(const OutputOptions& options, std::string_view parameter_name,
                                             std::uint64_t run_id, std::uint64_t max_step_count) {
  const std::array name_hashes{hash_name(parameter_name), hash_name(kStepCountName)};
  const Manifest base = make_manifest(options, 0, 0);
  const std::uint64_t base_terms =
      hash_parameter(name_hashes[0], find_value(base.identity, std::string(parameter_name))) +
      hash_parameter(name_hashes[1], "0");
  for (std::uint64_t count = 1; count <= max_step_count; ++count) {
    const fmt::format_int digits(count);
    const std::string_view value(digits.data(), digits.size());
    const std::uint64_t change =
        hash_parameter(name_hashes[0], value) + hash_parameter(name_hashes[1], value) - base_terms;
    if (base.run_id + change == run_id || base.identity_id + change == run_id) return count;
  }
  return std::nullopt;
}

void check_same_identity(const RunIdentity& found, const RunIdentity& expected, std::string_view origin) {
  for (const RunIdentity* identity : {&expected, &found}) {
    for (const auto& parameter : *identity) {
      const std::string found_value = find_value(found, parameter.first);
      const std::string expected_value = find_value(expected, parameter.first);
      if (found_value != expected_value) {
        throw std::runtime_error(fmt::format("{} belongs to another run: its {} is {}, not {}{}", origin,
                                             parameter.first, found_value, expected_value,
                                             get_parameter_hint(parameter.first)));
      }
    }
  }
}

void check_same_run(const Manifest& found, const Manifest& expected, std::string_view origin) {
  if (found.identity_id == expected.identity_id) {
    const auto has_name = [](const RunIdentity& identity, const std::string& name) {
      return std::ranges::count(identity, name, &RunIdentity::value_type::first) != 0;
    };
    for (const auto& parameter : found.identity) {
      // Release 0.4 has stored only the last value of a repeated name.
      const std::string second_name = parameter.first + " #2";
      const bool is_last_value =
          has_name(expected.added_identity, second_name) && !has_name(found.identity, second_name);
      const RunIdentity& candidates = is_last_value ? expected.unordered_identity : expected.added_identity;
      const auto other = std::ranges::find(candidates, parameter.first, &RunIdentity::value_type::first);
      if (other != candidates.end()) check_same_identity({parameter}, {*other}, origin);
    }
    return;
  }
  // Release 0.4 has started the run of one of them, and this release has added the other's directory.
  if (found.run_id == expected.run_id) return;
  if (found.identity_id == expected.unordered_identity_id) {
    for (const auto& parameter : found.identity) {
      const auto last =
          std::ranges::find(expected.unordered_identity, parameter.first, &RunIdentity::value_type::first);
      if (last != expected.unordered_identity.end()) check_same_identity({parameter}, {*last}, origin);
    }
    return;
  }
  check_same_identity(found.identity, expected.identity, origin);
  throw std::runtime_error(fmt::format("{} belongs to another run", origin));
}

bool has_other_step_count(const Manifest& found, const Manifest& expected) {
  if (expected.variable_step_count_name.empty() || found.step_count == expected.step_count) return false;
  RunIdentity identity = found.identity;
  for (auto& [name, value] : identity) {
    if (name == kStepCountName || name == expected.variable_step_count_name)
      value = std::to_string(expected.step_count);
  }
  return std::ranges::is_permutation(identity, expected.identity);
}

void check_resumable_run(const Manifest& found, const Manifest& expected, std::string_view origin) {
  const auto has_checksum = [](const Manifest& manifest) {
    return std::ranges::count(manifest.identity, kInitialChecksumName, &RunIdentity::value_type::first) > 0;
  };
  // A run without an identity is recomputed.
  if (has_checksum(found) || !has_checksum(expected) || expected.has_complete_identity ||
      !expected.has_program_identity())
    return;
  throw std::runtime_error(fmt::format(
      "{} may belong to another run: release 0.2.0 started it, and stored neither its operator nor its initial carry. "
      "Choose another output directory or, if both are unchanged, set OutputOptions::has_complete_identity",
      origin));
}

void check_same_start(RunStart found, RunStart expected, const Manifest& run, std::string_view origin) {
  if (found.run_id != expected.run_id) {
    throw std::runtime_error(fmt::format("{} belongs to another run: its run_id is {}, not {}", origin,
                                         format_id(found.run_id), format_id(expected.run_id)));
  }
  if (found.group_host_count != expected.group_host_count) {
    throw std::runtime_error(fmt::format("{} belongs to another attempt at the run: its group_host_count is {}, not {}",
                                         origin, found.group_host_count, expected.group_host_count));
  }
  if (found.origin_id != expected.origin_id && !run.has_program_identity()) {
    throw std::runtime_error(fmt::format(
        "{} belongs to another run: another job started it, and no identity names the input of either", origin));
  }
}

std::vector<std::byte> encode_manifest(const Manifest& manifest) {
  Json object{{"format", kFormatName},
              {"version", kManifestVersion},
              {"run_id", format_id(manifest.run_id)},
              {"identity_id", format_id(manifest.identity_id)},
              {"origin_id", format_id(manifest.origin_id)},
              {"step_count", manifest.step_count},
              {"partition_count", manifest.partition_count},
              {"group_host_count", manifest.group_host_count},
              {"needs_commit_record", manifest.needs_commit_record},
              {"identity", Json::object()}};
  for (const auto& [name, value] : manifest.identity) object["identity"][name] = value;
  if (!manifest.metadata.empty()) object["metadata"] = Json::parse(manifest.metadata);
  if (manifest.metadata_version != 0) object["metadata_version"] = manifest.metadata_version;
  if (const auto& parts = manifest.version_1_parts) {
    object["version_1_parts"] = {{"identity_checksum", format_id(parts->identity_checksum)},
                                 {"durable_step_count", parts->durable_step_count}};
  }
  object["launch_ids"] = Json::array();
  for (const std::uint64_t id : manifest.launch_ids) object["launch_ids"].push_back(format_id(id));
  object["directory_id"] = format_id(manifest.directory_id);
  std::string text = object.dump(2, ' ', false, Json::error_handler_t::replace);
  text.erase(text.rfind('\n'));
  text += format_trailer(text);
  const std::span<const std::byte> bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

Manifest decode_manifest(std::span<const std::byte> content, std::string_view origin) {
  const std::string_view text(reinterpret_cast<const char*>(content.data()), content.size());
  const Json object = parse_json(text, kMaxJsonDepth + 1);
  const std::size_t trailer_offset = text.size() - std::min(text.size(), format_trailer("").size());
  const bool is_intact =
      !object.is_discarded() && text.substr(trailer_offset) == format_trailer(text.substr(0, trailer_offset));
  const bool has_other_version = object.contains("version") && object["version"].is_number() &&
                                 (object["version"] < kMinManifestVersion || object["version"] > kManifestVersion);
  // Another version may have no such checksum.
  if (!is_intact && is_remainder_of_manifest(text) && (!has_other_version || object.contains("checksum")))
    throw DamagedManifest(fmt::format("{} is truncated or corrupt; resume the run to replace it", origin));
  if (object.contains("format") && object["format"] == kFormatName && has_other_version) {
    throw std::runtime_error(fmt::format("{} has format version {}, and this program reads 2 to {}", origin,
                                         object["version"].dump(), kManifestVersion));
  }
  if (!object.is_discarded() && (!object.contains("format") || object["format"] != kFormatName))
    throw std::runtime_error(fmt::format("{} is not the manifest of a rankscan output directory", origin));
  // Nothing shows that it is not another program's file.
  if (!is_intact)
    throw std::runtime_error(fmt::format("{} is truncated or corrupt. Delete it and resume the run", origin));
  try {
    return parse_fields(object);
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} is not a valid manifest: {}", origin, error.what()));
  }
}

std::optional<Manifest> read_manifest(const Directory& directory) {
  const std::optional<std::vector<std::byte>> content = directory.read_file(kManifestName);
  if (!content) return std::nullopt;
  return decode_manifest(*content, directory.get_path(kManifestName));
}

std::optional<Manifest> read_intact_manifest(const Directory& directory) try {
  return read_manifest(directory);
} catch (const DamagedManifest&) {
  return std::nullopt;
}

std::string format_retired_manifest_name(std::uint64_t run_id) {
  return fmt::format("{}.{}", kManifestName, format_id(run_id));
}

void retire_manifest(const Directory& directory, RunStart start) {
  rename_manifest(directory, format_retired_manifest_name(start.run_id), [&] {
    const std::optional<Manifest> manifest = read_manifest(directory);
    return manifest && manifest->get_start().get_block_key() == start.get_block_key();
  });
}

void publish_manifest(const Directory& directory, Manifest manifest) {
  manifest.directory_id = generate_random_id();
  directory.create();
  if (has_damaged_manifest(directory))
    rename_manifest(directory, fmt::format("{}.damaged", kManifestName),
                    [&] { return has_damaged_manifest(directory); });
  directory.publish_file(kManifestName, encode_manifest(manifest));
}

bool has_outdated_metadata(const Manifest& stored, const std::string& metadata) {
  return stored.needs_commit_record && !metadata.empty() && stored.metadata != metadata &&
         stored.metadata != Json::parse(metadata).dump();
}

void update_manifest(const Directory& directory, const std::string& metadata, std::uint64_t metadata_version) try {
  std::optional<Manifest> manifest = read_intact_manifest(directory);
  if (!manifest) return;
  const bool is_outdated = has_outdated_metadata(*manifest, metadata);
  if (!is_outdated && manifest->metadata_version >= metadata_version && !manifest->is_before_version_4) return;
  if (is_outdated) manifest->metadata = metadata;
  manifest->metadata_version = metadata_version;
  directory.publish_file(kManifestName, encode_manifest(*manifest), ExistingFile::kReplace);
} catch (const std::system_error& error) {
  // No block can be added to a read-only directory, in which a resume may still verify a finished run.
  if (!is_write_forbidden(error)) throw;
}

}  // namespace rankscan::storage
