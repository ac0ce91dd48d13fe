/* The one function that librankscan_mpi adds to MPI's. A program that preloads the library can find it with dlsym. */
#ifndef RANKSCAN_RANKSCAN_MPI_H
#define RANKSCAN_RANKSCAN_MPI_H

#include <stdint.h>

#include "rankscan/export.h"

#ifdef __cplusplus
extern "C" {
#endif

/* The reductions and scans of this process that rankscan executed, and those that it forwarded to the MPI library. */
RANKSCAN_EXPORT void rankscan_mpi_get_call_counts(uint64_t* executed_count, uint64_t* forwarded_count);

#ifdef __cplusplus
}
#endif

#endif /* RANKSCAN_RANKSCAN_MPI_H */
