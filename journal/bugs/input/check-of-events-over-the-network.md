# A keyed night under `--date` sent all its events again

**Found by** a model, which measured the cost that [the check of keyed trades](keyed-trades-under-another-date.md) had left open.

**How it showed:** `whole_night.py --no-dates` with 12 million rows on six emulated hosts sent 722 MB. `check events` took 0.7 to 1.3 s, two to three times as long as `pack`.

**Cause:** each task read a range of consecutive events, so that the lowest failing task names the earliest row. Such a range has cells on all hosts.

**Fix:** a task now searches a band of partitions, preferably on a host that has it, and returns the ranges that have a match. Only those, usually none, are read in order in the stage `check matches`.
So the refusals and their messages are unchanged. The same night sends 196 MB, and the stage takes 0.07 to 0.23 s, in three alternating runs on a loaded machine. That includes a change of the cell
reader, which had read most bytes several times.

**A first idea** was to compare only quantities and prices locally. But thousands of a night's trades have those of a book's last trade, so nearly every range would match. The search decodes the keys of such a run.

**Tests:** `EventCheckOnHosts.*`. They check the refusals in each partition, and that a night without a match has no second stage. No test counts the bytes that are sent.

**Cost:** one more stage for a night that has a match.
