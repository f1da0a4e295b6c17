# `make check` did not compile

**Found by** the newcomer's test (newcomer-3).

Its preset compiles five files as one, and the release preset a whole folder. So it shows each include that a file takes from its neighbours, and no test built it. Which files share a unit changes with each new file.

The includes are added, and the test `build_check` compiles that preset. It is a second build, so it runs only on eight cores or more.
