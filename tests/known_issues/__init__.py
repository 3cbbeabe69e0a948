"""Expected failures: one or more tests for each known issue of docs/known-issues.md."""
