"""Measures Hitless with the drill, and writes a report. drill/README.md says how."""

from pathlib import Path

ROOT = Path(__file__).parents[2]
