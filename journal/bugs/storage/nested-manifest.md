# A deeply nested manifest crashed its readers

An independent model reviewer replaced `manifest.json` with 200,000 nested arrays. `records` and `--resume` crashed. The JSON library parses
without recursion, but copies a value recursively when its ordered object grows.

The parser now discards what is deeper than 513 levels, and the file is reported as corrupt. A loop's `metadata` may have 512. Checking
the checksum first would not have covered that option.

Test: `ManifestFormat.RefusesDeeplyNestedJson`.
