# A reversal applied twice, or undid less than its trade

**Found by** model testers (I11, I18, and the lead on keyless reversals), and in a model's review of this journal (J1, J19). All had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| A reversal with its trade's time was booked again the next night: −91 instead of 9 | That time is exempt from the order, and nothing else recorded the row | The closing file [lists reversals](../../decisions/what-a-closing-file-can-show.md) |
| A trade that never existed was reversed | No comparison | Refused if its time is after the book's last. Other cases cannot be shown |
| A keyless reversal created a book | It might have had its trade in the input | Refused if it is the book's first event, or its trade precedes that |
| Cash −155.05 and fees −4.9 instead of −150.05 and 0.1 | A settlement had moved the fee into the cash | A settlement is an event that no reversal crosses |
| A reversal with a null fee refunded nothing | Null was 0 | Refused, unless the trade is in the input |
| A reversal crossed a split that a handwritten opening file did not mention | An absent column meant "none" | It means `unknown`. The book's first dated event then bounds the unknown part |
| A second bust beside a converted morning gave −93 instead of 7, and a reinstated trade moved behind a split | A converted file lacks the keys that it has cancelled | After such a file, an unmatched reversal with a key is refused, and so is `reinstate_cancelled` |
| `last_time` and `last_event` differed from one replay of both nights | A reversal that finds its trade is no event | It counts for the times and hashes as if it were. Under `--merge-by time`, which sorts only events, the two hashes can still differ |

**Rejected:** refunding a settled fee to the cash. It needs a new kind of event in the kernel, the verifier and three formats, and the
trade's time in any case. Also a column of its own for settlements, so that trades without a fee could cross them: a feed that settles fees has fees.

**Cost:** more reversals need `original-time`, and one of a trade before a settlement needs its night replayed. A handwritten opening file, or a
closing file of 0.3, needs the column `last_position_time`. Closing files and converted files of 0.4.0 have not recorded their settlements, so a reversal can still cross
one of those; cash minus fees is then right. That stays open, because such a file does not show whether a settlement came before or after a trade, and refusing would stop every
reversal of a trade that 0.4.0 has booked. It and the hashes under `--merge-by time` have the tests `KnownIssueSuccessiveNights.*`.

**Tests:** `SuccessiveNights.{AReversal…,NoNumberOfReversalsHidesARepeatedOne,AReversedTradeIsInTheOpeningBooks}`,
`StoredInput.NoLaterRowAmendsATradeThatItsConversionHasRemoved`.
