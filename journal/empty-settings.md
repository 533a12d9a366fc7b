# Empty, zero and ignored settings

**Problem.** `import_prefix_list = ""` permitted every route, a `deny` in a prefix file was skipped, and a zero-byte
`roa_file` withdrew every ROA. Each is what an unset template variable or a failed generator produces.

**Options.** A check per setting would miss the next setting that is added. Pointers for every optional field would
change each user of a configuration. Instead the loader, which already walks the syntax tree, refuses every empty
string, and zero in every `omitempty` field, because exactly those decode as if they were absent. Three fields in which
zero means zero opt out with a tag. `[]` is applied as written, except as a rule's condition, which it would disable.

Errors of `Validate` had no line. They now carry a path (`config.AtIndex`, `config.AtKey`), which the loader looks up
only after a failure.

**Deny statements** are refused rather than applied. A list is the union of its files and entries and is decided by one
longest-prefix match; first-match order would need a second structure, and `import_deny` already says the same.

**Blank lists.** Refusing them at a start too was the first plan. It would keep a CA from revoking and a router from
carrying transit routes, and earlier labs have zero-byte files. So `config check` and a reload refuse them, a CA that
starts with one keeps its published ROAs, and a router logs an error. A comment marks a list that is meant to be empty.

Spreadsheet and editor variants of nine sample files found one silent misread: `"greater-equal": null` widened an entry.
