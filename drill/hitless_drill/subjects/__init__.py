"""What is tested: the pair, a single gateway or the baseline."""
