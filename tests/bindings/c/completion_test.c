/* A rank is killed after it has declared the job complete, so the launcher must exit with status 0. */
#define _POSIX_C_SOURCE 200809L
#include <rankscan/rankscan.h>
#include <signal.h>

#include "digit_map.h"

int main(void) {
  rankscan_communicator* world = NULL;
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK && rankscan_barrier(world) == RANKSCAN_OK);
  if (rankscan_get_rank(world) == 1) {
    CHECK(rankscan_declare_job_complete(world) == RANKSCAN_OK);
    raise(SIGKILL);
  }
  rankscan_close(world);
  return EXIT_SUCCESS;
}
