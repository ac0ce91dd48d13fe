// The column names that brokers and exchanges use.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/csv/csv_columns.hpp"

namespace rankscan::replay {

// Each list has normalised names between single spaces.
struct NamePattern {
  std::string_view names;           // The column has one of these names,
  std::string_view parts;           // or its name contains one of these
  std::string_view excluded_parts;  // and none of these.

  [[nodiscard]] bool matches_name(std::string_view column_name) const;
};

// Upper-case words between single spaces. A final asterisk stands for any ending.
struct WordList {
  std::string_view words;

  [[nodiscard]] bool contains_word(std::string_view word) const;
  [[nodiscard]] bool contains_any(std::span<const std::string> candidates) const;
  // Whether `column_name` has one of the words, also without separators or capitals, as in "isvoid" and "UTCTime". A
  // part of another word, as in "Avoided" and "Cancellable", does not count. The list has no asterisks.
  [[nodiscard]] bool occurs_in_name(std::string_view column_name) const;
};

// In upper case. Words end at ASCII spaces and punctuation, and before the capital of "TradeCancel".
[[nodiscard]] std::vector<std::string> split_words(std::string_view text);

// Whether `text` is empty, or what a database or a spreadsheet writes for an absent value, such as "NULL" or "N/A".
[[nodiscard]] bool is_null_value(std::string_view text);
// The same without the values that may be names, such as "NA", "Nan" and "NIL".
[[nodiscard]] bool is_absent_name(std::string_view value);

struct EventColumnNames {
  std::string_view role;
  std::string CsvOptions::*option;
  NamePattern certain;
  NamePattern possible;  // Taken only if no column matches `certain` or `rival`.
  NamePattern rival;     // Never taken without an option.
  // What was executed. If another column matches it, even a certain name may mean what was ordered.
  NamePattern executed;
};

inline constexpr std::array<EventColumnNames, kColumnCount> kEventColumnNames{{
    {"symbol",
     &CsvOptions::symbol_column,
     {"SYMBOL SYM TICKER TICKERSYMBOL TRADINGSYMBOL"},
     {"INSTRUMENT SECURITY PRODUCT PRODUCTID PAIR MARKET ISIN BOOK"},
     {"CODE STOCK STOCKCODE ASSET CONTRACT COIN SCRIP EPIC RIC SECURITYID SECURITYCODE INSTRUMENTID INSTRUMENTCODE",
      "SYMBOL TICKER"}},
    {"side", &CsvOptions::side_column, {"SIDE BUYSELL BS TRADESIDE"}, {"DIRECTION ACTION TYPE TRADETYPE EVENT"}},
    {"quantity",
     &CsvOptions::quantity_column,
     {"QUANTITY QTY SHARES UNITS TRADEQUANTITY TRADEQTY LASTQTY FILLQTY"},
     {"SIZE AMOUNT VOLUME VOL"},
     {"LOTS CONTRACTS NOMINAL", "QUANTITY QTY SHARES UNITS"},
     {"LASTQTY FILLQTY EXECUTED FILLED CUMQTY EXECQTY EXECUTEDQTY EXECUTEDQUANTITY EXECUTEDAMOUNT FILLEDQTY "
      "FILLEDQUANTITY FILLEDAMOUNT FILLEDSIZE QTYFILLED QUANTITYFILLED"}},
    {"price",
     &CsvOptions::price_column,
     {"PRICE PX UNITPRICE TRADEPRICE EXECUTIONPRICE LASTPX FILLPRICE"},
     {"RATE"},
     {"", "PRICE"},
     {"TRADEPRICE EXECUTIONPRICE LASTPX FILLPRICE AVGPX AVGPRICE AVERAGEPRICE AVGFILLPRICE AVERAGEFILLPRICE "
      "FILLEDPRICE EXECUTEDPRICE EXECPRICE"}},
}};

// Any other column of quantities or prices must agree with the one that is taken, unless its name shows that it is not
// what was executed.
inline constexpr NamePattern kExecutedValueNames{"", "FILL EXEC TRADED LAST CUM DONE DEAL MATCH AVG AVERAGE",
                                                 "UNFILLED UNEXEC COST ENTRY OPEN POSITION DAILY MARKET"};
inline constexpr NamePattern kQuantityWords{"", "QTY QUANTITY SHARES UNITS", "PRICE"};
inline constexpr NamePattern kSizeWords{"DONE TRADED EXECAMOUNT", "SIZE VOL LOTS CONTRACTS", "PRICE"};
inline constexpr NamePattern kOtherQuantityWords{
    "",
    "ORD ORIG TOTAL BALANCE POSITION HELD HOLD OWNED RUNNING AFTER BEFORE BID ASK OFFER QUOTE DISPLAY VISIBLE MINQ MAX "
    "OUTSTANDING PER SIGNED ABS"};
inline constexpr NamePattern kPriceWords{"", "PRICE PX"};
inline constexpr NamePattern kRateWords{"", "RATE", "FX EXCHANGE CONVERSION FEE COMM FILLRATE"};
inline constexpr NamePattern kOtherPriceWords{
    "",
    "LIMIT LMT STOP STRIKE TRIGGER TARGET ORD ORIG CLOS OPEN HIGH LOW MARK MTM CURRENT PREV BID ASK OFFER MID QUOTE "
    "REF "
    "BENCH ARRIVAL INDEX UNDERLYING SETTL COST ENTRY NET GROSS TOTAL PROFIT LOSS LIQUID CHANGE IMPROV MULT FACTOR TYPE "
    "DATE TIME CURRENCY BASE LOCAL USD EUR GBP CHF JPY"};

// Possible names of the symbol that as often name a venue, a desk or an asset class.
inline constexpr NamePattern kCategoryNames{"MARKET BOOK PRODUCT"};
// Columns of text that do not hold the symbol.
inline constexpr NamePattern kAnnotationNames{
    "ID ROLE", "DATE TIME NOTE COMMENT FEE CURRENCY EXCHANGE VENUE ACCOUNT TYPE STATUS TRADEID ORDER LIQUIDITY MAKER"};

inline constexpr std::string_view kOtherTimeParts =
    "SETTL EXPIR MATUR VALUE UPDATE ORDER OPEN ACQUI DELIVER EXDATE RECORD FORCE ZONE FRAME DATED MANDATE";
inline constexpr NamePattern kDateNames{"DAY TD DATUM FECHA", "DATE", kOtherTimeParts};
inline constexpr NamePattern kTimeNames{"TS TSEVENT ZEIT UHRZEIT CREATEDAT EXECUTEDAT FILLEDAT TRADEDAT", "TIME",
                                        kOtherTimeParts};
inline constexpr NamePattern kOtherTimeNames{"SD EXP", kOtherTimeParts};
inline constexpr NamePattern kExecutionTimeNames{"", "TRADE EXEC FILL TRANSACT"};
inline constexpr NamePattern kPlainTimeNames{"DATE TIME DATETIME TIMESTAMP DAY TD TS DATUM FECHA ZEIT UHRZEIT"};
inline constexpr WordList kUtcWords{"UTC GMT"};
inline constexpr NamePattern kZoneNames{"TZ ZONE UTCOFFSET", "TIMEZONE"};
// When the file was made.
inline constexpr NamePattern kReportTimeNames{"RUNDATE RUNTIME",
                                              "REPORT STATEMENT EXPORT EXTRACT DOWNLOAD PRINT GENERAT FILE"};
inline constexpr NamePattern kOwnerNames{
    "BOOK FUND OWNER ACC ACCNO ACCID CLIENT CLIENTID CLIENTCODE CLIENTNAME CUSTOMER CUSTOMERID CUSTOMERNAME KONTO "
    "DEPOT",
    "ACCOUNT ACCT PORTFOLIO", "TYPE CURRENCY BALANCE VALUE AMOUNT CONTRA COUNTERPARTY ACCOUNTING"};
// Whether the column identifies an owner, as "Client no" and "Group account number" do. "Account group" and "% of
// portfolio" only describe one.
[[nodiscard]] bool is_owner_id_name(std::string_view column_name);
// Whether the name has a word such as "weight", "%" or "manager", so that its column may only describe an owner.
[[nodiscard]] bool has_owner_attribute_word(std::string_view column_name);
// The same for only the words of a number that changes from night to night.
[[nodiscard]] bool has_owner_measure_word(std::string_view column_name);
// Whether the column identifies or describes an owner.
[[nodiscard]] bool is_owner_name(std::string_view column_name);
// What an owner column names, whatever its spelling: "Client ID" and "Customer no" have equal roles.
struct OwnerRole {
  std::string noun;            // Empty for a measure.
  bool has_id_suffix = false;  // Otherwise the column may hold names.
};
[[nodiscard]] OwnerRole parse_owner_role(std::string_view column_name);
// Returns the index in `other_names` of the column `name`, or other_names.size(). Punctuation other than "%" is
// ignored, unless it distinguishes two of `own_names`, which are the columns of the file of `name`.
[[nodiscard]] std::size_t find_same_column(std::string_view name, std::span<const std::string> own_names,
                                           std::span<const std::string> other_names);
inline constexpr NamePattern kAccountNumberNames{"", "ACCOUNT ACCT", "NAME ALIAS SUB"};
inline constexpr NamePattern kAnyCurrencyNames{"CUR CURR", "CURRENCY CCY"};
// The currency of the price.
inline constexpr NamePattern kCurrencyNames{
    "CUR CURR", "CURRENCY CCY",
    "FEE COMM TAX CHARGE DUTY LEVY BROKERAGE REBATE PROFIT PNL BASE SETTL ACCOUNT REPORT TOTAL AMOUNT VALUE NET "
    "GROSS COST RESULT PAIR RATE CONVERSION BUY "
    "SELL"};
inline constexpr NamePattern kPriceCurrencyNames{"", "PRICE QUOTE TRAD LOCAL"};
inline constexpr NamePattern kStatusNames{
    "EXECTYPE UPDATETYPE", "STATUS STATE",
    "STATEMENT REALESTATE SETTL CLEARING ALLOC CONFIRM RECON REPORT PAYMENT ACCOUNT "
    "CLIENT CUSTOMER TAX POSITION MARGIN MARKET "
    "DATE TIME"};
// Columns that may mark a row as the cancellation or the correction of a trade.
inline constexpr NamePattern kRowTypeNames{
    "ACTION EVENT ACTIVITY TRANSACTION KIND TXNCODE RECORDTYPE OPERATION TRADEACTION ACTIONCODE TRANSCODE "
    "TRANSACTIONCODE "
    "ACTIVITYCODE",
    "TYPE",
    "ORDER ORDTYPE LIQUIDITY ACCOUNT CLIENT CUSTOMER PRICE FEE COMM TAX SETTL POSITION MARGIN VENUE MARKET CAPACITY "
    "PARTY BROKER SESSION ALGO STRATEGY ROUTE ROUTING"};
// Columns of free text, and types and statuses of something other than the row.
inline constexpr NamePattern kDescriptiveNames{"", "NOTE COMMENT REMARK MEMO DESC TYPE STATUS STATE SETTL SOURCE SIDE"};
// Columns whose values are codes of the FIX protocol: any but 0 cancels or replaces a trade.
inline constexpr NamePattern kTransactionCodeNames{"EXECTRANSTYPE TRADEREPORTTRANSTYPE"};
// Columns in which a word such as "Total", "Reversal" or "Lot" is a name or a unit.
inline constexpr NamePattern kProperNames{
    "NAME UNIT UOM", "STRATEGY SIGNAL SECURITY INSTRUMENT STOCK COMPANY ISSUER PARTY BROKER SYMBOL TICKER UNDERLYING"};
// A quantity that one execution has added to its order, and one that may be the sum of the order's executions.
inline constexpr NamePattern kExecutionQuantityNames{"LASTQTY LASTQUANTITY LASTSHARES FILLQTY FILLQUANTITY FILLSIZE"};
inline constexpr NamePattern kCumulativeQuantityNames{"CUMQTY EXECQTY", "EXECUTED FILLED CUMULATIVE CUMQ",
                                                      "UNFILLED UNEXECUTED NOT"};
// Taken as the quantity if no column has one of its other names.
inline constexpr NamePattern kFilledQuantityNames{
    "FILLED FILLEDQTY FILLEDQUANTITY FILLEDSIZE QTYFILLED QUANTITYFILLED EXECQTY EXECUTEDQTY EXECUTEDQUANTITY"};
inline constexpr NamePattern kTradeIdNames{"TID TRADENO TRADENUMBER DEALID MATCHID",
                                           "TRADEID EXECID EXECUTIONID FILLID",
                                           "ORIG RELATED PARENT REF PREV OPEN FIRST LAST BLOCK"};
// The trade that a row cancels or corrects.
inline constexpr NamePattern kReferenceIdNames{
    "EXECREFID REFEXECID REFTRADEID TRADEREFID ORIGID ORIGINALID",
    "ORIGTRADEID ORIGINALTRADEID ORIGEXECID ORIGINALEXECID ORIGEXECUTIONID ORIGINALEXECUTIONID ORIGTRANSACTIONID "
    "ORIGINALTRANSACTIONID"};
inline constexpr NamePattern kExecutionIdNames{"", "EXEC FILL"};
inline constexpr NamePattern kOrderIdNames{"ORDERID ORDERNO ORDERNUMBER"};
// Identifiers that several trades may share.
inline constexpr NamePattern kOtherIdNames{"ID TXID TRANSACTIONID"};
// Columns that distinguish the contracts on one underlying symbol.
inline constexpr NamePattern kStrikeNames{"", "STRIKE"};
inline constexpr NamePattern kPutCallAbbreviations{"CP PC"};  // Without other terms, a counterparty or a profit centre.
inline constexpr NamePattern kContractNames{
    "CP PC RIGHT EXP EXPDATE", "STRIKE EXPIR MATURITY CALLPUT PUTCALL CALLORPUT PUTORCALL OPTIONTYPE CONTRACTMONTH",
    "ORDER TIME DAYS"};
inline constexpr NamePattern kSecurityIdNames{"ISIN ISINCODE ISINNO ISINNUMBER CUSIP CUSIPNO CUSIPNUMBER WKN"};
inline constexpr NamePattern kPossibleSideNames{"DRCR DC LONGSHORT", "BUY SELL SIDE DIRECTION",
                                                "PRICE AMOUNT QTY QUANTITY VALUE CURRENCY RESIDEN CONSIDER"};
inline constexpr NamePattern kHoldingNames{"", "VALUE POSITION HOLDING BASIS BALANCE"};
inline constexpr NamePattern kMultiplierNames{"MULT CONTRACTSIZE", "MULTIPLIER", "FEE LEVERAGE"};
inline constexpr NamePattern kTotalNames{"", "AMOUNT TOTAL VALUE PROCEEDS CASH"};
// The money that a trade is worth, and what can explain its difference from quantity times price.
inline constexpr NamePattern kAmountNames{
    "NET GROSS COST NETCASH DEBIT CREDIT",
    "AMOUNT TOTAL VALUE PROCEEDS NOTIONAL PRINCIPAL CONSIDERATION TRADEMONEY NETMONEY",
    "FEE COMM TAX CHARGE DATE TIME CURRENCY CCY BALANCE QTY QUANTITY SHARES "
    "UNITS VOLUME ORDER ACCOUNT PORTFOLIO POSITION "
    "MARKET CUM RUNNING PROFIT GAIN LOSS PNL TOTALPL REALIZED REALISED RETURN "
    "BROKERAGE DUTY LEVY REBATE INTEREST MARGIN"};
// Whether a column of amounts is named as the worth of the whole trade. Others, such as "Cost", may hold a charge.
[[nodiscard]] bool is_whole_amount_name(std::string_view column_name);
inline constexpr NamePattern kFeeNames{"", "FEE COMM TAX CHARGE DUTY LEVY BROKERAGE ACCRUED",
                                       "COMMENT COMMODITY YEAR LOT"};
inline constexpr NamePattern kExchangeRateNames{"FX RATE", "EXCHANGERATE FXRATE CONVERSIONRATE"};

}  // namespace rankscan::replay
