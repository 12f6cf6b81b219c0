# Slot keys under a lock that friends keep
