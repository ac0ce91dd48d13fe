# Rank 0 did not check a dense chained step if `get_parameters` had no captures

**Symptom.** The function read a global variable, and returned 2 instead of 1 on rank 0 for one step's true carry. On three hosts with chained batches, the carry was 1,200 instead of rank 0's 1,206,
with status 0, for three of five such steps. A first test with one element passed before the fix, and only a vector of 512 elements showed it, presumably because rank 0 owns all of a short batch.

**Cause.** A function without captures counted as equal on all ranks, so the owner's call stood for that of rank 0.

**Fix.** In a dense batch rank 0 has every carry, and now always calls the function. In a sparse chained batch it lacks the carry. There, a function that reads a global variable which differs between
ranks remains unchecked in the steps that other hosts own. The only complete check is not to chain sparse batches.

**Later.** Sparse batches no longer chain with parameters; see [the remaining wrong results](../../decisions/remaining-wrong-results-of-calls.md).
