/* The C API works in an exit handler that was registered before the library's objects were first used. */
#include <rankscan/rankscan.h>
#include <string.h>

#include "digit_map.h"

static rankscan_communicator* world;
static const rankscan_operator* affine_operator;

static void make_last_calls(void) {
  const rankscan_affine_map input = {{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}, 1, {0, 0, 0}};
  rankscan_affine_map prefix;
  CHECK(rankscan_exclusive_scan(world, &input, &prefix, 1, affine_operator) == RANKSCAN_OK);
  CHECK(memcmp(prefix.linear, input.linear, sizeof(input.linear)) == 0 && prefix.counter == rankscan_get_rank(world));
  CHECK(rankscan_fail_call(world, RANKSCAN_INVALID_ARGUMENT, "in the handler") == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "in the handler") != NULL);
  rankscan_close(world);
}

int main(void) {
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK && atexit(make_last_calls) == 0);
  affine_operator = rankscan_get_affine_operator();
  CHECK(rankscan_fail_call(world, RANKSCAN_INVALID_ARGUMENT, "in main") == RANKSCAN_INVALID_ARGUMENT);
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
  return EXIT_SUCCESS;
}
