# Files that earlier versions wrote, opened by the real daemon in a network of its own.
hitless_python_tests(stored unshare --map-root-user --net --pid --kill-child)
hitless_uses_python_library(stored)
