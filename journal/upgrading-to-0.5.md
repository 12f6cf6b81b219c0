# Upgrading to 0.5
