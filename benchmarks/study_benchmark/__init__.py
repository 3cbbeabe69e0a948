"""Times the steps of a regional study through each client."""
