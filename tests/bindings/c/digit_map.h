/* What the C test programs share: an assertion and a non-commutative operator. */
#ifndef RANKSCAN_TESTS_DIGIT_MAP_H
#define RANKSCAN_TESTS_DIGIT_MAP_H

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(condition) check_condition(condition, #condition, __FILE__, __LINE__)
#define COUNT_OF(array) (sizeof(array) / sizeof((array)[0]))

static inline void check_condition(int is_true, const char* text, const char* file, int line) {
  if (is_true) return;
  fprintf(stderr, "%s:%d: check failed: %s\n", file, line, text);
  _Exit(EXIT_FAILURE);
}

/* x -> scale * x + offset, modulo 2^64. */
typedef struct {
  uint64_t scale;
  uint64_t offset;
} DigitMap;

static inline DigitMap compose_maps(DigitMap lower, DigitMap upper) {
  return (DigitMap){upper.scale * lower.scale, upper.scale * lower.offset + upper.offset};
}

static inline DigitMap make_input(int rank, size_t index) { return (DigitMap){10, (uint64_t)rank + 1 + index}; }

/* The sequential fold over the ranks below `rank_count`. */
static inline DigitMap fold_inputs(int rank_count, size_t index) {
  DigitMap result = {1, 0};
  for (int rank = 0; rank < rank_count; ++rank) result = compose_maps(result, make_input(rank, index));
  return result;
}

static inline int are_equal(DigitMap first, DigitMap second) {
  return first.scale == second.scale && first.offset == second.offset;
}

#endif /* RANKSCAN_TESTS_DIGIT_MAP_H */
