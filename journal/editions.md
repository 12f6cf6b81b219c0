# Editions, restless files and stepping in

## Measured
