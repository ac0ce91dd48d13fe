# Comment and footer rules dropped trades (I3)

**Found by** two model testers of the connectors.

**Symptom.** With `comment_prefix`, status 0 and no notice, the replay dropped a Parquet row that began with the prefix, every Parquet row if the
prefix was `-` and the first column ignored, a CSV row that began with the quoted `"#1002"`, and all rows between two comments with one quote each.
The footer rule applied to Parquet too.

**Cause.** A comment was recognised by the first field, after the tokenizer had applied quotes, and Parquet rows pass through the same code as text.

**Fix.** `Dialect::is_comment` tests the raw line. The tokenizer takes such a line whole, and the chunker has a fourth state for it, so ranges of a
file still divide anywhere. A typed file has no comment prefix and no footer.

**Tests.** `CommentTest.*`, `FileFormats.ACompressedFileHasCommentsWithQuotes`, `csv_tokenizer_fuzzer`, and `test_no_row_is_a_comment_or_a_footer`.

**Wrong guess.** The first version left the chunker alone and refused a comment with an odd number of quotes. That refuses `# 5" disk` in a quoted file for no reason of the user's.
