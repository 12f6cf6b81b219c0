# Arbiters, tested by another

A model that had written none of it tried to break [arbiters](arbiters.md), and four smaller changes.
