#include "replay/input/csv/row_mark.hpp"

#include <algorithm>
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::array<std::pair<NamePattern, RowStatus>, 5> kStatuses{{
    {{"FILLED FILL FULLYFILLED EXECUTED TRADE TRADED DONE COMPLETE COMPLETED SETTLED CLEARED MATCHED CONFIRMED BOOKED "
      "SUCCESS OK"},
     RowStatus::kExecuted},
    {{"PARTIAL PARTIALFILL PARTIALFILLED PARTIALLYFILLED PARTFILLED PARTIALLYEXECUTED"}, RowStatus::kPartlyExecuted},
    {{"TRADECANCEL TRADECANCELLATION CANCELTRADE TRADEBUST TRADEBREAK BUST"}, RowStatus::kTradeCancellation},
    // A past participle may mark the cancelled trade itself, or a second row that cancels it.
    {{"TRADECORRECT TRADECORRECTION TRADECORRECTED TRADEAMEND TRADEAMENDMENT CORRECT CORRECTION CORRECTED AMEND "
      "AMENDMENT "
      "BUSTED TRADEBUSTED BUSTEDTRADE TRADECANCELLED TRADECANCELED CANCELLEDTRADE CANCELEDTRADE"},
     RowStatus::kTradeCorrection},
    {{"CANCEL CANCELLATION CANCELLED CANCELED PARTIALLYCANCELLED PARTIALLYCANCELED EXPIRED REJECTED DONEFORDAY"},
     RowStatus::kEnded},
}};

constexpr std::array<std::pair<NamePattern, DetailLevel>, 4> kDetailLevels{{
    {{"ORDER PARENT PARENTORDER ORDERSUMMARY ORDERTOTAL"}, DetailLevel::kOrder},
    {{"ALLOCATION"}, DetailLevel::kAllocation},
    {{"LOT CLOSEDLOT TAXLOT"}, DetailLevel::kLot},
    {{"SUMMARY SYMBOLSUMMARY ASSETSUMMARY SUBTOTAL SUBTOTALS TOTAL TOTALS GRANDTOTAL AGGREGATE"},
     DetailLevel::kSummary},
}};

// Returns the first enumerator if no pattern matches.
template <typename Value, std::size_t kSize>
Value find_value(const std::array<std::pair<NamePattern, Value>, kSize>& table, std::string_view text) {
  const auto entry =
      std::ranges::find_if(table, [&](const auto& candidate) { return candidate.first.matches_name(text); });
  return entry == table.end() ? Value{} : entry->second;
}

constexpr std::size_t kMinSentenceWordCount = 4;

// A type that is in none of these lists is not accepted for that reason: see RowSelector::check_unknown_type.
constexpr WordList kOrderChangeWords{
    "CANC CANCEL* CXL CXLD CNCL REJECT* REPLACE* DELETE DELETED DELETION MODIFY MODIFIED FAILED AMENDED"};
constexpr WordList kTradeChangeWords{
    "REVERSAL REVERSE REVERSED VOID VOIDED BUST BUSTED CORRECT CORRECTED CORRECTION AMEND AMENDMENT STORN* ANNUL* "
    "REBOOK* REVERSES VOIDS BUSTS CORRECTS AMENDS"};
// The terms of an order or an instrument, which change no other row.
constexpr NamePattern kTermPhrases{
    "",
    "IMMEDIATEORCANCEL TILCANCEL TILLCANCEL CANCELSOTHER CANCELSTHEOTHER CANCELONDISCONNECT "
    "REVERSESPLIT REVERSESTOCKSPLIT REVERSEREPO RISKREVERSAL"};
constexpr WordList kOrderFlagWords{"CANC CANCEL CANCELLED CANCELED CANCELLATION CXL CXLD CNCL DELETE DELETED REJECTED"};
constexpr WordList kTradeFlagWords{
    "REVERSAL REVERSED VOID VOIDED BUST BUSTED STORNO STORNIERT STORNIERUNG CORRECTED CORRECTION ANNULLED REBOOKED"};
// A trade that stands may have the time or the author of its latest amendment.
constexpr NamePattern kAmendmentFlagNames{"", "AMENDED AMENDMENT REPLACED", "DATE TIME LAST EDBY EDAT EDON"};
constexpr WordList kPurchaseWords{"BUY BOUGHT BOT PURCHASE PURCHASED"};
constexpr WordList kSaleWords{"SELL SOLD SLD SALE"};
constexpr WordList kExecutionWords{"TRADE TRADES TRADED FILL FILLED EXEC EXECUTED EXECUTION NEW NEWT"};
constexpr WordList kFillWords{"TRADE TRADES TRADED FILL FILLED EXEC EXECUTED EXECUTION"};
constexpr WordList kOrderStageWords{"NEW ORDER EXPIR*"};
constexpr WordList kOtherEventWords{"DIVIDEND* DIV SPLIT FINANCING INTEREST FEE FEES TAX DEPOSIT WITHDRAWAL TRANSFER"};
constexpr WordList kTypeWords{
    "PARTIAL PARTIALLY FULL REGULAR NORMAL STANDARD WAY BLOCK CROSS AUCTION EXCH EXCHANGE BOOK FRAC FRACTIONAL OTC "
    "MANUAL "
    "AUTO DETAIL CHILD ORDER OPEN OPENING CLOSE CLOSING SHORT LONG COVER ASSIGN* EXERCISE* EXPIR* LIQUIDAT* REINVEST* "
    "MARKET MKT LIMIT LMT STOP STP LOSS TAKE PROFIT TRAIL TRAILING ICEBERG PEG* MID MIDPOINT POST ONLY IOC FOK GTC GTD "
    "DAY "
    "MOC MOO LOC LOO OCO TWAP VWAP ALGO IMMEDIATE GOOD TILL TIL CANCEL* KILL MAKER TAKER AGENCY PRINCIPAL CASH MARGIN "
    "SPOT "
    "STOCK STOCKS STK SHARE SHARES EQUITY EQUITIES COMMON ETF FUND BOND OPTION OPTIONS OPT CALL PUT FUTURE FUTURES FUT "
    "FX "
    "FOREX CRYPTO CFD SWAP REVERSE ROUND ODD MIXED LOT TO OR AND ON OFF AT IN OUT PRE AFTER HOURS EXTENDED LIT DARK"};

}  // namespace

RowMark parse_row_mark(std::string_view text) {
  std::string folded_text;  // For full-width letters.
  if (!is_ascii(text) && is_printable_utf8(text)) {
    folded_text = fold_unicode(std::string(text));
    text = folded_text;
  }
  const std::vector<std::string> words = split_words(text);
  RowMark mark{words.empty() ? RowStatus::kExecuted : find_value(kStatuses, text), find_value(kDetailLevels, text)};
  if (mark.status == RowStatus::kTradeCancellation || mark.status == RowStatus::kTradeCorrection) {
    mark.change = RowChange::kTrade;
  } else if (!kTermPhrases.matches_name(text)) {
    mark.change = kTradeChangeWords.contains_any(words)   ? RowChange::kTrade
                  : kOrderChangeWords.contains_any(words) ? RowChange::kOrderOrTrade
                                                          : RowChange::kNone;
  }
  mark.direction = (kPurchaseWords.contains_any(words) ? 1 : 0) - (kSaleWords.contains_any(words) ? 1 : 0);
  mark.is_partial = WordList{"PART PARTLY PARTIAL*"}.contains_any(words);
  mark.names_execution = mark.direction != 0 || kExecutionWords.contains_any(words);
  mark.names_other_event = !mark.names_execution && kOtherEventWords.contains_any(words);
  if (kFillWords.contains_any(words)) {
    mark.stage = OrderStage::kExecution;
  } else if (kOrderStageWords.contains_any(words) || equals_ignoring_case(text, "open")) {
    mark.stage = OrderStage::kOrder;
  }
  const auto has_only_words_of = [&](const auto&... lists) {
    return std::ranges::all_of(words, [&](const std::string& word) {
      return kExecutionWords.contains_word(word) || kPurchaseWords.contains_word(word) ||
             kSaleWords.contains_word(word) || (lists.contains_word(word) || ...);
    });
  };
  mark.is_only_change = mark.change != RowChange::kNone &&
                        (mark.status != RowStatus::kUnknown || has_only_words_of(kOrderChangeWords, kTradeChangeWords));
  mark.is_known_type = words.empty() ? is_empty_field(text) : has_only_words_of(kTypeWords, kOtherEventWords);
  // As in "You bought Acme Corp".
  mark.is_known_type = mark.is_known_type || (mark.direction != 0 && words.size() >= kMinSentenceWordCount);
  return mark;
}

std::string_view find_mark_in_remark(std::string_view text) {
  constexpr auto kMarks = std::to_array<std::string_view>(
      {"CANCELLED", "CANCELED", "CANCELLATION", "CANCELS", "CORRECTED", "CORRECTS", "REVERSED", "REVERSES", "VOIDED",
       "VOIDS", "STORNO", "REJECTED", "BUSTED", "AMENDS", "REPLACES", "ANNULLED", "VOID"});
  // Later in a remark, these may belong to a name or a term such as "trend reversal", unless "of" follows.
  constexpr auto kLeadingMarks =
      std::to_array<std::string_view>({"CANCEL", "CORRECTION", "REVERSAL", "BUST", "CXL", "CXLD", "DELETED"});
  constexpr auto kSubjectWords = std::to_array<std::string_view>(
      {"THE", "THIS", "TRADE", "ORDER", "FILL", "EXECUTION", "TRANSACTION", "IS", "WAS", "HAS", "BEEN", "A"});
  constexpr std::size_t kMinUnspacedMarkBytes = 6;  // A random identifier may contain a shorter one.
  const bool has_space = text.find(' ') != std::string_view::npos;
  bool is_leading = true;
  bool is_negated = false;
  for (std::string_view rest = text; !rest.empty();) {
    rest = {std::ranges::find_if(rest, is_letter), rest.end()};
    const std::string_view word(rest.begin(), std::ranges::find_if_not(rest, is_letter));
    rest.remove_prefix(word.size());
    const auto is_word = [&](std::string_view entry) { return equals_ignoring_case(word, entry); };
    if ((has_space || word.size() >= kMinUnspacedMarkBytes) && !is_negated &&
        (std::ranges::any_of(kMarks, is_word) || ((is_leading || equals_ignoring_case(rest.substr(0, 4), " of ")) &&
                                                  std::ranges::any_of(kLeadingMarks, is_word)))) {
      return kTermPhrases.matches_name(text) ? "" : word;
    }
    is_leading = is_leading && std::ranges::any_of(kSubjectWords, is_word);
    is_negated = is_word("NOT");
  }
  return "";
}

RowChange find_flag_change(std::string_view column_name) {
  if (kTermPhrases.matches_name(column_name)) {
    return RowChange::kNone;
  }
  const RowStatus status =
      NamePattern{"", "TRADE"}.matches_name(column_name) ? find_value(kStatuses, column_name) : RowStatus::kUnknown;
  if (kTradeFlagWords.occurs_in_name(column_name) || kAmendmentFlagNames.matches_name(column_name) ||
      status == RowStatus::kTradeCancellation || status == RowStatus::kTradeCorrection) {
    return RowChange::kTrade;
  }
  return kOrderFlagWords.occurs_in_name(column_name) ? RowChange::kOrderOrTrade : RowChange::kNone;
}

bool is_flag_set(std::string_view text) {
  return text.find_first_not_of("0.,") != std::string_view::npos && !is_null_value(text) &&
         !NamePattern{"N NO F FALSE NA NAN NONE NULL"}.matches_name(text);
}

}  // namespace rankscan::replay
