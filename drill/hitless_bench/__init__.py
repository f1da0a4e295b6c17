"""Measures Hitless with the drill, and writes the figures into the documents. docs/performance.md says how."""

from pathlib import Path

ROOT = Path(__file__).parents[2]
