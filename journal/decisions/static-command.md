# Linking the rankscan command

## Problem
`rankscan replay` and `rankscan bench` execute the command once for each rank, 4,096 times. The limits are 3 s of
start-up and 2 MiB of private memory a rank. With 128 ranks on a core, each rank also begins every step with cold TLBs and
branch predictors, so the layout of its code matters in the loop too.

## Options
The same object files were linked in four ways. All runs are `rankscan bench --collective exclusive-scan-with-total
--commit deferred`, alternating, on a 32-core AMD EPYC that other jobs were using heavily.

| Linking | Private KiB a rank | Start-up in s, `-n 4096 --virtual-nodes 64` | Median step in µs, `-n 128` on one core | CPU s of that run |
|---|---|---|---|---|
| Dynamic, position-independent (fmt already static) | 408 | 2.13, 0.98, 1.11 | 883, 830, 937 | 3.5, 3.3, 3.6 |
| Only libc and libm dynamic, fixed address | 304 | 0.87, 1.02, 0.66 | 771, 590, 605 | 3.0, 2.3, 2.5 |
| Static, position-independent | 300 | 0.53, 0.40, 0.54 | 706, 612, 579 | 2.6, 2.4, 2.4 |
| **Static, fixed address** | 248 | 0.59, 0.34, 0.68 | 639, 555, 523 | 2.4, 2.2, 2.2 |

We expected a gain at start-up only. The step is 28 to 44% shorter as well, and most of that comes from removing the
shared libraries other than libc. The likely cause is fewer pages and page tables to walk after each context switch, and
code at the same address in all ranks; we did not confirm that with counters. The step at 4,096 ranks took 18 to 29 ms in
these runs whatever the linking, because pinned lanes waited for cores that other jobs held, so it shows nothing.

## Costs
- The command's code is not at a random address, and a security update of a library needs a rebuild.
  `-DRANKSCAN_STATIC_COMMAND=OFF` links it dynamically. `librankscan.so` still links libsodium dynamically.
- The command cannot load NSS modules; see below.
- Debian has no static fmt, so `cmake/fmt_library.cpp` compiles it from its headers. That leaves out `<fmt/os.h>`, which
  broke the link once.

In return the command needs no shared library, so copying one file to a host installs it.

## Host names
Static glibc 2.36 has the sources `files` and `dns` built in, and loads any other module of `nsswitch.conf` together with a
second C library. We had assumed that this works if the versions match. `libnss_myhostname` crashed the command, and so does a
test module of 25 lines that has thread-local data.

| Option | Result |
|---|---|
| Only `files` and `dns` | No crash, but names from `myhostname`, `resolve`, mDNS or LDAP are lost |
| Link libc dynamically | The second row above: 304 KiB a rank and a slower start, and the file depends on the host's glibc |
| **Run `getent ahosts`** | The system's own answer, for one process a lookup. Ranks resolve nothing |

Numeric addresses need no process, and a system without `getent` gets `files` and `dns`. `getent` does not say why a lookup
failed, so a name server's timeout reads "Name or service not known"; both are retried. It also omits the addresses of an IP
version that the host has not configured.
