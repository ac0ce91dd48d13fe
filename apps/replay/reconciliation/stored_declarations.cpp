#include "replay/reconciliation/stored_declarations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// One block with the ascending hashes. A change of ColumnDeclaration's fields needs another name.
constexpr const char* kAttachmentName = "declarations-1";
// Present, with one block, if a conversion has had --date.
constexpr const char* kAssignedDatesAttachmentName = "assigned-dates-1";

struct Declaration {
  std::string description;  // For messages.
  std::uint64_t hash = 0;
};

std::vector<Declaration> list_declarations(const Schema& schema) {
  std::vector<Declaration> declarations;
  for (ColumnDeclaration column : schema.columns) {
    const std::string name = std::exchange(column.name, normalize_name(column.name));
    column.is_optional = false;
    declarations.push_back(
        {fmt::format("this declaration of column {}", quote_value(name)), hash_bytes(encode_fields(column))});
  }
  for (ColumnUnit unit : schema.column_units) {
    const std::string name = std::exchange(unit.column, normalize_name(unit.column));
    declarations.push_back({fmt::format("the {} of column {}", unit.is_zone ? "zone" : "currency", quote_value(name)),
                            hash_bytes(encode_fields(unit))});
  }
  for (const auto& [is_set, name] : {std::pair{schema.has_signed_quantities, "--signed-quantities"},
                                     {schema.has_opposite_cancellations, "opposite_cancellations"},
                                     {schema.reinstates_cancelled_trades, "reinstate_cancelled"}}) {
    if (is_set) declarations.push_back({name, hash_bytes(std::as_bytes(std::span(std::string_view(name))))});
  }
  return declarations;
}

// Returns nullopt for generated events, and for an input of release 0.4.0 or earlier.
std::optional<std::vector<std::uint64_t>> load_hashes(const InputMetadata& metadata) {
  const auto attachment = metadata.attachments.find(kAttachmentName);
  if (attachment == metadata.attachments.end()) return std::nullopt;
  BlockList blocks = attachment->second;
  auto hashes =
      blocks.has_next_block() ? decode_fields<std::vector<std::uint64_t>>(blocks.read_next_block()) : std::nullopt;
  if (!hashes) throw InputError("the stored declarations of the input are corrupt; copy or convert it again");
  return hashes;
}

[[noreturn]] void throw_late_declaration(std::string_view description) {
  throw InputError(
      fmt::format("the input is already converted without {}, which cannot apply now; convert the CSV files again with "
                  "it, or omit it",
                  description));
}

// Without stored declarations, only the names of the books show that their accounts have not been netted.
void check_netted_accounts(const Schema& schema, std::span<const std::string> book_names) {
  if (book_names.empty() || split_book_name(book_names[0]).account.empty() || schema.declares_role(Role::kAccount))
    return;
  for (const ColumnDeclaration& column : schema.columns) {
    if (is_ignored_account(column)) throw_late_declaration(fmt::format("--ignore-column {}", quote_value(column.name)));
  }
}

}  // namespace

void store_declarations(const Schema& schema, bool has_text_files, std::span<const InputMetadata* const> stored_inputs,
                        InputMetadata& metadata) {
  if ((has_text_files && !schema.date.empty()) ||
      std::ranges::any_of(stored_inputs, [](const InputMetadata* input) { return has_assigned_dates(*input); })) {
    metadata.attachments[kAssignedDatesAttachmentName].append_block(encode_fields(std::vector<std::uint64_t>()));
  }
  std::vector<std::uint64_t> hashes;
  if (has_text_files) std::ranges::transform(list_declarations(schema), std::back_inserter(hashes), &Declaration::hash);
  for (const InputMetadata* const input : stored_inputs) {
    const std::optional<std::vector<std::uint64_t>> stored_hashes = load_hashes(*input);
    if (!stored_hashes) return;
    hashes.insert(hashes.end(), stored_hashes->begin(), stored_hashes->end());
  }
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  metadata.attachments[kAttachmentName].append_block(encode_fields(hashes));
}

bool has_assigned_dates(const InputMetadata& metadata) {
  return metadata.attachments.contains(kAssignedDatesAttachmentName);
}

void check_stored_declarations(const Schema& schema, const InputMetadata& metadata) {
  const std::optional<std::vector<std::uint64_t>> hashes = load_hashes(metadata);
  if (!hashes) return check_netted_accounts(schema, metadata.book_names);
  for (const Declaration& declaration : list_declarations(schema)) {
    if (std::ranges::count(*hashes, declaration.hash) == 0) throw_late_declaration(declaration.description);
  }
}

}  // namespace rankscan::replay
