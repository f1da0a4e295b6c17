# The guide's code for spools, and an older Python package, ended their process

**Found by** the outside test of the libraries (libraries-3 and 5).

**How it showed.** The guide's block died of `NotOwner` when a worker joined. The Python package of 2.0.1 died of `KeyError` at an event of a new type.

**Cause.** The block caught only `NoSpool`. The package looked each type up in a table.

**Fix.** The block catches both, around its last release too. An unknown type becomes a plain `Event`, `hitless.h` says that types may be added, and `libhitless2` breaks `python3-hitless` before 3.0.0.

**Cost.** None.

**Test.** The outside script runs the block as the page has it, and passes. `test_an_event_of_a_later_type_is_a_plain_one` has the other.
