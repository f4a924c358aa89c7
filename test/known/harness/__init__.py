"""What the scripts of the known issues share."""
