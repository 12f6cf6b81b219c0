# A wide leg
