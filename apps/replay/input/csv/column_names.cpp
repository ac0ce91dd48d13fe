#include "replay/input/csv/column_names.hpp"

#include <algorithm>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

template <typename Predicate>
bool has_word(std::string_view list, const Predicate& predicate) {
  while (!list.empty()) {
    const std::string_view word = list.substr(0, list.find(' '));
    if (predicate(word)) {
      return true;
    }
    list.remove_prefix(std::min(word.size() + 1, list.size()));
  }
  return false;
}

// Words that column names join to others.
constexpr std::string_view kJoinedWords =
    "IS WAS HAS FLAG FLG IND YN BY AT ID NO CODE TYPE STATUS STATE REASON NAME DESC TEXT TRADE TRD EXEC EXECUTION FILL "
    "ORDER DEAL TRANSACTION TXN ROW RECORD BROKER USER DATE TIME STAMP TS ZEIT DATUM LONG SHORT BUY SELL POS POSITION "
    "QTY QUANTITY SHARES UNITS AMOUNT VALUE TOTAL NET GROSS MARKET BOOK";

// The shorter a word is, the more often it is a part of another by chance, so the more boundaries it needs.
bool is_word_of_token(std::string_view word, std::string_view token) {
  for (std::size_t index = token.find(word); index != std::string_view::npos; index = token.find(word, index + 1)) {
    const std::string_view prefix = token.substr(0, index);
    const std::string_view suffix = token.substr(index + word.size());
    const bool has_start =
        prefix.empty() || has_word(kJoinedWords, [&](std::string_view other) { return prefix.ends_with(other); });
    const bool has_end =
        suffix.empty() || has_word(kJoinedWords, [&](std::string_view other) { return suffix.starts_with(other); });
    const bool is_adjective = suffix.starts_with("ABLE") || suffix.starts_with("LABLE");
    if ((has_start || word.size() >= 7) && (has_end || (word.size() >= 5 && !is_adjective))) {
      return true;
    }
  }
  return false;
}

std::string_view remove_id_suffix(std::string_view name) {
  std::string_view noun = name;
  has_word("ID NO NR NUM NUMBER NUMMER CODE", [&](std::string_view suffix) {
    noun.remove_suffix(noun.ends_with(suffix) ? suffix.size() : 0);
    return noun.size() < name.size();
  });
  return noun;
}

}  // namespace

bool NamePattern::matches_name(std::string_view column_name) const {
  const std::string name = normalize_name(column_name);
  const auto is_part = [&](std::string_view word) { return name.find(word) != std::string::npos; };
  return has_word(names, [&](std::string_view word) { return word == name; }) ||
         (has_word(parts, is_part) && !has_word(excluded_parts, is_part));
}

bool WordList::contains_word(std::string_view word) const {
  return has_word(words, [&](std::string_view entry) {
    return entry.ends_with('*') ? word.starts_with(entry.substr(0, entry.size() - 1)) : word == entry;
  });
}

bool WordList::contains_any(std::span<const std::string> candidates) const {
  return std::ranges::any_of(candidates, [&](const std::string& word) { return contains_word(word); });
}

bool WordList::occurs_in_name(std::string_view column_name) const {
  return std::ranges::any_of(split_words(column_name), [&](const std::string& token) {
    return has_word(words, [&](std::string_view word) { return is_word_of_token(word, token); });
  });
}

bool has_owner_measure_word(std::string_view column_name) {
  return column_name.find('%') != std::string_view::npos ||
         NamePattern{"", "OFACC OFPORT PERCENT PCT WEIGHT SHARE TOTAL"}.matches_name(column_name);
}

bool has_owner_attribute_word(std::string_view column_name) {
  return has_owner_measure_word(column_name) ||
         NamePattern{"", "DESC TITLE HOLDER STATUS MANAGER GROUP"}.matches_name(column_name);
}

bool is_owner_id_name(std::string_view column_name) {
  const std::string name = normalize_name(column_name);
  const std::string_view noun = remove_id_suffix(name);
  const bool has_id_suffix = noun.size() < name.size();
  if (WordList{"ACC CLIENT CUSTOMER OWNER KONTO DEPOT"}.contains_word(noun)) {
    return true;
  }
  return kOwnerNames.matches_name(name) &&
         has_word(kOwnerNames.parts, [&](std::string_view word) { return noun.ends_with(word); }) &&
         (has_id_suffix || !has_owner_measure_word(column_name));
}

bool is_owner_name(std::string_view column_name) {
  return kOwnerNames.matches_name(column_name) || is_owner_id_name(column_name);
}

OwnerRole parse_owner_role(std::string_view column_name) {
  constexpr auto kSynonyms = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"ACCOUNT", "ACC"}, {"ACCT", "ACC"}, {"KONTO", "ACC"}, {"CUSTOMER", "CLIENT"}});
  if (has_owner_measure_word(column_name) && !is_owner_id_name(column_name)) {
    return {};
  }
  const std::string name = normalize_name(column_name);
  OwnerRole role{std::string(remove_id_suffix(name))};
  role.has_id_suffix = role.noun != name || column_name.ends_with('#');
  for (const auto& [word, synonym] : kSynonyms) {
    if (const std::size_t index = role.noun.find(word); index != std::string::npos) {
      role.noun.replace(index, word.size(), synonym);
    }
  }
  return role;
}

std::size_t find_same_column(std::string_view name, std::span<const std::string> own_names,
                             std::span<const std::string> other_names) {
  auto match =
      std::ranges::find_if(other_names, [&](std::string_view other) { return equals_ignoring_case(name, other); });
  const auto is_similar = [&](std::string_view other) {
    return normalize_name(name) == normalize_name(other) &&
           std::ranges::count(name, '%') == std::ranges::count(other, '%');
  };
  if (match == other_names.end() && std::ranges::count_if(own_names, is_similar) <= 1) {
    match = std::ranges::find_if(other_names, is_similar);
  }
  return match - other_names.begin();
}

bool is_whole_amount_name(std::string_view column_name) {
  const std::string name = normalize_name(column_name);
  const auto is_first_word = [&](std::string_view word) { return name.starts_with(word); };
  return name.find("COSTS") == std::string::npos &&
         (has_word("AMOUNT TOTAL VALUE DEBIT CREDIT BASE LOCAL", is_first_word) ||
          WordList{"NET GROSS PROCEEDS NOTIONAL PRINCIPAL CONSIDERATION CASH TRADE TRANSACTION DEAL EXEC EXECUTED "
                   "EXECUTION FILL FILLED SETTL PAYMENT PAID DIVIDEND PURCHASE SALE"}
              .occurs_in_name(column_name));
}

bool is_null_value(std::string_view text) {
  constexpr auto kNullValues = std::to_array<std::string_view>(
      {"N/A", "NA", "N.A.", "#N/A", "<NA>", "NAN", "NONE", "NIL", "NULL", "(NULL)", "<NULL>", "[NULL]", "\\N"});
  return is_empty_field(text) ||
         std::ranges::any_of(kNullValues, [&](std::string_view value) { return equals_ignoring_case(text, value); });
}

bool is_absent_name(std::string_view value) {
  constexpr auto kPlaceholderWords = std::to_array<std::string_view>({"NULL", "null", "NaN", "nan", "None"});
  return is_null_value(value) &&
         (!std::ranges::all_of(value, is_letter) || std::ranges::count(kPlaceholderWords, value) > 0);
}

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words;
  char previous = ' ';
  const auto is_in_word = [](char character) {
    return is_letter(character) || is_digit(character) || static_cast<unsigned char>(character) > '\x7F';
  };
  for (const char character : text) {
    if (is_in_word(character)) {
      if (!is_in_word(previous) || (to_upper(previous) != previous && character >= 'A' && character <= 'Z')) {
        words.emplace_back();
      }
      words.back() += to_upper(character);
    }
    previous = character;
  }
  return words;
}

}  // namespace rankscan::replay
