"""Expected failures: one or more tests for each known issue of README.md."""
