#include "replay/schema/vocabulary.hpp"

#include <algorithm>
#include <array>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// Each list has normalised words between single spaces.
std::string_view remove_first_word(std::string_view& list) {
  const std::string_view word = list.substr(0, list.find(' '));
  list.remove_prefix(std::min(word.size() + 1, list.size()));
  return word;
}

struct RoleNames {
  Role role;
  std::string_view name;
  std::string_view column_names{};
  std::string_view fallback_names{};
};

constexpr std::array<RoleNames, kRoleCount> kRoles{{
    {Role::kSymbol, "symbol", "SYMBOL SYM TICKER TICKERSYMBOL TRADINGSYMBOL",
     "INSTRUMENT SECURITY PRODUCT PRODUCTID PAIR MARKET ISIN BOOK"},
    {Role::kAccount, "account", "ACCOUNT ACCOUNTID ACCOUNTNO ACCOUNTNUMBER"},
    {Role::kSide, "side", "SIDE BUYSELL BS TRADESIDE", "DIRECTION ACTION TYPE TRADETYPE EVENT"},
    {Role::kQuantity, "quantity", "QUANTITY QTY SHARES UNITS TRADEQUANTITY TRADEQTY LASTQTY FILLQTY",
     "SIZE AMOUNT VOLUME VOL FILLED FILLEDQTY EXECUTEDQTY"},
    {Role::kPrice, "price", "PRICE PX UNITPRICE TRADEPRICE EXECUTIONPRICE LASTPX FILLPRICE", "RATE"},
    {Role::kMultiplier, "multiplier", "MULTIPLIER CONTRACTMULTIPLIER"},
    {Role::kFee, "fee"},
    {Role::kAmount, "amount"},
    {Role::kCharge, "charge"},
    {Role::kCurrency, "currency", "CURRENCY CCY"},
    {Role::kDate, "date", "DATE TRADEDATE"},
    {Role::kTime, "time", "TIME TIMESTAMP DATETIME TRADETIME EXECUTIONTIME TRANSACTTIME TIMEUTC"},
    {Role::kZone, "zone", "TIMEZONE TZ"},
    {Role::kOriginalTime, "original-time"},
    {Role::kSequence, "sequence", "SEQUENCE SEQUENCENUMBER SEQ"},
    {Role::kAction, "action", "STATUS EXECTYPE"},
    {Role::kKey, "key", "TRADEID EXECID EXECUTIONID", "ID TRANSACTIONID"},
    {Role::kReference, "reference", "EXECREFID ORIGINALTRADEID"},
    {Role::kKeyScope, "key-scope", "VENUE EXCHANGE"},
    {Role::kKeep, "keep"},
    {Role::kIgnore, "ignore"},
}};

constexpr std::string_view kGeneralNames = "DATE TIME TIMESTAMP DATETIME TIMEUTC TRADEID";

struct SideNames {
  SideMeaning side;
  std::string_view name;
  std::string_view codes;
};

// "Buy limit" is absent, because it names a pending order.
constexpr auto kSides = std::to_array<SideNames>({
    {{EventKind::kTrade, false},
     "buy",
     "BUY B BOT BOUGHT BUYTOCOVER BUYTOOPEN BUYTOCLOSE BUYMARKET MARKETBUY LIMITBUY STOPBUY STOPLIMITBUY"},
    {{EventKind::kTrade, true},
     "sell",
     "SELL S SLD SOLD SELLSHORT SHORTSELL SELLTOOPEN SELLTOCLOSE SELLMARKET MARKETSELL LIMITSELL STOPSELL "
     "STOPLIMITSELL"},
    {{EventKind::kFinancing}, "financing", "FINANCING"},
    {{EventKind::kDividend}, "dividend", "DIVIDEND CASHDIVIDEND DIVIDENDORDINARY DIVIDENDDIVIDEND"},
    {{EventKind::kSplit}, "split", "SPLIT"},
    {{EventKind::kFeeSettlement}, "fee-settlement", "FEESETTLEMENT SETTLEFEES"},
    {{EventKind::kCloseOut}, "close-out", "CLOSEOUT"},
});

struct ActionNames {
  RowAction action;
  std::string_view name;
  std::string_view codes{};
  std::string_view fix_code{};
};

// "Cancelled" is absent, because it may describe an order, a cancellation or the cancelled trade.
constexpr auto kActions = std::to_array<ActionNames>({
    {RowAction::kBook, "book", "TRADE FILL FILLED EXECUTED SETTLED COMPLETED DONE", "F"},
    {RowAction::kCancel, "cancel", "TRADECANCEL TRADEBUST TRADEBREAK", "H"},
    {RowAction::kReverse, "reverse"},
    {RowAction::kCorrect, "correct", "TRADECORRECT", "G"},
    {RowAction::kSkip, "skip"},
});

constexpr auto kNullWords = std::to_array<std::string_view>({"NA", "NAN", "NONE", "NIL", "NULL"});

}  // namespace

bool contains_word(std::string_view list, std::string_view word) {
  while (!list.empty()) {
    if (remove_first_word(list) == word) return true;
  }
  return false;
}

std::optional<DocumentedName> find_documented_name(std::string_view column_name) {
  if (column_name.find('%') != std::string_view::npos) return std::nullopt;  // A percentage needs a multiplier.
  const std::string name = normalize_name(column_name);
  for (const RoleNames& names : kRoles) {
    if (const bool is_fallback = contains_word(names.fallback_names, name);
        is_fallback || contains_word(names.column_names, name)) {
      return DocumentedName{names.role, is_fallback, contains_word(kGeneralNames, name)};
    }
  }
  return std::nullopt;
}

std::optional<SideMeaning> find_documented_side(std::string_view value) {
  const std::string code = normalize_name(value);
  const auto* const names =
      std::ranges::find_if(kSides, [&](const SideNames& side) { return contains_word(side.codes, code); });
  return names == kSides.end() ? std::nullopt : std::optional(names->side);
}

std::optional<RowAction> find_documented_action(std::string_view value, std::string_view column_name) {
  const std::string code = normalize_name(value);
  for (const ActionNames& names : kActions) {
    if (contains_word(names.codes, code) ||
        (contains_word(names.fix_code, code) && normalize_name(column_name) == "EXECTYPE")) {
      return names.action;
    }
  }
  return std::nullopt;
}

std::vector<std::string> complete_documented_codes(std::string_view prefix) {
  const std::string letters = normalize_name(prefix);
  std::vector<std::string> completions;
  const auto add_completions = [&](std::string_view list) {
    while (!list.empty()) {
      if (const std::string_view code = remove_first_word(list);
          code.size() > letters.size() && code.starts_with(letters)) {
        completions.emplace_back(prefix).append(code.substr(letters.size()));
      }
    }
  };
  for (const SideNames& names : kSides) add_completions(names.codes);
  for (const ActionNames& names : kActions) {
    add_completions(names.codes);
    add_completions(names.fix_code);
  }
  std::ranges::for_each(kNullWords, add_completions);
  return completions;
}

std::string_view get_role_name(Role role) { return std::ranges::find(kRoles, role, &RoleNames::role)->name; }

bool is_ignored_account(const ColumnDeclaration& column) {
  const std::optional<DocumentedName> name = find_documented_name(column.name);
  return column.roles.contains(Role::kIgnore) && name && name->role == Role::kAccount;
}

std::string_view get_action_name(RowAction action) {
  return std::ranges::find(kActions, action, &ActionNames::action)->name;
}

std::string_view get_side_name(const SideMeaning& side) {
  return std::ranges::find(kSides, side, &SideNames::side)->name;
}

std::map<std::string_view, char> get_separator_names() { return {{"point", '.'}, {"comma", ','}}; }

std::map<std::string_view, Escape> get_escape_names() {
  return {{"double", Escape::kDouble}, {"backslash", Escape::kBackslash}, {"none", Escape::kNone}};
}

std::map<std::string_view, DateLayout> get_date_layout_names() {
  return {{"day-first", DateLayout::kDayFirst},
          {"month-first", DateLayout::kMonthFirst},
          {"year-first", DateLayout::kYearFirst}};
}

bool is_documented_null(std::string_view value, bool is_name) {
  static constexpr auto kMarkers = std::to_array<std::string_view>(
      {"\\N", "NULL", "null", "(null)", "N/A", "n/a", "<NA>", "NaN", "nan", "NaT", "None"});
  return is_empty_field(value) || std::ranges::count(kMarkers, value) > 0 ||
         (!is_name &&
          std::ranges::any_of(kNullWords, [&](std::string_view word) { return equals_ignoring_case(value, word); }));
}

std::string replace_wide_marks(std::string_view name) {
  std::string text(name);
  for (const auto& [mark, replacement] : {std::pair<std::string_view, std::string_view>("（", "("),
                                          {"）", ")"},
                                          {"【", "["},
                                          {"】", "]"},
                                          {"＋", "+"},
                                          {"－", "-"},
                                          {kNoBreakSpace, " "}}) {
    for (std::size_t offset = 0; (offset = text.find(mark, offset)) != std::string::npos;)
      text.replace(offset, mark.size(), replacement);
  }
  return text;
}

}  // namespace rankscan::replay
