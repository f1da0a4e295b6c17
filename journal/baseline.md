# The baseline for speed work

commit: 4afab1591fdf38ec07358f0cfb4ee4810830e70e

The first commit on which the main job worked from start to finish: `card-failure` passed on it, the first time that the
layers were run together.
