# Trains
