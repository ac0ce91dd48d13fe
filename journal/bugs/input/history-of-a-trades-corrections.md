# The join's memory of one trade's corrections

Model testers found both. The join kept the wrong facts about a trade's earlier corrections: too many bytes, and no times.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 2 million different amendments of one trade took up to 1 GiB | To recognise a repetition, the join kept each amendment's values with both keys as text, and each correction's key again | It keeps hashes of 128 bits (`correction_history.hpp`) | `ResourceUse.TheKeysOfOneTradesAmendmentsAreNotHeldInMemory` |
| A correction was refused if its `original-time` was that of an earlier correction | Only the trade's time and the latest correction's were compared | The times of all earlier corrections are kept in order, and the two nearest are compared | `CorrectionValues.TheOriginalTimeMayBeThatOfAnyEarlierCorrection` |

The memory still grows with one trade's amendments, by three tree nodes each, or about 210 bytes. Sorting them on disk would remove that, but each row's verdict depends on the
verdicts before it, so it would need a second join for an input that no feed has.
