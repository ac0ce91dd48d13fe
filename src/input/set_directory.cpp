#include "input/set_directory.hpp"

#include <algorithm>
#include <functional>
#include <set>

#include "input/set_claim.hpp"

namespace rankscan::input {
namespace {

void remove_files(const storage::Directory& directory, const std::function<bool(const SetFileName&)>& is_selected) {
  for (const std::string& name : directory.list_files()) {
    const std::optional<SetFileName> file = parse_set_file_name(name);
    if (file && is_selected(*file)) directory.remove_file(name);
  }
}

// Returns true if the file `name` then has the record, and false if it has that of another origin.
bool try_publish_record(const storage::Directory& directory, const std::string& name, const SetRecord& record) {
  std::optional<SetRecord> stored = read_set_record(directory, name);
  if (stored && stored->origin_id != record.origin_id) return false;
  if (stored && stored->compute_content_hash() == record.compute_content_hash()) {
    directory.sync();
    return true;
  }
  directory.create();
  if (directory.read_status(name)) {
    // A concurrent job may have created it just now.
    stored = read_set_record(directory, name);
    if (stored && stored->origin_id != record.origin_id) return false;
    directory.remove_file(name);
  }
  directory.publish_file(name, encode_set_record(record));
  stored = read_set_record(directory, name);
  if (!stored) throw std::system_error(EIO, std::generic_category(), "cannot read back " + directory.get_path(name));
  return stored->origin_id == record.origin_id;
}

// A damaged record may be that of any origin.
bool may_be_committed(const storage::Directory& directory, std::uint64_t key, std::uint64_t origin_id) {
  if (directory.read_status(format_record_name(key, origin_id))) return true;
  if (!directory.read_status(format_record_name(key))) return false;
  const std::optional<SetRecord> record = read_set_record(directory, format_record_name(key));
  return !record || record->origin_id == origin_id;
}

// If this process dies during a removal, the claim lets a later job finish it. A full disk must not prevent the
// removal.
void claim_for_removal(const storage::Directory& directory, std::uint64_t key, std::uint64_t origin_id) try {
  std::ignore = directory.create_file(format_claim_name(key, origin_id, {}));
} catch (const std::system_error& error) {
  if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) throw;
}

}  // namespace

void publish_set_record(const storage::Directory& directory, const SetRecord& record) {
  const std::uint64_t key = record.definition.compute_key();
  const std::string second_name = format_record_name(key, record.origin_id);
  if (directory.read_status(second_name) || !try_publish_record(directory, format_record_name(key), record)) {
    try_publish_record(directory, second_name, record);
  }
}

void remove_claims(const storage::Directory& directory, std::uint64_t origin_id) {
  remove_files(directory, [&](const SetFileName& file) {
    return file.kind == SetFileKind::kClaim && file.origin_id == origin_id;
  });
}

void remove_sets(const storage::Directory& directory, std::span<const std::uint64_t> origin_ids) {
  const auto is_listed = [&](std::optional<std::uint64_t> id) { return std::ranges::count(origin_ids, id) != 0; };
  std::set<std::uint64_t> first_record_keys;
  for (const std::string& name : directory.list_files()) {
    const std::optional<SetFileName> file = parse_set_file_name(name);
    if (!file || file->kind != SetFileKind::kRecord) continue;
    std::optional<std::uint64_t> origin_id = file->origin_id;
    if (const std::optional<SetRecord> record = origin_id ? std::nullopt : read_set_record(directory, name)) {
      origin_id = record->origin_id;
    }
    if (!origin_id || !is_listed(origin_id)) continue;
    claim_for_removal(directory, file->key, *origin_id);
    directory.remove_file(name);
    directory.sync();
    if (!file->origin_id) first_record_keys.insert(file->key);
  }
  remove_files(directory, [&](const SetFileName& file) {
    if (file.kind == SetFileKind::kRecord || file.kind == SetFileKind::kClaim) return false;
    return file.origin_id ? is_listed(file.origin_id)
                          : file.kind == SetFileKind::kData && first_record_keys.contains(file.key);
  });
  for (const std::uint64_t origin_id : origin_ids) remove_claims(directory, origin_id);
}

void complete_replacement(const storage::Directory& directory, const SetRecord& record,
                          std::span<const std::uint64_t> replaced_origin_ids) {
  remove_sets(directory, replaced_origin_ids);
  const std::uint64_t key = record.definition.compute_key();
  const std::string second_name = format_record_name(key, record.origin_id);
  if (directory.read_status(second_name) && try_publish_record(directory, format_record_name(key), record)) {
    directory.remove_file(second_name);
  }
}

void remove_abandoned_sets(const storage::Directory& directory, SetWriter writer,
                           std::span<const std::uint64_t> kept_origin_ids) {
  for (const std::string& name : directory.list_files()) {
    const std::optional<SetFileName> claim = parse_set_file_name(name);
    if (!claim || claim->kind != SetFileKind::kClaim || !claim->origin_id) continue;
    const std::uint64_t origin_id = *claim->origin_id;
    if (std::ranges::count(kept_origin_ids, origin_id) != 0) continue;
    if (claim->writer.job_id == writer.job_id && claim->writer.member_hash != writer.member_hash) continue;
    try {
      const std::optional<storage::DirectoryFile> lock = lock_abandoned_claim(directory, name);
      if (!lock || may_be_committed(directory, claim->key, origin_id)) continue;
      if (claim->writer.job_id != writer.job_id && has_running_agent(directory, name)) continue;
      remove_files(directory, [&](const SetFileName& file) {
        return file.origin_id == origin_id &&
               (file.kind == SetFileKind::kData || file.kind == SetFileKind::kRecordDraft);
      });
      directory.remove_file(name);
    } catch (const std::system_error& error) {
      if (!storage::is_write_forbidden(error)) throw;  // They may be another user's.
    }
  }
}

}  // namespace rankscan::input
