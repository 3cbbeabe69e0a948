"""The implementation of benchmarks/execution."""
