"""What runs in a rank's own process, round the generated script."""
