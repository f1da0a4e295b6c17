# What the real daemon has stored, on a disk or in its memory. It runs in a network of its own.
hitless_python_tests(stored LIBRARY LAUNCHER unshare --map-root-user --net --pid --mount-proc --kill-child)
