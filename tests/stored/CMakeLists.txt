# Files that earlier versions wrote, opened by the real daemon in a network of its own.
hitless_python_tests(stored LIBRARY LAUNCHER unshare --map-root-user --net --pid --kill-child)
