# promise-27: a repeated `cluster init` drops comments and the file mode

**Found by** an independent test of the fix of [loss-20](loss-20-repeated-init.md), run by a model.

**Symptom.** After hosts were added to a cluster of fewer than five, each `parareald.toml` had lost its comments and had mode 0644.

**Cause.** To extend the seeds, the command wrote a new file from the parsed values.

**Fix.** It inserts the new seeds into the text, and checks that the result parses as the expected values. Every file that `replace_file`
replaces keeps its mode and, for root, its owner.

**Cost.** None.

**Test.** `test_repeated_init_keeps_comments_and_file_mode`.
