"""Queries of the list of runs."""
