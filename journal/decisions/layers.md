# Layers that the build enforces

## The problem

`src/protocol` and `src/runtime` were flat lists of 74 and 61 files in one target. Ranks included the agent's directory for
system utilities, and the shared library contained the launcher. Nothing stopped a wrong include.

## Options

| Option | Verdict |
|---|---|
| A target for each directory, with `src/` on the include path | It catches only calls of compiled functions; a header of any layer can still be included |
| `src/NAME/include/NAME/` | It enforces the layers, but separates each header from its source |
| A script that checks includes | A second description of the layers, which fails late |
| Each target exports a build directory that holds one symbolic link to its sources | Chosen. Include paths stay as they were, and a wrong one does not compile |

The price is that a compiler's message can name a header by its link. The subdirectories of `src/protocol` are one target,
because the shared region and the engine include each other. `job`, `rank`, `agent` and `launcher` keep one namespace,
`runtime`, since `rank` and `job` are the names of hundreds of variables.

## Check

The move is commit 6734f84. The night on 64 virtual nodes took 11.00, 10.86, 10.97 and 10.88 s before it, and 10.96, 10.89,
11.14 and 10.98 s after it, alternately. On a later commit, 100,000 simulator seeds, half of them with batches, showed no
violation.
