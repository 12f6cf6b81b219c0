# Testing clocks, later releases and takeovers

A model that had written none of it tested wire version 6, dated hellos, friends' word on the time, and the parts that a takeover was split into.
