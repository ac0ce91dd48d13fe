# Storing only the touched elements of a step

## The problem

With 4,096 books a step's vector has 512 KiB, of which a lane's 1,172 events touch about an eighth. The loop ran in
lockstep, and the night took 3,400 s.

## The interface

| Option | Verdict |
|---|---|
| A fourth function that lists a step's indices | The program would visit its events three times, and the lists could disagree |
| `fold` returns (index, element) pairs | The program would merge repeated indices itself, and could not work in place |
| A view whose `operator[]` touches an element | Kept. An in-place program changes one type in two signatures |

An element that no `fold` touched is not sent to the lane, so `apply` cannot read it. Fetching it afterwards would need a
second `apply` after a partial first one. It is an error instead, which the view records, so that a program that catches the
exception or ignores a null pointer still fails. The check is for each lane: a read of an element that another rank of
the lane touched gets the right value.

## The block

A sparse block has the elements, their indices, and a table from index to position. The table is Briggs and Torczon's sparse
set, which needs no initialization. The leader sorts a block once after the last `fold`, so that merging is linear and the
codec can send gaps. A state arrives without its table, and the first look-up builds it.

Blocks keep the stride of a whole vector, so that the engine, the sequential step and the chained batch need no second
format. The price is address space: the window falls from 128 steps at 10,000 elements of 8 bytes to 1 at a million, on one
host with a rank on each core. A capacity that grows on demand would remove that limit. It needs a hashed table, an agreed
restart of the pipeline, and another way to send the dense carry, and has not been built.

## Measurements

Processor nanoseconds for an event, with start-up, on 64 ranks and 2 cores of a loaded AMD EPYC, with 2,344 events a step.
The rows come from different series, before huge pages.

| Books | Dense | Sparse |
|---|---|---|
| 64 | 72 | 102 |
| 512 | 181 | 259 |
| 1,024 | 277 | 299 |

So on one host the view loses up to about 1,000 books. The replay still switches above 256, because only sparse prefixes are
restricted to what a host touched, and the dense window shrinks with the books. That threshold has not been measured
between real hosts.

The window is limited by the bytes that the lane's inputs use. MiB for each of 8 virtual nodes of 64 ranks, with page tables:

| Used bytes for each rank | 512 books | 4,096 books |
|---|---|---|
| Dense vectors on every rank, as before | 106, window 8 | 349, window 1 |
| 192 KiB (kept) | 233, window 128 | 439, window 64 |
| 384 KiB | 366, window 256 | 689, window 128 |

On 7 virtual nodes with 512 books, a host had 291 MiB: 155 in the four batch entries through which its two lanes rotate, 40 in
lane memory and 77 in private memory. With 4,096 books, half of 514 MiB was private, mostly each rank's copies of the carry. Each rank
also kept the command-line options of all subcommands, which took 288 KiB and has been removed. Only two of the four entries
have a batch in flight, so sharing their intermediate slots is the next step. It has not been built.

## What failed

- One stride for the slots of all batch lengths saved only 2 to 5% of a host's memory (119 to 113, 288 to 280 and 518 to 508 MiB
  with 64, 512 and 4,096 books), and would need more address space.
- The first window was derived from the stride, and had 4 steps at 4,096 books.
- Followers never read a batch's result, so the engine saved a private copy for each of them, in huge pages. That took 7 GiB
  on each host, and real machines timed out. The first fix covered overlapping batches only, which was not enough.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Rules
A `step` is the `fold` of these rules when it runs on the identity, and the `apply` when it runs on its state. So which elements it touches must not depend on their values.

| Rule | If a program breaks it |
|---|---|
| `fold` composes its changes onto the elements, as with `+=`, and `apply` makes the same changes to its state. A view thus implies `is_in_place`. | The result is what `apply` computes rank after rank, or verification fails on all ranks. |
| `apply` touches only the elements that the same rank's `fold` touched in that step. | `apply` gets the right value if the loop happens to have it. Otherwise the step fails on all ranks. |
| Combining an element with the identity leaves it unchanged, so a logical operator needs the values 0 and 1. | The same. An element that `apply` does not change keeps its value. |
| An index is less than `size()`. | The step fails on all ranks. |

If `apply` only reads an element, touch it in `fold` too: `std::ignore = input[index];`. Otherwise you can get this error,
even if `apply` catches the exception:

```
step 12: apply failed on rank 3: apply accesses element 977, which fold has not touched in this step
```

The partitions of a core share their touched elements, so test a program with one partition for each core.

### Costs and limits
The operator must be exact and element-wise, and have an identity. With any other operator the views still work, but they
refer to whole vectors.

Each core keeps the touched elements of a step together with their indices, and with the last lane that has touched each, which
verification needs. The operator is applied only where two
operands have the same index, and the carry is updated in place.

These are the microseconds for a step of a program like the example, on 4 ranks that touch 40 accounts each. Each rank has
one core of a loaded AMD EPYC, and the figures are medians of three runs, with `has_uniform_parameters`.

| Accounts | `std::span` | `SparseView` | Steps in flight with the view |
|---|---|---|---|
| 1,000 | 11 | 18 | 512 |
| 10,000 | 87 | 29 | 128 |
| 100,000 | 1,390 | 36 | 8 |
| 1,000,000 | 33,000 | 175 | 1 |

A span is thus faster for a short vector. Untouched elements are neither combined nor sent in a step, but they still have
these costs:

| Cost | When it matters |
|---|---|
| Every rank holds a few copies of the carry, and a core copies it about once for each batch. Without `has_uniform_parameters`, it also copies it for each step. If the carry is chained, one host does. | A carry of many MiB |
| A step in flight reserves address space for the whole vector, plus 8 bytes for each element. A batch has up to 96 MiB of it, and less with few ranks on a core or many cores on a host. | Fewer steps are in flight. If not even one fits, the loop runs in lockstep on whole vectors. |

The replay uses views if it has more than 256 books.
