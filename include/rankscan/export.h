/* Marks the symbols that the shared library exports. */
#pragma once

#define RANKSCAN_EXPORT __attribute__((visibility("default")))
