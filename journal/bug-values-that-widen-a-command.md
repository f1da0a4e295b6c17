# `mailbox drop --all=false` deleted everything

Found by the outside test of the operator's work. Status: mended.

**How it showed.** Three of three set-aside messages were gone, and the command exited with 0.

**Cause.** The flag was bound to nothing, and no names meant all. The other options had the same mistake in other forms: an empty value became zero, which means any port or either node; `--force=` meant yes; and `010` was read as octal.

**Fix.** A change needs names or a true `--all`. Every empty value is refused before parsing, and whole numbers are decimal. A first version let `--name ,` through, for which the parser takes the next word as the name.

**Tests.** `test_a_value_that_is_false_empty_or_odd_never_widens_a_command`.

**Cost.** A script that passes an empty value must leave the option out.
