// The declarations with which an input was converted. Its events have lost their columns, so no other can apply later.
#pragma once

#include <span>

#include "replay/input/event_batch.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Adds an attachment to `metadata`, with the declarations of `stored_inputs` and, if it `has_text_files`, of `schema`.
void store_declarations(const Schema& schema, bool has_text_files, std::span<const InputMetadata* const> stored_inputs,
                        InputMetadata& metadata);

// Throws InputError if `schema` declares what the conversion of `metadata` has not.
void check_stored_declarations(const Schema& schema, const InputMetadata& metadata);

// Whether dates of the input may be from --date, and not from its rows.
[[nodiscard]] bool has_assigned_dates(const InputMetadata& metadata);

}  // namespace rankscan::replay
