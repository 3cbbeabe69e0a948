"""A night of thousands of small runs on five storage nodes."""
