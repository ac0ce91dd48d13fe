/* rankscan run -n 4 -- example_offsets
 * Each rank has some records to write, and learns its offset in a common file. */
#include <inttypes.h>
#include <rankscan/rankscan.h>
#include <stdio.h>

int main(void) {
  rankscan_communicator* communicator = NULL;
  rankscan_code code = rankscan_connect(NULL, &communicator);
  if (code == RANKSCAN_OK) {
    const int rank = rankscan_get_rank(communicator);
    const uint64_t record_count = 10 * (uint64_t)(rank + 1);
    uint64_t offset = 0;
    uint64_t total = 0;
    const rankscan_operator* sum = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_UINT64);
    code = rankscan_exclusive_scan_with_total(communicator, &record_count, &offset, &total, 1, sum);
    if (code == RANKSCAN_OK) printf("rank %d: offset %" PRIu64 " of %" PRIu64 "\n", rank, offset, total);
    rankscan_close(communicator);
  }
  if (code != RANKSCAN_OK) fprintf(stderr, "%s: %s\n", rankscan_get_code_name(code), rankscan_get_error_message());
  return code != RANKSCAN_OK;
}
