# Testing clocks, later releases and takeovers
