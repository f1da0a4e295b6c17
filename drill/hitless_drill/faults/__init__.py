"""Striking faults, at their times, and undoing them."""
