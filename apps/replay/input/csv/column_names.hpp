// The column names that brokers and exchanges use.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "replay/input/csv/csv_columns.hpp"

namespace rankscan::replay {

// Each list has normalised names between single spaces.
struct NamePattern {
  std::string_view names;           // The column has one of these names,
  std::string_view parts;           // or its name contains one of these
  std::string_view excluded_parts;  // and none of these.

  [[nodiscard]] bool matches_name(std::string_view column_name) const;
};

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
inline constexpr NamePattern kOwnerNames{"BOOK FUND CLIENT CLIENTID CUSTOMER CUSTOMERID KONTO DEPOT",
                                         "ACCOUNT ACCT PORTFOLIO",
                                         "TYPE CURRENCY BALANCE VALUE AMOUNT CONTRA COUNTERPARTY ACCOUNTING"};
inline constexpr NamePattern kCurrencyNames{"CURRENCY CCY CURRENCYCODE CURRENCYPRIMARY TRADECURRENCY",
                                            "PRICECURRENCY CURRENCYPRICE"};
inline constexpr NamePattern kStatusNames{
    "STATUS STATE ORDERSTATUS ORDERSTATE ORDSTATUS TRADESTATUS FILLSTATUS EXECTYPE UPDATETYPE"};
// Columns that may mark a row as the cancellation or the correction of a trade.
inline constexpr NamePattern kRowTypeNames{"ACTION EVENT ACTIVITY TRANSACTION KIND", "TYPE"};
// A quantity that one execution has added to its order, and one that may be the sum of the order's executions.
inline constexpr NamePattern kExecutionQuantityNames{"LASTQTY LASTSHARES FILLQTY"};
inline constexpr NamePattern kCumulativeQuantityNames{"CUMQTY EXECQTY", "EXECUTED FILLED", "UNFILLED UNEXECUTED NOT"};
// Taken as the quantity if no column has one of its other names.
inline constexpr NamePattern kFilledQuantityNames{
    "FILLED FILLEDQTY FILLEDQUANTITY FILLEDSIZE QTYFILLED QUANTITYFILLED EXECQTY EXECUTEDQTY EXECUTEDQUANTITY"};
inline constexpr NamePattern kTradeIdNames{"TID TRADENO TRADENUMBER DEALID MATCHID",
                                           "TRADEID EXECID EXECUTIONID FILLID",
                                           "ORIG RELATED PARENT REF PREV OPEN FIRST LAST BLOCK"};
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
inline constexpr NamePattern kPossibleSideNames{"", "BUY SELL SIDE"};
inline constexpr NamePattern kHoldingNames{"", "VALUE POSITION HOLDING BASIS BALANCE"};
inline constexpr NamePattern kMultiplierNames{"MULTIPLIER CONTRACTMULTIPLIER CONTRACTSIZE"};
inline constexpr NamePattern kTotalNames{"", "AMOUNT TOTAL VALUE PROCEEDS CASH"};
// The money that a trade is worth, and what can explain its difference from quantity times price.
inline constexpr NamePattern kAmountNames{"NET GROSS COST NETCASH TRADEMONEY",
                                          "AMOUNT TOTAL VALUE PROCEEDS NOTIONAL PRINCIPAL CONSIDERATION",
                                          "FEE COMM TAX CHARGE DATE TIME CURRENCY CCY BALANCE QTY QUANTITY SHARES "
                                          "UNITS VOLUME ORDER ACCOUNT PORTFOLIO POSITION "
                                          "MARKET CUM RUNNING PROFIT GAIN LOSS PNL TOTALPL REALIZED REALISED RETURN "
                                          "BROKERAGE DUTY LEVY REBATE INTEREST MARGIN"};
inline constexpr NamePattern kFeeNames{"", "FEE COMM TAX CHARGE DUTY LEVY BROKERAGE"};
inline constexpr NamePattern kExchangeRateNames{"FX RATE", "EXCHANGERATE FXRATE CONVERSIONRATE"};

}  // namespace rankscan::replay
